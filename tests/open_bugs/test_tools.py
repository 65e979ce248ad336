"""Open bugs of `check` and the field tools."""

from icestake.stake.ports import DAY_S
from tests.open_bugs.marks import expect_failure
from tests.open_bugs.test_cuts import ON_BATTERIES
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged


def test_batteries_beside_a_handheld_would_last_a_season(tmp_path, request):
    """80 Wh, over 120 days. The cold start is left out."""
    team = [{"id": "team", "x": 5, "y": 5}]
    scenario = Plot(4, 3, lambda z: 1 + 0 * z).scenario(tmp_path, 900, handheld=team, **ON_BATTERIES)
    rows = judged(scenario, tmp_path / "run").run.record.table("energy").sort_by("t_s").to_pylist()
    first, *_, last = (row for row in rows if row["stake"] == "s4" and row["t_s"] > DAY_S / 4)
    assert last["wh"] > first["wh"]
    expect_failure(request, "a stake draws over 27 mW")
    assert (last["wh"] - first["wh"]) / (last["t_s"] - first["t_s"]) < 80 / (120 * DAY_S)
