"""Claims on a pretend network that loses, repeats and reorders packets."""

import random
import shutil
from collections import Counter
from functools import partial
from types import SimpleNamespace

import pytest

from icestake.engines.host import keys, votes
from icestake.engines.host.addresses import Address
from icestake.engines.host.recall import PAGE


class World:
    def __init__(self, folder, count, seed=0):
        self.folder, self.random, self.now_s = folder, random.Random(seed), 0.0
        self.hosts = [Address(f"machine{n}", 1) for n in range(count)]
        self.keys, self.networks, self.down, self.in_flight = {}, {}, set(), []
        for index in range(count):
            self.start(index)

    def start(self, index, is_empty=False):
        past = "lost" if is_empty else "kept" if index in self.networks else "none"
        if index in self.keys:
            self.keys[index].close()
        if is_empty:
            shutil.rmtree(self.folder / str(index))
        (self.folder / str(index)).mkdir(exist_ok=True)
        network = SimpleNamespace(hosts=self.hosts, index=index, handlers={}, send=partial(self._send, index))
        self.networks[index] = network
        self.keys[index] = keys.Keys(network, self.folder / str(index), past, lambda: self.now_s)

    def _send(self, sender, host, kind, body):
        if not {sender, host} & self.down:
            self.in_flight += [(host, sender, kind, body)] * self.random.choice((0, 1, 1, 1, 1, 2))

    def claim(self, key, *claims, steps=100):
        """Each claim is a host and a reading. Returns what each is told within five seconds."""
        told = dict.fromkeys(claims)
        for _ in range(steps):
            self.now_s += 0.05
            for each in self.keys.values():
                each.work()
            for host, reading in claims:
                if told[host, reading] is None:
                    told[host, reading] = self.keys[host].claim(key, reading)
            arriving, self.in_flight = self.in_flight, []
            for host, sender, kind, body in self.random.sample(arriving, len(arriving)):
                self.networks[host].handlers[kind](sender, body)
        return list(told.values())


@pytest.fixture
def make(tmp_path):
    worlds = []
    yield lambda count: worlds.append(World(tmp_path, count)) or worlds[0]
    for each in worlds[0].keys.values():
        each.close()


@pytest.mark.parametrize("count", [1, 2, 3, 4, 9])
def test_the_first_reading_keeps_its_key_from_any_host_and_across_restarts(make, count):
    world = make(count)
    assert world.claim("k", (0, "first")) == [True]
    for index in range(count):
        world.start(index)
    for index in range(count):
        assert world.claim("k", (index, "second")) == [False]
        assert world.claim("k", (index, "first")) == [True]


def test_of_two_or_three_rivals_exactly_one_wins(make):
    world = make(7)
    for number in range(20):
        assert sorted(world.claim(f"two {number}", (0, "a"), (5, "b"))) == [False, True]
        told = world.claim(f"three {number}", (0, "a"), (3, "b"), (5, "c"))
        assert None not in told
        assert sum(told) == 1


@pytest.mark.parametrize(("count", "dead"), [(3, {1}), (8, {1, 2})])
def test_dead_machines_stall_no_key(make, count, dead):
    world = make(count)
    world.down = dead
    assert all(world.claim(f"k{number}", (0, "a")) == [True] for number in range(15))


def test_a_cut_off_machine_grants_nothing(make):
    world = make(3)
    world.down = {0}
    assert world.claim("k", (0, "a"), (1, "b")) == [None, True]
    world.down = set()
    assert world.claim("k", (0, "a")) == [False]


def test_a_home_that_was_down_and_one_that_was_replaced_do_not_outvote_one_that_remembers(make):
    world = make(3)
    world.down = {2}
    assert world.claim("k", (0, "first")) == [True]
    world.down = set()
    world.start(0, is_empty=True)
    assert world.claim("k", (2, "second")) == [False]
    assert world.claim("k", (0, "first")) == [True]


def test_a_claim_that_is_made_again_waits_anew_for_the_home_that_remembers(make):
    world = make(3)
    world.down = {2}
    assert world.claim("k", (0, "first"), (2, "second")) == [True, None]
    world.start(0, is_empty=True)
    world.down = {1}  # for half a second
    assert world.claim("k", (2, "second"), steps=10) == [None]
    world.down = set()
    assert world.claim("k", (2, "second")) == [False]


@pytest.mark.parametrize("count", [3, 6])
def test_keys_outlive_the_replacement_of_every_machine_in_turn(make, count):
    world, names = make(count), [f"k{number}" for number in range(2 * PAGE)]
    assert all(world.claim(name, (0, "first")) == [True] for name in names)
    for index in range(count):
        world.start(index, is_empty=True)
        world.claim("none", steps=300)
    assert all(world.claim(name, (1, "second")) == [False] for name in names)
    assert not list(world.folder.glob("*/*.recalling"))


def test_a_replaced_home_abstains_while_the_only_one_that_remembers_is_out_of_reach(make):
    world = make(3)
    world.down = {2}
    assert world.claim("k", (0, "first")) == [True]
    world.down = {1}
    for is_empty in (True, False):
        world.start(0, is_empty)
        assert world.claim("k", (2, "second")) == [None]
    world.down = set()
    assert world.claim("k", (2, "second")) == [False]
    world.down = {1}
    assert world.claim("new", (2, "second")) == [True]


@pytest.mark.parametrize("count", [4, 8])
def test_a_key_outlives_every_machine_but_that_of_its_stake(make, count):
    world, names = make(count), [f"k{number}" for number in range(12)]
    assert all(world.claim(name, (0, "first")) == [True] for name in names)
    world.down = {0}
    for index in range(1, count):
        world.start(index, is_empty=True)
    assert all(world.claim(name, (1, "second")) == [None] for name in names)
    world.down = set()
    assert all(world.claim(name, (1, "second")) == [False] for name in names)


@pytest.mark.xfail(strict=True, reason="no disk that is left has the key, or its reading")
def test_a_key_outlives_all_the_homes_that_recorded_it(make):
    world = make(3)
    world.down = {2}
    assert world.claim("k", (0, "first")) == [True]
    world.start(0, is_empty=True)
    world.start(1, is_empty=True)
    world.down = set()
    assert world.claim("k", (2, "second")) != [True]


def test_a_key_outlives_a_home_that_returns_to_a_backup_while_the_other_is_away(make, tmp_path):
    world = make(3)
    world.down = {2}
    shutil.copytree(tmp_path / "1", tmp_path / "backup")
    assert world.claim("k", (0, "first")) == [True]
    world.keys.pop(1).close()
    shutil.rmtree(tmp_path / "1")
    shutil.move(tmp_path / "backup", tmp_path / "1")
    world.down = {0}
    world.start(1)
    assert world.claim("k", (2, "second")) != [True]
    world.down = set()
    assert world.claim("k", (2, "second")) == [False]
    world.down = {0}
    assert world.claim("new", (2, "second")) == [True]


@pytest.mark.xfail(strict=True, reason="a restarted home cannot tell its disk from an old backup, and must catch up")
def test_new_keys_are_granted_while_one_of_three_is_down_and_another_restarts(make):
    world = make(3)
    world.down = {0}
    world.start(1)
    assert world.claim("new", (2, "first")) == [True]


def test_a_failure_to_open_the_votes_leaves_no_lock_to_wait_for(make, monkeypatch):
    def fail(_):
        raise OSError("no space")

    world = make(1)
    with monkeypatch.context() as patch:
        patch.setattr(votes, "sync_folder", fail)
        assert world.keys[0].claim("k", "a") is None  # the log's record of the error keeps the connection alive
    assert world.keys[0].claim("k", "a")


def test_a_home_whose_disk_fails_does_not_vote(make, caplog):
    world = make(2)
    (world.folder / "1" / keys.FILE).mkdir()
    assert world.claim("k", (0, "a")) == [None]
    assert "cannot write" in caplog.text


def test_homes_are_on_different_machines_and_evenly_spread():
    hosts = [Address(f"machine{n // 3}", n) for n in range(30)]
    chosen = [keys.homes(keys.group(hosts), random.Random(n).randbytes(16)) for n in range(1200)]
    assert all(len({hosts[host].name for host in homes}) == 5 for homes in chosen)
    shares = Counter(host for homes in chosen for host in homes)
    assert 150 < min(shares[host] for host in range(30)) <= max(shares.values()) < 250
