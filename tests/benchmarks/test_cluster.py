"""Hosts in the seeded simulation. `python -m benchmarks.cluster --hosts N --seeds SEED --history` replays a failure."""

import math
from contextlib import nullcontext, suppress
from itertools import islice

import pytest

from benchmarks.cluster.checker import BrokenPromiseError
from benchmarks.cluster.run import simulate, simulation
from benchmarks.cluster.wire import Cut
from icestake.engines.host.idempotency.quorum import Keys
from icestake.engines.host.replication.placement import Keepers, far_first
from icestake.engines.host.replication.replica import Mirror
from icestake.engines.host.transport.network import Network
from icestake.errors import LaterError, UserError
from icestake.stake.ports import Reading
from icestake.storage.ack_log import AckLog
from icestake.storage.retirements import replaced_in_company


@pytest.mark.parametrize(("hosts", "storms"), [(3, 4), (4, 4), (5, 4), (7, 4), (12, 4), (50, 1)])
@pytest.mark.parametrize("seed", [1, 2])
def test_hosts_keep_their_promises_through_storms_of_faults(seed, hosts, storms):
    outcome = simulate(seed, hosts, storms)
    assert not outcome.broken
    assert outcome.faults.total() > hosts and outcome.readings > 50 and outcome.keys > 10


def test_a_seed_replays_its_history():
    assert simulate(3, 6, 2) == simulate(3, 6, 2)


@pytest.mark.parametrize(
    ("part", "name", "bug", "symptom"),
    [
        (AckLog, "_sync_data", lambda _: None, "had synced"),
        (Keepers, "among", lambda self, is_fit: list(filter(is_fit, self.candidates))[:1], "is only on"),
        (Mirror, "_is_owed_back", lambda *_: False, "is not back|is only on"),
        (Keys, "_vote", lambda _, key, wanted: wanted, "second reading"),
        (Network, "_appeal", lambda _: None, "is not fenced"),
    ],
)
def test_the_simulation_finds_a_planted_bug(monkeypatch, part, name, bug, symptom):
    """In one history of five, or more."""
    monkeypatch.setattr(part, name, bug)
    breaches = (simulate(seed, 6, 2).broken for seed in range(30))
    shown = (broken for broken in breaches if any(words in broken for words in symptom.split("|")))
    assert len(list(islice(shown, 6))) == 6


def finish(world, verb, hosts, asked=0, are_off=False):
    def unmet():
        try:
            outcome = getattr(world.machines[asked].running().membership, verb)(call, hosts, are_off)
        except LaterError as error:  # the simulation's operator will run `unblock`
            outcome = {"waiting": str(error)}
        return iter(outcome.keys() & {"waiting"})

    call = world.draw.getrandbits(60)
    world.run_until(unmet)


@pytest.mark.parametrize("is_frozen", [False, True])
def test_retired_hosts_that_reach_only_each_other_grant_no_key(is_frozen):
    """Frozen ones thaw to a socket that is full of old gossip."""
    with simulation(1, 7) as world:
        world.run(3)
        gone, world.members = world.members[4:], world.members[:4]
        for machine in gone * is_frozen:
            machine.resumes_s = math.inf
        world.run(2)
        world.wire.cuts.append(Cut({each.address[:2] for each in gone}, math.inf))
        finish(world, "retire", [4, 5, 6])
        world.ousted, world.has_clients, world.claims = gone, False, []
        for machine in gone * 10:
            machine.resumes_s = 0
            world.claim(machine, world.new_key(), math.inf)
        world.run(10)
        assert len(world.claims) == 30


def test_hosts_that_were_cut_off_a_moment_ago_grant_no_key_that_the_others_would_grant_again():
    with simulation(1, 7) as world:
        world.run(3)
        gone, world.has_clients, world.claims = world.members[4:], False, []
        world.wire.cuts.append(Cut({each.address[:2] for each in gone}, math.inf))
        keys = [world.new_key() for _ in range(30)]
        for machine, key in zip(gone * 10, keys, strict=True):
            world.claim(machine, key)
        finish(world, "retire", [4, 5, 6])
        for key in keys:
            world.claim(world.members[0], key)
        world.run(6)  # the checker raises at a second grant
        assert world.checker.granted.keys() >= set(keys)


def test_most_of_the_machines_are_retired_only_on_the_operators_word_that_they_are_off():
    with simulation(1, 7) as world:
        world.has_clients = False
        world.run(3)
        for machine in world.members[3:]:
            machine.kill(math.inf)
        del world.members[3:]
        with pytest.raises(UserError, match="--switched-off"):
            finish(world, "retire", [3, 4, 5, 6])
        finish(world, "retire", [3, 4, 5, 6], are_off=True)
        world.settle()
        assert len(world.checker.granted) == 3


def test_a_retire_that_is_still_waiting_does_not_undo_a_later_replacement():
    with simulation(1, 5) as world:
        world.has_clients = False
        world.run(3)
        world.members[4].kill(math.inf)
        asked = world.members[0]
        for _ in range(30):
            asked.host.membership.retire(77, [4], False)
            world.run(0.5)
        assert asked.network.retired == {4}
        world.members[4] = new = world.add_spare(4)
        finish(world, "replace", {4: new.address}, are_off=True)
        new.kill(math.inf)
        world.run(10)
        with pytest.raises(UserError, match="another command"):
            asked.host.membership.retire(77, [4], False)
        assert not asked.network.retired


def test_a_host_is_replaced_while_another_is_dead_and_keys_go_on():
    with simulation(1, 7) as world:
        world.run(3)
        world.has_clients, world.claims = False, []
        for index in (3, 4):
            world.members[index].kill(math.inf)
        world.members[3] = new = world.add_spare(3)
        with pytest.raises(UserError, match="host 3 may only be cut off"):
            finish(world, "replace", {3: new.address})
        finish(world, "replace", {3: new.address}, are_off=True)
        world.members[2].kill(math.inf)
        for _ in range(20):
            world.claim(new, world.new_key(), math.inf)
        world.run(10)
        assert not world.claims


@pytest.mark.parametrize("waves", [[[5], [6]], [[5, 6]]])
def test_the_place_of_a_retired_host_is_given_only_on_the_operators_word(waves):
    with simulation(1, 7) as world:
        world.has_clients = False
        world.run(3)
        for wave in waves:
            for index in wave:
                world.machines[index].kill(math.inf)
            finish(world, "retire", wave)
        world.members[0].kill(1)
        world.members[0].disk.wipe()  # so the host that is asked knows only what the others tell it
        world.run(6)
        world.members[5:] = [new := world.add_spare(5)]
        with pytest.raises(UserError, match="--switched-off"):
            finish(world, "replace", {5: new.address})
        finish(world, "replace", {5: new.address}, are_off=True)
        assert replaced_in_company([world.members[0].disk.folder]) == ({(5, 0)} if len(waves) == 1 else set())


def test_a_replacement_is_remembered_though_all_the_other_hosts_lose_their_disks():
    with simulation(1, 3) as world:
        world.run(3)
        world.members[2].kill(math.inf)
        world.members[2] = new = world.add_spare(2)
        finish(world, "replace", {2: new.address}, are_off=True)
        world.settle()
        for machine in world.members[:2]:
            machine.kill(1)
            machine.disk.wipe()
        world.settle()
        assert all(machine.network.hosts[2] == new.address for machine in world.members)


def test_the_first_of_200_hosts_to_start_does_not_call_all_the_others():
    with simulation(1, 200) as world:
        world.has_clients = False
        for machine in world.members[1:]:
            machine.resumes_s = math.inf
        world.run(3)
        assert 0 < world.wire.sent < 200


def test_in_a_partition_the_silent_sides_logs_stay_among_a_few_hosts_and_the_larger_side_acknowledges():
    """The likely keepers of a run of adjacent lines are all across the cut."""
    with simulation(1, 80) as world:
        world.has_clients = False
        apart = world.members[:19]
        for cuts in ([], [Cut({each.address[:2] for each in apart}, math.inf)]):
            world.run(3)
            world.wire.cuts = cuts
            for machine in world.members:
                machine.running().acknowledge(Reading(machine.index, 0, world.wire.now_s, 1.0))
        world.run(14)
        assert len(world.checker.released) == 160 - len(apart)
        for machine in apart:
            owners = {owner for owner, _ in machine.host.mirror._logs if owner >= len(apart)}
            assert all(machine.index in far_first(80, owner)[:12] for owner in owners)
        world.wire.cuts = []
        world.run(10)
        assert len(world.checker.released) == 160


def test_a_host_that_keeps_stalling_seeks_no_new_keepers_until_it_runs_smoothly():
    """After each stall it has just heard a few hosts by chance, and they seem silent after the next."""
    with simulation(1, 60) as world:
        world.has_clients, slow = False, world.members[0]
        world.run(3)
        for index in slow.running().mirror.keepers():
            world.members[index].kill(math.inf)
        slow.running().acknowledge(Reading(0, 0, 0.0, 1.0))
        for _ in range(8):
            slow.resumes_s = world.wire.now_s + 3
            world.run(3.1)
        assert not slow.host.mirror._stand_ins and not world.checker.released
        world.run(8)
        assert len(slow.host.mirror._stand_ins) <= 4 and len(world.checker.released) == 1


def test_a_keeper_that_is_slow_to_take_one_log_is_not_offered_every_other():
    with simulation(1, 60) as world:
        world.has_clients = False
        world.run(3)
        world.members[0].running().acknowledge(Reading(0, 0, 0.0, 1.0))
        world.run(2)
        world.members[0].kill(math.inf)
        holder = next(each for each in world.members[1:] if each.host.mirror.bytes_of({0}))
        slow = world.members[far_first(60, 0)[-1]]
        holder.network.watched.add(slow.index)
        world.run(4)
        holder.host.mirror._waiting_s[slow.index] = world.wire.now_s
        world.run(8)
        assert not slow.host.mirror.bytes_of({0})


def test_stalling_hosts_learn_the_keys_after_a_reboot_of_all_without_asking_everyone_over_and_over(monkeypatch):
    """A first packet meets a look-up at each end, and an unknown life. A pass over all the hosts takes ten turns."""
    look_ups, look_up, turn_s = [], Network._look_up, 2.0
    with simulation(1, 160) as world:
        world.has_clients, world.wire.loss = False, 0.0
        for machine in world.machines:
            machine.work()
            machine.kill(0, has_power=False)
        monkeypatch.setattr(Network, "_look_up", lambda *asked: look_ups.append(asked))
        for _ in range(20):
            world.tick()
            while look_ups:
                look_up(*look_ups.pop())
            world.wire.now_s += turn_s
        assert all(machine.running().keys.is_caught_up for machine in world.machines)


@pytest.mark.parametrize("hosts", [4, 40])
def test_a_host_that_only_the_asked_one_cannot_hear_is_not_retired(monkeypatch, hosts):
    def post_but_between_0_and_3(network, host, *more, post=Network._post):
        if {network.index, host} != {0, 3}:
            post(network, host, *more)

    with simulation(1, hosts) as world:
        world.has_clients = False
        world.run(3)
        monkeypatch.setattr(Network, "_post", post_but_between_0_and_3)
        with pytest.raises(UserError, match="host 3 still answers"):
            finish(world, "retire", [3])


def test_one_silent_machine_is_replaced_only_on_the_operators_word_that_it_is_off():
    with simulation(1, 3) as world:
        world.run(3)
        world.wire.cuts.append(Cut({world.members[2].address[:2]}, math.inf))
        with pytest.raises(UserError, match="--switched-off"):
            finish(world, "replace", {2: world.add_spare(2).address})
        assert not world.members[0].network.roster.changes


def test_a_crowd_of_calls_to_retire_a_host_do_not_restart_each_other():
    with simulation(1, 5) as world:
        world.has_clients = False
        world.run(3)
        world.members[4].kill(math.inf)
        for _ in range(30):
            for call in range(100):
                with suppress(LaterError):
                    world.members[0].running().membership.retire(call, [4], False)
            world.run(0.5)
        assert world.members[0].network.retired == {4}


@pytest.mark.parametrize("is_loss_never_over", [False, True])
def test_machines_that_are_lost_in_turn_need_no_operator_or_the_checker_says_so(monkeypatch, is_loss_never_over):
    if is_loss_never_over:
        monkeypatch.setattr(Keys, "_has_learnt", lambda *_: False)
    verdict = pytest.raises(BrokenPromiseError, match="have their votes") if is_loss_never_over else nullcontext()
    with simulation(2, 7) as world, verdict:
        world.run(3)
        for first in (2, 0, 4):
            world.settle()
            for machine in world.members[first : first + 2]:
                machine.kill(1.0, has_power=False)
                machine.disk.wipe()
            world.run(30)
        world.settle()
        assert not any("unblock" in event for event in world.history)


def test_retire_asks_for_unblock_if_it_takes_most_of_a_keys_homes():
    with simulation(1, 7) as world:
        world.has_clients = False
        world.run(3)
        for machine in world.members[4:]:
            machine.kill(math.inf)
        del world.members[4:]
        membership = world.members[0].running().membership
        with pytest.raises(LaterError, match="icestake unblock"):
            world.run_until(lambda: iter(membership.retire(7, [4, 5, 6], False).keys() & {"waiting"}))
        world.run_until(lambda: iter(membership.unblock(8).keys() & {"waiting"}))
        world.run_until(lambda: iter(membership.retire(7, [4, 5, 6], False).keys() & {"waiting"}))
        world.settle()
        assert len(world.checker.granted) == 4


@pytest.mark.parametrize("key", ["", "granted before the cut"])
@pytest.mark.parametrize("apart", [(0, 1, 2), (1, 2), (0, 1, 2, 3, 5)])
def test_hosts_that_are_cut_off_together_acknowledge_nothing_that_they_alone_hold(apart, key):
    with simulation(1, 12) as world:
        world.has_clients, released, cut = False, [], Cut({world.members[each].address[:2] for each in apart}, math.inf)
        for cuts in ([], [cut], []):
            world.run(3)
            world.wire.cuts = cuts
            world.members[1].running().acknowledge(Reading(1, 0, world.wire.now_s, 1.0, key))
            world.run(30)
            released.append(len(world.checker.released))
    assert released == [1, 1, 3]


@pytest.mark.parametrize("seed", range(3))
def test_a_host_that_has_word_of_most_machines_has_been_noted_by_a_chain_that_leaves_any_minority(seed):
    with simulation(seed, 40) as world:
        world.has_clients, noted = False, set()
        for machine in world.members:
            machine.work()
            machine.host.majority.on_newcomer = lambda host, by=machine.index: noted.add((host, by))
        world.run_until(lambda: iter(() if world.members[0].host.majority.is_held() else ["no word"]))
        reached = {0}
        while more := {by for host, by in noted if host in reached} - reached:
            reached |= more
        assert len(reached) >= 20
        world.run(5)
        noted.clear()
        world.run(5)
        assert not noted
