"""The main job's verdict on what `check` says of its run."""

import pytest
from click.testing import CliRunner

from benchmarks import main_job

PROMISES = "honest", "budget", "durable", "widening", "recovery"
SOUND = {
    "holds": True,
    "complete": True,
    "promises": {name: {"holds": True} for name in PROMISES},
    "handhelds": {"safe": True, "within_budget": True},
    "measures": {"alarms": {}},
    "series": {"usable_share": [1.0]},
}


@pytest.mark.parametrize(
    ("found", "missed"),
    [
        ({}, "nothing"),
        *(({"holds": False, "promises": SOUND["promises"] | {name: {"holds": False}}}, name) for name in PROMISES),
        ({"holds": False, "handhelds": {"safe": False, "within_budget": True}}, "a handheld's safety"),
        ({"holds": False, "handhelds": {"safe": True, "within_budget": False}}, "a handheld's budget"),
        ({"holds": False}, "a whole record"),
        ({"complete": False}, "a whole record"),
        ({"measures": {"alarms": {"moved": {"named": 1}}}}, "a false `moved`"),
    ],
)
def test_the_job_fails_on_all_that_the_check_finds(tmp_path, monkeypatch, found, missed):
    monkeypatch.setattr(main_job, "judged", lambda *_: SOUND | found)
    monkeypatch.setattr(main_job, "lines", lambda _: [])
    options = "--seed", "1", "--teams", "1", "--gateways", "1", "--out", str(tmp_path)
    result = CliRunner().invoke(main_job.main, ["frostmark-field-small", *options], catch_exceptions=False)
    assert result.output.endswith(f"missed: {missed}\n") and result.exit_code == (missed != "nothing")
