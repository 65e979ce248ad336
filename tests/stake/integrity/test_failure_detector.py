"""The `lost` alarm, in the sim."""

from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from icestake.engines.sim import run_sim
from icestake.record.alarms import standing_alarms
from icestake.record.reader import Record
from icestake.stake.core.alarms import Alarms
from icestake.stake.gnss.beacons import Beacons
from icestake.stake.integrity.failure_detector import HEARD, JUST_MISSED, RECORD, FailureDetector
from icestake.stake.model import model_of
from icestake.stake.ports import DataSheet, address
from icestake.stake.radio import wire
from icestake.stake.radio.neighbours import Neighbours
from icestake.stake.radio.outbox import Outbox
from icestake.storage.memory import MemoryDisk
from icestake.world.builtin import Layout, survey
from icestake.world.scenario import load_scenario
from tests.draws import progress
from tests.stake.net import MODEL, Net, grid, opened, sealed

ROUND_S = 60


def run(folder, faults, rounds, **settings):
    """`faults` makes the tables from the ids of the stakes, nearest to the middle first."""
    drawn = survey(Layout(80, gps=5, seed=4), rounds, **settings)
    ids = [drawn.stakes.ids[row] for row in np.argsort(np.hypot(*(drawn.stakes.xy - drawn.stakes.xy.mean(axis=0)).T))]
    drawn.settings["fault"] = faults(ids)
    run_sim(load_scenario(drawn.write(folder)), folder / "run", 1)
    return Record(folder / "run"), ids


def fault(kind, first_round, rounds, ids, **keys):
    lasts = {"duration_s": rounds * ROUND_S} if rounds else {}
    return {"kind": kind, "start_s": first_round * ROUND_S, **lasts, "select": {"ids": ids}, **keys}


def lost(record, number):
    return {each.about for each in standing_alarms(record, number * ROUND_S) if each.kind == "lost"}


def ever_lost(record):
    return {row["about"] for row in record.table("alarms").to_pylist() if row["kind"] == "lost"}


@pytest.mark.parametrize("which", [slice(1), slice(3), slice(-1, None)])
def test_stakes_that_vanish_are_lost_until_they_are_heard_again(tmp_path, which):
    record, ids = run(tmp_path, lambda ids: [fault("crash", 20, 80, ids[which])], 125)
    assert lost(record, 95) == ever_lost(record) == set(ids[which])
    assert not lost(record, 125)


def test_a_stake_is_lost_though_others_vouched_for_it_just_before_it_died():
    """For ten rounds, every neighbour is told that some other has heard it."""
    net, gone = Net(grid(4)).run(40), address("1,1")
    answer = wire.section(wire.MISSING, RECORD.pack(gone & 0xFFFFFF, 0))
    net.silenced = {"1,1"}
    net.run(12)
    net.tamper = lambda _, frames: [*frames, *(sealed(each, answer) for each in opened(frames))]
    net.run(10)
    net.tamper = lambda _, frames: frames
    assert any((gone, "lost") in stake.alarms.standing for stake in net.run(80).stakes.values())


@pytest.mark.parametrize("loss", [0.6, 0.85])
def test_heavy_loss_that_sets_in_at_once_is_hardly_taken_for_a_cut(tmp_path, loss):
    record, _ = run(tmp_path, lambda ids: [fault("loss", 60, 80, ids, loss=loss)], 140)
    assert not ever_lost(record)
    assert sum(row["kind"] == "cut" and row["raised"] for row in record.table("alarms").to_pylist()) < 20


def test_the_alarm_outlives_a_restart_of_all_its_witnesses(tmp_path):
    record, ids = run(tmp_path, lambda ids: [fault("crash", 20, None, ids[:1]), fault("crash", 90, 3, ids[1:])], 100)
    assert lost(record, 100) == {ids[0]}


@pytest.mark.parametrize("kind", ["silence", "partition"])
def test_a_storm_loses_only_the_stake_that_does_not_come_back(tmp_path, kind):
    record, ids = run(tmp_path, lambda ids: [fault(kind, 20, 100, ids[:25]), fault("crash", 60, None, ids[:1])], 240)
    assert not lost(record, 120)
    assert lost(record, 240) == ever_lost(record) == {ids[0]}


def test_dead_links_lose_nobody(tmp_path):
    record, _ = run(tmp_path, lambda ids: [], 400, radio={"outage_share": 0.1})
    assert not ever_lost(record), "no stake is named as lost"
    cuts = [row for row in record.table("alarms").to_pylist() if row["kind"] == "cut"]
    progress("no false `cut`", not cuts, cuts)


def test_the_links_across_a_partition_are_cut_until_it_ends(tmp_path):
    record, ids = run(tmp_path, lambda ids: [fault("partition", 20, 70, ids[:25])], 130)
    cuts = [each for each in standing_alarms(record, 85 * ROUND_S) if each.kind == "cut"]
    assert len(cuts) > 50 and all((each.stake in ids[:25]) != (each.about in ids[:25]) for each in cuts)
    assert not [each for each in standing_alarms(record) if each.kind == "cut"]


@pytest.mark.parametrize("restarts", [[40], [20], [40, 70]])
def test_a_vanished_stake_is_missed_by_neighbours_that_restart_before_the_alarm(tmp_path, restarts):
    def faults(ids):
        return [fault("crash", 20, None, ids[:1]), *(fault("crash", first, 1, ids[1:]) for first in restarts)]

    record, ids = run(tmp_path, faults, restarts[-1] + 80)
    assert lost(record, restarts[-1] + 80) == ever_lost(record) == {ids[0]}


def test_a_vanished_stake_is_missed_by_neighbours_whose_disks_keep_only_readings(tmp_path, monkeypatch):
    """As after an upgrade from 0.7.0, or when a host gets its logs back from the others."""
    slot = MemoryDisk.slot
    monkeypatch.setattr(MemoryDisk, "slot", lambda disk, name: b"" if name in ("watched", "lost") else slot(disk, name))
    record, ids = run(tmp_path, lambda ids: [fault("crash", 20, None, ids[:1]), fault("crash", 40, 1, ids[1:])], 120)
    assert lost(record, 120) == ever_lost(record) == {ids[0]}


def restored(net, rounds):
    """The alarms so long after every disk is lost, and its readings come back from a backup."""
    backups = {name: [each for each in net.disks[name] if address(name) in each[:2]] for name in net.places}
    for name in net.places:
        net.boot(name, wiped=True)
    net.run(1)
    assert all(net.stakes[name].restore(readings) for name, readings in backups.items())
    net.run(rounds)
    return {name: stake.alarms.standing for name, stake in net.stakes.items()}


def test_readings_from_a_backup_bring_back_the_alarm_about_a_vanished_stake():
    net = Net(grid(4)).run(30)
    net.silenced = {"1,1"}
    assert set().union(*restored(net, 75).values()) == {(address("1,1"), "lost")}


def test_readings_from_a_backup_bring_back_that_alarm_in_a_crowd():
    net = Net(grid(5, 12.0)).run(30)
    net.silenced = {gone := min(net.places.keys() - net.gps, key=address)}
    assert (address(gone), "lost") in set().union(*restored(net, 75).values())


def test_readings_from_a_backup_bring_back_the_alarms_about_a_gap():
    net = Net(grid(4)).run(50)
    net.places |= {name: place + 3 for name, place in net.places.items() if name >= "2"}
    alarms = restored(net.run(150), 40)
    east = {address(name) for name in net.places if name >= "2"}
    named = [(name, about) for name, standing in alarms.items() for about, kind in standing if kind == "opening"]
    assert len(named) > 8 and all((name >= "2") != (about in east) for name, about in named)


def test_a_stake_that_vanishes_beside_many_that_have_long_been_dead_is_lost(tmp_path):
    record, ids = run(
        tmp_path, lambda ids: [fault("crash", 20, None, ids[:9]), fault("crash", 180, None, ids[9:10])], 270
    )
    assert ids[9] in lost(record, 270)


@pytest.mark.parametrize(("witnessed_round", "is_lost"), [(60, True), (400, False)])
def test_a_neighbour_that_drifted_out_of_range_is_not_lost_when_it_leaves_others_much_later(witnessed_round, is_lost):
    model, alarms = model_of(DataSheet(), (0.0, 0.0, 1e3, 1e3), ROUND_S), Alarms()
    neighbours, gone = Neighbours(1, 0, model), 2
    for peer, flat_m in ((gone, 89.9), (3, 40.0), (4, 40.0)):
        link = SimpleNamespace(t_s=0.0)
        neighbours.peers[peer] = SimpleNamespace(address=peer, slot=0, heard_s=0.0, flat_m=flat_m, link=link)
    beacons = Beacons(1, outbox := Outbox(), model)
    failure_detector = FailureDetector(neighbours, beacons, outbox, alarms, MemoryDisk("s0"), model, 0.0)
    for number in range(1, 500):
        neighbours.round = outbox.round = number
        body = wire.section(wire.MISSING, RECORD.pack(gone, 1)) * (number == witnessed_round)
        messages = [wire.Message(witness, 0, 0.0, 0, body, serial=number % wire.SERIALS) for witness in (3, 4)]
        failure_detector.look(number * ROUND_S, messages)
        outbox.take(outbox.waiting()[0], 200)
    assert alarms.standing == ({(gone, "lost")} if is_lost else set())


@pytest.mark.parametrize("was_moved", [False, True])
def test_a_cut_outlives_a_restart_but_not_a_replanting(was_moved):
    net = Net(grid(5)).run(30)
    net.silenced = {name for name in net.places if name >= "3"}
    standing, alarms = net.run(60).stakes["2,2"].alarms.standing, Alarms()
    neighbours = Neighbours(address("2,2"), 0, MODEL)
    beacons = Beacons(neighbours.address, outbox := Outbox(), MODEL)
    FailureDetector(neighbours, beacons, outbox, alarms, net.disks["2,2"], MODEL, None if was_moved else 90 * ROUND_S)
    assert {kind for _, kind in standing} == {"cut"} and alarms.standing == (set() if was_moved else standing)


def test_a_stake_that_is_replanted_far_off_does_not_call_its_old_neighbours_lost():
    places = {f"{n}": complex(35 * n, 60 * (n % 2)) for n in range(14)}
    net = Net(places, gps=("1", "2", "11", "12")).run(30)
    net.places["0"] += 490
    net.boot("0")
    assert not [kind for _, kind in net.run(950).stakes["0"].alarms.standing if kind == "lost"]


@pytest.mark.parametrize(("collisions", "others", "is_cut"), [(False, 4, True), (True, 4, False), (True, 8, True)])
def test_a_crowd_whose_frames_collide_needs_more_silent_links_for_a_quick_cut(collisions, others, is_cut):
    sheet = DataSheet(radio=replace(DataSheet().radio, collisions=collisions))
    model, alarms = model_of(sheet, (0.0, 0.0, 1e3, 1e3), ROUND_S), Alarms()
    neighbours, gone, witness = Neighbours(1, 0, model), 2, 3
    neighbours.crowded, link = True, SimpleNamespace(t_s=0.0)
    for peer in (gone, witness):
        neighbours.peers[peer] = SimpleNamespace(address=peer, slot=0, heard_s=0.0, flat_m=40.0, link=link)
    neighbours.outranks = lambda *_: True  # it is of the backbone
    beacons = Beacons(1, outbox := Outbox(), model)
    failure_detector = FailureDetector(neighbours, beacons, outbox, alarms, MemoryDisk("s0"), model, 0.0)
    missed = wire.section(wire.MISSING, b"".join(RECORD.pack(10 + each, JUST_MISSED) for each in range(others)))
    for number in range(1, 45):
        neighbours.round = outbox.round = number
        bodies = {witness: missed * (number > 30)} | ({gone: b""} if number <= 20 else {})
        serial = number % wire.SERIALS
        failure_detector.look(
            number * ROUND_S, [wire.Message(a, 0, 0.0, 0, body, serial=serial) for a, body in bodies.items()]
        )
        for silent in failure_detector.to_ping():
            failure_detector.note_exchanges(silent, 2, number * ROUND_S)
        outbox.take(outbox.waiting()[0], 200)
    assert ((gone, "cut") in alarms.standing) == is_cut


@pytest.mark.parametrize("is_early", [False, True], ids=["once it stands", "before it is raised"])
@pytest.mark.parametrize(("teller", "stands"), [(3, False), (4, True)])
def test_in_a_crowd_only_a_stake_that_was_there_before_can_end_a_cut(teller, stands, is_early):
    neighbours, alarms, (gone, witness, planted) = Neighbours(1, 0, MODEL), Alarms(), (2, 3, 4)
    neighbours.crowded, link = True, SimpleNamespace(t_s=0.0)
    neighbours.outranks = lambda *_: True  # it is of the backbone
    beacons = Beacons(1, outbox := Outbox(), MODEL)
    failure_detector = FailureDetector(neighbours, beacons, outbox, alarms, MemoryDisk("s0"), MODEL, 0.0)

    def hear(rounds, bodies):
        for number in rounds:
            neighbours.round = outbox.round = number
            for peer in bodies.keys() - neighbours.peers.keys():
                neighbours.peers[peer] = SimpleNamespace(address=peer, slot=0, heard_s=0.0, flat_m=40.0, link=link)
            messages = [wire.Message(a, 0, 0.0, 0, body, serial=number % wire.SERIALS) for a, body in bodies.items()]
            failure_detector.look(number * ROUND_S, messages)
            outbox.take(outbox.waiting()[0], 200)
        return (gone, "cut") in alarms.standing

    missed, heard = (wire.section(wire.MISSING, RECORD.pack(gone, word)) for word in (1, HEARD))
    hear(range(1, 50), {gone: b"", witness: b""})
    if not is_early:
        assert hear(range(50, 130), {witness: missed})
    others = {witness: missed * is_early, planted: b""}
    assert hear(range(50, 130) if is_early else range(130, 140), others | {teller: heard}) == stands
