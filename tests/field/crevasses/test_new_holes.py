"""A crew's new holes are not taken for ice, and do not spoil the measure of a crevasse beside them."""

import numpy as np
import pytest
import shapely

from benchmarks import staged
from benchmarks.new_holes import VISITS, is_the_crack, listed
from icestake.field.links.holes import find_holes
from icestake.field.links.leaps import find_leaps
from icestake.field.links.rates import tame
from icestake.field.survey import Survey
from icestake.stake.ports import DAY_S, DataSheet
from tests.field.support import HOUR_S, write

XY = staged.grid(12, 9, np.random.default_rng(1), 0.2)
HOURS = np.arange(1, 15, 2)


def holed(by_m, hours=HOURS, strain_per_day=0.0):
    """The stakes all of whose links are cut, when they are moved so far halfway through."""

    def track(t_s):
        return XY * (1 + strain_per_day * t_s / DAY_S, 1) + by_m * (t_s > (np.median(hours) + 0.1) * HOUR_S)

    ranging = tame(staged.readings(track, hours * HOUR_S, np.random.default_rng(2), heard=1), DataSheet())
    links, cuts = ranging.links, find_holes(find_leaps(ranging), XY)
    kept = np.setdiff1d(np.arange(len(links)), cuts.link)
    return np.setdiff1d(np.arange(len(XY)), [links.a[kept], links.b[kept]]).tolist()


@pytest.mark.parametrize(
    ("hours", "strain"), [(HOURS, 0), (24 * np.arange(12), 0.02)], ids=["still", "daily, in shear"]
)
def test_stakes_in_new_holes_are_found_inside_the_survey_and_at_its_edge(hours, strain):
    by_m = np.zeros(XY.shape)
    by_m[[4, 40, 41, 77]] = (-2, 0), (0, 2), (2, -1), (9, 9)
    assert holed(by_m, hours, strain) == [4, 40, 41, 77]


@pytest.mark.parametrize("edges", [[247], [22], [247, 292]], ids=["a gap", "beside the outer row", "two gaps"])
def test_the_banks_of_a_gap_are_in_no_new_holes(edges):
    assert holed(np.outer(np.searchsorted(edges, XY[:, 0]), (2.5, 0))) == []


@pytest.mark.parametrize("seed", range(4))
def test_replaced_stakes_are_no_crevasse_and_their_ground_stays_closed(tmp_path, seed):
    """Three in a row, each 2 m further east, as one bank of a gap would be."""
    rows = [39, 41, 43]

    def track(hour):
        return XY + np.outer(np.isin(np.arange(len(XY)), rows), (2 * (hour > 8), 0))

    moment = Survey([write(tmp_path, track, 14, seed=seed)]).at()
    assert moment.crevasses == [] and not moment.ground().clear.intersects(shapely.multipoints(XY[rows]))


@pytest.mark.parametrize("is_daily", [False, True], ids=["single results", "daily means"])
@pytest.mark.parametrize(
    "visit", ["a tenth by 8 m", "a group by 25 m", "a group by 25 m, carried", "all alike by 40 m"]
)
def test_the_opening_is_added_up_over_the_stakes_old_holes_and_their_new(visit, is_daily):
    for day, found in zip((15, 23), listed(VISITS[visit], 0.1, is_daily, 1, (15, 23)), strict=True):
        (crack,) = (each for each in found if each.opening_m.low > 0)
        _, low, high = crack.opening_m
        assert is_the_crack(crack, day) and low <= 0.1 * day <= high < low + 0.1 * day


@pytest.mark.parametrize("by_m", [3, 25])
def test_a_block_that_moved_among_other_stakes_is_suspected_and_its_interval_holds_both_causes(by_m):
    ((found,),) = listed(VISITS[f"a group by {by_m} m"], 0.0, False, 2, (14,))
    assert found.state == "suspected" and found.opening_m.low == 0 and found.opening_m.high > by_m


def test_a_crevasse_that_opened_and_stopped_just_before_all_its_stakes_were_replaced_is_listed():
    rng = np.random.default_rng(3)
    by_m = 3 * np.exp(2j * np.pi * rng.random((len(XY), 1))).view(float)

    def track(t_s):
        return XY + np.outer(XY[:, 0] > 247, (np.clip(t_s / DAY_S - 11, 0, 2), 0)) + by_m * (t_s > 16 * DAY_S)

    (found,) = staged.season(track, 22, rng)(22)
    assert found.state != "closed" and found.opening_m.low <= 2 <= found.opening_m.high


def test_a_third_of_the_stakes_in_new_holes_1_m_from_the_old_are_no_crevasse():
    lists = (listed(VISITS["a third by 1 m"], 0.0, bool(seed % 2), seed, (14,))[0] for seed in range(1, 21))
    assert not any(each.opening_m.low > 0 for found in lists for each in found)
