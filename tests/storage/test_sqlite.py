import json
import multiprocessing
import os
import random
import shutil
import signal
import sqlite3
import time
from contextlib import closing, suppress
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st

from icestake.errors import UserError
from icestake.stake.ledger.disk import Changes, DiskDamagedError, Entry, reading_id
from icestake.stake.ports import Reading, address
from icestake.storage.memory import MemoryDisk
from icestake.storage.sqlite import SqliteDisk, disk_path, owner_of, read_disk, replace_disk, seal, snapshot_disk

OWN, PEERS = address("own"), [address(name) for name in "pqr"]
FORMAT_1 = Path(__file__).parent / "format-1"  # a file that release 0.6.0 wrote, and what that release read from it


def some(count, start=0):
    return [Reading(OWN, PEERS[t % 3], float(t), 40 + t / 100) for t in range(start, start + count)]


@pytest.fixture
def path(tmp_path):
    return disk_path(tmp_path, "own")


@pytest.mark.parametrize("seed", range(5))
def test_the_simulated_disk_answers_as_sqlite_does(path, seed):
    rng, real, simulated, held = random.Random(seed), SqliteDisk(path), MemoryDisk("own"), {}
    for _ in range(60):
        new = {}
        for _ in range(rng.randrange(4)):
            peer, key, is_copy = rng.choice(PEERS), rng.choice(["", "", "é" * rng.randint(1, 9)]), rng.random() < 0.2
            interval = (1, 0.0, 0.0) if key or rng.random() < 0.5 else (rng.randint(2, 400), 86_000.0, 300.0)
            ends = rng.sample([7, 8] if is_copy else [OWN, peer], 2)
            reading = Reading(
                *ends, float(rng.randrange(-3, 20)), rng.random(), key + "c" * bool(key and is_copy), *interval
            )
            new[reading_id(reading)] = Entry(peer, reading, rng.random() < 0.5, rng.random() < 0.2)
        drop = [held.pop(name) for name in new if name in held and held[name].unconfirmed]
        enter = [held.setdefault(name, entry) for name, entry in new.items() if name not in held]
        confirmed, collected = (rng.sample(list(held.values()), min(len(held), 1)) for _ in range(2))
        for disk in (real, simulated):
            disk.commit(Changes(drop, (), enter, confirmed, collected, len(held) * 0.5 if enter else None))
        real.close()
        span = sorted(rng.randrange(-5, 25) for _ in range(2))
        assert [real.log(peer, *span) for peer in PEERS] == [simulated.copy().log(peer, *span) for peer in PEERS]
        assert (real.peers(), real.evidence_s()) == (simulated.peers(), simulated.evidence_s())
        assert (real.find("éé"), real.find("ééc"), real.find("")) == (simulated.find("éé"), None, None)
    assert sorted(read_disk(path)) == sorted(simulated) == sorted(entry.reading for entry in held.values())


def test_commits_do_not_lengthen_the_log_and_each_survives_a_crash(path, tmp_path):
    disk, log, sizes = SqliteDisk(path), Path(f"{path}-wal"), set()
    for count in range(1, 41):
        if count == 30:
            disk.close()  # the next log is empty when it is lengthened
        disk.commit(Changes(add=some(1, count)))
        sizes.add(log.stat().st_size)
        (crashed := tmp_path / str(count)).mkdir()
        for part in (path, log):
            shutil.copy(part, crashed)
        with closing(SqliteDisk(crashed / path.name)) as restarted:
            assert sum(len(restarted.log(peer)) for peer in PEERS) == count
    assert len(sizes) == 1


@pytest.mark.parametrize("commit", [0, 3, 8])
def test_a_stake_that_boots_on_a_damaged_log_sets_it_aside_and_keeps_the_commits_behind(path, tmp_path, commit):
    disk, log, ends = SqliteDisk(path), Path(f"{path}-wal"), []
    for count in range(10):
        disk.commit(Changes(add=some(1, count)))
        ends.append(len(log.read_bytes().rstrip(b"\0")))
    data = bytearray(log.read_bytes())
    data[ends[commit] - 500] ^= 1
    (crashed := tmp_path / "crashed").mkdir()
    shutil.copy(path, crashed)
    (crashed / log.name).write_bytes(data)
    with closing(SqliteDisk(crashed / path.name)) as restarted:
        with pytest.raises(DiskDamagedError):
            restarted.peers()
        restarted.set_aside()
        assert sorted(entry.reading for peer in PEERS for entry in restarted.log(peer)) == sorted(some(10))
    assert (crashed / f"{log.name}.damaged").read_bytes() == data


def test_a_stake_that_restarts_beside_an_unfinished_read_goes_on_writing(path):
    disk = SqliteDisk(path)
    disk.commit(Changes(add=some(5)))
    with closing(sqlite3.connect(f"{path.as_uri()}?mode=ro", uri=True)) as reader:
        rows = reader.execute("SELECT * FROM logs")
        disk.commit(Changes(add=some(1, 5)))
        disk.close()
        disk.commit(Changes(add=some(1, 6)))
        assert len(rows.fetchall()) == 5
    assert len(read_disk(path)) == 7


def test_a_reading_in_two_logs_is_read_once(path):
    (reading,) = some(1)
    for disk in (SqliteDisk(path), simulated := MemoryDisk("own")):
        disk.commit(Changes(add=[reading], enter=[Entry(peer, reading) for peer in PEERS[1:]]))
    assert read_disk(path) == list(simulated) == [reading]


@given(st.text() | st.sampled_from(["..", "a/b", "CON", "x" * 999, "-rf", "a?mode=rw"]))
def test_any_id_gives_a_plain_file_name(tmp_path_factory, stake_id):
    folder = tmp_path_factory.getbasetemp()
    path = disk_path(folder, stake_id)
    assert path.parent == folder
    assert path.name.isascii() and len(path.name) < 50 and path.name[0] not in "-."
    assert owner_of(path) == address(stake_id)


@pytest.mark.parametrize("ending", ["", "-wal", "*", "folder"])
def test_a_commit_is_on_disk_though_the_open_files_were_removed(tmp_path, ending):
    (folder := tmp_path / "data").mkdir()
    with closing(SqliteDisk(path := disk_path(folder, "own"))) as disk:
        disk.commit(Changes(add=some(5), slots=[("lost", b"state")]))
        for start in (5, 10):
            if ending == "folder":
                shutil.rmtree(folder)
            for each in list(folder.glob(path.name + ending)):
                each.unlink()
            disk.commit(Changes(add=some(5, start)))
            assert sorted(read_disk(path)) == sorted(some(start + 5)) and disk.slot("lost") == b"state"


def test_a_snapshot_of_a_running_disk_rolls_it_back(path):
    disk = SqliteDisk(path)
    disk.commit(Changes(add=some(5)))
    snapshot_disk(path, path.with_name("snapshot"))
    disk.commit(Changes(add=some(5, start=5)))
    assert len(read_disk(path)) == 10
    disk.close()
    replace_disk(path, path.with_name("snapshot"))
    assert sorted(read_disk(path)) == sorted(some(5))
    replace_disk(path)
    assert disk.peers() == []


def test_a_restored_disk_and_its_name_are_synced(path, monkeypatch):
    """Later commits sync only the log, so a power cut would otherwise empty the file under it."""
    SqliteDisk(path).commit(Changes(add=some(5)))
    snapshot_disk(path, path.with_name("snapshot"))
    synced = []
    monkeypatch.setattr("os.fsync", lambda descriptor: synced.append(os.fstat(descriptor).st_ino))
    replace_disk(path, path.with_name("snapshot"))
    assert synced == [path.stat().st_ino, path.parent.stat().st_ino]


def commit_for_ever(path, done):
    disk = SqliteDisk(path)
    for start in range(0, 10**6, 3):
        disk.commit(Changes(add=some(3, start)))
        done.send(start + 3)


def test_a_killed_stake_keeps_every_commit_and_no_part_of_one(path):
    context = multiprocessing.get_context("fork")
    ours, theirs = context.Pipe(duplex=False)
    child = context.Process(target=commit_for_ever, args=(path, theirs))
    child.start()
    try:
        for _ in range(100):
            committed = ours.recv()
            assert len(read_disk(path)) >= committed
    finally:
        os.kill(child.pid, signal.SIGKILL)
        child.join()
    held = read_disk(path)
    assert len(held) >= committed and len(held) % 3 == 0
    assert [each.reading for each in SqliteDisk(path).log(PEERS[0])] == some(len(held))[::3]


def test_damage_is_reported_or_harmless_but_never_changes_a_reading(path):
    disk = SqliteDisk(path)
    disk.commit(Changes(add=[*some(60), Reading(OWN, PEERS[0], 99.0, 1.5, "tape")]))
    expected = [disk.log(peer) for peer in PEERS]
    disk.close()
    intact, rng, reported = path.read_bytes(), random.Random(1), 0
    for _ in range(300):
        damaged = bytearray(intact)
        damaged[rng.randrange(100, len(damaged))] ^= 1 << rng.randrange(8)
        replace_disk(path)
        path.write_bytes(damaged)
        try:
            assert [disk.log(peer) for peer in PEERS] == expected
        except DiskDamagedError:
            reported += 1
        disk.close()
    assert reported > 50


def test_any_flipped_bit_of_the_header_is_damage_or_harmless(path):
    with closing(SqliteDisk(path)) as disk:
        disk.commit(Changes(add=some(60)))
    intact = path.read_bytes()
    for bit in range(8 * 100):
        damaged = bytearray(intact)
        damaged[bit // 8] ^= 1 << bit % 8
        replace_disk(path)
        path.write_bytes(damaged)
        with suppress(DiskDamagedError):
            assert sorted(read_disk(path)) == sorted(some(60))
        with suppress(DiskDamagedError), closing(SqliteDisk(path)) as disk:
            disk.commit(Changes(add=some(3, 60)))
            assert [each.reading for each in disk.log(PEERS[0])] == some(63)[::3]


def test_a_newer_format_is_refused_and_left_alone(path):
    with closing(sqlite3.connect(path)) as connection:
        connection.executescript(f"PRAGMA user_version = 99; PRAGMA application_id = {seal(99)}")
    before = path.read_bytes()
    for use in (SqliteDisk(path).peers, lambda: read_disk(path)):
        with pytest.raises(UserError, match="upgrade icestake"):
            use()
    assert path.read_bytes() == before


@pytest.mark.parametrize("oldest", [False, True])
def test_a_file_of_format_1_is_read_as_it_is_and_opens_whole(tmp_path, oldest):
    path = Path(shutil.copy(next(FORMAT_1.glob("*.sqlite")), tmp_path))
    expected = json.loads((FORMAT_1 / "contents.json").read_text())
    readings = sorted(Reading(*row) for row in expected["readings"])
    if oldest:
        with closing(sqlite3.connect(path)) as connection:
            connection.execute("DROP TABLE refills")
    before = path.read_bytes()
    assert (sorted(read_disk(path)), path.read_bytes()) == (readings, before)
    for _ in range(2):
        with closing(SqliteDisk(path)) as disk:
            entries = [entry for peer in disk.peers() for entry in disk.log(peer)]
            assert (disk.evidence_s(), disk.memo().hex()) == (expected["evidence_s"], expected["memo"])
            assert disk.find("tape é").range_m == 1 / 3
        assert sorted(entry.reading for entry in entries) == sorted(read_disk(path)) == readings
        assert sorted(list(each.reading[:5]) for each in entries if each.unconfirmed) == expected["unconfirmed"] != []
        assert not any(entry.collected for entry in entries)


def test_a_migration_that_fails_part_way_leaves_the_file_as_it_was(tmp_path, monkeypatch):
    path = Path(shutil.copy(next(FORMAT_1.glob("*.sqlite")), tmp_path))
    readings = sorted(read_disk(path))
    with monkeypatch.context() as patch, pytest.raises(DiskDamagedError):
        patch.setattr("icestake.storage.sqlite._INSERT", "not SQL")
        SqliteDisk(path).peers()
    assert sorted(read_disk(path)) == readings != []


@pytest.mark.parametrize("is_set_aside", [False, True])
def test_a_slot_with_a_flipped_bit_is_empty_and_one_of_an_earlier_release_is_read(path, is_set_aside):
    with closing(SqliteDisk(path)) as disk:
        disk.commit(Changes(slots=[("survey", b"2024-07-03"), ("sound", b"kept")]))
    with closing(sqlite3.connect(path, isolation_level=None)) as db:
        db.execute("INSERT INTO slots VALUES ('earlier', ?)", (b"unchecked",))
    path.write_bytes(path.read_bytes().replace(b"2024-07-03", b"2025-07-03"))
    with closing(SqliteDisk(path)) as disk:
        if is_set_aside:
            disk.set_aside()
        assert [disk.slot(name) for name in ("survey", "sound", "earlier")] == [b"", b"kept", b"unchecked"]
        assert [disk.is_spoilt(name) for name in ("survey", "sound", "earlier", "unused")] == [True] + [False] * 3


@pytest.mark.parametrize("readings", [0, 5])
def test_slots_that_a_salvage_cannot_read_are_spoilt_if_it_keeps_readings(path, readings):
    with closing(SqliteDisk(path)) as disk:
        disk.commit(Changes(add=some(readings), slots=[("holes", b"a doubt")]))
    data = bytearray(path.read_bytes())
    page = data.index(b"a doubt") // 1024 * 1024
    data[page : page + 1024] = b"\xff" * 1024
    path.write_bytes(data)
    with closing(SqliteDisk(path)) as disk:
        disk.set_aside()
        assert len(read_disk(path)) == readings and disk.is_spoilt("holes") == bool(readings)
        disk.commit(Changes(slots=[("holes", b"")]))
        assert not disk.is_spoilt("holes")


def test_a_slot_that_an_earlier_release_rewrote_after_this_one_is_read(path):
    with closing(SqliteDisk(path)) as disk:
        disk.commit(Changes(slots=[("lost", b"one")]))
    with closing(sqlite3.connect(path, isolation_level=None)) as db:
        db.execute("REPLACE INTO slots VALUES ('lost', ?)", (b"one, two",))
    with closing(SqliteDisk(path)) as disk:
        assert disk.slot("lost") == b"one, two"


@pytest.mark.parametrize("copy", [shutil.copy, shutil.copy2])
@pytest.mark.parametrize("pattern", ["*", "*.sqlite", "*-wal"])
@pytest.mark.parametrize("commits", [1, 150])
def test_a_disk_that_a_backup_is_copied_over_is_written_again(tmp_path, copy, pattern, commits):
    (folder := tmp_path / "data").mkdir()
    with closing(SqliteDisk(path := disk_path(folder, "own"))) as disk:
        disk.commit(Changes(add=some(5)))
        shutil.copytree(folder, tmp_path / "backup")
        disk.commit(Changes(add=some(5, 5)))
        disk.close()
        count = 10
        for use in disk.keep_in_place, disk.peers, lambda: disk.commit(Changes(evidence_s=1.0)):
            for _ in range(commits):
                count += 1
                disk.commit(Changes(add=some(1, count - 1), slots=[("lost", b"%d" % count)]))
            time.sleep(0.02)  # files' times are coarse
            for each in (tmp_path / "backup").glob(pattern):
                copy(each, folder)
            use()
            assert sorted(read_disk(path)) == sorted(some(count)) and disk.slot("lost") == b"%d" % count


def test_without_a_shadow_a_disk_that_was_written_over_counts_as_damaged(path):
    path.with_name(f"{path.name}.shadow").mkdir()
    with closing(SqliteDisk(path)) as disk:
        disk.commit(Changes(add=some(5)))
        old = (log := path.with_name(f"{path.name}-wal")).read_bytes()
        disk.commit(Changes(add=some(5, 5)))
        time.sleep(0.02)
        log.write_bytes(old)
        with pytest.raises(DiskDamagedError, match="written over"):
            disk.peers()
        disk.set_aside()
        assert sorted(read_disk(path)) == sorted(some(5))


def test_a_disk_outlasts_a_copy_that_stalls_with_each_file_cut_to_nothing(path):
    """In a process of its own, since a mapped index that is cut short would end it."""

    def copy_slowly():
        with closing(SqliteDisk(path)) as disk:
            disk.commit(Changes(add=some(5)))
            for ending in "", "-shm", "-wal":
                os.truncate(f"{path}{ending}", 0)
                disk.keep_in_place()

    (process := multiprocessing.get_context("fork").Process(target=copy_slowly, daemon=True)).start()
    process.join(120)
    assert process.exitcode == 0 and sorted(read_disk(path)) == sorted(some(5))
