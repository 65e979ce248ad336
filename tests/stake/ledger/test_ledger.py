import gc
import random
import resource
import signal
import tracemalloc
from collections import Counter
from contextlib import contextmanager, suppress

import pytest

from icestake.errors import CollectFirstError, LaterError, UserError
from icestake.stake.ledger import records as wire
from icestake.stake.ledger.capacity import Means
from icestake.stake.ledger.dedup import Twins
from icestake.stake.ledger.disk import Changes, Entry, reading_id
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.ports import Logged, RadioSheet, Reading, address
from icestake.stake.radio.budget import Supply
from icestake.storage.memory import MemoryDisk
from icestake.storage.sqlite import SqliteDisk, disk_path
from tests.stake.ledger.net import ROUND_S, Mishaps, Net, grid

PAIR, TRIANGLE = [(0, 1)], [(0, 1), (1, 2), (0, 2)]


def assert_settled(net):
    """Every reading used is acknowledged and at both ends, once, and nobody has anything left to say."""
    assert net.used == {reading for _, _, reading in net.acks} != set()
    assert net.missing() == 0
    for node in net.nodes:
        assert max(Counter(map(reading_id, node.held())).values(), default=1) == 1
        assert max(node.fresh.values(), default=1) == 1
        assert node.ledger.compose(net.t_s + 100 * ROUND_S, 200) == node.ledger.head


def with_history(links, per_link, **options):
    """A network whose links already have this many readings, from a run that began long ago."""
    net = Net(links, **options)
    net.round = 40 * per_link
    for i, j in links:
        ends = net.nodes[i], net.nodes[j]
        history = [
            Reading(*net.rng.sample([end.address for end in ends], 2), 2400.0 * k, net.rng.randint(4480, 4520) / 100)
            for k in range(per_link)
        ]
        for end in ends:
            end.disk.commit(Changes(add=history))
        net.used.update(history)
        net.acks += [(0.0, ends[0], reading) for reading in history]
    for node in net.nodes:
        node.boot(0.0, net.room, 0.5 + net.jitter_s)
    net.run(5)
    return net


def submit(net, node, key, peer, range_m):
    for _ in range(30):
        if net.submit(node, key, peer, range_m):
            return True
        net.run(1)
    return False


def deliver(net, sender, receiver):
    """One wake of each, and one frame that is not lost."""
    sender.ledger.sync(net.t_s)
    receiver.ledger.hear(sender.address, sender.ledger.compose(net.t_s, 200), net.t_s)
    return receiver.ledger.sync(net.t_s)


@pytest.mark.parametrize(("room", "jitter_s"), [(200, 2), (40, 2), (200, 150)])
def test_each_reading_is_acknowledged_once_within_30_rounds(room, jitter_s):
    net = Net(grid(5), loss=0.3, room=room, jitter_s=jitter_s)
    net.run(4, ranging=3)
    net.run(150, ranging=0.3)
    net.run(30)
    assert_settled(net)
    assert len(net.acks) == len(net.used) > 800
    assert max(t_s - reading.t_s for t_s, _, reading in net.acks) <= 30 * ROUND_S


def test_a_reading_starved_of_frames_is_overdue_but_one_for_a_dead_peer_is_not():
    ledger = Ledger(1, MemoryDisk("a"), ROUND_S, 0.0)
    ledger.measured(2, 0.0, 50.0)
    ledger.sync(0.0)
    assert [ledger.overdue(rounds * ROUND_S) for rounds in (4, 5)] == [False, True]
    for rounds in range(8, 30):
        ledger.compose(rounds * ROUND_S, 200)
    assert (ledger.urgency(40 * ROUND_S), ledger.overdue(40 * ROUND_S)) == (2, False)


@pytest.mark.parametrize("supply", list(Supply))
@pytest.mark.parametrize("restart", [False, True])
def test_a_reading_is_used_only_once_it_is_acknowledged(supply, restart):
    a, b, disk = address("a"), address("b"), MemoryDisk("a")
    asker, peer = (
        Ledger(a, disk, ROUND_S, 0.0, Means(supply=supply)),
        Ledger(b, MemoryDisk("b"), ROUND_S, 0.0, Means(supply=supply)),
    )
    reading = Reading(a, b, 0.0, 50.0)
    asker.measured(b, 0.0, 50.0)
    assert asker.sync(0.0).fresh == []
    if restart:
        asker = Ledger(a, disk, ROUND_S, 10.0, Means(supply=supply), is_restart=True)
    assert asker.recall(per_link=6) == []
    assert asker.may_range([b], 20.0) == set()
    peer.hear(a, asker.compose(20.0, 200), 21.0)
    assert peer.sync(30.0) == ([], [], [])
    answer = peer.compose(30.0, 200)
    assert peer.take_said() == ([reading], [reading], [])
    for now_s, fresh in ((80.0, [reading]), (140.0, [])):
        asker.hear(b, answer, now_s)
        assert asker.sync(now_s).fresh == fresh
    assert asker.recall(per_link=6) == [reading]
    assert asker.may_range([b], 140.0) == {b}


@pytest.mark.parametrize(("supply", "free"), [(Supply.AMPLE, {3}), (Supply.LOSSY, {3}), (Supply.POOR, set())])
def test_an_unanswered_reading_holds_up_more_ranging_the_scarcer_the_supply(supply, free):
    ledger = Ledger(1, MemoryDisk("a"), ROUND_S, 0.0, Means(supply=supply))
    ledger.measured(2, 0.0, 50.0)
    ledger.sync(0.0)
    assert ledger.may_range([2, 3], ROUND_S) == free
    assert ledger.may_range([2, 3], 5 * ROUND_S) == set()


@pytest.mark.parametrize(("row_s", "range_m", "count"), [(0.0, 50.0, 1), (0.0, 50.2, 2), (900.0, 50.0, 2)])
def test_a_logs_row_that_an_earlier_release_dated_by_its_wake_is_not_stored_again(row_s, range_m, count):
    a, b, disk = address("a"), address("b"), MemoryDisk("a")
    disk.commit(Changes(add=[Reading(b, a, 300.0, 50.0)]))
    ledger = Ledger(a, disk, ROUND_S, 3600.0, Means(twins=Twins(RadioSheet())), is_restart=True)
    ledger.record(Reading(a, b, row_s, range_m))
    ledger.sync(3600.0)
    assert len(disk.log(b)) == count


@pytest.mark.parametrize(("seed", "loss", "restarts"), [(0, 0, 0), *((seed, 0.6, seed % 3) for seed in range(30))])
def test_a_logs_row_that_an_earlier_release_had_yet_to_deliver_is_not_stored_again(seed, loss, restarts):
    net = Net(PAIR, seed, loss=loss)
    net.round = 60
    asker, peer = net.nodes
    asker.disk.commit(Changes(enter=[Entry(peer.address, Reading(asker.address, peer.address, 220.0, 50.0), True)]))
    for life in range(1 + restarts):
        for node in net.nodes:
            node.ledger = Ledger(
                node.address, node.disk, ROUND_S, net.t_s, Means(twins=Twins(RadioSheet())), net.t_s > 0
            )
        peer.ledger.record(Reading(peer.address, asker.address, 0.0, 50.0))
        net.run(3 if life < restarts else 100 if loss else 30)
    assert len(asker.held()) == len(peer.held()) == 1


@pytest.mark.parametrize("handed", [(0,), (1,), (0, 1)])
@pytest.mark.parametrize("seed", range(8))
def test_a_logs_row_is_acknowledged_and_used_once_whichever_ends_are_handed_it(seed, handed):
    net = Net(PAIR, seed, loss=0.5 * (seed > 0))
    net.run(3)
    row = Logged(50.0, 100.0).reading(*(node.address for node in net.nodes))
    for each in handed:
        net.nodes[each].ledger.record(row)
    if seed % 2:
        net.run(1)
        net.restart(net.nodes[handed[0]])
    net.run(60)
    assert {reading for *_, reading in net.acks} == {row}
    assert len(handed) == 2 or all(node is not net.nodes[handed[0]] for _, node, _ in net.acks)
    for node in net.nodes:
        assert node.held() == node.ledger.recall(2) == [row] and not list(node.ledger.awaited)
        assert sum(node.fresh.values()) == 1 or (seed % 2 and not node.fresh)


def test_a_first_boot_has_nothing_to_say():
    net = Net(grid(3))
    net.run(30)
    assert net.section_bytes == net.own_frames == 0


@pytest.mark.parametrize("seed", [*range(12), 160, 7069, 30403])
def test_only_losing_both_disks_within_50_rounds_loses_a_reading(seed):
    rng = random.Random(seed)
    net = Net(grid(3), seed, loss=0.3, room=rng.choice([40, 200]), jitter_s=rng.choice([2, 100]))
    losses, mishaps = {node: [] for node in net.nodes}, Mishaps(net, rng, restarts=0.2, backups=0.3)
    for step in range(400):
        node, dice = mishaps.throw()
        if 0.3 <= dice < 0.5:
            with suppress(CollectFirstError, LaterError):
                net.submit(node, f"k{step}", rng.choice(node.neighbours), rng.random())
        elif 0.5 <= dice < 0.7 and all(net.round - last >= 50 for peer in node.neighbours for last in losses[peer]):
            mishaps.lose_disk(node)
            losses[node].append(net.round)
        net.run(1, ranging=0.3)
    net.run(50)
    assert sum(map(len, losses.values())) >= 5
    # An asker that loses its disk before its offer gets through takes the only copy, unacknowledged, with it.
    net.used &= {reading for node in net.nodes for reading in node.held()}
    assert_settled(net)


@pytest.mark.parametrize("room", [40, 200])
def test_a_fifth_of_the_stakes_get_300_readings_back_within_50_rounds(room):
    net = with_history(grid(7), 25, room=room)
    for index, node in enumerate(net.nodes):
        if (index // 7 + 3 * (index % 7)) % 5 == 0:  # no two of them are neighbours
            net.wipe(node)
    acks = len(net.acks)
    net.run(50)
    assert net.missing() == 0
    assert len(net.acks) == acks


def test_a_refill_in_small_frames_goes_on_though_each_has_an_answer_in_it():
    net = with_history([(0, 1), (0, 2)], 40, loss=0, room=40)
    giver, wiped, talker = net.nodes
    net.wipe(wiped)
    for number in range(30):
        talker.ledger.measured(giver.address, net.t_s, 45.0 + number)
        net.run(1)
    assert len(wiped.held()) == 40


def test_when_an_area_is_wiped_its_edge_gets_back_what_survives():
    net = with_history(grid(6), 25)
    for node in net.nodes[:18]:
        net.wipe(node)
    net.run(50)
    for node in net.nodes:
        assert all(node.held(peer) == peer.held(node) for peer in node.neighbours)
    assert sum(len(node.held()) for node in net.nodes[:18]) == 25 * sum(i >= 18 > j for i, j in grid(6))


def test_a_kept_disk_is_checked_not_resent_and_an_old_one_gets_the_difference():
    net = with_history(PAIR, 800, loss=0)
    node, peer = net.nodes
    net.restart(node)
    net.run(20)
    assert net.section_bytes < 60
    old = MemoryDisk(node.name)
    old.commit(Changes(add=node.held(peer)[:780]))
    net.restart(node, old)
    net.run(30)
    assert_settled(net)
    assert net.section_bytes < 600  # the whole history is over 2,400


def test_two_ends_that_lost_different_readings_both_get_the_union():
    net = with_history(PAIR, 100)
    history = net.nodes[0].held()
    for node, kept in zip(net.nodes, (history[::2], history[1::2]), strict=True):
        disk = MemoryDisk(node.name)
        disk.commit(Changes(add=kept))
        net.restart(node, disk)
    net.run(50)
    assert_settled(net)


@pytest.mark.parametrize("end", [0, 1])
@pytest.mark.parametrize("seed", range(5))
def test_a_refill_goes_on_through_restarts_that_leave_no_time_to_send_it_all(end, seed):
    net = with_history(PAIR, 100, room=40, seed=seed)
    wiped, holder = net.nodes
    for key in range(10):
        assert submit(net, holder, f"k{key}", wiped, 45.0)
    net.run(10)
    net.wipe(wiped)
    for _ in range(5):
        net.run(10)
        net.restart(net.nodes[end])
    assert net.missing() == 0


def test_a_peer_that_returns_hours_later_is_brought_up_to_date_and_costs_little_meanwhile():
    net = with_history(TRIANGLE, 20)
    wiped, away, asker = net.nodes
    away.silent = True
    net.wipe(wiped)
    asker.ledger.measured(away.address, net.t_s, 50.0)
    net.run(300)
    before = net.section_bytes
    net.run(120)
    assert asker.ledger.backlog == 0
    assert net.section_bytes - before < 250
    away.silent = False
    net.run(30)
    assert_settled(net)


def test_a_late_frame_from_before_a_wipe_is_sent_back():
    net = Net(PAIR, loss=0)
    asker, peer = net.nodes
    net.run(5)
    asker.ledger.measured(peer.address, net.t_s, 50.0)
    asker.ledger.sync(net.t_s)
    late = asker.ledger.compose(net.t_s, 200)
    net.wipe(asker)
    net.run(10)
    peer.ledger.hear(asker.address, late, net.t_s)
    net.run(10)
    assert_settled(net)


def test_a_late_answer_to_a_check_does_not_pass_for_the_answer_to_a_lost_history():
    net = with_history(PAIR, 6, loss=0)
    holder, wiped = net.nodes
    net.wipe(wiped)
    deliver(net, wiped, holder)
    deliver(net, holder, wiped)
    absent = wiped.ledger.compose(net.t_s, 200)
    for _ in range(2):
        holder.ledger.hear(wiped.address, absent, net.t_s)
        holder.ledger.sync(net.t_s)
        holder.ledger.compose(net.t_s, 200)  # the history, which is lost
    net.run(20)
    assert_settled(net)


def test_an_acknowledgement_lost_in_a_crash_is_made_again():
    net = Net(PAIR, loss=0)
    asker, peer = net.nodes
    net.run(5)
    asker.ledger.measured(peer.address, net.t_s, 50.0)
    deliver(net, asker, peer)
    peer.ledger.compose(net.t_s, 200)
    (lost,) = peer.ledger.take_said().acks
    net.restart(peer)
    net.restart(asker)
    net.run(10)
    assert [reading for _, _, reading in net.acks] == [lost]
    assert not peer.fresh


def test_a_submission_is_acknowledged_again_if_its_asker_died_as_it_heard_the_answer():
    net = with_history(PAIR, 5, loss=0)
    (asker, peer), acks = net.nodes, len(net.acks)
    net.submit(asker, "k", peer, 50.0)
    assert deliver(net, asker, peer).acks == []
    (lost,) = deliver(net, peer, asker).acks
    net.restart(asker)
    net.run(5)
    assert [reading for _, _, reading in net.acks[acks:]] == [lost]


@pytest.mark.parametrize(("key", "restart"), [("", True), ("k", True), ("k", False)])
def test_an_acknowledgement_lost_in_a_crash_is_made_again_though_the_asker_lost_its_disk(key, restart):
    net = with_history(PAIR, 20, loss=0)
    asker, peer = net.nodes
    acks = len(net.acks)
    if key:
        net.submit(asker, key, peer, 50.0)
    else:
        asker.ledger.measured(peer.address, net.t_s, 50.0)
    before = set(peer.held())
    fresh = deliver(net, asker, peer).fresh
    peer.ledger.compose(net.t_s, 200)  # its answer is lost
    fresh += peer.ledger.take_said().fresh
    (lost,) = set(peer.held()) - before
    assert fresh == [lost] * (not key)  # a submission is used only once it is acknowledged
    if restart:
        net.restart(peer)
    net.wipe(asker)
    net.run(20)
    assert [reading for _, _, reading in net.acks[acks:]] == [lost]
    assert lost in asker.held() and peer.fresh[reading_id(lost)] == bool(key)


def range_hub(net, spokes):
    """Each is acknowledged, or refused and gone, within 30 rounds. Returns the hub's highest fill."""
    hub, fills = net.nodes[0], []
    for spoke in spokes:
        spoke.ledger.measured(hub.address, net.t_s, 50.0)
    for _ in range(30):
        net.run(1)
        fills.append(hub.ledger.load.fill)
    assert len(net.acks) == len(net.used) == sum(len(spoke.held()) for spoke in net.nodes[1:])
    assert sum(node.ledger.backlog for node in net.nodes) == 0
    return max(fills)


def test_a_hub_with_room_acknowledges_250_stakes_that_range_it_at_once(monkeypatch):
    """Its limit is raised, but not its bytes."""
    monkeypatch.setattr(Means, "limit_bytes", lambda *_: 5000.0)
    net = Net([(0, spoke) for spoke in range(1, 251)])
    net.run(20)
    range_hub(net, net.nodes[1:])
    assert len(net.acks) == 250 and net.section_bytes < 250 * 70


@pytest.mark.parametrize("then", ["collect", "wipe"])
def test_a_hub_that_250_stakes_range_at_once_takes_what_it_can_give_back_and_the_rest_once_collected(then):
    net = Net([(0, spoke) for spoke in range(1, 251)])
    hub, *spokes = net.nodes
    net.run(20)
    assert 1.0 <= range_hub(net, spokes) < 1.01 and net.section_bytes < 250 * 70
    if then == "collect":
        assert hub.ledger.collected(hub.ledger.uncollected()[1])
        range_hub(net, [spoke for spoke in spokes if not spoke.held()])
        assert len(net.acks) == 250
    else:
        for spoke in spokes:
            net.wipe(spoke)
        net.run(50)
        assert net.missing() == 0


def test_memory_stays_flat(tmp_path, monkeypatch):
    monkeypatch.setattr(Means, "limit_bytes", lambda *_: 50_000.0)  # as of a radio that can protect all these
    net = Net(PAIR, new_disk=lambda name: SqliteDisk(disk_path(tmp_path, name)))
    net.restart(net.nodes[0])
    sizes = []
    tracemalloc.start()
    for _ in range(2):
        net.run(400, ranging=1)
        net.run(20)
        for kept_by_the_test in (net.acks, net.used, *(node.fresh for node in net.nodes)):
            kept_by_the_test.clear()
        gc.collect()  # also empties the free lists, whose size depends on the tests that ran before
        traces = tracemalloc.take_snapshot().filter_traces([tracemalloc.Filter(True, "*/icestake/*")]).traces
        sizes.append(sum(trace.size for trace in traces))
    tracemalloc.stop()
    assert len(net.nodes[0].held()) > 1200
    assert sizes[1] - sizes[0] < 15_000  # 600 more readings at each end would be over 100,000


def test_a_submitted_reading_is_exact_and_counts_once_through_repeats_and_lost_disks():
    net = Net(PAIR)
    a, b = net.nodes
    net.run(5)
    for upset in (lambda: None, lambda: net.restart(a), lambda: net.wipe(a), lambda: net.wipe(b)):
        upset()
        assert submit(net, a, "tape é", b, 1 / 3)
        assert submit(net, b, "tape é", a, 1 / 3)
        net.run(20)
    assert_settled(net)
    assert [(reading.key, reading.range_m) for reading in a.held()] == [("tape é", 1 / 3)]


@pytest.mark.parametrize("wipe", [False, True])
def test_a_key_keeps_its_acknowledged_value(wipe):
    net = Net(PAIR)
    a, b = net.nodes
    net.run(5)
    assert submit(net, a, "k", b, 10.0)
    if wipe:
        net.wipe(a)
    with pytest.raises(UserError, match=r"already exists, with range 10\.0"):
        submit(net, a, "k", b, 11.0)
    net.run(20)
    assert_settled(net)


def test_a_key_cannot_move_to_another_link():
    net = Net(TRIANGLE)
    a, b, c = net.nodes
    assert submit(net, a, "k", b, 10.0)
    for node, peer in ((a, c), (c, b)):
        with pytest.raises(UserError, match="another pair"):
            submit(net, node, "k", peer, 10.0)
    net.run(20)
    assert_settled(net)
    assert c.held() == []


@pytest.mark.parametrize("seed", range(6))
def test_one_key_submitted_at_both_ends_at_once_gets_one_value(seed):
    net = Net(PAIR, seed)
    a, b = net.nodes
    net.run(5)
    net.submit(a, "k", b, 10.0)
    net.submit(b, "k", a, 11.0)
    net.run(30)
    assert_settled(net)
    assert len(net.acks) == 1


@pytest.mark.parametrize(
    ("key", "peer", "range_m"),
    [
        ("", 2, 1.0),
        ("k" * 19, 2, 1.0),
        ("a\nb", 2, 1.0),
        ("\udc80", 2, 1.0),
        ("k", 1, 1.0),
        ("k", 2, float("nan")),
    ],
)
def test_a_bad_submission_is_refused(key, peer, range_m):
    with pytest.raises(UserError):
        Ledger(1, MemoryDisk("a"), ROUND_S, 0.0, Means(max_room=40)).submit(0.0, key, peer, range_m)


def test_a_key_cannot_pose_as_a_measured_reading():
    with pytest.raises(UserError, match="form kept"):
        Ledger(1, MemoryDisk("a"), ROUND_S, 0.0).submit(0.0, reading_id(Reading(1, 2, -1.0, 3.0)), 2, 3.0)


def test_a_backup_is_restored_once_without_acknowledgement_or_freshness():
    net = with_history(PAIR, 5)
    node, backup = net.nodes[0], net.nodes[0].held()
    net.wipe(node)
    assert node.ledger.restore(backup) and node.ledger.restore(backup)
    assert node.held() == backup
    assert node.ledger.sync(net.t_s) == ([], [], [])
    assert node.ledger.recall(per_link=2) == backup[-2:]


def test_a_wake_commits_once_at_most_and_saves_the_evidence_time_only_then():
    class Counting(MemoryDisk):
        commits = 0

        def commit(self, changes):
            self.commits += 1
            super().commit(changes)

    net = Net(TRIANGLE, loss=0, new_disk=Counting)
    node = net.nodes[0]
    node.ledger.evidence_s = 12.5
    for peer in node.neighbours:
        node.ledger.measured(peer.address, 0.0, 50.0)
    net.run(1)
    node.ledger.evidence_s = 99.0
    net.run(20)
    net.restart(node)
    assert (node.disk.commits, node.ledger.evidence_s) == (1, 12.5)


def test_damaged_sections_never_raise_and_cut_ones_store_nothing():
    net, rng = Net(PAIR), random.Random(1)
    a, b = net.nodes
    offer, _ = wire.pack_batch(a.address, b.address, wire.Cargo.OFFER, [Reading(a.address, b.address, 5.0, 50.0)], 200)
    for length in range(len(offer)):
        b.ledger.hear(a.address, offer + offer[:length] if length else offer[:-1], 0.0)
    assert b.ledger.sync(0.0) == ([], [], [])
    assert (b.ledger.malformed, b.held()) == (len(offer), [])
    for _ in range(3000):
        b.ledger.hear(
            a.address, rng.randbytes(rng.randrange(4)) + wire.tag(b.address) + rng.randbytes(rng.randrange(20)), 0.0
        )
        b.ledger.sync(0.0)
        assert len(b.ledger.compose(0.0, 40)) <= 40


@contextmanager
def no_file_may_grow():
    handler, limits = signal.signal(signal.SIGXFSZ, signal.SIG_IGN), resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
        signal.signal(signal.SIGXFSZ, handler)


@pytest.mark.parametrize("from_boot", [False, True])
def test_a_full_disk_acknowledges_nothing_says_so_once_and_recovers(tmp_path, from_boot):
    net = Net(PAIR)
    asker, full = net.nodes
    disk = SqliteDisk(disk_path(tmp_path, full.name))
    if not from_boot:
        net.restart(full, disk)
    with no_file_may_grow():
        if from_boot:
            net.restart(full, disk)
        net.run(100, ranging=0.5)
        accepted = submit(net, asker, "k", full, 10.0)
    assert not (accepted or net.acks or full.fresh)
    assert len(full.notes) == 1 and "no reading is stored or acknowledged" in full.notes[0]
    assert asker.ledger.unconfirmed_with(full.address) == 9
    net.run(40)
    assert_settled(net)
    assert full.notes[1:] == ["the disk works again"]


@pytest.mark.parametrize("running", [False, True])
def test_a_damaged_disk_is_set_aside_and_refilled(tmp_path, running):
    net = with_history(TRIANGLE, 30, new_disk=lambda name: SqliteDisk(disk_path(tmp_path, name)))
    node = net.nodes[0]
    node.disk.close()
    node.disk.path.write_bytes(node.disk.path.read_bytes()[:1500])
    if not running:
        net.restart(node)
    net.run(20, ranging=0.3)
    net.run(30)
    assert_settled(net)
    assert len(node.notes) == 1 and "damaged" in node.notes[0]
    assert len(list(tmp_path.glob("*.sqlite.damaged"))) == 1
    assert (len(node.fresh) < 60) == running  # a running estimator has already had the old readings
