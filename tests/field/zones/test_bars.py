"""Ground is closed on what the readings show, whether or not a crevasse is listed. Most of these tests list none."""

import shutil
from dataclasses import replace

import numpy as np
import pytest
import shapely

from benchmarks import staged
from icestake.field.links.stepped import stepped_links
from icestake.field.survey import Survey
from icestake.field.zones.inspections import record_inspection
from icestake.record.writer import RecordWriter
from icestake.stake.ports import DAY_S, DataSheet
from tests.field.support import HOUR_S, clear_m, write

XY = staged.grid(12, 9, np.random.default_rng(1), 0.2)
GAP = np.array([(247, 10), (247, 350)])
EAST = np.array([1, 0])


def grounds(run, *hours):
    return [moment.ground([]) for moment in Survey([run]).moments([hour * HOUR_S for hour in hours])]


def stepped(links, xy=XY):
    return stepped_links(links, np.inf, 0.2, DataSheet(), lambda stakes, _: np.zeros(len(stakes), bool), xy).link


def moving(is_moved, by_m, xy=XY):
    return lambda hour: xy + np.outer(is_moved, by_m(hour))


@pytest.mark.parametrize("by_m", [3, 20])
@pytest.mark.parametrize(("width_m", "line"), [(45, GAP), (135, [(247, 135), (247, 225)])], ids=["a row", "a block"])
def test_the_gap_behind_a_small_slab_is_barred(tmp_path, width_m, line, by_m):
    (_, low), (_, high) = line
    slab = (XY[:, 0] > 247) & (XY[:, 0] < 247 + width_m) & (XY[:, 1] > low - 22) & (XY[:, 1] < high + 22)
    before, after = grounds(write(tmp_path, moving(slab, lambda hour: EAST * by_m * (hour > 6)), 12), 6, 12)
    assert clear_m(before, line) == pytest.approx(high - low)
    assert not clear_m(after, line) and after.clear.area > before.clear.area / 3


@pytest.mark.parametrize("width_m", [1.5, 2, 3, 4.5])
def test_a_narrow_gap_along_a_traverse_of_two_rows_is_barred(tmp_path, width_m):
    xy, line = staged.grid(9, 2, np.random.default_rng(2), 0.1), [(10, 22), (350, 22)]
    track = moving(xy[:, 1] > 22, lambda hour: (0, width_m * (hour > 6)), xy)
    run = write(tmp_path, track, 12, receivers=(0, 1, 2, 17))  # or its far end would hang on few links, and be closed
    assert [round(clear_m(ground, line)) for ground in grounds(run, 6, 12)] == [340, 0]


def test_a_bar_ends_when_its_links_are_back(tmp_path):
    run = write(tmp_path, moving(XY[:, 0] > 247, lambda hour: EAST * 3 * (6 < hour < 14)), 26)
    assert [round(clear_m(ground, GAP)) for ground in grounds(run, 14, 26)] == [0, 340]


@pytest.mark.parametrize(("by_m", "off_days"), [(0, 0), (-120, 0), (-100, 20)])
def test_a_bar_rides_with_the_ice_whatever_becomes_of_its_stakes(tmp_path, by_m, off_days):
    """The ice goes 1 m a day, and 2.5 while the stakes are off. They are replanted on day 30."""

    def ice_m(hour):
        return hour / 24 + 1.5 * np.clip(hour / 24 - (30 - off_days), 0, off_days)

    def track(hour):
        return XY + np.outer(ice_m(hour) + 4 * (XY[:, 0] > 247) * (hour > 48) + by_m * (hour > 720), EAST)

    run = write(tmp_path, track, 960, 6, runs=lambda hour: not 30 - off_days < hour / 24 < 30)
    (ground,) = grounds(run, 960)
    assert not clear_m(ground, GAP + EAST * ice_m(960))
    assert ground.clear.area > 40_000


def test_a_bar_does_not_end_when_the_stakes_are_set_back_to_their_grid(tmp_path):
    def track(hour):
        return XY + np.outer(
            (hour / 24 + 4 * (XY[:, 0] > 247) * (hour > 48)) * (hour < 720) + max(hour / 24 - 30, 0), EAST
        )

    (ground,) = grounds(write(tmp_path, track, 840, 6), 840)
    assert not clear_m(ground, GAP + EAST * 35)


@pytest.mark.parametrize("pause_days", [0, 150])
def test_shear_glitches_and_a_winter_make_no_steps(pause_days):
    """Links change by up to 0.15 m a day, and are stored as daily means."""
    rng = np.random.default_rng(3)
    xy = staged.grid(30, 30, rng)
    times_s = np.arange(0, 20, 1 / 12) * DAY_S
    times_s += pause_days * DAY_S * (times_s > 15 * DAY_S)
    links = staged.readings(lambda t_s: xy + np.outer(0.003 * xy[:, 1] * t_s / DAY_S, EAST), times_s, rng, wild=0)
    assert len(stepped(staged.daily_means(links), xy)) <= len(links) / 1000
    glitching = staged.readings(lambda _: xy, times_s[:48], rng, wild=0.01)
    assert len(stepped(glitching, xy)) <= len(links) / 1000


def test_a_step_of_two_metres_shows_among_daily_means():
    def track(t_s):
        return XY + np.outer(0.002 * XY[:, 1] * t_s / DAY_S + 2 * (XY[:, 0] > 247) * (t_s > 12 * DAY_S), EAST)

    links = staged.daily_means(staged.readings(track, np.arange(1, 168) * DAY_S / 12, np.random.default_rng(4), wild=0))
    found = stepped(links)
    assert len(found) >= 6 and ((XY[links.a[found], 0] > 247) != (XY[links.b[found], 0] > 247)).all()


def test_a_radio_that_comes_right_bars_nothing():
    links = staged.readings(lambda _: XY, np.arange(8) * HOUR_S, np.random.default_rng(5))
    is_its = np.repeat((links.a == 40) | (links.b == 40), np.diff(links.offsets))
    links.range_m[:] += 5 * is_its * (links.t_s < 3.5 * HOUR_S)
    assert not len(stepped(links))


@pytest.mark.parametrize("kind", ["opening", "cut"])
@pytest.mark.parametrize("is_wiped", [False, True])
def test_an_alarm_that_went_with_a_disk_still_bars_and_one_that_was_taken_back_does_not(tmp_path, kind, is_wiped):
    """Both banks raise it after the last readings, and it is cleared in their wake of hour 7."""
    pairs = [(45 + row, 54 + row) for row in range(9)]
    run = write(tmp_path, lambda _: XY, 10)
    stakes = staged.estimates(XY, np.random.default_rng(6), 10.5 * HOUR_S, 3000 if is_wiped else 2)
    staged.write_estimates(run, "wake", stakes)
    staged.write_estimates(run, "later", staged.estimates(XY, np.random.default_rng(7), 13 * HOUR_S))
    with RecordWriter(run, "alarms") as writer:
        for hour, raised in ((9.5, True), (10.5, False)):
            for a, b in [*pairs, *(pair[::-1] for pair in pairs)]:
                writer.alarm(hour * HOUR_S, f"S{a}", f"S{b}", kind, raised)
    assert [round(clear_m(ground, GAP)) for ground in grounds(run, 10, 14)] == [0, 0 if is_wiped else 340]


def test_a_bank_that_is_cut_off_and_whose_receivers_disagree_with_it_is_not_clear(tmp_path):
    """It still claims its old place. The first three stakes have GPS, and stand west of the cut."""
    run = write(tmp_path, lambda _: XY, 10)
    with RecordWriter(run, "alarms") as writer:
        for row in range(9):
            writer.alarm(9.2 * HOUR_S, f"S{45 + row}", f"S{54 + row}", "cut", True)
        for stake in ("S0", "S1"):
            writer.alarm(9.6 * HOUR_S, stake, stake, "gps", True)
    is_clear = [shapely.contains_xy(each.clear, (150, 400), 180).tolist() for each in grounds(run, 9.4, 9.8)]
    assert is_clear == [[True, True], [False, True]]


@pytest.mark.parametrize(("days", "scatter_m"), [(0.5, 0), (0.5, 5), (40, 3)])
def test_no_stake_that_was_dead_from_the_start_stands_on_clear_ground(tmp_path, days, scatter_m):
    """In an uneven layout, whose stakes were planted off their waypoints and flow by a metre or two a day."""
    rng = np.random.default_rng(9)
    xy = rng.uniform(0, 1400, (1000, 2))
    dead, waypoints = np.arange(len(xy)) < 20, xy + rng.normal(0, scatter_m, xy.shape)

    def track(hour):
        return xy + np.outer((1 + xy[:, 1] / 1400) * hour / 24, EAST)

    run = write(tmp_path, track, 24 * days, max(2, 0.6 * days), lambda _: ~dead, waypoints)
    (ground,) = grounds(run, 24 * days)
    is_clear = shapely.intersects_xy(ground.clear, *track(24 * days).T)
    assert not is_clear[dead].any() and is_clear[~dead].mean() > 0.9 and not ground.unplaced


@pytest.mark.parametrize("others", ["early", "late too"])
def test_a_late_stake_that_is_never_heard_is_barred_where_the_ice_has_carried_its_waypoint(tmp_path, others):
    dead = np.arange(len(XY)) == 13
    planted_h = 26 * 24 * (dead | (others == "late too"))
    told = {"planted_s": planted_h * HOUR_S, "terrain": {"max_speed_m_per_day": 28}}
    run = write(
        tmp_path, lambda hour: XY + 14 * hour / 24 * EAST, 672, 6, lambda hour: ~dead & (hour > planted_h), **told
    )
    is_clear = shapely.intersects_xy(grounds(run, 672)[0].clear, *(XY + 14 * 28 * EAST).T)
    assert not is_clear[dead].any() and is_clear[~dead].mean() > 0.9


@pytest.mark.parametrize("replanted_m", [0, -9])
def test_a_narrow_gap_that_opens_behind_a_block_while_its_stakes_are_off_is_barred(tmp_path, replanted_m):
    """By 3 m, in an outage of 30 days. The searches are allowed to list it."""
    block = (XY[:, 0] > 247) & (XY[:, 0] < 337) & (XY[:, 1] > 113) & (XY[:, 1] < 247)

    def track(hour):
        return XY + np.outer(0.3 * hour / 24 + (block * 3 + replanted_m) * (hour > 400), EAST)

    run = write(tmp_path, track, 1104, 6, runs=lambda hour: not 240 < hour < 960)
    assert not clear_m(Survey([run]).at().ground(), [(260, 135), (260, 225)])


def test_a_silent_district_is_barred_once_its_rim_is_cut(tmp_path):
    """A gap that silences its far bank leaves the same record."""
    run = write(tmp_path, lambda _: XY, 10, round_s=60)
    for minute in range(550, 594, 10):  # or all would seem to be back from a pause
        staged.write_estimates(run, f"on{minute}", staged.estimates(XY, np.random.default_rng(6), 60.0 * minute))
    last = staged.estimates(XY, np.random.default_rng(6), 9.9 * HOUR_S)
    staged.write_estimates(run, "silent", replace(last, age_s=(XY[:, 0] > 247) * 0.8 * HOUR_S))
    with RecordWriter(run, "alarms") as writer:
        for row in range(9):
            writer.alarm(9.5 * HOUR_S, f"S{45 + row}", f"S{54 + row}", "cut", True)
    early, ground, later = grounds(run, 9.4, 9.95, 11)
    assert not clear_m(ground, GAP)
    is_clear = [shapely.contains_xy(each.clear, (150, 400), 180).tolist() for each in (early, ground, later)]
    assert is_clear == [[True, True], [True, False], [True, False]]
    record_inspection([run], 9.9 * HOUR_S, 20 * HOUR_S, "Only snow", shapely.box(350, 150, 450, 210))
    assert shapely.contains_xy(grounds(run, 9.95)[0].clear, 400, (180, 280)).tolist() == [True, False]


@pytest.mark.parametrize("slip_m", [0, 200])
@pytest.mark.parametrize(("is_cut", "place"), [(True, "new"), (False, "new"), (True, "old"), (False, "none")])
def test_new_stakes_on_the_rims_of_a_gap_do_not_lift_its_bar(tmp_path, slip_m, is_cut, place):
    """It opens by 60 m in hour 6, and they come in hour 12. The far bank may keep its old place, or have none."""
    new = np.array([(x, y) for y in range(215, 360, 45) for x in (241, 313)])
    is_east, is_new = np.append(XY[:, 0] > 247, np.zeros(len(new), bool)), np.arange(len(XY) + len(new)) >= len(XY)
    track = moving(is_east, lambda hour: np.multiply((60, slip_m), hour > 6), np.vstack([XY, new]))
    run = write(tmp_path, track, 30, runs=lambda hour: ~is_new | (hour > 12), round_s=900)
    if place == "none":
        lost = staged.estimates(track(0), np.random.default_rng(6), 29.9 * HOUR_S, 3000)
        staged.write_estimates(run, "lost", lost.take(is_east))
    if place == "old":
        staged.write_estimates(run, "old", staged.estimates(track(0), np.random.default_rng(6), 29.9 * HOUR_S))
    links = Survey([run]).links
    with RecordWriter(run, "alarms") as writer:
        for a, b in zip(links.a, links.b, strict=True):
            if is_cut and is_east[a] != is_east[b] and not is_new[b]:
                writer.alarm(6.5 * HOUR_S, f"S{a}", f"S{b}", "cut", True)
    (ground,) = grounds(run, 30)
    assert not clear_m(ground, [(255, 215), (255, 350)]) and shapely.contains_xy(ground.clear, 100, 180)


def test_an_open_link_is_barred_though_its_far_ends_estimates_were_lost(tmp_path):
    run = write(tmp_path, lambda _: XY, 10)
    for part in (run / "estimates").iterdir():
        part.unlink()
    staged.write_estimates(run, "west", staged.estimates(XY, np.random.default_rng(6), 9 * HOUR_S).take(XY[:, 0] < 247))
    with RecordWriter(run, "alarms") as writer:
        writer.alarm(9.5 * HOUR_S, "S49", "S58", "opening", True)
    assert [shapely.contains_xy(each.clear, *XY[49] - (25, 0)) for each in grounds(run, 9.2, 10)] == [True, False]


def test_an_inspection_does_not_clear_a_stake_that_was_ranged_after_it_and_whose_later_estimates_were_lost(tmp_path):
    def staged_until(name, last_h):
        return write(tmp_path / name, lambda _: XY, 40, runs=lambda hour: (np.arange(len(XY)) != 49) | (hour < last_h))

    run = staged_until("whole", 30)
    shutil.copytree(staged_until("backup", 4) / "estimates", run / "estimates", dirs_exist_ok=True)
    record_inspection([run], 20 * HOUR_S, 99 * HOUR_S, "Sound", shapely.box(0, 0, 500, 400))
    assert [each.name for each in grounds(run, 40)[0].hazards] == ["S49"]


@pytest.mark.parametrize("width_m", [0, 18])
def test_links_that_leapt_apart_stay_barred_though_their_cut_was_taken_back_without_a_reading(tmp_path, width_m):
    run, is_east = write(tmp_path, lambda _: XY, 6, duration_s=12 * HOUR_S), XY[:, 0] > 247
    for hour in range(7, 12):
        xy = XY + np.outer(is_east * width_m, EAST)
        staged.write_estimates(run, f"later{hour}", staged.estimates(xy, np.random.default_rng(6), hour * HOUR_S))
    links = Survey([run]).links
    with RecordWriter(run, "alarms") as writer:
        for hour, raised in ((6.5, True), (8, False)):
            for a, b in zip(links.a, links.b, strict=True):
                if is_east[a] != is_east[b]:
                    writer.alarm(hour * HOUR_S, f"S{a}", f"S{b}", "cut", raised)
    assert round(clear_m(*grounds(run, 11), GAP + EAST * width_m / 2)) == (0 if width_m else 340)


def test_a_crevasse_whose_strip_only_just_holds_its_links_takes_away_none_of_their_bars(tmp_path):
    moment = Survey([write(tmp_path, moving(XY[:, 0] > 247, lambda hour: EAST * 3 * (hour > 6)), 12)]).at()
    (found,), links, xy = moment.listed, moment.survey.links, moment.places
    ends = np.stack([links.a, links.b], axis=1)[(XY[links.a, 0] > 247) != (XY[links.b, 0] > 247)]
    assert not clear_m(moment.ground([found._replace(hazard=shapely.multilinestrings(xy[ends]).buffer(3))]), GAP)


def test_a_stated_noise_that_the_readings_do_not_show_hides_no_step():
    times_s = np.arange(1, 12, 2) * HOUR_S
    links = staged.readings(
        moving(XY[:, 0] > 247, lambda t_s: 2 * EAST * (t_s > 6 * HOUR_S)), times_s, np.random.default_rng(1)
    )
    sheet = DataSheet(ranging=replace(DataSheet().ranging, sigma_m=0.8))
    assert len(stepped_links(links, np.inf, 0.2, sheet, lambda stakes, _: stakes < 0, XY).link) > 10
