"""How much slack a stake's region carries, and when it is only carried forward."""

import itertools
import math
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from icestake.record.causes import CAUSES
from icestake.stake.bp.error_budget import DOUBTS, ErrorBudget
from icestake.stake.core.gaussian import Gaussian
from icestake.stake.gnss.beacons import MAX_BEACONS, PATH
from icestake.stake.gnss.receiver import Track
from icestake.stake.gnss.verdict import SOUND
from icestake.stake.model import model_of
from icestake.stake.ports import DAY_S, TerrainSheet
from icestake.stake.publish.monitors import FIRM_ROUNDS, HINGE_RADIUS, MONITORS, TWIN_RADIUS
from icestake.stake.publish.publisher import CUT_OFF_ROUNDS, Publisher
from icestake.stake.publish.slack import BESIDE_BIAS, RISK, bias_m, radius, tilt_m
from tests.stake.net import MODEL, SHEET

LARGE = model_of(SHEET, (-9e4, -9e4, 9e4, 9e4), 60.0)


def publisher(modes, model=MODEL, mirrored=False, behind_neck=False, fixed_s=math.inf, without=()):
    belief = SimpleNamespace(modes=modes, mirrored=mirrored, confirmed=not mirrored, reseated=0, lobes=[])
    belief.age, belief.links = FIRM_ROUNDS, 3
    beacons = SimpleNamespace(
        bound_m_per_s=model.bound_m_per_s,
        news_s=math.inf,
        fixed_s=fixed_s,
        held={b"tag": SimpleNamespace(last=Track(0.0, 0j, 0j, 0.1, 0.0), verdict=SOUND, slot=0)},
        track_m2=math.inf,
        disc=lambda now_s: None,
    )
    beacons.table = np.full((MAX_BEACONS, 10), math.inf)
    beacons.table[0, :PATH] = 0.0
    station = SimpleNamespace(unchecked=False)
    anchors = SimpleNamespace(beacons=beacons, station=station, behind_neck=behind_neck, own_fix=None, receiver=None)
    anchors.unexcluded_m, anchors.behind = lambda now_s: 0.0, 0j
    anchors.is_vouched, anchors.disputes = lambda now_s: True, SimpleNamespace(offset_m=0.0)
    anchors.frame, anchors.images = SimpleNamespace(may_be_mixed=False, is_wary=False), [Gaussian(0j, 0.0, 0j)]
    anchors.neck = SimpleNamespace(offset_m=0.0, play_m=lambda images: 0.0, is_free=lambda is_confirmed: False)
    slip = SimpleNamespace(ranged_s=None, m2=0.0, resume=lambda evidence_s: None)
    return Publisher(belief, slip, anchors, model, 0.0, frozenset(without)), slip


def lone(width_m, freedom=20.0, bound_m=0.0):
    world = Gaussian(0j, width_m**2, 0j)
    return SimpleNamespace(
        assessed_s=math.inf,
        world=world,
        width_m=width_m,
        budget=ErrorBudget(width_m**2),
        freedom=freedom,
        bound_m=bound_m,
        behind=0j,
        age_s=0.0,
        velocity=0j,
        speed_variance=1.0,
    )


def reach_m(mode, model=MODEL):
    return publisher([mode], model)[0].publish(0.0, True).region[0].a


@pytest.mark.parametrize("model", [MODEL, LARGE])
def test_a_region_follows_the_belief_alike_on_both_sides_of_what_teams_can_use(model):
    widths_m = np.arange(0.3, 6.0, 0.05)
    sound_m, biased_m = np.hypot(radius(20.0) * widths_m, bias_m(model)), bias_m(model) + BESIDE_BIAS * widths_m
    reaches_m = [reach_m(lone(width_m), model) for width_m in widths_m]
    assert reaches_m == pytest.approx(np.maximum(sound_m, biased_m), abs=0.002)


def test_a_bias_may_lie_in_any_direction():
    mode = lone(0.5)
    mode.world = Gaussian(0j, 0.25, 0.2 + 0j)
    (ellipse,) = publisher([mode])[0].publish(0.0, True).region
    assert ellipse.a >= ellipse.b == pytest.approx(bias_m(MODEL) + BESIDE_BIAS * mode.world.major_m, abs=0.002)


@pytest.mark.parametrize("freedom", [5.0, 40.0])
def test_the_radius_leaves_its_risk_outside(freedom):
    rng, count = np.random.default_rng(1), 400_000
    distances = np.sqrt(rng.chisquare(2, count) * freedom / rng.chisquare(freedom, count))
    assert (distances > radius(freedom)).mean() == pytest.approx(RISK, rel=0.06)


def test_an_allowance_for_stale_altitudes_is_no_slack_for_motion():
    fixed = replace(MODEL, sheet=replace(SHEET, terrain=TerrainSheet(altimeter="fixed", max_slope_deg=30.0)))
    level, tilted = (publisher([lone(0.5)], model)[0].publish(10 * DAY_S, True) for model in (MODEL, fixed))
    assert tilted.region[0].a > level.region[0].a + 1 and tilted.slack_m == level.slack_m > 0


@pytest.mark.parametrize(
    ("altimeter", "slope_deg", "travel_m"), [("fixed", 30.0, 4.5), ("fixed", 10.0, 45.0), ("live", 30.0, 300.0)]
)
def test_nothing_is_added_for_tilt_at_first_or_on_gentle_ice_or_with_a_live_altimeter(altimeter, slope_deg, travel_m):
    assert tilt_m(TerrainSheet(altimeter=altimeter, max_slope_deg=slope_deg), travel_m) == 0


def test_less_evidence_means_more_slack():
    assert 2.45 < reach_m(lone(1.0, 40.0), LARGE) == reach_m(lone(1.0, 40.0)) < reach_m(lone(1.0, 6.0))


def test_twice_the_region_holds_what_faulty_links_could_do():
    assert reach_m(lone(0.5, bound_m=18.0)) == 9.0


def test_with_its_links_overdue_a_stake_carries_its_region_and_tells_their_age():
    mode = lone(1.0)
    each, slip = publisher([mode])
    before = each.publish(9000.0, True)
    slip.ranged_s = 1000.0
    after = each.publish(9060.0, True)
    assert after.age_s == 8060.0 and after.region[0].a > before.region[0].a
    mode.world = Gaussian(1 + 0j, 0.1, 0j)  # the mesh was still settling
    assert each.publish(9120.0, True)[1:3] == (0.0, 1.0)


@pytest.mark.parametrize("behind_neck, along", [(True, HINGE_RADIUS), (False, TWIN_RADIUS)])
def test_twin_lobes_give_up_slack_only_along_the_swing_of_a_hinge(behind_neck, along):
    modes = [SimpleNamespace(world=Gaussian(place, 13.0, 12 + 0j)) for place in (0j, 200j)]
    region = publisher(modes, mirrored=True, behind_neck=behind_neck)[0].publish(0.0, True).region
    assert [(each.a, each.b) for each in region] == [pytest.approx((5.0 * along, TWIN_RADIUS), abs=0.01)] * 2


@pytest.mark.parametrize(
    "mirrored, age, links, is_tied",
    [(False, 5, 3, True), (True, 5, 3, False), (False, 0, 3, False), (False, 5, 2, False)],
)
def test_near_a_move_only_a_lone_place_that_three_links_have_held_is_published(mirrored, age, links, is_tied):
    each = publisher([lone(0.5)] * (1 + mirrored), mirrored=mirrored)[0]
    anchors, each._belief.age, each._belief.links = each._anchors, age, links
    anchors.frame.may_be_mixed, anchors.beacons.disc = True, lambda now_s: (50j, 200.0)
    (lobe,) = each.publish(0.0, True).region
    assert lobe.a == (reach_m(lone(0.5)) if is_tied else 200.0)


@pytest.mark.parametrize("has_mode", [True, False])
def test_a_first_image_is_not_published_before_it_has_stood_for_some_rounds(has_mode):
    each = publisher([lone(1.5)] * has_mode)[0]
    each._anchors.count, each._anchors.beacons.disc = 3, lambda now_s: (50j, 200.0)
    each._belief.age = 0 if has_mode else 20  # which counts from the boot until there is a mode
    assert [lobe.a for lobe in each.publish(0.0, True).region] == [200.0]


def test_a_place_on_a_weak_joint_is_given_the_width_of_its_anchors_image():
    firm, loose = (publisher([lone(width_m)])[0] for width_m in (0.8, 2.5))
    firm._anchors.images = loose._anchors.images = [Gaussian(0j, 15.0**2, 0j)]
    assert firm.publish(0.0, True).region[0].a == reach_m(lone(0.8)) and loose.publish(0.0, True).region[0].b > 60


def test_a_silent_stake_outgrows_the_bound_until_fixes_have_shown_the_speed_but_stays_in_the_surveys_circle():
    each = publisher([lone(0.5)])[0]
    each._anchors.beacons.held.clear()
    estimates = [each.publish(3600.0 * hour, heard=not hour) for hour in range(60 * 24)]
    assert estimates[2].growth_m_per_s * DAY_S == pytest.approx(50, rel=0.01)
    each.forget("moved")
    assert estimates[-1].region[0].a + abs(MODEL.centre) < each.publish(60 * DAY_S, False).region[0].a


def test_a_long_silence_slows_a_regions_growth_and_each_region_holds_the_last():
    mode, bound = lone(0.5), MODEL.bound_m_per_s
    mode.velocity, mode.speed_variance = 0.3 * bound + 0j, (0.1 * bound) ** 2
    each = publisher([mode])[0]
    estimates = [each.publish(60.0 * number, heard=not number) for number in range(2 * CUT_OFF_ROUNDS)]
    first, last = estimates[0], estimates[-1]
    assert estimates[CUT_OFF_ROUNDS][4:7] == first[4:7]
    assert last.vx == 0 and bound <= last.growth_m_per_s < 0.92 * first.growth_m_per_s  # its heading was borrowed
    for before, after in itertools.pairwise(estimates):
        assert after.region[0].x == pytest.approx(before.region[0].x + 60.0 * before.vx)
        assert after.region[0].a > before.region[0].a + before.grown_m(60.0, bound)
        assert after.region[0].a - after.slack_m > before.region[0].a - before.slack_m + 60.0 * before.growth_m_per_s
    assert each.publish(60.0 * len(estimates), heard=True).vx == pytest.approx(first.vx, rel=0.01)


def test_a_long_silence_carries_a_stake_that_knows_its_own_heading_between_a_halt_and_a_surge():
    mode, bound = lone(0.05), MODEL.bound_m_per_s
    each = publisher([mode])[0]
    for number in range(0, 800, 5):
        mode.world = Gaussian(0.3 * bound * 60.0 * number + 0j, 0.05**2, 0j)
        first = each.publish(60.0 * number, True)
    estimates = [each.publish(60.0 * (number + quiet), False) for quiet in range(1, 2 * CUT_OFF_ROUNDS)]
    last = estimates[-1]
    assert estimates[CUT_OFF_ROUNDS - 1][4:7] == first[4:7] and first.vx == pytest.approx(0.3 * bound, rel=0.01)
    assert first.vx < last.vx < 0.5 * bound and last.growth_m_per_s < 0.98 * first.growth_m_per_s < bound


@pytest.mark.parametrize(
    ("world", "is_news"),
    [((0j, 0.9), False), ((0.2j, 1.0), False), ((0j, 0.4), True), ((0j, 1.5), True), ((3j, 1.0), True)],
    ids=["sharper", "aside", "much sharper", "wider", "far aside"],
)
def test_between_rare_fixes_only_a_real_change_ends_a_regions_growth(world, is_news):
    mode = lone(1.0)
    each = publisher([mode], LARGE, fixed_s=0.0)[0]
    before = each.publish(0.0, True)
    mode.world = Gaussian(*world, 0j)
    after, carried_m = each.publish(3600.0, True), before.region[0].a + before.grown_m(3600.0, LARGE.bound_m_per_s)
    assert (after.x == after.y == 0 and after.region[0].a == pytest.approx(carried_m, abs=0.001)) != is_news
    assert after.age_s == 0  # or it would pass for a stake that has heard nothing


@pytest.mark.parametrize("other", [200j, -200j])
def test_the_point_stays_where_it_was_when_a_second_lobe_appears(other):
    modes = [lone(1.0)]
    stake, _ = publisher(modes)
    stake.publish(0.0, True)
    modes.insert(0, lone(1.0))
    modes[0].world = Gaussian(other, 1.0, 0j)
    estimate = stake.publish(60.0, True)
    assert len(estimate.region) == 2 and estimate.x == estimate.y == 0


def test_a_district_of_a_large_survey_holds_the_bias_of_a_small_one():
    assert reach_m(lone(0.6), LARGE) == reach_m(lone(0.6), MODEL) > 2.6


@pytest.mark.parametrize("model", [MODEL, LARGE])
@pytest.mark.parametrize("width_m", [0.3, 0.6, 1.0, 3.0])
def test_the_worst_motion_leaves_a_region_a_one_sided_95_percent(model, width_m):
    estimate = publisher([lone(width_m, 40.0)], model)[0].publish(0.0, True)
    assert estimate.region[0].b - estimate.slack_m > 1.75 * width_m


TROUBLES = {
    "lever": lambda each, mode: vars(mode).update(vars(lone(3.0)), budget=ErrorBudget(2.0, lever=7.0)),
    "worst_fault": lambda each, mode: setattr(mode, "bound_m", 20.0),
    "unexcluded": lambda each, mode: setattr(each._anchors, "unexcluded_m", lambda now_s: 20.0),
    "dispute": lambda each, mode: setattr(each._anchors.disputes, "offset_m", 9.0),
    "neck": lambda each, mode: setattr(each._anchors.neck, "play_m", lambda images: 12.0),
    "obstacle": lambda each, mode: setattr(each._anchors.neck, "is_free", lambda is_confirmed: True),
    "new_place": lambda each, mode: setattr(each._belief, "age", 0),
    "unchecked_receivers": lambda each, mode: setattr(each._anchors, "is_vouched", lambda now_s: False),
}


@pytest.mark.parametrize("cause", TROUBLES)
def test_a_closed_region_names_its_cause_and_opens_without_that_monitor(cause):
    estimates = []
    for without in ((), (cause,)):
        each = publisher([mode := lone(0.5)], without=without)[0]
        TROUBLES[cause](each, mode)
        estimates.append(each.publish(0.0, True))
    assert estimates[0].cause == cause and estimates[0].region[0].a > 5
    assert (estimates[1].region[0].a < 5) == (cause not in DOUBTS)  # the error model leaves those out


def test_a_region_that_has_grown_names_the_reason_for_its_growth():
    each, slip = publisher([lone(0.5)])
    assert [each.publish(t_s, not t_s).cause for t_s in (0.0, 60.0, DAY_S)] == ["bias", "bias", "silence"]
    each.publish(DAY_S + 60.0, True)
    slip.ranged_s = DAY_S
    assert each.publish(2 * DAY_S, True).cause == "unranged"


def test_every_monitor_has_its_words():
    assert {*MONITORS, *ErrorBudget._fields} < CAUSES.keys()
