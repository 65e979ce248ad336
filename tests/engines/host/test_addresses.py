import pytest

from icestake.engines.host.addresses import DEFAULT_PORT, read_hosts
from icestake.errors import UserError


def test_a_file_as_editors_save_it(tmp_path):
    (tmp_path / "hosts").write_bytes(b"\xef\xbb\xbf# rack 1\r\nAlpha\r\n\r\n 10.0.0.2:9000  # spare\r\n")
    assert read_hosts(tmp_path / "hosts") == [("alpha", DEFAULT_PORT), ("10.0.0.2", 9000)]


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("", "must list from 1"),
        ("a\nb:0", "line 2: 'b:0' is not a host"),
        ("a:70000", "line 1"),
        ("node[1-4]", "line 1"),
        (f"a\nb\nA:{DEFAULT_PORT}", "line 3: .* already on line 1"),
    ],
)
def test_refusals_name_the_line(tmp_path, text, cause):
    (tmp_path / "hosts").write_text(text)
    with pytest.raises(UserError, match=cause):
        read_hosts(tmp_path / "hosts")
