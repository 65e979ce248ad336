"""The log-odds of a frame's hand: what one source can decide, and how a term travels."""

import math

import numpy as np
import pytest

from icestake.stake.bootstrap.chirality import _RECORD, MOST_TERM
from icestake.stake.bootstrap.local_frame import WARY_ROUNDS
from icestake.stake.bootstrap.odds import DECISIVE
from icestake.stake.bootstrap.path_lengths import BASELINE_FIELDS, PX, PY, ROAD, V
from icestake.stake.bootstrap.resection import CLOUDS, resect
from icestake.stake.core import particles
from icestake.stake.core.gaussian import mahalanobis2
from icestake.stake.core.particles import as_gaussian, new_clouds
from icestake.stake.gnss.beacons import BASELINE_DRAWS, PATH, TAG, VARIANCE, X, Y
from icestake.stake.ports import address
from icestake.stake.radio import wire
from tests.stake.net import MODEL, Net, grid, opened, sealed

HERE = 120 + 150j
RING = [0j, 400 + 0j, 200 + 350j, 450 + 300j, -100 + 300j, 250 - 200j]


def resected(places: list[complex], errors: dict[int, complex]):
    """The log-odds and the right hand's image in a right-handed frame, when these fixes are off."""
    count = len(places)
    table, clouds, baselines, out = (
        np.zeros((count, 10)),
        new_clouds(count, 3),
        np.zeros((count, BASELINE_FIELDS)),
        new_clouds(CLOUDS),
    )
    for slot, place in enumerate(places):
        fix, baseline = place + errors.get(slot, 0), (place - HERE) * 1j
        table[slot, [X, Y, VARIANCE, PATH, TAG]] = fix.real, fix.imag, 0.3, abs(baseline), slot
        baselines[slot, [PX, PY, V, ROAD]] = baseline.real, baseline.imag, 0.7, abs(baseline)
        clouds[slot, BASELINE_DRAWS] = particles.draws(particles.BASELINE, slot)
    ice = 0.0, 0.0, MODEL.bound_m_per_s, MODEL.scale_sigma, MODEL.range_m
    return resect(table, clouds, baselines, 0j, new_clouds(), *ice, False, False, out)[0], as_gaussian(out[0])


def test_one_source_is_capped_and_several_add_up():
    three, six = (resected(RING[:count], {})[0] for count in (3, 6))
    assert DECISIVE < three < 20 < 35 < six


@pytest.mark.parametrize("error", [-10j, -20j, -200j, 15 - 15j, 4j])
def test_a_fix_that_fits_neither_hand_decides_nothing(error):
    assert abs(resected([0j, 400 + 0j, 180 + 2j], {2: error})[0]) < DECISIVE


@pytest.mark.parametrize("count", [3, 4, 6])
@pytest.mark.parametrize("error_m", [8.0, 15.0, 60.0, 2000.0])
def test_an_image_holds_whichever_anchor_is_wrong(count, error_m):
    for wrong in range(count):
        for turn in range(6):
            log_odds, image = resected(RING[:count], {wrong: error_m * np.exp(1j * turn * math.tau / 6)})
            assert log_odds > -DECISIVE
            assert mahalanobis2(image.v, image.b, image.mean - HERE) < 4.0**2, (wrong, turn)


def band(off_axis: bool) -> Net:
    """Three stakes wide, with a receiver on its axis in every other row. One more may stand off it, at one end."""
    places = {name: place for name, place in grid(18).items() if int(name.split(",")[1]) < 3}
    gps = [f"{column},1" for column in range(0, 18, 2)]
    places |= {name: complex(places[name].real, 42.0) for name in gps}
    return Net(places, gps=gps + ["0,0"] * off_axis)


def test_a_hand_travels_to_stakes_whose_own_anchors_are_in_a_line():
    net = band(off_axis=True).run(40)
    assert abs(net.stakes["17,0"].anchors._log_odds) < DECISIVE
    assert all(net.covered(name) and len(net.estimate(name).region) == 1 for name in net.places)
    assert max(abs(stake.anchors.hand.log_odds(0.0)) for stake in net.stakes.values()) <= MOST_TERM


@pytest.mark.parametrize("log_odds", [-100, 100])
def test_one_peer_cannot_invent_a_term(log_odds):
    net, liar = band(off_axis=False), address("9,0")
    net.run(20)
    forged = wire.section(wire.HAND, _RECORD.pack(7, 0, net.stakes["9,0"].anchors.frame.id, 0, log_odds + 128))

    def tamper(_, frames):
        return [sealed(each, each.body + forged * (each.sender == liar)) for each in opened(frames)]

    net.tamper = tamper
    net.run(20)
    assert any(stake.anchors.hand._offers for stake in net.stakes.values())
    assert all(len(net.stakes[f"{column},2"].anchors.images) == 2 for column in range(18))


def test_contrary_evidence_at_its_source_takes_a_term_back_everywhere():
    net = band(off_axis=False).run(20)
    source = net.stakes["0,1"].anchors.hand
    source.testify(15.0)
    assert all(abs(stake.anchors.hand.log_odds(0.0)) == 15 for stake in net.run(25).stakes.values())
    source.testify(-6.0)
    assert all(stake.anchors.hand.log_odds(0.0) == 0 for stake in net.run(25).stakes.values())


def test_a_stake_with_a_new_frame_takes_no_term_back_from_those_who_had_it_from_itself():
    """Its patch may have been folded meanwhile, as beside a move, and the sign would then circle for good."""
    net = band(off_axis=False).run(20)
    anchors = net.stakes["0,1"].anchors
    anchors.hand.testify(15.0)
    net.run(15)
    anchors.frame.id += 1
    assert anchors.hand.update(True, 0.0) and anchors.hand.log_odds(0.0) == 0


def test_stakes_beside_a_moved_group_give_up_a_term_and_take_it_again_afterwards():
    net = band(off_axis=False).run(20)
    net.stakes["0,1"].anchors.hand.testify(15.0)
    anchors = net.run(15).stakes["3,0"].anchors
    assert abs(anchors.hand.log_odds(0.0)) == 15
    anchors.frame.doubt_silence(of_a_group=True)
    assert net.run(5).stakes["3,0"].anchors.hand.log_odds(0.0) == 0
    assert abs(net.run(WARY_ROUNDS).stakes["3,0"].anchors.hand.log_odds(0.0)) == 15


@pytest.mark.parametrize("is_reborn", [False, True])
def test_a_source_beside_a_moved_group_takes_its_term_back_everywhere(is_reborn):
    net = band(off_axis=False).run(20)
    net.stakes["0,1"].anchors.hand.testify(15.0)
    net.run(15)
    anchors = net.stakes["0,1"].anchors
    if is_reborn:  # a new life knows of its term only from its peers
        anchors.hand._terms.clear()
    anchors.frame.doubt_silence(of_a_group=True)
    anchors.hand.testify(18.0)
    assert all(stake.anchors.hand.log_odds(0.0) == 0 for stake in net.run(25).stakes.values())
