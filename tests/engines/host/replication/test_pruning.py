"""Copies that stood in for a host's keepers are dropped once those have the log again."""

import math

from benchmarks.cluster.run import simulation
from benchmarks.cluster.wire import Cut
from icestake.engines.host.replication import replica
from icestake.engines.host.replication.pulse import Pulse
from icestake.engines.host.transport.packets import Kind
from icestake.stake.ports import Reading
from icestake.storage import ack_log
from icestake.storage.logs import read_logs
from tests.engines.host.replication.test_replica import buddies, some_acks, world  # noqa: F401


def test_the_copies_that_stood_in_during_a_partition_are_dropped_after_it():
    with simulation(1, 24) as cluster:
        cluster.has_clients, copies = False, []
        for cuts in ([], [Cut({each.address[:2] for each in cluster.members[:9]}, math.inf)], []):
            cluster.wire.cuts = cuts
            cluster.run(3)
            for machine in cluster.members:
                machine.running().acknowledge(Reading(machine.index, 0, cluster.wire.now_s, 1.0))
            cluster.run(60)
            copies.append(sum(len(machine.host.mirror._logs) for machine in cluster.members))
    before, during, after = copies
    assert during > before
    assert after == before


def holders(machines, acks):
    return {index for index, machine in machines.items() if list(machine.mirror.logged()) == acks}


def test_a_stand_in_keeps_its_copy_only_while_it_is_needed_and_takes_it_again(world):  # noqa: F811
    owner, acks = world.machines[2], []
    for turn in range(2):
        world.lose(lost := buddies(2)[0])
        owner.mirror.add(more := some_acks(2, 50 * turn, 50))
        acks += more
        world.run(70)
        assert owner.released == acks and len(holders(world.machines, acks)) >= 3
        world.start(lost)
        for _ in range(40):  # packets are lost
            world.run(30)
            held = holders(world.machines, acks)
            assert len(held) >= 3
            if held == {2, *buddies(2)}:
                break
        assert held == {2, *buddies(2)}


def test_a_keeper_is_not_passed_over_for_an_offer_that_has_since_been_withdrawn(world):  # noqa: F811
    world.run(3)
    mirror = world.machines[2].mirror
    mirror._waiting_s[buddies(2)[0]] = world.now_s  # as for the log of a lost host, which has now returned
    world.run(5)
    assert mirror._chosen(2) == buddies(2)


def test_late_word_of_a_copy_that_has_since_been_dropped_does_not_count(world):  # noqa: F811
    owner, stand_in = world.machines[2], min(set(world.machines) - {2, *buddies(2)})
    owner.mirror.add(some_acks(2, 0, 5))
    world.run(10)
    owner.handlers[Kind.HAVE](stand_in, replica.holding(owner.mirror._own))
    assert not owner.mirror._stream(stand_in, (2, owner.life)).held


def test_a_reader_misses_no_copy_that_is_dropped_after_it_was_found(tmp_path):
    kept, dropped = (tmp_path / folder / f"2-1{ack_log.SUFFIX}" for folder in (".", "stand-in"))
    kept.write_bytes(b"".join(map(ack_log.encode, acks := some_acks(2, 0, 5))))
    problems = []
    assert [each.ack for each in read_logs([dropped, kept], {}, problems, lambda _: (), dict, {})] == acks
    assert not problems


def test_a_stand_in_drops_a_copy_once_its_reader_has_finished(world):  # noqa: F811
    """As a retired host's log is read by all that hold it, before a new machine takes its place."""
    world.lose(lost := buddies(2)[0])
    world.machines[2].mirror.add(acks := some_acks(2, 0, 50))
    world.run(20)
    (stand_in,) = holders(world.machines, acks) - {2, *buddies(2)}
    next(reader := world.machines[stand_in].mirror.lots_of({2}))
    world.start(lost)
    world.run(120)
    assert stand_in in holders(world.machines, acks)
    assert not list(reader)
    world.run(300)
    assert holders(world.machines, acks) == {2, *buddies(2)}


def test_a_log_grows_with_its_readings_and_with_hosts_that_return_but_not_with_time(world):  # noqa: F811
    def grows(far_returns=0):
        size = machine.mirror.secure()
        for _ in range(20):
            world.run(1)
            pulse.beat(world.now_s, 0, far_returns)
        return machine.mirror.secure() > size

    pulse = Pulse(machine := world.machines[2], machine.mirror, lambda: world.now_s)
    assert grows() and not grows()
    world.machines[next(host for host in range(6) if 2 in buddies(host))].mirror.add(some_acks(0, 0, 1))
    assert grows() and not grows()
    assert grows(far_returns=1) and not grows(far_returns=1)
    machine.mirror.add(some_acks(2, 0, 1))
    world.run(5)
    assert grows(far_returns=1) and not grows(far_returns=1)


def test_peers_expire_within_a_minute_of_a_power_cut_and_of_a_partition():
    def peers():
        return [len(machine.network.watched) for machine in cluster.members]

    with simulation(1, 24) as cluster:
        cluster.run(20)
        calm = peers()
        cluster.wire.cuts = [Cut({each.address[:2] for each in cluster.members[:9]}, cluster.wire.now_s + 20)]
        cluster.run(20)
        assert max(peers()) > max(calm)
        for number, machine in enumerate(cluster.members):
            machine.kill(number / 2, has_power=False)
        cluster.run(12 + 60)
        assert peers() == calm
