"""Bystanders keep what they hear acknowledged, and a missing peer's log goes two hops."""

import csv
from collections import Counter
from unittest.mock import patch

import pytest
from click.testing import CliRunner

from icestake.cli import main
from icestake.stake.ledger import broadcast_replicas
from icestake.stake.ledger import records as wire
from icestake.stake.ledger.capacity import Means
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.ledger.overhearing import FOLLOWED
from icestake.stake.ledger.records import Cargo, Reply
from icestake.stake.ports import Reading, address
from icestake.storage.memory import MemoryDisk
from tests.stake import net as bench
from tests.stake.ledger.net import ROUND_S, Net, grid
from tests.stake.ledger.test_ledger import TRIANGLE, submit, with_history
from tests.stake.ledger.test_refusals import outcome
from tests.stake.ledger.test_season import collect
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged

A, B, OWN = map(address, ("a", "b", "own"))


def all_in_earshot(count):
    return [(a, b) for a in range(count) for b in range(a)]


def acknowledged(net):
    return {reading for _, _, reading in net.acks}


def say(ledger, sender, section, now_s=60.0):
    ledger.hear(sender, section, now_s)
    return ledger.sync(now_s)


@pytest.mark.parametrize("means", [Means(), Means(round_bytes=20.0), Means(shared_bps=2000.0)])
def test_a_dead_stakes_readings_outlast_a_wipe_of_the_survivor_in_the_same_round(means):
    net = Net(all_in_earshot(6))
    for node in net.nodes:
        node.ledger = Ledger(node.address, node.disk, ROUND_S, 0.0, means)
    net.run(20, ranging=0.3)
    net.run(10)
    dead, survivor, *others = net.nodes
    assert (shared := set(dead.held(survivor)))
    dead.silent = True
    net.wipe(survivor)
    assert shared <= {reading for node in others for reading in node.disk}


def test_a_dead_stakes_readings_outlast_a_wipe_of_the_survivor_and_its_neighbour_three_hours_later():
    net = with_history([(0, 1), (0, 2), (2, 3)], 10)
    survivor, dead, neighbour, beyond = net.nodes
    dead.silent = True
    net.run(180)
    assert set(dead.held()) <= set(neighbour.disk)
    for node in survivor, neighbour:
        net.wipe(node)
    assert set(dead.held()) <= set(beyond.disk)


@pytest.mark.parametrize("seed", range(3))
def test_readings_outlast_a_second_wipe_though_their_refills_are_late(seed):
    """A full stake's links get much worse as four neighbours lose their disks. Six others only listen."""
    net = Net([(0, spoke) for spoke in range(1, 11)], seed, loss=0.3, chatter=1.0)
    hub, *spokes = net.nodes
    for number in range(90):
        outcome(net, hub, spokes[number % 4], f"{number:036}", rounds=60)
    net.loss, net.frames = 0.85, 8
    for spoke in spokes[:4]:
        net.wipe(spoke)
    net.run(50)
    assert net.missing()
    net.wipe(hub)
    assert acknowledged(net) <= {reading for node in spokes for reading in node.disk}


@pytest.mark.parametrize("key", ["", "tape"])
def test_a_stake_that_hears_only_the_asker_gets_a_copy_too(key):
    net = Net([(0, 1), (0, 2)], loss=0.0)
    asker, peer, bystander = net.nodes
    net.run(5)
    assert submit(net, asker, key, peer, 45.0) if key else not asker.ledger.measured(peer.address, net.t_s, 45.0)
    net.run(15)
    assert bystander.overheard() == set(peer.held()) == acknowledged(net) != set()


def test_an_offer_that_is_refused_or_unanswered_is_kept_by_no_bystander():
    net = Net(all_in_earshot(4), loss=0.0)
    asker, full, dead, bystander = net.nodes
    net.run(5)
    dead.silent = True
    with patch.object(full.ledger.admission, "take_offer", return_value=Reply.FULL) as refusal:
        for peer in full, dead, bystander:
            asker.ledger.measured(peer.address, net.t_s, 45.0)
        net.run(30)
    assert refusal.called and asker.held(dead) and not bystander.overheard()
    assert full.overheard() == acknowledged(net) == set(asker.held(bystander)) != set()


def test_a_submission_is_kept_on_its_askers_word_alone():
    """The other end may lose its disk before its answer arrives, and then refuse it."""
    ledger, reading = Ledger(OWN, disk := MemoryDisk("own"), ROUND_S, 0.0), Reading(A, B, 50.0, 45.0, "tape")
    offer, _ = wire.pack_batch(A, B, Cargo.OFFER, [reading], 200)
    answer, _ = wire.pack_answers({wire.code(offer, A, B): Reply.HELD}, 200)
    say(ledger, A, offer), say(ledger, B, answer)
    assert not list(disk)
    assert say(ledger, A, answer) == ([], [], []) and list(disk) == [reading]


def test_overheard_copies_are_never_repeated_and_count_against_no_limit():
    net = Net([*TRIANGLE, (2, 3)], loss=0.0)
    asker, peer, bystander, beyond = net.nodes
    asker.ledger.measured(peer.address, 1.0, 45.0)
    net.run(20)
    net.wipe(beyond)
    net.restart(bystander)
    net.run(60)
    assert bystander.overheard() and not list(beyond.disk) and bystander.ledger.load.fill == 0


def test_a_crew_gets_each_overheard_copy_once_which_frees_it_and_no_gateway_does():
    net = Net(all_in_earshot(4))
    net.run(30, ranging=0.3)
    net.run(15)
    for node in net.nodes:
        assert node.overheard() and sorted(node.ledger.uncollected()[0]) == sorted({*node.held(), *node.overheard()})
        assert sorted(node.ledger.uncollected(overheard=False)[0]) == sorted(node.held())
    collect(*net.nodes)
    assert not any(node.overheard() or node.ledger.uncollected()[0] for node in net.nodes)


def test_word_that_the_office_has_a_reading_frees_only_an_overheard_copy():
    ledger = Ledger(OWN, disk := MemoryDisk("own"), ROUND_S, 0.0)
    overheard, spare = Reading(A, B, 20.0, 45.0), Reading(A, B, 30.0, 45.0)
    say(ledger, A, wire.pack_batch(A, B, Cargo.REFILL, [spare, overheard], 200)[0])
    say(ledger, A, wire.pack_spare(0, [spare], 200)[0])
    ledger.forget([overheard, spare])
    assert list(disk) == [spare]


def test_in_a_crowd_only_a_dozen_keep_each_reading():
    net = Net(all_in_earshot(50), loss=0.0)
    net.run(12)
    net.run(3, ranging=0.3)
    net.run(15)
    keepers = Counter(reading for node in net.nodes for reading in node.overheard())
    assert keepers.keys() == acknowledged(net) and set(keepers.values()) == {FOLLOWED - 1, FOLLOWED}


def test_a_stake_out_of_room_drops_a_silent_stakes_readings_last_and_tells_only_of_that(monkeypatch):
    monkeypatch.setattr(broadcast_replicas, "MOST_QUIET", 80)
    ledger = Ledger(OWN, disk := MemoryDisk("own"), ROUND_S, 0.0)

    def told(teller, a, first_s, count, now_s):
        readings = [Reading(a, B, float(first_s + each), 45.0) for each in range(count)]
        for reading in readings:
            say(ledger, teller, wire.pack_spare(0, [reading], 200, is_local=True)[0], now_s)
        assert len(list(disk)) <= 80
        return set(readings)

    dead, alive, far = A, A + 1, A + 2
    lone, near = told(dead, dead, 0, 30, 60.0), told(alive, alive, 100, 30, 9000.0)
    told(alive, far, 200, 200, 9000.0)
    assert lone | near <= set(disk)
    newest = told(alive, alive, 500, 40, 9000.0)
    assert lone | newest <= set(disk) and not ledger.is_short_of_room
    told(alive, dead, 600, 60, 9000.0)
    assert ledger.is_short_of_room


def test_a_stake_without_room_for_spares_raises_an_alarm_until_it_is_collected(monkeypatch):
    monkeypatch.setattr(broadcast_replicas, "MOST_LIMITS", 0)
    net = bench.Net(bench.grid(3)).run(5)
    spare, _ = wire.pack_spare(broadcast_replicas.RELAYS, [Reading(A, B, 20.0, 45.0)], 200)
    net.stakes["1,1"].life.ledger.hear(A, spare, 5 * ROUND_S)
    net.run(20)

    def said():
        return [each.raised for output in net.outputs["1,1"] for each in output.alarms if each.kind == "spares"]

    assert said() == [True]
    assert net.stakes["1,1"].collected(net.stakes["1,1"].uncollected()[1])
    net.run(20)
    assert said() == [True, False]


@pytest.mark.parametrize("wiped", [slice(1, 3), slice(1, None)], ids=["two neighbours", "all"])
def test_readings_lists_what_a_death_and_a_wipe_left_and_exits_with_1_if_any_is_missing(tmp_path, wiped):
    plot, out = Plot(4, 3, lambda z: 0.5 + 0 * z), tmp_path / "readings.csv"
    ids = [plot.ids[each] for each in (5, 4, 6, 0, 1, 2, 3, 7, 8, 9, 10, 11)]
    faults = [
        plot.fault("crash", 50, None, {"ids": ids[:1]}, disk="empty"),
        plot.fault("crash", 70, 1, {"ids": ids[wiped]}, disk="empty"),
    ]
    record = judged(plot.scenario(tmp_path, 80, fault=faults), tmp_path / "run").run.record
    result = CliRunner().invoke(main, ["readings", str(tmp_path / "run"), "--out", str(out)])
    rows = [(row["stake"], row["reading"]) for row in csv.DictReader(out.read_text().splitlines())]
    missing = set(record.table("acks")["reading"].to_pylist()) - {reading for _, reading in rows}
    assert result.exit_code == bool(missing) == (wiped.stop is None) and len(rows) == len(set(rows))


@pytest.mark.parametrize("seed", range(3))
def test_a_stakes_readings_outlast_the_loss_of_its_disk_and_all_its_neighbours_at_once(seed):
    """So no refill can be too late for them. It is the asker of all, and only its neighbours hear the offers."""
    net = Net(grid(5), seed)
    hub = net.nodes[12]
    net.run(12)
    for peer in hub.neighbours * 3:
        hub.ledger.measured(peer.address, net.t_s, 45.0)
        net.run(2)
    net.run(30)
    beyond = [node for node in net.nodes if node is not hub and node not in hub.neighbours]
    assert len(acknowledged(net)) == 3 * len(hub.neighbours)
    assert acknowledged(net) <= {reading for node in beyond for reading in node.disk}


def test_a_reading_is_beyond_its_askers_neighbours_in_the_round_of_its_acknowledgement():
    net = Net(grid(5), loss=0.0)
    net.run(12)
    hub = net.nodes[12]
    for node in net.nodes:
        node.ledger.admission.is_busy = True
    hub.ledger.measured(hub.neighbours[0].address, net.t_s, 45.0)
    while not net.acks:
        net.run(1)
    net.run(1)  # in which the hearers wake
    assert any(list(node.disk) for node in net.nodes if node is not hub and node not in hub.neighbours)


def test_in_a_single_file_each_reading_is_kept_two_stakes_beyond_either_end():
    net = Net([(each, each + 1) for each in range(7)], loss=0.0)
    net.run(12)
    net.nodes[3].ledger.measured(net.nodes[4].address, net.t_s, 45.0)
    net.run(20)
    assert [len(list(node.disk)) for node in net.nodes] == [0, 1, 1, 1, 1, 1, 1, 0]


def strained(links, how):
    """Stakes that seek their places on a scarce radio, or have all just restarted."""
    net = Net(links, loss=0.0)
    net.run(12)
    for node in net.nodes:
        if how == "restart":
            net.restart(node)
        else:
            node.ledger = Ledger(node.address, node.disk, ROUND_S, 0.0, Means(round_bytes=20.0))
        node.ledger.admission.is_busy = True
    return net


@pytest.mark.parametrize("how", ["restart", "scarce"])
def test_a_reading_is_acknowledged_only_with_a_frame_that_takes_it_beyond_its_askers_neighbours(how):
    net = strained([(0, 1), (1, 2), (1, 3)], how)
    asker, peer, *beyond = net.nodes
    asker.ledger.measured(peer.address, net.t_s, 45.0)
    while not net.acks:
        net.run(1)
    asker.silent = peer.silent = True
    net.run(2)
    assert all(set(node.disk) == acknowledged(net) for node in beyond)


def test_a_submission_is_beyond_its_askers_neighbours_once_it_is_echoed_though_the_radio_is_scarce():
    net = strained([(0, 1), (1, 2), (1, 3)], "scarce")
    asker, peer, *beyond = net.nodes
    net.run(12)
    assert submit(net, asker, "tape", peer, 45.0)
    net.run(15)
    assert all(set(node.disk) == acknowledged(net) for node in beyond)


@pytest.mark.parametrize("how", ["restart", "scarce"])
@pytest.mark.parametrize("asks", [True, False], ids=["asker", "other end"])
def test_the_frames_that_acknowledge_a_thin_ends_reading_also_have_it_passed_on(how, asks):
    """Both ends then fall silent for good, so nothing can have waited on them."""
    net = strained([(0, 1), (1, 2), (2, 3), (3, 4)], how)
    lone, thin, first, second, third = net.nodes
    net.run(4)
    asker, peer = (thin, lone) if asks else (lone, thin)
    asker.ledger.measured(peer.address, net.t_s, 45.0)
    while not (list(first.disk) if asks else net.acks):
        net.run(1)
    thin.silent = lone.silent = True
    net.run(5)
    assert set(second.disk) == acknowledged(net) != set() and not list(third.disk)


@pytest.mark.parametrize(("count", "sayings"), [(6, 1), (7, 0)])
def test_one_saying_passes_a_reading_on_and_an_end_with_six_neighbours_needs_none(count, sayings):
    net = Net(all_in_earshot(count), loss=0.0)
    net.run(12)
    with patch.object(wire, "unpack", wraps=wire.unpack) as unpack:
        net.nodes[0].ledger.measured(net.nodes[1].address, net.t_s, 45.0)
        net.run(20)
    assert net.acks and len({call.args[1] for call in unpack.mock_calls if wire.EVERYONE in call.args[0]}) == sayings


def test_a_restart_does_not_forget_which_submissions_are_yet_to_be_retold():
    net = strained([(each, each + 1) for each in range(4)], "scarce")
    asker, peer, first, second, third = net.nodes
    net.run(12)
    first.silent = True  # so it misses the echo
    assert submit(net, asker, "tape", peer, 45.0)
    net.run(15)
    first.silent = False
    net.run(15)
    assert net.acks and not list(second.disk)
    net.restart(peer)
    net.run(20)
    assert set(second.disk) == acknowledged(net) and not list(third.disk)


@pytest.mark.parametrize("cargo", [Cargo.OFFER, Cargo.REOFFER])
def test_a_quote_is_an_answer_for_its_asker_and_the_offer_too_for_a_bystander(cargo):
    reading = Reading(A, B, 1e7, 45.0, "", 24, 40_000.0, 41_000.0)
    offer, _ = wire.pack_batch(A, B, cargo, [reading], 200)
    (batch,) = wire.unpack(offer, A, B)
    replies, quotes = dict.fromkeys([batch.code, b"next"], Reply.HELD), {batch.code: wire.pack_quote(A, B, batch)}
    section, sent = wire.pack_answers(replies, len(offer) + 1, quotes)
    assert sent == [batch.code] and wire.unpack(section, B, A) == [wire.Answers(Reply.HELD, batch.code, busy=True)]
    heard, answer = wire.unpack(section, B, OWN, overhears=True)
    assert heard.readings() == [reading] and answer.codes == heard.code == batch.code
    for size in range(1, len(section)):
        with pytest.raises(ValueError):
            wire.unpack(section[:size], B, OWN, overhears=True)
