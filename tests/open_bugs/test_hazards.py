"""Open bugs that leave a hazard clear, or list one that is not there."""

import numpy as np

from tests.open_bugs.marks import expect_failure
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged


def test_stakes_that_are_replaced_in_new_holes_2_m_away_raise_no_opening(tmp_path, request):
    kinds = set()
    for seed in range(1, 4):
        plot, faults = Plot(7, 6, lambda z: 0.5 + 0 * z, round_s=120, seed=seed), []
        for number, row in enumerate((20, 7, 34)):
            by_m, visit = 2 * np.exp(1j * (seed + 2 * number)), (70 + 10 * number, 8, plot.select([row]))
            faults += [
                plot.fault("crash", *visit, disk="empty"),
                plot.fault("move", *visit, by_m=[by_m.real, by_m.imag]),
            ]
        report = judged(plot.scenario(tmp_path, 170, fault=faults), tmp_path / str(seed))
        kinds.update(report.run.record.table("alarms")["kind"].to_pylist())
    expect_failure(request, "a stake with a new disk cannot say that all its links have changed")
    assert "opening" not in kinds
