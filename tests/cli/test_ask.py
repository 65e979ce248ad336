from click.testing import CliRunner

from icestake.cli import main
from icestake.engines.host import client


def test_a_host_that_has_yet_to_be_upgraded_is_named_as_such(tmp_path, monkeypatch):
    monkeypatch.setattr(client, "ask", lambda *_: {"stake": "a", "t_s": 60.0, "x": 1.0, "y": 2.0})
    result = CliRunner().invoke(main, ["ask", str(tmp_path), "a"])
    assert result.exit_code == 2 and "older release" in result.output
    assert CliRunner().invoke(main, ["ask", str(tmp_path), "a", "--json"]).exit_code == 0
