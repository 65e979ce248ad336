"""Takeovers in the seeded simulation, whose checker raises if two machines run one host's stakes."""

import math

import pytest

from benchmarks.cluster.checker import BrokenPromiseError
from benchmarks.cluster.disk import Disk
from benchmarks.cluster.run import simulate, simulation
from benchmarks.cluster.wire import Cut
from icestake.engines.host.transport import lease
from icestake.engines.host.transport.lease import Lease
from icestake.engines.host.transport.majority import State
from icestake.engines.host.transport.roster import Change
from icestake.stake.ports import Reading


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


def trust_every_disk(monkeypatch):
    init = Lease.__init__
    monkeypatch.setattr(Lease, "__init__", lambda self, *parts: init(self, *parts[:-1], True))


def test_a_host_that_has_lost_its_disk_gives_an_ousted_machine_no_lease(monkeypatch):
    with simulation(1, 3, spares=1) as world:
        forget_a_takeover(world)
    trust_every_disk(monkeypatch)
    with simulation(1, 3, spares=1) as world, pytest.raises(BrokenPromiseError, match="ran its stakes after"):
        forget_a_takeover(world)


def go_back_behind_a_takeover(world, how, has_power=False):
    """The ousted machine has a reading that it could copy nowhere, until a host with an earlier disk joins it."""
    world.has_clients = False
    world.run(4)
    (forgetful := world.members[0]).disk.back_up()
    cut(world, old := world.members[2])
    old.running().acknowledge(Reading(2, 0, 4.0, 40.0))
    world.run(25)
    assert world.takeovers == 1
    world.wire.cuts = []
    cut(world, old, forgetful)
    forgetful.kill(1, has_power)
    how(forgetful.disk)
    world.run(15)
    assert old.host.mirror.held_back == 1 and old.host.majority.is_held() and not forgetful.runs_stakes()
    return forgetful


@pytest.mark.parametrize("how", [Disk.wipe, Disk.restore])
def test_an_ousted_machine_acknowledges_nothing_though_a_forgetful_host_keeps_its_copies(how, monkeypatch):
    with simulation(1, 3, spares=1) as world:
        go_back_behind_a_takeover(world, how)
        world.settle()
    monkeypatch.setattr(Lease, "is_in_touch", lambda self, since_s: self._majority.is_held(since_s))
    with simulation(1, 3, spares=1) as world, pytest.raises(BrokenPromiseError, match="after it was ousted"):
        go_back_behind_a_takeover(world, how)


@pytest.mark.parametrize("has_power", [False, True])
def test_a_host_on_a_snapshot_that_left_no_trace_gives_an_ousted_machine_no_lease(has_power, monkeypatch):
    with simulation(1, 3, spares=1) as world:
        forgetful = go_back_behind_a_takeover(world, Disk.roll_back, has_power)
        assert forgetful.host.keys.had_own_disk or has_power
        forgetful.kill(0)
        world.run(12)
        assert not forgetful.runs_stakes()
        world.settle()
    trust_every_disk(monkeypatch)
    with simulation(1, 3, spares=1) as world, pytest.raises(BrokenPromiseError, match=r"stakes after|was ousted"):
        go_back_behind_a_takeover(world, Disk.roll_back, has_power)


def test_a_host_learns_no_keys_until_it_is_sure_of_its_roster():
    """From an ousted machine, it would learn none of the winners that only it and the successor had."""
    with simulation(1, 5, spares=1) as world:
        world.has_clients = False
        world.run(4)
        (forgetful := world.members[0]).kill(0, has_power=False)
        world.run(6)
        assert forgetful.host.majority.is_held() and not forgetful.host.keys.is_caught_up
        world.run(6)
        assert forgetful.runs_stakes() and forgetful.host.keys.is_caught_up


@pytest.mark.parametrize(("hosts", "has_power"), [(3, True), (5, False)])
def test_all_hosts_start_again_though_one_never_does(hosts, has_power):
    with simulation(1, hosts, spares=1) as world:
        world.run(4)
        for machine in world.members:
            machine.kill(1, has_power)
        world.members[0].kill(math.inf)
        world.run(40)
        assert world.takeovers == 1 and len(running(world)) == hosts


def test_two_rebooted_machines_of_three_wait_for_the_third_or_the_operator():
    with simulation(1, 3, spares=1) as world:
        world.run(4)
        for machine in world.members:
            machine.kill(1, has_power=False)
        world.members[2].kill(math.inf)
        world.run(15)
        assert not running(world)
        for _ in range(100):
            world.members[0].running().membership.replace(1, {2: world.machines[3].address}, True)
            world.run(0.2)
        assert len(running(world)) == 3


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


def test_a_successor_that_lost_its_disk_rejoins_though_its_file_lists_no_living_machine():
    with simulation(1, 3, spares=3) as world:
        for machine in list(world.members):
            world.run(8)
            machine.kill(math.inf)
            world.run(25)
        assert world.takeovers == 3
        (wiped := world.members[1]).kill(0)
        wiped.disk.wipe()
        wiped.is_spare, wiped.listed_spares = True, []
        world.run(15)
        assert wiped.runs_stakes()


def test_no_spare_takes_over_if_all_hosts_would_then_be_in_one_rack():
    with simulation(1, 3, spares=2) as world:
        for spare in world.spares:
            spare.address = spare.address._replace(rack="rack0")
        for host in (1, 2):
            world.run(8)
            world.members[host].kill(math.inf)
            world.run(25)
        assert world.takeovers == 1 and world.members[0].host.majority.state & State.WARY
        world.list_spare()
        world.spares[-1].address = world.spares[-1].address._replace(rack="rack1")
        world.run(15)
        assert [each.address.rack for each in world.members] == ["rack0", "rack0", "rack1"]


@pytest.mark.parametrize(("loading_s", "successor"), [(35, 0), (math.inf, 1)])
def test_a_successor_that_is_slow_to_load_keeps_its_place_and_a_dead_one_does_not(loading_s, successor):
    with simulation(1, 12, spares=2) as world:
        world.has_clients = False
        world.run(4)
        world.members[5].kill(math.inf)
        world.run_until(lambda: iter(() if world.members[0].network.roster.changes else ["no spare is chosen"]))
        spares = sorted(world.spares, key=lambda each: each.address[:2] != world.members[0].network.hosts[5][:2])
        spares[0].resumes_s = world.wire.now_s + loading_s
        world.run(70)
        assert world.takeovers == 1 and world.members[5] is spares[successor]


def test_no_spare_ousts_the_keepers_of_a_wiped_host_that_has_restarted():
    with simulation(1, 8, spares=2) as world:
        world.run(4)
        world.has_clients, wiped = False, world.members[1]
        for keeper in wiped.host.mirror.usual_keepers():
            world.members[keeper].resumes_s = math.inf
        wiped.kill(0)
        wiped.disk.wipe()
        world.run(20)
        wiped.host.keys._votes.note_caught_up()  # from other machines than its keepers
        wiped.kill(0)
        world.run(35)
        assert wiped.host.keys.had_own_disk and all(each.is_spare for each in world.spares)
        world.settle()


def test_a_rack_that_is_slow_to_load_after_a_power_cut_of_all_keeps_its_places():
    with simulation(1, 64, spares=24) as world:
        world.has_clients = False
        world.run(4)
        for machine in world.members:
            machine.kill(33 if machine.address.rack == "rack1" else 1, has_power=False)
        world.run(50)
        assert running(world) == world.members and not world.members[0].network.roster.changes
