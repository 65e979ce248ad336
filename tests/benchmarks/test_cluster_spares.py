"""Takeovers in the seeded simulation, whose checker raises if two machines run one host's stakes."""

import math

import pytest

from benchmarks.cluster.checker import BrokenPromiseError
from benchmarks.cluster.run import simulate, simulation
from benchmarks.cluster.wire import Cut
from icestake.engines.host.transport import lease
from icestake.engines.host.transport.lease import Lease
from icestake.engines.host.transport.majority import State
from icestake.engines.host.transport.roster import Change


def cut(world, *machines, is_one_way=False):
    world.wire.cuts.append(Cut({each.address[:2] for each in machines}, math.inf, is_one_way))


def running(world):
    return [each for each in world.machines if each.runs_stakes()]


@pytest.mark.parametrize("hosts", [3, 4, 5, 7, 12])
def test_hosts_with_spares_keep_their_promises_through_storms_of_faults(hosts):
    outcome = simulate(1, hosts, 3, spares=2)
    assert not outcome.broken and outcome.readings > 50


@pytest.mark.parametrize(("hosts", "lost"), [(3, 0), (3, 2), (12, 0), (12, 7)])
@pytest.mark.parametrize("fault", ["kill", "pause", "cut", "one way"])
def test_a_spare_runs_a_silent_hosts_stakes_within_25_s_and_no_other_host_stops(hosts, lost, fault):
    with simulation(1, hosts, spares=2) as world:
        world.run(4)
        old = world.members[lost]
        others = [each for each in world.members if each is not old]
        if fault == "kill":
            old.kill(math.inf)
        elif fault == "pause":
            old.resumes_s = math.inf
        else:
            cut(world, old, is_one_way=fault == "one way")
        for _ in range(125):
            world.tick()
            assert all(each.runs_stakes() for each in others)
        assert (world.takeovers, len(world.spares), len(running(world))) == (1, 1, hosts)
        world.settle()
        assert old.is_fenced


@pytest.mark.parametrize("span_s", [3, 7])
def test_a_host_that_is_soon_back_keeps_its_place(span_s):
    with simulation(1, 5, spares=1) as world:
        world.run(15)
        world.members[1].kill(span_s)
        world.members[2].resumes_s = world.wire.now_s + span_s
        world.run(30)
        assert running(world) == world.members and not world.takeovers


@pytest.mark.parametrize("is_paused", [False, True])
def test_nobody_is_replaced_after_all_have_been_away(is_paused):
    with simulation(1, 5, spares=2) as world:
        world.run(15)
        for number, machine in enumerate(world.members):
            if not is_paused:
                machine.kill(0, has_power=False)
            machine.resumes_s = world.wire.now_s + 30 + 2 * number
        world.run(70)
        assert running(world) == world.members and not world.takeovers


def test_a_minority_stops_its_stakes_and_takes_no_spare_though_it_alone_reaches_them():
    with simulation(1, 5, spares=2) as world:
        world.run(4)
        cut(world, *world.members[:2], *world.spares)
        world.run(40)
        assert running(world) == world.members[2:] and all(each.is_spare for each in world.spares)
        world.wire.cuts = []
        world.settle()


def test_no_spare_takes_over_while_the_silent_may_have_a_readings_only_copies():
    with simulation(1, 7, spares=3) as world:
        world.run(4)
        three = [world.members[host] for host in (1, *world.members[1].host.mirror.usual_keepers())]
        for machine in three:
            machine.kill(math.inf)
        world.run(40)
        assert not world.takeovers and any(each.host.majority.state & State.WARY for each in running(world))
        three[1].resumes_s = 0
        world.run(30)
        assert world.takeovers == 2
        world.settle()


def test_spares_take_over_a_whole_rack():
    with simulation(1, 20, spares=8) as world:
        world.run(4)
        rack = [each for each in world.members if each.address.rack == "rack0"]
        for machine in rack:
            machine.kill(math.inf)
        world.run(30)
        assert world.takeovers == len(rack) > 2
        world.settle()


def forget_a_takeover(world):
    """A host that took the change loses its disk, and is then cut off with the machine that was ousted."""
    world.has_clients = False
    world.run(4)
    cut(world, old := world.members[2])
    world.run(30)
    assert world.takeovers == 1
    world.wire.cuts = []
    cut(world, old, forgetful := world.members[1])
    forgetful.kill(1)
    forgetful.disk.wipe()
    world.run(30)


def test_a_host_that_has_lost_its_disk_gives_an_ousted_machine_no_lease(monkeypatch):
    with simulation(1, 3, spares=1) as world:
        forget_a_takeover(world)
    init = Lease.__init__
    monkeypatch.setattr(Lease, "__init__", lambda self, *parts: init(self, *parts[:2], True, parts[3]))
    with simulation(1, 3, spares=1) as world, pytest.raises(BrokenPromiseError, match="ran its stakes after"):
        forget_a_takeover(world)


def test_a_successor_outwaits_a_machine_that_was_ousted_while_it_was_heard(monkeypatch):
    def oust(world):
        world.run(4)
        old, network = world.members[2], world.members[0].network
        cut(world, old)
        network.amend([Change(2, 1, False, *world.spares[0].address[:3], network.members.listing)])
        world.run(15)
        assert world.takeovers == 1

    with simulation(1, 5, spares=1) as world:
        oust(world)
    monkeypatch.setattr(lease, "_MARGIN_S", -lease.LEAST_SPAN_S)
    with simulation(1, 5, spares=1) as world, pytest.raises(BrokenPromiseError, match="ran its stakes after"):
        oust(world)


def test_a_lease_ends_when_the_wall_clock_shows_that_the_other_clocks_stood_still():
    with simulation(1, 3, spares=1) as world:
        world.run(4)
        held = world.members[0].host.lease
        assert held.is_held()
        held._wall_s = lambda: world.wire.now_s + 60
        assert not held.is_held()
        world.run(2)
        assert held.is_held()


def test_a_spare_with_an_empty_folder_finds_the_hosts_once_every_listed_machine_is_gone():
    with simulation(1, 3, spares=3) as world:
        for machine in list(world.members):
            world.settle()
            machine.kill(math.inf)
            world.run(30)
        assert world.takeovers == 3
        world.list_spare()
        (wiped := world.members[1]).kill(0)
        wiped.disk.wipe()
        wiped.is_spare = True
        world.run(30)
        assert wiped.runs_stakes() and sum(each.host.takeovers.ready for each in world.members) == 1
