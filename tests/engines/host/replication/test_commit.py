"""One host's acknowledgements across its lives, beside a buddy that takes every copy."""

import os
import shutil
import tracemalloc
from contextlib import closing, contextmanager
from dataclasses import replace
from types import SimpleNamespace

import pytest

from icestake.engines.host.addresses import Address
from icestake.engines.host.health import Health
from icestake.engines.host.replication import catch_up, replica
from icestake.engines.host.replication.commit import RELEASED_FILE, Acknowledgements
from icestake.engines.host.replication.restore_queue import RestoreQueue
from icestake.engines.host.share import Share
from icestake.engines.host.transport.packets import Kind
from icestake.errors import UserError
from icestake.files import STARTING_FILE
from icestake.record.gathering import gather
from icestake.record.parts import missing_parts
from icestake.record.reader import Record
from icestake.record.torn import refuse_torn
from icestake.record.writer import RecordWriter
from icestake.stake.ledger.disk import Changes, Entry
from icestake.stake.ports import Reading, address
from icestake.storage import ack_log
from icestake.storage.ack_log import Ack
from icestake.storage.copies import disk_folder
from icestake.storage.sqlite import SqliteDisk, disk_path
from icestake.world.run_folder import start_run
from tests.engines.host.support import PATIENCE_S, line
from tests.world.support import make

HOSTS = [Address("a", 1), Address("b", 1)]
A, B = address("s0"), address("s1")


def history(count):
    """A submitted reading, and then normal points."""
    points = (Reading(A, B, 60.0 * n, 40.0, "", 3, 20.0, 10.0) for n in range(1, count))
    return [Ack(each.t_s + 30, B, each) for each in (Reading(A, B, 0.0, 40.5, "tape"), *points)]


@pytest.fixture
def share(tmp_path):
    (tmp_path / "run" / "acks").mkdir(parents=True)
    return Share(make(tmp_path, line(4)), tmp_path / "run", hosts=HOSTS)


@contextmanager
def life(share, number, disks=None):
    """Yields the acknowledgements, and a function that lets the buddy confirm them all."""
    network = SimpleNamespace(hosts=HOSTS, index=0, life=number, beat_s=1, watched=set(), handlers={}, retired=set())
    network.silent_s, network.send, network.life_of = lambda host: 0, lambda *_: None, lambda host: 1
    network.clock, disks = lambda: replica.time.monotonic(), disks or share.out

    def confirm():
        for _ in range(40):
            acks.work()
            for path in (disks / "mirror").glob(f"*{ack_log.SUFFIX}"):
                place = *map(int, path.stem.split("-")), path.stat().st_size
                network.handlers[Kind.HAVE](1, replica.PLACE.pack(*place))
        assert not acks.held_back

    with closing(Acknowledgements(share, Record(share.out), network, disks, lambda *_: None)) as acks:
        yield acks, confirm


def test_a_restarted_host_keeps_none_of_its_history_in_memory_and_owes_its_stakes_all_of_it(share):
    earlier = history(50_000)
    with life(share, 1) as (acks, confirm):
        acks.add(earlier)
        confirm()
    tracemalloc.start()
    with life(share, 2) as (acks, confirm):
        confirm()
        peak_bytes = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
        assert acks.meaning_of("tape") == ("s0", "s1", 40.5)
        owed, restored = RestoreQueue(share.out, 1), []
        while readings := owed.peek():
            restored += readings
            owed.advance()
    assert peak_bytes < 100 * len(earlier)
    assert restored == [ack.reading for ack in earlier]
    rows = Record(share.out).table("acks").sort_by("t_s").to_pylist()
    assert len(rows) == len(earlier)
    assert (rows[1]["count"], rows[1]["first_s"], rows[1]["last_s"]) == (3, 40, 70)


def test_what_a_killed_host_had_logged_is_recorded_once(share):
    earlier = history(300)
    with life(share, 1) as (acks, confirm):
        acks.add(earlier[:250])
        confirm()
    saved = (share.out / RELEASED_FILE).read_bytes()
    with life(share, 2) as (acks, confirm):
        acks.add(earlier[250:280])
        confirm()
        acks.add(earlier[280:])
        acks.secure()
    (share.out / RELEASED_FILE).write_bytes(saved)  # as if it had died before it saved its place
    with life(share, 3) as (acks, confirm):
        assert acks.held_back == 50
        acks.add([earlier[0]._replace(t_s=9e4)])
        confirm()
    assert sorted(Record(share.out).table("acks")["t_s"].to_pylist()) == [ack.t_s for ack in earlier]


def test_a_host_that_kept_its_disk_waits_only_a_while_for_a_dead_keeper(share, monkeypatch):
    monkeypatch.setattr(catch_up, "_PATIENCE_S", PATIENCE_S)
    with life(replace(share, start_at=1.0), 1) as (acks, _):
        assert not acks.has_all_to_be_had(had_own_disk=True)
        monkeypatch.setattr(catch_up, "_PATIENCE_S", 0.0)
        assert [acks.has_all_to_be_had(had_own_disk) for had_own_disk in (True, False)] == [True, False]


def test_a_host_knows_the_keys_in_the_logs_that_it_keeps_for_others(share):
    (share.out / "mirror").mkdir()
    (share.out / "mirror" / f"1-1{ack_log.SUFFIX}").write_bytes(b"".join(map(ack_log.encode, history(3))))
    with life(share, 1) as (acks, _):
        assert list(acks.meanings()) == [("tape", ("s0", "s1", 40.5))]


@pytest.mark.parametrize("is_lone", [False, True])
def test_a_host_that_rejoins_on_a_torn_copy_records_its_acknowledgements_again(share, is_lone):
    with life(share, 1) as (acks, confirm):
        acks.add(earlier := history(5))
        confirm()
    for path in (share.out / "parts").iterdir():
        path.write_text(path.read_text().replace("closed\n", ""))
    shutil.rmtree(share.out / "acks")
    if is_lone:
        (share.out / "disks").mkdir()
        for name, peer in (("s0", B), ("s1", A)):
            with closing(SqliteDisk(disk_path(share.out / "disks", name))) as disk:
                disk.commit(Changes(enter=[Entry(peer, each.reading) for each in earlier]))
        Acknowledgements(share, Record(share.out), None, share.out / "disks", lambda *_: None).close()
    else:
        with life(share, 2) as (_, confirm):
            confirm()
    assert len(Record(share.out).table("acks")) == 5
    refuse_torn([share.out], ["acks"])


def test_what_a_gap_in_the_only_log_held_is_logged_again_from_the_disks(share, monkeypatch):
    monkeypatch.setattr(replica, "_MENDING_S", 0.0)
    earlier, refusable = history(100), Reading(A, B, 1.0, 41.0, "unanswered")
    for name, peer in (("s0", B), ("s1", A)):
        with closing(SqliteDisk(disk_path(share.out, name))) as disk:
            disk.commit(Changes(enter=[Entry(peer, refusable, True), *(Entry(peer, each.reading) for each in earlier)]))
    with life(share, 1) as (acks, confirm):
        acks.add(earlier)
        confirm()
    with (share.out / "mirror" / f"0-1{ack_log.SUFFIX}").open("r+b") as file:
        file.write(bytes(1000))
    for number in (2, 3):
        with life(share, number) as (acks, confirm):
            confirm()
            assert sorted(ack.reading for ack in acks._mirror.logged()) == [ack.reading for ack in earlier]
    assert len(Record(share.out).table("acks")) == len(earlier)


@pytest.mark.parametrize("is_inherited", [False, True], ids=["begun here", "from 0.8.0, or taken back from the run"])
def test_a_gap_whose_readings_were_logged_again_leaves_no_doubt(share, tmp_path, monkeypatch, is_inherited):
    monkeypatch.setattr(replica, "_MENDING_S", 0.0)
    earlier = history(100)
    start_run(share.scenario, run := tmp_path / "saved", {})
    for name, peer in (("s0", B), ("s1", A)):
        with closing(SqliteDisk(disk_path(share.out, name))) as disk:
            disk.commit(Changes(enter=[Entry(peer, each.reading) for each in earlier]))
        shutil.copy(disk.path, disk_folder(run))
    with life(share, 1) as (acks, confirm):
        acks.add(earlier)
        confirm()
    if is_inherited:
        (share.out / "mirror" / "0-1.unbroken").unlink()
        with life(share, 2) as (_, confirm):
            confirm()
    with (share.out / "mirror" / f"0-1{ack_log.SUFFIX}").open("r+b") as file:
        file.write(bytes(1000))
    with life(share, 3) as (_, confirm):
        confirm()
    assert not gather([run]).doubts
    shutil.copytree(share.out / "mirror", disk_folder(run) / "mirror")
    found = gather([run])
    assert len(found.on_disks) == 2 * len(earlier)
    assert not found.doubts


@pytest.fixture
def old_and_new(share, tmp_path):
    with life(share, 1) as (acks, confirm):
        acks.add(history(5))
        confirm()
    new = replace(share, out=tmp_path / "new")
    (new.out / "acks").mkdir(parents=True)
    shutil.copytree(share.out / "mirror", new.out / "mirror")  # as its buddy gives it back
    with life(new, 2) as (_, confirm):
        confirm()
    return share.out, new.out


def test_a_replacement_and_the_folder_that_it_replaced_are_read_with_each_row_once(old_and_new):
    assert [len(Record(runs).table("acks")) for runs in (*old_and_new, old_and_new)] == [5] * 3


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a replacement cannot know which rows the lost folder has, and records them all",
)
def test_a_replacement_repeats_no_row_of_the_folder_that_it_replaced(old_and_new):
    assert sum(map(len, Record(old_and_new).batches("acks"))) == 5


@pytest.mark.parametrize("at", [-1, 200])
def test_a_host_starts_though_an_old_part_of_its_acknowledgements_is_damaged(share, at):
    earlier = history(300)
    for number in (1, 2):
        with life(share, number) as (acks, confirm):
            acks.add(earlier[:50] if number == 1 else earlier[50:])
            confirm()
    part = min((share.out / "acks").glob("*.parquet"), key=lambda path: path.stat().st_size)
    data = bytearray(part.read_bytes())
    data[at] ^= 1
    part.write_bytes(data)
    with life(share, 3) as (acks, confirm):
        confirm()
        assert acks.meaning_of("tape") == ("s0", "s1", 40.5)
    assert sorted(Record(share.out).table("acks")["t_s"].to_pylist()) == [ack.t_s for ack in earlier]
    assert [path.read_bytes() for path in (share.out / "acks").glob(".*.damaged")] == [data]
    refuse_torn([share.out], ["acks"])
    assert not missing_parts([share.out], ["acks"])


def test_a_damaged_part_whose_readings_do_not_all_come_back_is_still_missed(share):
    for number, some in enumerate((history(50), history(60)[50:]), 1):
        with life(share, number) as (acks, confirm):
            acks.add(some)
            confirm()
    for part in (share.out / "acks").glob("*.parquet"):
        part.write_bytes(b"damaged")
    (share.out / "mirror" / f"0-2{ack_log.SUFFIX}").unlink()
    with life(share, 3) as (acks, confirm):
        acks.add(history(100)[60:])
        confirm()
    with pytest.raises(UserError, match="the record lacks acks/"):
        missing_parts([share.out], ["acks"])


def test_a_record_that_is_older_than_its_note_of_what_was_released_is_made_whole(share, tmp_path):
    earlier = history(300)
    with life(share, 1) as (acks, confirm):
        acks.add(earlier[:200])
        confirm()
    for name in ("acks", "parts"):
        shutil.copytree(share.out / name, tmp_path / name)
    with life(share, 2) as (acks, confirm):
        acks.add(earlier[200:])
        confirm()
    for name in ("acks", "parts"):
        shutil.rmtree(share.out / name)
        (tmp_path / name).rename(share.out / name)
    with life(share, 3) as (_, confirm):
        confirm()
    assert sorted(Record(share.out).table("acks")["t_s"].to_pylist()) == [ack.t_s for ack in earlier]


def put_on_disks(folder, acks, unconfirmed=()):
    for name, peer in (("s0", B), ("s1", A)):
        with closing(SqliteDisk(disk_path(folder, name))) as disk:
            disk.commit(Changes(enter=[Entry(peer, each.reading, each in unconfirmed) for each in acks]))


def test_a_restart_gives_the_stakes_only_what_their_disks_lack_or_have_yet_to_confirm(share):
    earlier = history(300)
    with life(share, 1) as (acks, confirm):
        acks.add(earlier)
        confirm()
    put_on_disks(share.out, earlier[:290], unconfirmed=earlier[:1])
    with life(share, 2) as (_, confirm):
        confirm()
        assert RestoreQueue(share.out, 1).peek() == [ack.reading for ack in earlier[:1] + earlier[290:]]


def test_a_long_history_is_read_after_the_start_and_the_stakes_still_get_only_what_they_lack(share):
    earlier = history(21_000)
    with life(share, 1) as (acks, confirm):
        acks.add(earlier)
        confirm()
    put_on_disks(share.out, earlier[:-10])
    with life(share, 2) as (acks, confirm):
        assert not acks._stakes.is_read and not acks.has_all_to_be_had(had_own_disk=True)
        assert ("tape", ("s0", "s1", 40.5)) in acks.meanings()
        confirm()
        assert RestoreQueue(share.out, 1).peek() == [ack.reading for ack in earlier[-10:]]


def test_readings_that_only_the_record_has_return_to_the_log_and_the_stakes(share):
    readings = [ack.reading for ack in history(300)]
    with life(share, 1) as (acks, confirm):
        acks.add(history(300))
        confirm()
    shutil.rmtree(share.out / "mirror")
    for number in (2, 3):
        with life(share, number) as (acks, confirm):
            assert not acks.is_whole
            confirm()
            assert acks.is_whole and RestoreQueue(share.out, 1).peek() == readings
            assert [ack.reading for ack in acks._mirror.logged()] == readings
    assert sum(map(len, Record(share.out).batches("acks"))) == 300


@pytest.mark.parametrize("lacks", [None, "row", "reading"])
def test_a_gap_of_unknown_origin_leaves_no_doubt_if_the_record_shows_what_it_held_and_the_disks_have_that(
    share, tmp_path, lacks
):
    earlier = history(100)
    start_run(share.scenario, run := tmp_path / "saved", {})
    (run / "hosts").mkdir(exist_ok=True)
    (run / "hosts" / "0.stakes.json").write_text('["s0", "s1"]')
    put_on_disks(disk_folder(run), earlier[lacks == "reading" :])
    with RecordWriter(run, "host0") as record:
        for t_s, _, reading in earlier[lacks == "row" :]:
            record.acknowledged(t_s, "s1", reading, share.ids)
    (run / "disks" / "mirror").mkdir()
    entries = b"".join(map(ack_log.encode, earlier[:90]))
    (run / "disks" / "mirror" / f"0-1{ack_log.SUFFIX}").write_bytes(bytes(1000) + entries[1000:])
    assert bool(gather([run]).doubts) == bool(lacks)


@pytest.mark.parametrize("copies", [0, 1])
def test_a_gap_leaves_no_doubt_if_the_folder_in_which_it_was_all_recorded_is_whole(share, tmp_path, copies):
    """A copy that is kept for a lost neighbour is an entry with no row."""
    earlier, share = history(100), replace(share, out=tmp_path / "whole")
    start_run(share.scenario, share.out, {})
    health = Health(share)
    with life(share, 1) as (acks, confirm):
        acks.add(earlier[:5])
        acks.guard(earlier[5].t_s, [ack.reading for ack in earlier[:copies]])
        acks.add(earlier[5:])
        confirm()
    health.pids = [os.getpid()]
    health.write(0.0, earlier[-1].t_s, 0.0)
    health.finish()
    put_on_disks(disk_folder(share.out), earlier)
    (logs := disk_folder(share.out) / "mirror").mkdir()
    (log,) = ack_log.log_files(share.out / "mirror")
    (logs / log.name).write_bytes(bytes(1000) + log.read_bytes()[1000:])
    shutil.rmtree(log.parent)
    assert not gather([share.out]).doubts


@pytest.mark.parametrize("flaw", [None, "rotted before it was recorded", "record is older"])
def test_a_gap_stays_in_doubt_unless_the_record_has_all_that_it_held(share, flaw):
    """The disks have only what the record shows, so that nothing but the gap can tell of a loss."""
    earlier, share = history(100), replace(share, out=share.out.with_name("replacement"))
    start_run(share.scenario, share.out, {})
    entries = b"".join(map(ack_log.encode, [earlier[50]._replace(stake=0), *earlier]))
    (share.out / "mirror").mkdir()
    log, rotten = share.out / "mirror" / f"0-1{ack_log.SUFFIX}", bytes(1000) + entries[1000:]
    log.write_bytes(rotten if flaw == "rotted before it was recorded" else entries)
    with life(share, 2) as (_, confirm):
        confirm()
    log.write_bytes(rotten)
    log.parent.rename(disk_folder(share.out) / "mirror")
    for name in ("acks", "parts") * (flaw == "record is older"):
        shutil.rmtree(share.out / name)
    put_on_disks(disk_folder(share.out), earlier[bool(flaw) :])
    assert gather([share.out]).doubts == ["the files named above cannot be read whole"] * bool(flaw)


def test_readings_are_gathered_while_an_empty_host_is_still_making_its_folder(share, tmp_path):
    start_run(share.scenario, run := tmp_path / "running", {"hosts": 2, "host": 0})
    put_on_disks(disk_folder(run), history(3))
    (new := tmp_path / "new").mkdir()
    (new / STARTING_FILE).touch()
    found = gather([new, run])
    assert len(found.on_disks) == 6 and found.doubts == ["the disks of host 1 are in none of these folders"]


def test_a_host_takes_over_the_readings_that_its_stakes_share_with_a_retired_one(share):
    shared, other = (Ack(1.0, address("s2"), Reading(end, address("s2"), 0.0, 40.0)) for end in (B, address("s3")))
    (share.out / "mirror").mkdir()
    (share.out / "mirror" / f"1-1{ack_log.SUFFIX}").write_bytes(b"".join(map(ack_log.encode, (shared, other))))
    with life(share, 1) as (acks, confirm):
        confirm()
        assert not RestoreQueue(share.out, 1).peek()
        acks._network.retired = {1}
        confirm()
        assert RestoreQueue(share.out, 1).peek() == [shared.reading]
        assert [ack.reading for lot in acks._mirror.lots_of({0}) for ack in lot] == [shared.reading]


@pytest.mark.parametrize("log", ["lost", "lost, and the host is killed", "rebuilt by 0.9.0"])
def test_a_log_that_was_rebuilt_from_the_record_gives_a_replacement_its_rows(share, tmp_path, log):
    earlier, new = history(300), replace(share, out=tmp_path / "new")
    with life(share, 1) as (acks, confirm):
        acks.add(earlier)
        confirm()
    (share.out / "mirror" / f"0-1{ack_log.SUFFIX}").unlink()
    if log == "rebuilt by 0.9.0":
        entries = (ack_log.encode(ack._replace(stake=0)) for ack in earlier)
        (share.out / "mirror" / f"0-2{ack_log.SUFFIX}").write_bytes(b"".join(entries))
    with life(share, 3) as (acks, confirm):
        while acks.is_busy:
            acks.work()
        if log == "lost":
            confirm()
    with life(share, 4) as (_, confirm):
        confirm()
    (new.out / "acks").mkdir(parents=True)
    shutil.copytree(share.out / "mirror", new.out / "mirror")
    with life(new, 5) as (_, confirm):
        confirm()
    old_rows, new_rows = (Record(each.out).table("acks").sort_by("t_s") for each in (share, new))
    assert len(old_rows) == 300 and new_rows == old_rows


@pytest.mark.parametrize("lost", [None, "run", "disks"])
def test_no_restart_makes_a_host_forget_that_it_is_owed_its_logs(share, tmp_path, monkeypatch, lost):
    monkeypatch.setattr(catch_up, "_PATIENCE_S", 0.0)
    share, disks = replace(share, start_at=1.0), tmp_path / "data"
    disks.mkdir()
    with life(share, 2, disks) as (acks, confirm):
        acks.begin(had_own_disk=False)
        confirm()
    if lost:
        shutil.rmtree(share.out / "disks" if lost == "run" else disks)
        disks.mkdir(exist_ok=True)
    with life(share, 3, disks) as (acks, confirm):
        acks.begin(had_own_disk=True)  # its votes have caught up
        confirm()
        assert acks.is_refilling and acks.lacks_history and not (acks.began_whole or acks.has_its_log_back)
        acks._catch_up.awaited.clear()
        confirm()
        assert not (acks.is_refilling or acks.lacks_history)
    with life(share, 4, disks) as (acks, confirm):
        acks.begin(had_own_disk=True)
        assert acks.began_whole and not acks.is_refilling


@pytest.mark.parametrize("first", [0, 10], ids=["whole", "its end"])
@pytest.mark.parametrize("forgets", [False, True], ids=["stopped", "killed"])
def test_a_gap_that_is_filled_in_a_later_life_reaches_the_record_once(share, first, forgets):
    earlier = [Ack(60.0 * n, B, Reading(A, B, 60.0 * n, 40.0, "", 3, 20.0, 10.0)) for n in range(1, 101)]
    entries, size = b"".join(map(ack_log.encode, earlier)), len(ack_log.encode(earlier[0]))
    (share.out / "mirror").mkdir()
    log, rotten = share.out / "mirror" / f"0-1{ack_log.SUFFIX}", 30 * size
    log.write_bytes(bytes(rotten) + entries[rotten:])
    with life(share, 2) as (_, confirm):
        confirm()
    assert len(Record(share.out).table("acks")) == 70
    saved = (share.out / RELEASED_FILE).read_bytes()
    with life(share, 3) as (acks, confirm):
        acks._network.handlers[Kind.OFFER](1, replica.PLACE.pack(0, 1, first * size) + entries[first * size : rotten])
        assert acks.held_back == 30 - first
        confirm()
    if forgets:
        (share.out / RELEASED_FILE).write_bytes(saved)
    with life(share, 4) as (_, confirm):
        confirm()
    assert sorted(Record(share.out).table("acks")["t_s"].to_pylist()) == [ack.t_s for ack in earlier[first:]]
