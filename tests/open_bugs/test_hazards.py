"""Open bugs that leave a hazard clear, or list one that is not there."""

import numpy as np

from icestake.engines.sim import run_sim
from icestake.stake.uplink.parcels import needs_receipt
from icestake.world.scenario import load_scenario
from tests.field.support import HOUR_S
from tests.office.surveys import X, Y, grid, losing, route, rows_of
from tests.office.test_lease import gapped
from tests.open_bugs.marks import expect_failure
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged


def test_the_office_bars_a_gap_within_the_hour_though_its_news_is_held_up(tmp_path, request):
    run = gapped(tmp_path, 4.1, losing(lambda t_s, parcel: t_s > 3 * HOUR_S and needs_receipt(parcel)))
    assert (route(run, 1, 6.5), route(run / "office", 1, 2)) == (1, 0)
    expect_failure(request, "the office's lease on clear ground lasts 2.5 hours")
    assert route(run / "office", 1, 6.5) == 1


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


def test_the_office_has_the_readings_that_would_show_a_steady_crevasse_within_three_hours(tmp_path, request):
    crevasse = {"line": [[X + 66, Y - 300], [X + 66, Y + 400]], "growth": [{"at_s": 9 * HOUR_S, "opening_m": 0.03}]}
    path = grid(tmp_path, 4, 3, (0, 3, 5, 8, 11), [4], duration_s=9 * HOUR_S, crevasse=[crevasse])
    run_sim(load_scenario(path), run := tmp_path / "run", 1)
    due = {row["reading"] for row in rows_of(run, "acks") if row["t_s"] < 6 * HOUR_S}
    assert due and rows_of(run / "office", "estimates")
    expect_failure(request, "readings that show no step go to the office twice a day")
    assert due <= {row["reading"] for row in rows_of(run / "office", "acks")}
