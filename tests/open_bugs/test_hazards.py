"""Open bugs that leave a hazard clear, or list one that is not there."""

import shutil

import numpy as np

from benchmarks.new_holes import VISITS, listed
from icestake.engines.sim import run_sim
from icestake.field.survey import Survey
from icestake.stake.uplink.parcels import needs_receipt
from icestake.world.scenario import load_scenario
from tests.field.crevasses.test_drift import crevasses, is_barred
from tests.field.support import HOUR_S, clear_m, write
from tests.field.zones.test_bars import EAST, GAP, XY
from tests.field.zones.test_inspections import gap_run, inspect, open_m
from tests.office.surveys import X, Y, grid, losing, route, rows_of
from tests.office.test_lease import gapped
from tests.open_bugs.marks import expect_failure
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged


def clear_after_an_outage_m(folder, width_m: float) -> float:
    """Of a gap that opened while all stakes were off for 30 days, and the ice sheared by 15%."""

    def sheared(xy, hour):
        return xy + np.outer(0.005 * xy[:, 1] * hour / 24, EAST)

    def track(hour):
        return sheared(XY, hour) + np.outer(width_m * (XY[:, 0] > 247) * (hour > 400), EAST)

    run = write(folder, track, 1008, 6, runs=lambda hour: not 240 < hour < 960)
    return clear_m(Survey([run]).at().ground(), sheared(GAP, 1008))


def test_a_gap_of_3_m_that_opened_during_a_months_outage_on_shearing_ice_is_barred(tmp_path_factory, request):
    assert not clear_after_an_outage_m(tmp_path_factory.mktemp("wide"), 7)
    expect_failure(request, "a change of a link that is less than the shear's is not taken for a gap")
    assert not clear_after_an_outage_m(tmp_path_factory.mktemp("narrow"), 3)


def test_no_backup_revives_a_removed_inspection_that_is_older_than_the_register(tmp_path, request):
    inspect(run := gap_run(tmp_path))
    shutil.rmtree(run / "register")  # 0.9.0 wrote the same file, and no register
    assert open_m(run, 24) == [60]
    backup, (path,) = shutil.copytree(run, tmp_path / "backup"), (run / "inspections").iterdir()
    path.unlink()
    assert open_m(run, 24) == [0]
    shutil.copytree(backup, run, dirs_exist_ok=True)
    expect_failure(request, "a removal is seen only if the register has the inspection's entry")
    assert open_m(run, 24) == [0]


def test_a_crevasse_stays_barred_if_all_stakes_are_set_back_by_2_m_every_five_days(request):
    found = crevasses(148, lambda day: -2 * np.searchsorted(range(23, 148, 5), day), read_days=24)
    assert found
    expect_failure(request, "moves of under 2.5 m are taken for flow, so the bar follows the stakes")
    assert is_barred(found, 148)


def test_the_office_bars_a_gap_within_the_hour_though_its_news_is_held_up(tmp_path, request):
    run = gapped(tmp_path, 4.1, losing(lambda t_s, parcel: t_s > 3 * HOUR_S and needs_receipt(parcel)))
    assert (route(run, 1, 6.5), route(run / "office", 1, 2)) == (1, 0)
    expect_failure(request, "the office's lease on clear ground lasts 2.5 hours")
    assert route(run / "office", 1, 6.5) == 1


def test_a_third_of_the_stakes_in_new_holes_1_m_from_the_old_are_no_crevasse(request):
    lists = (listed(VISITS["a third by 1 m"], 0.0, bool(seed % 2), seed, (14,))[0] for seed in range(1, 21))
    expect_failure(request, "so short a move is not seen as a new hole, and several can line up")
    assert not any(each.opening_m.low > 0 for found in lists for each in found)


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


def test_a_crevasse_stays_barred_if_its_stakes_are_reset_to_where_the_old_speed_would_have_had_them(request):
    """For 300 unseen days the ice goes 1.85 times as fast."""
    found = crevasses(334, lambda day: np.nan if 24 < day < 325 else 0, reset_day=100)
    assert found
    expect_failure(request, "stakes that come back on their old course end the doubt")
    assert is_barred(found, 334 + 0.85 * 300)


def test_the_office_has_the_readings_that_would_show_a_steady_crevasse_within_three_hours(tmp_path, request):
    crevasse = {"line": [[X + 66, Y - 300], [X + 66, Y + 400]], "growth": [{"at_s": 9 * HOUR_S, "opening_m": 0.03}]}
    path = grid(tmp_path, 4, 3, (0, 3, 5, 8, 11), [4], duration_s=9 * HOUR_S, crevasse=[crevasse])
    run_sim(load_scenario(path), run := tmp_path / "run", 1)
    due = {row["reading"] for row in rows_of(run, "acks") if row["t_s"] < 6 * HOUR_S}
    assert due and rows_of(run / "office", "estimates")
    expect_failure(request, "readings that show no step go to the office twice a day")
    assert due <= {row["reading"] for row in rows_of(run / "office", "acks")}
