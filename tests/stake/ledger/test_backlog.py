"""A stake takes only the submissions that it can deliver in time, and any that wait do not keep it from its duties."""

import math
import random
from contextlib import suppress
from dataclasses import replace
from unittest.mock import patch

import pytest

from icestake.errors import CollectFirstError, UserError
from icestake.stake.ledger import admission
from icestake.stake.ledger.backlog import Load
from icestake.stake.ledger.capacity import Means
from icestake.stake.ledger.pending import Outbox
from icestake.stake.ledger.records import CODE_BYTES, Reply
from icestake.stake.ports import Reading, address
from tests.stake.net import ROUND_S, SHEET, Net, grid, shared

BUSY, SILENT, HEALTHY = "2,2", "2,3", "2,1"


@pytest.fixture
def unlimited(monkeypatch):
    """Longer queues can build up for several silent peers, or lie on a disk from an earlier version."""
    monkeypatch.setattr(admission, "QUEUE_ROUNDS", math.inf)
    monkeypatch.setattr(admission, "CLOSED", math.inf)
    monkeypatch.setattr(Load, "link_limit_bytes", math.inf)


def submit(net: Net, key: str, peer: str) -> bool:
    return net.stakes[BUSY].submit(net.rounds * ROUND_S, key.zfill(36), address(peer), 42.0)


def backlogged(count: int) -> Net:
    rng, net = random.Random(count), Net(grid(5), gps=("0,0", "0,4", "4,0", "4,4"))
    net.tamper = lambda name, frames: [frame for frame in frames if rng.random() > 0.2]
    net.run(15).silenced.add(SILENT)
    net.run(5)
    assert not any([submit(net, str(key), SILENT) for key in range(count)])
    return net.run(40)


@pytest.mark.parametrize("count", [20, 100])
def test_lost_disks_are_refilled_in_time(count, unlimited):
    net = backlogged(count)

    def held(name, peer=BUSY):
        return shared(net.disks[name], address(peer))

    owed = {name: held(name) & held(BUSY, name) for name in net.places if net.linked(BUSY, name)}
    for name in owed:
        net.boot(name, wiped=True)
    net.run(25)
    assert any(owed.values()) and all(readings <= held(name) for name, readings in owed.items())


def test_a_healthy_peer_is_served_and_the_backlog_goes_once_its_peer_is_back():
    net = backlogged(10)
    assert any(submit(net.run(1), "new", HEALTHY) for _ in range(8))
    net.silenced.clear()
    net.run(30)
    assert all(submit(net, str(key), SILENT) for key in range(10))


def test_submissions_for_many_healthy_peers_do_not_hold_up_a_refill(unlimited):
    net = backlogged(0)
    peers = [name for name in net.places if net.linked(BUSY, name) and name not in (SILENT, HEALTHY)]
    for key in range(240):
        submit(net, str(key), peers[key % len(peers)])
    owed = shared(net.run(12).disks[BUSY], address(HEALTHY))
    owed &= shared(net.disks[HEALTHY], address(BUSY))
    net.boot(HEALTHY, wiped=True)
    assert owed and owed <= shared(net.run(30).disks[HEALTHY], address(BUSY))


@pytest.mark.parametrize(("peer_count", "wiped"), [(1, False), (8, False), (8, True)])
def test_a_flood_of_submissions_is_refused_or_acknowledged_within_30_rounds(peer_count, wiped):
    net = Net(grid(5), gps=("0,0", "0,4", "4,0", "4,4"))
    rng = random.Random(peer_count)
    net.tamper = lambda name, frames: [frame for frame in frames if rng.random() > 0.3]
    peers = [name for name in net.places if net.linked(BUSY, name)]
    net.run(20)
    for name in peers * wiped:
        net.boot(name, wiped=True)
    for number in range(240 * 30):
        with suppress(UserError):
            submit(net, str(number), peers[number % peer_count])
        net.run(number % 240 == 239)
    net.run(30)
    acknowledged = {}
    for name in (*peers, BUSY):
        for number, output in enumerate(net.outputs[name]):
            acknowledged = dict.fromkeys(output.acks, number) | acknowledged
    taken = [reading for reading in net.disks[BUSY] if reading.key]
    assert 30 < len(taken) < 100 and all(reading in acknowledged for reading in taken)
    assert all(acknowledged[reading] - reading.t_s / ROUND_S < 30 for reading in taken)


def test_a_refused_submission_is_not_kept_and_a_silent_peer_takes_no_place_from_the_others():
    net = backlogged(16)
    with pytest.raises(UserError, match=r"not taken: \d+ readings are waiting"):
        submit(net, "one more".zfill(100), SILENT)
    assert net.run(1).disks[BUSY].find("one more".zfill(100)) is None
    assert not any([submit(net, f"new {key}", HEALTHY) for key in range(15)])


def test_short_keys_for_one_peer_are_refused_once_their_answers_would_come_too_late():
    net, taken = Net(grid(5), gps=("0,0", "0,4", "4,0", "4,4")).run(30), 0
    with pytest.raises(UserError, match="not taken"):
        while taken < 100:
            net.stakes[BUSY].submit(net.rounds * ROUND_S, f"k{taken}", address(HEALTHY), 50.0)
            taken += 1
    assert 12 <= taken <= 18


@patch.object(Load, "link_limit_bytes", math.inf)  # release 0.9.0 let one link take all the room
def flooded(asker: str, peers: list[str], key_bytes: int, seed: int) -> Net:
    """At 30% loss, the asker has been offered a reading for each peer in each of 90 rounds."""
    net, rng = Net(grid(5), gps=("0,0", "0,4", "4,0", "4,4"), seed=seed), random.Random(seed)
    net.tamper = lambda name, frames: [frame for frame in frames if rng.random() > 0.3]
    net.run(16)
    for _ in range(90):
        for peer in peers * 2:
            with suppress(UserError):
                net.stakes[asker].submit(net.rounds * ROUND_S, rng.randbytes(key_bytes // 2).hex(), address(peer), 42.0)
        net.run(1)
    return net


@pytest.mark.parametrize("key_bytes", [8, 36, 128])
@pytest.mark.parametrize("peers", [[HEALTHY], [HEALTHY, SILENT, "1,2", "3,2"]], ids=["one", "four"])
def test_all_that_a_long_flood_leaves_is_given_back_within_50_rounds(peers, key_bytes):
    net = flooded(BUSY, peers, key_bytes, seed=key_bytes)
    acknowledged = {ack for outputs in net.outputs.values() for output in outputs for ack in output.acks}
    safe = acknowledged | set(net.disks[BUSY])  # any other is still on its way, and is on no disk that is kept
    owed = {name: shared(net.disks[name], address(BUSY)) & safe for name in net.places if name != BUSY}
    for name in owed:
        net.boot(name, wiped=True)
    net.run(50)
    assert sum(len(each.key) + 20 for readings in owed.values() for each in readings if each.key) > 1800
    assert all(readings <= set(net.disks[name]) for name, readings in owed.items())


def test_a_stake_without_room_takes_no_submission_from_either_end_until_it_is_collected():
    net = flooded(BUSY, [HEALTHY], 36, seed=1).run(20)
    asks = [(BUSY, "1,2", "a" * 128), ("1,2", BUSY, "b" * 128)]

    def ask(a, b, key):
        return any(net.run(1).stakes[a].submit(net.rounds * ROUND_S, key, address(b), 42.0) for _ in range(20))

    for each in asks:
        with pytest.raises(CollectFirstError):
            ask(*each)
    assert not any(net.run(5).disks[name].find(key) for name in ("1,2", BUSY) for _, _, key in asks)
    assert net.stakes[BUSY].collected(net.stakes[BUSY].uncollected()[1])
    assert net.run(30) and all(ask(*each) for each in asks)


def test_a_radio_with_many_frames_a_round_gives_back_all_that_its_capacity_allows():
    """Rounds of six hours have as many bytes."""
    sheet = replace(SHEET, radio=replace(SHEET.radio, budget_bytes_per_hour=500_000, bandwidth_bps=20_000))
    net, rng = Net(grid(3), gps=(), sheet=sheet), random.Random(1)
    net.tamper = lambda name, frames: [frame for frame in frames if rng.random() > 0.3]
    peers = [name for name in net.places if name != "1,1"]
    times_s = range(-3000 * 10_800, 0, 10_800)
    owed = {name: [Reading(address(name), address("1,1"), float(t_s), 42.0) for t_s in times_s] for name in peers}
    assert net.run(70).stakes["1,1"].restore([each for readings in owed.values() for each in readings])
    for name in peers:
        net.boot(name, wiped=True)
    net.run(50)
    assert all(set(readings) <= set(net.disks[name]) for name, readings in owed.items())


def test_every_answer_of_a_frame_is_repeated_in_the_next():
    outbox, codes = Outbox(1, ROUND_S, Means()), (b"\x11" * CODE_BYTES, b"\x22" * CODE_BYTES)
    for code in codes:
        outbox.answer(Reply.HELD, code, 0.0, hurry=True, repeats=2)
    for now_s in (0.0, ROUND_S, 2 * ROUND_S):
        section = outbox.compose(now_s, 200)
        assert all(code in section for code in codes)


@pytest.mark.parametrize("seed", range(4))
def test_readings_in_use_are_acknowledged_in_time_though_nine_frames_in_ten_are_then_lost(seed):
    net, rng = Net(grid(5), gps=("0,0", "0,4", "4,0", "4,4"), seed=seed).run(1), random.Random(seed)
    net.tamper = lambda name, frames: [frame for frame in frames if rng.random() > 0.9]
    peers = (peer for stake in net.run(31).stakes.values() for peer in stake.neighbours.peers.values())
    used = {reading for peer in peers for reading in peer.readings}
    acks = {reading for outputs in net.outputs.values() for output in outputs for reading in output.acks}
    assert len(used) > 50 and used <= acks
