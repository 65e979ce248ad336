"""No one peer's claim decides the side of a mirror, even before anchors, poses or peers with two modes arrive."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks.defences.common import Outcome
from benchmarks.defences.liar import make_liar
from benchmarks.defences.ridge import DISTINCT_M, parts_of
from icestake.engines.firmware import Stake
from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.stake.bootstrap.patch import Patch
from icestake.stake.bp.claims import Claims, one_off_the_line
from icestake.stake.bp.messages import Messages
from icestake.stake.core.particles import new_clouds
from icestake.stake.gnss.beacons import Beacons
from icestake.stake.radio import wire
from icestake.stake.radio.neighbours import MODES, Neighbours
from icestake.stake.radio.outbox import Outbox
from icestake.world.builtin.scenarios import BUILT_IN
from icestake.world.scenario import load_scenario
from tests.stake.net import MODEL, ROUND_S, Net, grid

RADIO_M = 90.0
NECK = [0j, 20 + 1j, 40 - 1j, 60 + 0j]
SQUARE = [0j, 50 + 0j, 50j, 50 + 50j]
PLACES = [0j, 40 + 50j, -35 + 20j, 10 - 45j, 60 - 10j, -50 - 30j, -5 + 70j]  # the stake itself is on the axis


@pytest.mark.parametrize(
    ("claims", "fixes", "expected"),
    [
        ([50j], [0j], True),
        ([50j], [0j, 60 + 0j], True),
        ([*NECK, 50j], [], True),
        (SQUARE[:3], [], True),
        (NECK, [], False),
        ([*NECK, 50j, 40 + 50j], [], False),
        (SQUARE, [], False),
        (SQUARE[:1], SQUARE[1:], False),
        ([], SQUARE[:2], False),
    ],
)
def test_a_side_rests_on_one_claim_if_the_rest_are_in_line(claims, fixes, expected):
    assert one_off_the_line(claims, fixes, RADIO_M) == expected


@pytest.mark.parametrize("seed", [8002, 9007, 9009])
def test_a_liar_beside_the_axis_costs_no_stake_a_side_in_the_first_rounds(tmp_path, seed):
    """There it is heard together with the strip's GPS stake, or with the neck, before anything shows the mirror."""
    whole, plan = load_scenario("ridge-small", seed), BUILT_IN["ridge-small"](seed)
    places, images, lies = whole.stakes.xy @ (1, 1j), {}, {}
    for part in parts_of(whole):
        mirrored = part.images(places)
        distinct = [row for row in part.members if abs(mirrored[row] - places[row]) >= DISTINCT_M]
        liar = distinct[np.abs(places[distinct, None] - places[part.axis]).min(axis=1).argmin()]
        lies[whole.stakes.ids[liar]] = complex(mirrored[liar])
        images |= {row: mirrored[row] for row in distinct if row != liar}

    def make_stake(config, disk, now_s):
        stake = Stake(config, disk, now_s)
        if config.id in lies:
            make_liar(stake, lies[config.id])
        return stake

    scenario = load_scenario(replace(plan, settings=plan.settings | {"duration_s": 14 * whole.round_s}).write(tmp_path))
    run_sim(scenario, tmp_path / "run", 1, frozenset(), make_stake)
    outcome, rows = Outcome(scenario, check_runs(tmp_path / "run", central=False), []), np.array(sorted(images))
    assert outcome.promises().met, outcome.report.text()
    for t_s, now in outcome.published(rows):
        for side in (places[rows], np.array([images[row] for row in rows])):
            assert now.covers(side.real, side.imag).all(), t_s


def heard(claims: dict[int, complex], peers: int = 6) -> list[int]:
    """The peers that are still believed. The patch has a frame of its own, turned and mirrored."""
    neighbours, places = Neighbours(1, 0, MODEL), np.array(PLACES[: peers + 1])
    for number in range(1, peers + 1):
        peer, _ = neighbours.admit(wire.Message(number + 1, 0, 0.0, 0, b""), 0.0)
        neighbours.table[peer.slot, MODES] = 1
        neighbours.clouds[peer.slot, 0, 0] = 500 + claims.get(number, places[number])
    patch = Patch(np.arange(1, peers + 2), 1j * places.conj(), np.ones(peers + 1))
    messages, beacons = Messages(neighbours, MODEL, new_clouds()), Beacons(neighbours.address, Outbox(), MODEL)
    Claims(neighbours, messages, beacons, MODEL.range_m).mute_misplaced(patch)
    return (1 + np.flatnonzero(neighbours.table[:, MODES])).tolist()


def test_a_mirror_image_that_fits_its_range_exactly_is_not_heard():
    assert heard({1: PLACES[1].conjugate()}) == [2, 3, 4, 5, 6]


@pytest.mark.parametrize(
    "claims, peers",
    [({}, 6), ({1: PLACES[1] + 8}, 6), ({1: 40 - 50j, 2: -35 - 20j}, 6), ({1: 40 - 50j}, 3)],
    ids=["honest", "a few metres out", "two, so the patch may be folded", "too few witnesses"],
)
def test_every_peer_is_heard_unless_the_rest_agree_against_one(claims, peers):
    assert len(heard(claims, peers)) == peers


@pytest.mark.parametrize("is_wary", [False, True])
def test_beside_a_moved_group_a_wide_image_does_not_admit_the_peers_word(is_wary):
    net = Net(grid()).run(30)
    stake = net.stakes["1,1"]
    stake.anchors.frame.doubt_silence(of_a_group=is_wary)
    stake.anchors.images = [stake.anchors.images[0]._replace(v=100.0**2)]
    stake.belief.choice.update(net.rounds * ROUND_S, new_images=True)
    assert len(stake.belief.modes) == (not is_wary)
