"""Stakes that the ice has carried far from where they were planted."""

import pytest

from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from tests.world import support


@pytest.mark.parametrize(("days", "round_s", "is_open"), [(150, 7200, True), (1500, 86400, False)])
def test_a_survey_stays_honest_however_far_it_drifts(tmp_path, days, round_s, is_open):
    rounds = days * 86400 // round_s + 40
    stakes = [
        {"x": 45 * (n % 4) + 7 * (n * n % 3), "y": 45 * (n // 4) + 5 * (n * n % 5), "gps": int(n in (0, 3, 5, 8, 11))}
        | {"vx_m_per_day": 39, "planted_s": days * 86400}
        for n in range(12)
    ]
    settings = {"round_s": round_s, "duration_s": rounds * round_s, "terrain": {"max_speed_m_per_day": 40}}
    run_sim(support.make(tmp_path, stakes, {}, **settings), tmp_path / "run", 1)
    report = check_runs(tmp_path / "run", central=False)
    assert report.promises["honest"].holds, report.text()
    assert (report.series["median_reach_m"][-1] < 50) == is_open
