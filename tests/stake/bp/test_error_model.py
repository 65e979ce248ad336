"""What a stake on a bench claims when its links are few, or contradict it."""

from icestake.stake.ports import address
from icestake.stake.radio import wire
from icestake.stake.radio.neighbours import MODES, RANGE
from tests.draws import progress
from tests.stake.net import CORNERS, ROUND_S, Net, grid, opened, reach_m, rewritten
from tests.stake.surveys.test_sparse_surveys import MIDDLE, show_images

LONE, SPREAD, WITNESSES = "lone", ("1,0", "1,1", "2,1"), ("2,0", "1,2")
ANCHORS = wire.RANGES, wire.PATCH, wire.BASELINES


class Hearsay(Net):
    """A stake with no anchors, which hears no belief from the `muted` peers."""

    def __init__(self, peers: tuple[str, ...], muted: tuple[str, ...]) -> None:
        super().__init__(grid() | {LONE: 63 + 20j}, gps=(*CORNERS, *SPREAD))
        self.only[LONE], self.muted, self.tamper = set(peers), muted, self._withhold

    def _withhold(self, name, frames):
        if name != LONE:
            return frames
        muted, out = set(map(address, self.muted)), []
        for frame in rewritten(frames, lambda kind, body: body if kind not in ANCHORS else None):
            hushed = opened([frame])[0].sender in muted
            out += rewritten([frame], lambda kind, body, hushed=hushed: b"" if hushed and kind == wire.BELIEF else body)
        return out


def test_a_place_on_hearsay_from_three_peers_is_not_usable_while_others_have_yet_to_say():
    net = Hearsay((*SPREAD, *WITNESSES), muted=WITNESSES).run(30)
    assert len(net.stakes[LONE].belief.modes) == 1 and net.covered(LONE) and not net.is_open(LONE)
    net.muted = ()
    assert net.run(12).is_open(LONE)


def test_three_peers_are_enough_for_a_stake_that_has_no_others():
    assert Hearsay(SPREAD, muted=()).run(30).is_open(LONE)


def test_a_stake_that_a_peer_has_contradicted_does_not_grow_sure_when_its_peers_lose_their_places():
    net = Hearsay((*SPREAD, WITNESSES[0]), muted=()).run(30)
    neighbours = net.stakes[LONE].neighbours
    witness = neighbours.table[neighbours.peers[address(WITNESSES[0])].slot]
    witness[RANGE] += 12.0
    assert any(net.run(1) and witness[MODES] for _ in range(2))  # a peer contradicts only while its belief counts
    assert reach_m(net.estimate(LONE)) > 10.0
    net.muted = (*SPREAD, *WITNESSES)
    assert len(net.run(15).stakes[LONE].belief.modes) == 1 and net.estimate(LONE).age_s == 0
    assert reach_m(net.estimate(LONE)) > 10.0


def test_an_image_that_moves_a_stake_far_does_not_make_it_usable_until_its_peers_agree():
    net = Net(grid(6), gps=("0,0", "0,5", "5,0", "5,5")).run(30)

    def unplaced(kind: int, body: bytes) -> bytes:
        return b"" if kind == wire.BELIEF else body

    net.tamper = lambda name, frames: rewritten(frames, unplaced) if name == MIDDLE else frames
    was_open = net.run(12).is_open(MIDDLE)
    assert net.covered(MIDDLE), "it is covered until the image comes"
    show_images(net, [50.0], sigma_m=0.8)
    assert not net.run(20).covered(MIDDLE), "the image moves it"
    assert reach_m(net.estimate(MIDDLE)) > 5.0, "it is not usable there"
    progress("stays open until the image", was_open)


def test_a_step_cannot_carry_a_region_off_with_a_radio_that_reads_short():
    """The links' best account blames the radio, and has the stake where it was before the step."""
    net = Hearsay((*SPREAD, *WITNESSES, "0,1", "2,2"), muted=()).run(30)
    neighbours, belief = net.stakes[LONE].neighbours, net.stakes[LONE].belief
    neighbours.table[: len(neighbours.peers), RANGE] -= 15.0
    belief.update(30 * ROUND_S, False)
    assert 3.0 * belief.modes[0].width_m > abs(belief.modes[0].world.mean - net.places[LONE]) > 5.0


def test_a_gps_stake_that_its_links_have_carried_away_from_its_fix_stays_covered():
    net = Net(grid(6), gps=("0,0", "0,5", "5,0", "5,5", "0,2")).run(30)
    neighbours, belief = net.stakes["0,2"].neighbours, net.stakes["0,2"].belief
    neighbours.table[: len(neighbours.peers), RANGE] -= 15.0
    belief.update(30 * ROUND_S, False)
    (mode,) = belief.modes
    assert 0.5 * mode.bound_m > abs(mode.world.mean - net.places["0,2"]) > 5.0


def test_three_links_of_its_own_give_a_stake_a_heavy_tail_among_well_linked_peers():
    few, many = (Hearsay(peers, muted=()).run(30) for peers in (SPREAD, (*SPREAD, *WITNESSES, "0,1", "2,2")))
    assert few.stakes[LONE].belief.modes[0].freedom < 7 and many.stakes[LONE].belief.modes[0].freedom > 21
