"""Radios on batteries sleep, and their stakes are still found."""

import statistics

import pyarrow.parquet as pq
import pytest
import shapely

from icestake.stake.model import model_of
from icestake.stake.ports import DAY_S, DataSheet, PowerSheet
from icestake.stake.schedule.mesh_time import MeshTime
from icestake.stake.schedule.windows import Windows
from tests.stake.net import BOX, ROUND_S, reach_m
from tests.stake.schedule.watched import PLACES, Watched, during, stakes

HARDWARE = {"power": {}, "radio": {"collisions": True, "clock_drift_ppm": 20.0}}
SEASON_MW = 80_000 / (120 * 24)
CALM = 160


def late_mw(run, from_s):
    """Each stake's mean power between its first row of energy from that time on, and its last."""
    rows = pq.read_table(run.out / "energy", filters=[("t_s", ">=", from_s)]).sort_by("t_s").to_pylist()
    first, last = {each["stake"]: each for each in reversed(rows)}, {each["stake"]: each for each in rows}
    return {
        name: 3.6e6 * (end["wh"] - first[name]["wh"]) / (end["t_s"] - first[name]["t_s"]) for name, end in last.items()
    }


def test_a_settled_survey_and_a_stake_that_hears_nobody_would_last_the_season(tmp_path):
    rows = [*stakes(), {"id": "lone", "x": 900.0, "y": 0.0, "gps": 0}]
    run = Watched(tmp_path, 900, rows, **HARDWARE)
    powers_mw = late_mw(run, DAY_S / 2)
    assert statistics.median(powers_mw.values()) < SEASON_MW and powers_mw["lone"] < SEASON_MW
    assert run.report.series["usable_share"][CALM:].mean() * len(rows) > 0.95 * len(PLACES)
    run.assert_safe()


def test_a_stake_that_is_planted_among_sleeping_ones_is_placed(tmp_path):
    rows = stakes(planted_s=lambda name: CALM * ROUND_S * (name == "2-3"))
    run = Watched(tmp_path, CALM + 45, rows, **HARDWARE)
    assert run.usable_again("2-3", CALM) < CALM + 40
    run.assert_safe()


@pytest.mark.parametrize(("disk", "step_s"), [("keep", 0), ("empty", 27), ("keep", 40_033)])
def test_a_stake_that_restarts_finds_its_neighbours_whatever_its_clock_says(tmp_path, disk, step_s):
    faults = [during("crash", CALM, 4, ["2-3"], disk=disk)]
    faults += [during("clock", CALM + 2, None, ["2-3"], step_s=step_s)] * bool(step_s)
    run = Watched(tmp_path, CALM + 55, fault=faults, **HARDWARE)
    assert reach_m(run.wakes["2-3"][-1].output.estimate) <= 5
    run.assert_safe()


def test_a_stake_whose_time_has_left_the_window_in_a_silence_finds_it_again(tmp_path, monkeypatch):
    """It is put 20 s off, as a week of drift could."""
    hear = MeshTime.hear

    def drifting(self, timer_s, *rest):
        if self.is_shared and timer_s - self.heard_s > 40 * ROUND_S:
            self.offset_s, self.heard_s = self.offset_s + 20, timer_s - 7 * DAY_S
        return hear(self, timer_s, *rest)

    monkeypatch.setattr(MeshTime, "hear", drifting)
    run = Watched(tmp_path, 330, fault=[during("silence", CALM, 100, ["2-3"])], **HARDWARE)
    assert run.usable_again("2-3", 260) < 310


def test_two_halves_that_restart_apart_with_different_times_merge(tmp_path):
    half = [name for name in PLACES if name < "3"]
    faults = [
        during("crash", 30, 2, PLACES),
        during("clock", 31, None, half, step_s=25),
        during("partition", 29, 200, half),
    ]
    run = Watched(tmp_path, 480, fault=faults, **HARDWARE)
    assert run.report.series["usable_share"][-1] == 1
    offsets_s = [stake.timetable.time.offset_s for stake in run.stakes.values()]  # their timers began together
    assert max(offsets_s) - min(offsets_s) < 3


def test_a_handheld_gets_its_map_from_sleeping_stakes_within_ten_rounds(tmp_path):
    team = {"id": "team", "at_s": 198 * ROUND_S, "x": 100.0, "y": 100.0}
    run = Watched(tmp_path, 208, handheld=[team], **HARDWARE)
    for row in pq.read_table(run.out / "handhelds").sort_by("t_s").to_pylist()[-3:]:
        clear, number = shapely.from_wkb(row["clear"]), row["t_s"] // ROUND_S
        shown = [name for name, z in PLACES.items() if shapely.contains_xy(clear, z.real, z.imag)]
        assert len(shown) >= 12
        for name in shown:  # sleepers' ground rests on words that they have just given
            assert any(number - 4 < each.round <= number and each.output.payloads for each in run.wakes[name])


def test_a_neighbour_that_is_busy_for_good_cannot_keep_a_radio_on_for_most_of_a_season():
    windows, power = Windows(model_of(DataSheet(), BOX, ROUND_S), PowerSheet(), 1, 0.5), PowerSheet()
    opened = []
    for timer_s in range(0, int(30 * DAY_S), 300):
        windows.count(timer_s)
        windows.keep_open(timer_s)
        opened.append(windows.listening(timer_s, 0.0) is None)
    assert all(opened[:60]) and statistics.mean(opened) * power.listen_mw < 3
