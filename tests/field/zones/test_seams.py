"""Gaps of a metre that no step shows, and that no search need list."""

import numpy as np
import pytest
import shapely
from scipy.interpolate import RegularGridInterpolator

from benchmarks import staged
from benchmarks.gaps.draw import TEMPOS, Story
from benchmarks.gaps.judge import play
from benchmarks.gaps.rough import Trial
from icestake.field.links.seam_fit import fit_windows
from icestake.field.survey import Survey
from icestake.field.zones.inspections import record_inspection
from icestake.stake.ports import DAY_S
from icestake.world.crevasses import wall_share
from tests.field.support import HOUR_S, clear_m, write
from tests.field.zones.test_bars import EAST, GAP, XY, grounds


def sheared(xy, hour, per_day=0.005):
    return xy + np.outer(per_day * xy[:, 1] * hour / 24, EAST)


def outage(folder, width_m):
    """A gap opens while all stakes are off for 30 days, and the ice shears by 15%."""

    def track(hour):
        return sheared(XY, hour) + np.outer(width_m * (XY[:, 0] > 247) * (hour > 400), EAST)

    return write(folder, track, 1008, 6, runs=lambda hour: not 240 < hour < 960)


@pytest.mark.parametrize("width_m", [1.2, 3, 7])
def test_a_gap_that_opened_during_a_months_outage_on_shearing_ice_is_barred(tmp_path, width_m):
    for moment in Survey([outage(tmp_path, width_m)]).moments([972 * HOUR_S, 1008 * HOUR_S]):
        assert not clear_m(ground := moment.ground(), sheared(GAP, moment.t_s / HOUR_S))
        assert ground.clear.area > 20_000


def test_ice_that_only_sheared_during_an_outage_stays_clear(tmp_path):
    before, after = grounds(outage(tmp_path, 0), 240, 1008)
    assert after.broken.is_empty and after.clear.area > 0.99 * before.clear.area


def test_only_an_inspection_from_after_the_gap_lifts_its_bar(tmp_path):
    run = outage(tmp_path, 2)
    for hour, is_lifted in ((200, False), (1008, True)):
        record_inspection([run], hour * HOUR_S, 99 * DAY_S, "Sound", shapely.box(-999, -999, 999, 999))
        assert bool(clear_m(*grounds(run, 1008), sheared(GAP, 1008))) == is_lifted


@pytest.mark.parametrize(("seed", "days"), [(0, 52), (1, 52), (2, 140)])
def test_a_short_crevasse_is_barred_at_a_metre_however_slowly_it_grew(tmp_path, seed, days):
    rng = np.random.default_rng(seed)
    flow = staged.Flow(staged.grid(12, 12, rng), 5 / days, 1.04 / days, length_m=150, angle=rng.uniform(0, 3))
    (ground,) = grounds(write(tmp_path, lambda hour: flow(hour * HOUR_S), 24 * days, 8), 24 * days)
    line = flow.line_at(days * DAY_S)
    assert not ground.clear.intersects(line.intersection(line.centroid.buffer(40))) and ground.clear.area > 190_000


@pytest.mark.parametrize(("apart_m", "jitter"), [(45, 0.1), (45, 0.35), (70, 0.2)])
def test_a_field_of_slow_crevasses_is_barred_at_a_metre(tmp_path, apart_m, jitter):
    xy = staged.grid(10, 9, np.random.default_rng(8), jitter)
    run = write(tmp_path, lambda hour: xy + np.outer(1.05 * hour / 1920 * ((xy[:, 0] + 22) // apart_m), EAST), 1920, 8)
    early, late = grounds(run, 480, 1920)
    lines = [[(x, 45), (x, 315)] for x in np.arange(2 * apart_m - 22, 350, apart_m)]
    assert early.broken.is_empty and not any(clear_m(late, line) for line in lines)


@pytest.mark.parametrize("fate", ["shuts", "is set back", "is set back while off"])
def test_a_slow_gaps_bar_ends_only_if_it_is_seen_to_shut(tmp_path, fate):
    """It is 1.2 m wide on day 30. By day 45 its links have their old lengths."""

    def track(hour):
        width_m = np.interp(hour / 24, (0, 30, 45), (0, 1.2, 0 if fate == "shuts" else 1.2))
        shift_m = hour / 48 + width_m * (XY[:, 0] > 247)
        return XY + np.outer(shift_m if fate == "shuts" or hour < 1080 else (hour - 1080) / 48, EAST)

    run = write(tmp_path, track, 1200, 8, runs=lambda hour: not ("off" in fate and 900 < hour < 1090))
    assert round(clear_m(*grounds(run, 1200), GAP + 25 * EAST)) == 340 * (fate == "shuts")


@pytest.mark.parametrize("seed", [0, 3])
def test_a_gap_of_a_metre_that_took_a_season_in_rough_flow_is_barred(tmp_path, monkeypatch, seed):
    """Velocities are drawn on a 100 m grid, and vary by 2 cm a day from cell to cell.

    Such ice could hide 2 m anywhere, which closes all of it. That rule is left out, to show that the gap is seen.
    """

    def fit(windows):
        return (fits := fit_windows(windows))._replace(is_unsure=np.zeros_like(fits.is_unsure))

    monkeypatch.setattr("icestake.field.links.seams.fit_windows", fit)
    xy = staged.grid(12, 12, rng := np.random.default_rng(seed))
    cells = RegularGridInterpolator([np.arange(-100, 700, 100)] * 2, rng.normal(0, 0.02, (8, 8, 2)), "cubic")
    flow = staged.Flow(xy, 0, 0.0105, length_m=150, velocity=cells(xy))
    clear = Survey([write(tmp_path, lambda hour: flow(hour * HOUR_S), 2400, 12)]).at().ground().clear
    assert clear.area
    assert not clear.intersects(flow.line_at(2400 * HOUR_S).centroid)


def test_no_part_of_a_slow_gap_between_two_listed_ones_is_clear(tmp_path):
    play(story := Story(431, TEMPOS["season"]), tmp_path)
    ground = Survey([tmp_path / "run"]).at().ground()
    assert not sum(ground.clear.intersection(gap.line(ground.t_s, ground.t_s)).length for gap in story.gaps)


def test_all_of_five_gaps_side_by_side_are_barred_at_a_metre(tmp_path):
    play(story := Story(2010, TEMPOS["season"]), tmp_path)
    ground = Survey([tmp_path / "run"]).at(52.5 * DAY_S).ground()
    assert not sum(ground.clear.intersection(gap.line(ground.t_s, 50.5 * DAY_S)).length for gap in story.gaps)


def test_no_gap_of_2_m_is_clear_in_a_field_on_ice_that_shears_and_shrinks(tmp_path):
    moment, gaps = Trial("field", 30, 3, 2.0).played(tmp_path)
    clear = moment.ground().clear
    assert len(gaps) > 7 and not shapely.intersects(clear, gaps).any() and clear.area > 300_000


@pytest.mark.parametrize("rows", [2, 3])
def test_a_traverse_that_only_shears_stays_clear(tmp_path, rows):
    xy = staged.grid(14, rows, np.random.default_rng(rows), 0.2)
    early, late = grounds(write(tmp_path, lambda hour: sheared(xy, hour, 0.003), 720, 2), 48, 720)
    assert late.clear.area > 0.9 * early.clear.area


@pytest.mark.parametrize(("jitter", "is_clear"), [(0.35, True), (0.02, False)], ids=["scattered", "in rows"])
def test_ice_that_stretches_smoothly_stays_clear_unless_gaps_could_lie_between_rows(tmp_path, jitter, is_clear):
    xy = staged.grid(10, 9, np.random.default_rng(8), jitter)
    early, late = grounds(write(tmp_path, lambda hour: xy * (1 + 0.025 * hour / 1920, 1), 1920, 4), 480, 1920)
    assert late.clear.area > 0.9 * early.clear.area if is_clear else late.clear.area < 0.1 * early.clear.area


def side_by_side(folder, *widths_m):
    """Gaps of 300 m that taper, 90 m apart, on the day when they have grown to these widths."""
    xy = staged.grid(12, 10, np.random.default_rng(5))
    lines_m = 200 + 90 * np.arange(len(widths_m))
    moved_m = wall_share(xy[:, 1:] - 200, xy[:, :1] - lines_m, 150) @ widths_m
    (ground,) = grounds(write(folder, lambda hour: xy + np.outer(moved_m * hour / 1440, EAST), 1440, 6), 1440)
    return ground, [[(x, 140), (x, 260)] for x in lines_m]


def test_a_wide_crevasse_that_tapers_leaves_the_ground_100_m_from_it_clear(tmp_path):
    ground, (line,) = side_by_side(tmp_path, 4)
    assert not clear_m(ground, line)
    assert all(clear_m(ground, [(x, 140), (x, 260)]) > 110 for x in (100, 300))


@pytest.mark.parametrize("width_m", [1.05, 2])
def test_a_narrow_gap_beside_a_wide_one_is_barred(tmp_path, width_m):
    ground, lines = side_by_side(tmp_path, 6, width_m)
    assert not any(clear_m(ground, line) for line in lines) and ground.clear.area > 20_000
