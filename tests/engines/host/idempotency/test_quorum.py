"""Claims on a pretend network that loses, repeats and reorders packets."""

import random
import shutil
import time
from collections import Counter
from functools import partial
from types import SimpleNamespace

import pytest

from icestake.engines.host.addresses import Address
from icestake.engines.host.idempotency import quorum, store
from icestake.engines.host.idempotency.catch_up import PAGE, START
from icestake.engines.host.transport.roster import view_of
from tests.open_bugs.marks import expect_failure


class World:
    def __init__(self, folder, count, seed=0):
        self.folder, self.random, self.now_s = folder, random.Random(seed), 0.0
        self.hosts = [Address(f"machine{n}", 1) for n in range(count)]
        self.keys, self.networks, self.down, self.in_flight = {}, {}, set(), []
        self.retired = [frozenset()] * count  # as each host knows
        for index in range(count):
            self.start(index)

    def start(self, index, is_empty=False, is_rebooted=False, with_run=False):
        is_new, folder, witness = index not in self.networks, self.folder / str(index), self.folder / f"memory{index}"
        if index in self.keys:
            self.keys[index].close()
        if is_empty:
            shutil.rmtree(folder)
        if is_empty or is_rebooted:
            witness.unlink(missing_ok=True)
        folder.mkdir(exist_ok=True)
        (run := self.folder / f"run{index}").mkdir(exist_ok=True)
        network = SimpleNamespace(hosts=self.hosts, index=index, handlers={}, send=partial(self._send, index))
        network.retired, network.view = self.retired[index], view_of(self.retired[index])
        self.networks[index], network.life_of = network, lambda _: 1
        places = store.Places(folder, run if with_run else None, witness)
        self.keys[index] = quorum.Keys(network, places, is_new, lambda: self.now_s)

    def retire(self, *hosts, told=None):
        for index in set(self.keys if told is None else told) - set(hosts):
            network = self.networks[index]
            if (retired := network.retired.union(hosts)) != network.retired:
                self.retired[index], network.retired, network.view = retired, retired, view_of(retired)
                network.on_retirement()

    def unblock(self):
        self.claim("none")
        for each in self.keys.values():
            each.accept_loss()
        self.claim("none")

    def back_up(self, index):
        shutil.copytree(self.folder / str(index), self.folder / f"backup{index}")

    def restore(self, index, is_snapshot=False):
        """A snapshot of the whole disk leaves no trace in the files' times."""
        self.keys.pop(index).close()
        for path in (self.folder / str(index)).glob("*.votes*" if is_snapshot else "*"):
            path.unlink()
        for path in (self.folder / f"backup{index}").glob("*.votes*" if is_snapshot else "*"):
            (shutil.copy if is_snapshot else shutil.copy2)(path, self.folder / str(index))

    def _send(self, sender, host, kind, body):
        if not {sender, host} & self.down:
            self.in_flight += [(host, sender, self.networks[sender].view, kind, body)] * self.random.choice(
                (0, 1, 1, 1, 1, 2)
            )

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
            for host, sender, view, kind, body in self.random.sample(arriving, len(arriving)):
                if view == self.networks[host].view:
                    self.networks[host].handlers[kind](sender, body)
        return list(told.values())


@pytest.fixture
def make(tmp_path):
    worlds = []
    yield lambda count: worlds.append(World(tmp_path, count)) or worlds[0]
    for each in worlds[0].keys.values():
        each.close()


@pytest.mark.parametrize("is_rebooted", [False, True])
@pytest.mark.parametrize("count", [1, 2, 3, 4, 9])
def test_the_first_reading_keeps_its_key_from_any_host_and_across_restarts(make, count, is_rebooted):
    world = make(count)
    assert world.claim("k", (0, "first")) == [True]
    for index in range(count):
        world.start(index, is_rebooted=is_rebooted)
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
    assert not any(each.winners_for(0, START).blank_seats for each in world.keys.values())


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


@pytest.mark.parametrize("wiped", [0, 1])
def test_a_key_outlives_all_but_one_of_the_homes_that_recorded_it(make, wiped):
    world = make(3)
    world.down = {2}
    assert world.claim("k", (0, "first")) == [True]
    world.start(wiped, is_empty=True)
    world.down = set()
    assert world.claim("k", (2, "second")) != [True]


@pytest.mark.parametrize("is_rebooted", [False, True])
@pytest.mark.parametrize("is_snapshot", [False, True])
def test_a_key_outlives_a_home_that_returns_to_a_backup_while_the_other_is_away(make, is_snapshot, is_rebooted):
    world = make(3)
    world.down = {2}
    world.back_up(1)
    assert world.claim("k", (0, "first")) == [True]
    world.restore(1, is_snapshot)
    world.down = {0}
    for _ in range(2):
        world.start(1, is_rebooted=is_rebooted)
    assert world.claim("k", (2, "second")) != [True]
    world.down = set()
    assert world.claim("k", (2, "second")) == [False]
    world.down = {0}
    assert world.claim("new", (2, "second")) == [True]


@pytest.mark.parametrize("is_rebooted", [False, True])
@pytest.mark.parametrize("is_snapshot", [False, True])
def test_homes_that_all_return_to_backups_wait_for_the_one_that_remembers(make, is_snapshot, is_rebooted):
    world = make(5)
    for index in range(1, 5):
        world.back_up(index)
    assert world.claim("k", (0, "first")) == [True]
    world.down = {0}
    for index in range(1, 5):
        world.restore(index, is_snapshot)
        world.start(index, is_rebooted=is_rebooted)
    assert world.claim("k", (1, "second")) == [None]
    world.down = set()
    assert world.claim("k", (1, "second")) == [False]


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_new_keys_are_granted_while_one_of_three_is_down_and_another_restarts(make, is_rebooted):
    """After a reboot, only once it is retired: the history is that of a snapshot which has lost a key."""
    world = make(3)
    world.down = {0}
    if is_rebooted:
        world.start(1, is_rebooted=True)
        assert world.claim("new", (2, "first")) == [None]
        world.retire(0)
    for number, indexes in enumerate(([1], [1], [2], [1, 2])):
        for index in indexes:
            world.start(index, is_rebooted=is_rebooted)
        assert world.claim(f"new {number}", (2, "first")) == [True]


def test_three_of_five_go_on_granting_keys_after_a_restart(make):
    world = make(5)
    world.claim("none")
    world.down = {3, 4}
    for number, indexes in enumerate(([2], [2], [0, 1, 2])):
        for index in indexes:
            world.start(index)
        assert world.claim(f"new {number}", (0, "first")) == [True]


def test_five_homes_with_one_dead_grant_keys_after_reboots_that_come_one_at_a_time(make):
    world = make(5)
    world.down = {0}
    for index in (1, 2, 2, 3, 4):
        world.start(index, is_empty=index == 1, is_rebooted=True)
        assert world.claim(f"new {world.now_s}", (4, "first"), steps=200) == [True]


def test_hosts_that_are_replaced_beside_two_dead_ones_grant_the_keys_that_have_four_living_homes(make):
    world, machines = make(7), [[index] for index in range(7)]
    world.down = {5, 6}
    for index in (1, 2, 3, 4):
        world.start(index, is_empty=True)
        world.claim("none")
    names = [
        name for name in map(str, range(20)) if not world.down <= set(quorum.homes(machines, quorum._digest(name)))
    ]
    assert all(world.claim(name, (0, "first")) == [True] for name in names)


def test_keys_outlive_hosts_that_are_retired_in_waves_and_new_ones_are_granted(make):
    world, names = make(9), [f"k{number}" for number in range(15)]
    assert all(world.claim(name, (8, "first")) == [True] for name in names)
    for wave in ((7, 8), (0, 1), (2, 3)):
        world.down |= set(wave)
        world.retire(*wave)
        assert world.claim(f"after {wave}", (4, "first"), steps=300) == [True]
    assert all(world.claim(name, (5, "second")) == [False] for name in names)


@pytest.mark.parametrize("early", [[], [2, 3]], ids=["retired after the grant", "half knew before it"])
def test_a_keys_new_home_waits_for_the_old_one_that_remembers(make, early):
    world, machines = make(4), [[index] for index in range(4)]
    key = next(name for name in map(str, range(99)) if 3 not in quorum.homes(machines, quorum._digest(name)))
    world.claim("none")
    world.retire(0, told=early)
    world.claim("none")
    world.down = {2, 3}
    assert world.claim(key, (0, "first")) == [True]
    world.down = {0, 1}
    world.retire(0)
    assert world.claim(key, (2, "second")) == [None]
    world.down = {0}
    assert world.claim(key, (2, "second")) == [False]


def test_a_host_that_restarts_before_it_has_the_keys_of_a_retired_one_abstains(make):
    world = make(3)
    world.claim("none")
    world.down = {0, 1, 2}
    world.retire(0)
    world.start(1)
    assert not world.keys[1]._votes.is_current and world.keys[1].winners_for(2, START).blank_seats


def upset(world, step):
    """One fault, which leaves every key on some disk that is not retired."""
    draw, living = world.random, [index for index in world.keys if index not in world.gone]
    index, kind = draw.choice(living), draw.choice(("cut", "heal", "restart", "reboot", "retire", "tell", "tell"))
    if kind in ("cut", "heal"):
        world.down = set(draw.sample(range(len(world.hosts)), draw.choice((1, 2, 3)))) if kind == "cut" else set()
    elif kind in ("restart", "reboot"):
        world.start(index, is_rebooted=kind == "reboot")
    elif kind == "retire" and len(world.gone) < 2 and step > 5:
        world.gone.add(index)
    world.retire(*world.gone, told=draw.sample(living, len(living) // 2) if kind in ("retire", "tell") else ())


@pytest.mark.parametrize("seed", range(4))
def test_no_key_is_granted_twice_while_word_of_a_retirement_spreads_among_faults(make, seed):
    """The retired hosts keep running, and are never told."""
    world, granted = make(7), {}
    world.random.seed(seed)
    world.gone = set()
    for step in range(120):
        upset(world, step)
        key, claims = f"k{world.random.randrange(step // 4 + 1)}", [(n, n) for n in world.random.sample(range(7), 3)]
        for (_, reading), told in zip(
            claims, world.claim(key, *claims, steps=world.random.choice((3, 30))), strict=True
        ):
            assert not told or granted.setdefault(key, reading) == reading
    world.down = set()
    world.retire(*world.gone)
    asker = min(set(world.keys) - world.gone)
    assert world.claim("new", (asker, "first"), steps=300) == [True]
    assert granted and all(world.claim(key, (asker, "other")) == [False] for key in granted)


@pytest.mark.parametrize("steps", [0, 100])
def test_five_homes_with_one_dead_grant_keys_after_a_replacement_and_two_reboots_once_it_is_retired(make, steps):
    """Until then a key might be known to the dead one and to those two alone, and they might be on snapshots."""
    world = make(5)
    world.down = {0}
    world.start(1, is_empty=True)
    world.claim("none", steps=steps)
    for index in (2, 3):
        world.start(index, is_rebooted=True)
    assert world.claim("new", (4, "first"), steps=200) == [None]
    world.retire(0)
    assert world.claim("new", (4, "first"), steps=200) == [True]


@pytest.mark.parametrize("restarted", [1, 2])
def test_a_replacement_comes_to_vouch_for_hosts_that_started_with_it(make, restarted):
    world = make(3)
    world.claim("none")
    for index in range(3):
        world.start(index, is_empty=index == 0)
    world.down = {3 - restarted}
    world.claim("none")
    world.down = set()
    world.claim("none")
    world.down = {3 - restarted}
    world.start(restarted)
    assert world.claim("new", (0, "first")) == [True]


def test_a_restore_of_only_the_files_that_changed_is_noticed_after_a_reboot(make, tmp_path):
    world = make(1)
    world.back_up(0)
    assert world.claim("k", (0, "first")) == [True]
    world.keys.pop(0).close()
    time.sleep(0.2)
    for path in (tmp_path / "backup0").glob("*.votes*"):
        shutil.copy2(path, tmp_path / "0")
    world.start(0, is_rebooted=True)
    assert not world.keys[0].had_own_disk


def grant_in_anothers_place(world, tmp_path, down):
    """Host 1 moves to another machine, helps to grant "k" there, and is left stopped on its first one."""
    world.claim("none")
    world.keys.pop(1).close()
    for name in ("1", "memory1"):
        (tmp_path / name).rename(tmp_path / f"aside {name}")
    world.start(1)
    world.claim("none")
    world.down = down
    assert world.claim("k", (0, "first")) == [True]
    world.keys.pop(1).close()
    shutil.rmtree(tmp_path / "1")
    for name in ("1", "memory1"):
        (tmp_path / f"aside {name}").replace(tmp_path / name)


def test_a_machine_that_returns_after_another_took_its_place_is_not_believed(make, tmp_path):
    world = make(3)
    grant_in_anothers_place(world, tmp_path, {2})
    world.down = {0}
    for _ in range(2):
        world.start(1)
        assert world.claim("k", (2, "second")) == [None]


def test_a_machine_that_returns_after_another_took_its_place_does_not_speak_for_it(make, tmp_path):
    world = make(5)
    grant_in_anothers_place(world, tmp_path, {3, 4})
    world.down = {0}
    world.start(1)
    world.start(2, is_empty=True)
    assert world.claim("k", (3, "second")) == [None]
    world.down = set()
    assert world.claim("k", (3, "second")) == [False]


@pytest.mark.parametrize("is_killed", [False, True])
def test_the_runs_copy_of_the_votes_is_whole_only_if_their_last_life_saved_it(make, tmp_path, is_killed):
    world = make(1)
    world.start(0, with_run=True)
    assert world.claim("k", (0, "first")) == [True]
    world.start(0, with_run=True)
    if is_killed:
        world.keys.pop(0)._votes._db.close()
    world.start(0, is_empty=True, with_run=True)
    assert world.keys[0].had_own_disk != is_killed
    assert world.keys[0].winners_for(0, START).blank_seats  # its machine's memory is gone too
    assert world.claim("k", (0, "second")) == [False]


def test_a_failure_to_open_the_votes_leaves_no_lock_to_wait_for(make, monkeypatch):
    def fail(_):
        raise OSError("no space")

    world = make(1)
    with monkeypatch.context() as patch:
        patch.setattr(store, "sync_folder", fail)
        world.start(0)
        assert world.keys[0].claim("k", "a") is None  # the log's record of the error keeps the connection alive
    world.unblock()  # votes that could not be read count as lost
    assert world.keys[0].claim("k", "a")


def test_a_home_whose_disk_fails_does_not_vote(make, caplog):
    world = make(2)
    world.keys[1].close()
    (world.folder / "1" / store.FILE).unlink()
    (world.folder / "1" / store.FILE).mkdir()
    assert world.claim("k", (0, "a")) == [None]
    assert "cannot write" in caplog.text


def test_a_home_that_can_only_read_its_disk_lets_a_rebooted_one_catch_up(make):
    world = make(3)
    world.keys[2]._votes._db.execute("PRAGMA query_only = ON")
    world.start(1, is_rebooted=True)
    assert world.claim("k", (0, "a")) == [True]


def test_homes_are_on_different_machines_and_evenly_spread():
    hosts = [Address(f"machine{n // 3}", n) for n in range(30)]
    chosen = [quorum.homes(quorum.group(hosts), random.Random(n).randbytes(16)) for n in range(1200)]
    assert all(len({hosts[host].name for host in homes}) == 5 for homes in chosen)
    shares = Counter(host for homes in chosen for host in homes)
    assert 150 < min(shares[host] for host in range(30)) <= max(shares.values()) < 250


@pytest.mark.parametrize("place", ["k", "first", 0, 18, 100, *(share / 12 for share in range(1, 12))])
def test_a_bad_bit_in_a_homes_votes_stops_no_key_and_frees_none(make, tmp_path, place):
    world = make(3)
    world.down = {2}
    assert world.claim("k", (0, "first")) == [True]
    world.keys.pop(1).close()
    data = bytearray((path := tmp_path / "1" / store.FILE).read_bytes())
    used = [at for at, byte in enumerate(data) if byte]
    if isinstance(place, float):
        place = used[int(place * len(used))]
    data[data.index(quorum._digest(place)) if isinstance(place, str) else place] ^= 4
    path.write_bytes(data)
    world.down = {0}
    world.start(1)
    assert world.claim("k", (2, "second")) != [True]
    world.down = set()
    for index in (0, 2):
        world.start(index, is_rebooted=True)
    assert world.claim("new", (1, "first")) == world.claim("k", (1, "first")) == [True]


def test_a_claim_does_not_count_a_vote_that_went_with_its_homes_disk(make):
    def only(hosts):
        return lambda host, kind, body: host in hosts and world._send(asker, host, kind, body)

    world = make(6)
    a, b, c, d, _ = homes = quorum.homes([[index] for index in range(6)], key := quorum._digest("k"))
    (asker,), first = set(range(6)) - set(homes), quorum._digest("first")
    world.claim("none")
    for home in (a, b):  # the word that it has won has got this far
        world.keys[home].learn([(key, first)])
    world.networks[asker].send = only({a, b})
    assert world.claim("k", (asker, "first")) == [None]
    world.down = {asker, b}
    world.start(a, is_empty=True)
    world.claim("none")
    world.down, world.networks[asker].send = {b}, only({c})
    told = world.claim("k", (asker, "first"))
    world.down = {asker, b, c}
    assert told + world.claim("k", (d, "second")) != [True, True]


@pytest.mark.parametrize("is_empty", [False, True])
def test_a_host_that_rejoins_sixty_asks_eight_for_their_keys(make, is_empty):
    def send(host, kind, body):
        asked.add(host)
        world._send(7, host, kind, body)

    world, asked = make(60), set()
    world.claim("none")
    world.start(7, is_empty)
    world.networks[7].send = send
    world.claim("none")
    assert world.keys[7].is_caught_up and len(asked) == 8


@pytest.mark.parametrize("fails", [False, True])
def test_votes_that_are_asked_for_together_share_a_sync_and_none_is_told_before_it(make, monkeypatch, fails):
    world, syncs, told = make(5), [], []
    assert world.claim("first", (0, "a")) == [True]
    home, network = world.keys[1], world.networks[1]
    write = home._votes._write
    monkeypatch.setattr(home._votes, "_write", lambda votes: syncs.append(len(told)) or (not fails and write(votes)))
    network.send = lambda _, __, body: told.append(quorum._MESSAGE.unpack_from(body)[2])
    with home.sharing_syncs():
        for key in range(20):
            for reading in (b"a" * 16, b"b" * 16):
                network.handlers[quorum.Kind.CLAIM](0, quorum._MESSAGE.pack(bytes([key]) * 16, reading, reading, False))
    assert syncs == [0]
    assert told == ([] if fails else [b"a" * 16] * 40)


def test_a_lone_host_wakes_its_clients_once_their_shared_sync_is_done(tmp_path):
    keys, woken = quorum.Keys(None, store.Places(tmp_path)), []
    with keys.sharing_syncs():
        assert [keys.claim("k", reading, (woken.append, reading)) for reading in (1, 2)] == [None, None]
    assert sorted(woken) == [1, 2]
    assert [keys.claim("k", reading) for reading in (1, 2)] == [True, False]
    keys.close()


def test_slow_syncs_take_a_small_share_of_a_hosts_time_and_every_key_is_still_granted(tmp_path):
    now_s, syncing_s = [0.0], []
    keys = quorum.Keys(None, store.Places(tmp_path), clock=lambda: now_s[0] + sum(syncing_s))
    write = keys._votes._write
    keys._votes._write = lambda votes: syncing_s.append(0.01) or write(votes)
    granted = set()
    for number in range(1100):
        now_s[0] += 0.01
        with keys.sharing_syncs(may_delay=True):
            keys.claim(str(number), "a", (granted.add, number))
    assert sum(syncing_s) < 0.15 * now_s[0] and granted >= set(range(1000))
    keys.close()


def test_a_key_is_not_granted_again_after_all_who_recorded_it_lost_their_disks(make):
    world = make(5)
    world.down = {3, 4}
    assert world.claim("k", (0, "first")) == [True]
    for index in range(3):
        world.start(index, is_empty=True)
    world.down = set()
    assert world.claim("k", (4, "second")) != [True]


def test_a_reading_that_was_refused_for_a_rivals_votes_stays_refused_after_a_lost_disk(make):
    world = make(3)
    for home in (0, 1):
        world.keys[home]._votes.put([(quorum._digest("k"), quorum._digest("x"), False)])
    assert world.claim("k", (2, "y")) == [False]
    world.start(1, is_empty=True)
    assert world.claim("k", (1, "y")) == [False]
    assert world.claim("k", (0, "x")) == [True]


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("count", [3, 5, 12])
def test_most_homes_that_lose_their_disks_together_grant_no_key_until_that_is_accepted(make, count, is_restored):
    world = make(count)
    homes = quorum.homes([[index] for index in range(count)], quorum._digest("k"))
    lost, asker = homes[: len(homes) // 2 + 1], homes[-1]
    assert world.claim("known", (asker, "first")) == [True]
    for index in lost:
        world.back_up(index)
    world.down = set(range(count)) - set(lost)
    assert world.claim("k", (lost[0], "first")) == [True]
    for index in lost:
        if is_restored:
            world.restore(index)
        world.start(index, is_empty=not is_restored, is_rebooted=True)
    world.down = set()
    for _ in range(2):
        assert world.claim("k", (asker, "second"), steps=300) == [None]
        assert world.claim("known", (asker, "first"), (asker, "second")) == [True, False]
        for index in range(count):
            world.start(index, is_rebooted=True)
    for each in world.keys.values():
        each.accept_loss()
    assert world.claim("k", (asker, "second"), steps=300) == [True]


@pytest.mark.parametrize("late", [2, 3, 5])
def test_hosts_that_are_first_launched_late_need_the_operator_only_if_they_are_most_homes(make, late):
    world = make(5)
    for index in range(late):
        world.start(index, is_empty=True)
    assert world.claim("first", (4, "a"), steps=200) == [True if late == 2 else None]
    world.unblock()
    assert world.claim("first", (4, "a"), steps=200) == [True]
    for index in range(3):
        world.start(index, is_empty=True)
    assert world.claim("second", (4, "a"), steps=200) == [None]


@pytest.mark.parametrize("count", [7, 12])
def test_a_key_that_only_one_rack_recorded_is_not_granted_again_after_its_loss(make, count):
    world = make(count)
    homes = quorum.homes([[index] for index in range(count)], quorum._digest("k"))
    for index in homes[:3]:
        world.hosts[index] = world.hosts[index]._replace(rack="north")
    world.claim("none")
    world.down = set(range(count)) - set(homes[:3])
    assert world.claim("k", (homes[0], "first")) == [True]
    for index in homes[:3]:
        world.start(index, is_empty=True)
    world.down = set()
    assert world.claim("k", (homes[4], "second"), steps=300) == [None]


def test_an_unblock_that_did_not_finish_accepts_no_later_loss(make):
    world = make(3)
    assert world.claim("met", (0, "all")) == [True]
    world.down = {2}
    assert world.claim("k", (0, "first")) == [True]
    world.down = {1}
    world.start(0, is_empty=True)
    world.keys[0].accept_loss()
    assert world.claim("other", (0, "waits"), steps=200) == [None]
    world.start(1, is_empty=True)
    world.down = set()
    assert world.claim("k", (2, "second")) == [None]


@pytest.mark.parametrize("then", ["stopped", "power cut", "already stopped"])
def test_new_keys_are_granted_after_a_chmod_and_a_reboot_of_all(make, tmp_path, request, then):
    world = make(3)
    assert world.claim("k", (0, "first")) == [True]
    if then == "already stopped":
        for index in range(3):
            world.keys.pop(index).close()
    time.sleep(0.2)
    for path in tmp_path.glob("?/*"):
        path.chmod(0o664)
    if then == "power cut":
        world.claim("none")
        for each in world.keys.values():
            each._votes.reseal = lambda: None
    for index in range(3):
        world.start(index, is_rebooted=True)
    assert world.claim("k", (0, "second")) == [False]
    if then == "already stopped":
        expect_failure(request, "the files' times are those of a restore in place")
    assert world.claim("new", (0, "first")) == [True]


def test_votes_that_are_restored_under_a_running_host_are_not_sealed_again(make, tmp_path):
    world = make(3)
    world.back_up(0)
    time.sleep(0.2)
    assert world.claim("k", (0, "first")) == [True]
    shutil.copytree(tmp_path / "backup0", tmp_path / "0", dirs_exist_ok=True)
    world.claim("none")
    world.start(0, is_rebooted=True)
    assert not world.keys[0].had_own_disk


def test_a_key_is_not_granted_again_after_one_who_recorded_it_lost_its_disk_and_the_other_was_retired(make):
    world = make(3)
    assert world.claim("met", (0, "all")) == [True]
    world.down = {2}
    assert world.claim("k", (0, "first")) == [True]
    world.down = {1}
    world.start(0, is_empty=True)
    assert world.claim("k", (2, "second")) == [None]
    world.retire(1)
    for _ in range(2):
        assert world.claim("k", (2, "second"), steps=300) == [None]
        for index in (0, 2):
            world.start(index, is_rebooted=True)
    world.unblock()
    assert world.claim("k", (2, "second")) == [True]


@pytest.mark.parametrize(("count", "retired", "wiped"), [(3, 1, 1), (5, 3, 0), (12, 3, 0), (12, 2, 1), (12, 1, 2)])
def test_a_key_is_not_granted_again_after_those_who_recorded_it_were_retired_or_wiped(make, count, retired, wiped):
    """Its new homes may all have their disks. No earlier `unblock` covers this, and no restart ends it."""
    world = make(count)
    homes = quorum.homes([[index] for index in range(count)], quorum._digest("k"))
    recorders, asker = homes[: retired + wiped], homes[-1]
    world.unblock()
    world.down = set(range(count)) - set(recorders)
    assert world.claim("k", (homes[0], "first")) == [True]
    world.down = set(recorders[:retired])
    for index in recorders[retired:]:
        world.start(index, is_empty=True)
    world.retire(*world.down)
    for _ in range(2):
        assert world.claim("k", (asker, "second"), steps=300) == [None]
        assert world.keys[asker].is_blocked
        for index in set(range(count)) - world.down:
            world.start(index, is_rebooted=True)
    world.unblock()
    assert world.claim("k", (asker, "second"), steps=300) == [True]


def test_hosts_that_are_retired_together_need_no_operator_if_every_key_keeps_most_of_its_homes(make):
    world = make(40)
    world.down = {0, 1, 2, 3}
    world.retire(*world.down)
    assert world.claim("k", (9, "first"), steps=300) == [True]


@pytest.mark.parametrize("count", [5, 12])
def test_homes_that_are_not_most_of_the_machines_grant_a_key_only_after_later_word_of_those(make, count):
    """They may have been suspended together and retired, and their leases would not have run out."""
    world = make(count)
    world.keys[0]._is_in_touch = lambda since_s: since_s < 0
    assert world.claim("k", (0, "first")) == [True if count == 5 else None]
