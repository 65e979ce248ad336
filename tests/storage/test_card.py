"""A card that spoils far more than the block that it was writing takes no reading from a real stake."""

import errno
import os
import select
from contextlib import ExitStack, closing
from datetime import UTC, datetime
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from icestake.engines.device import control_socket
from icestake.engines.device.disk import own_disk
from icestake.engines.device.upkeep import first_listener, put_back
from icestake.stake.ledger.disk import Changes, DiskError, Entry
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.ports import Reading
from icestake.storage.card import CardDisk, LoneHostDisk
from icestake.storage.fetched_disk import read_fetched
from icestake.storage.salvage import salvage
from icestake.storage.sqlite import SqliteDisk, disk_path, image_of, put_image, read_disk, read_entries
from icestake.storage.twin import MARGIN_BYTES, read_twin
from tests.office import desk as desks
from tests.stake.ledger.net import Net
from tests.storage.test_power_cuts import BLOCK_BYTES, copy_of, log_end, spoil_block
from tests.storage.test_sqlite import some

READINGS = [some(1, number)[0] for number in range(1, 9)]


def card(path, survey="ours"):
    return own_disk(SimpleNamespace(disk=path, start=datetime(2026, 7, 3, tzinfo=UTC), crs="EPSG:32632", survey=survey))


def after_a_boot(path, survey="ours"):
    with card(path, survey) as disk:
        Ledger(disk.owner, disk, 60.0, 600.0, is_restart=True)
        disk.commit(Changes(evidence_s=600.0))
    return set(read_entries(path))


def twin_of(path):
    return Path(f"{path}-twin")


@pytest.fixture
def disk(tmp_path):
    with card(disk_path(tmp_path / "live", "own")) as disk:
        for reading in READINGS:
            disk.commit(Changes(add=[reading]))
        yield disk


@pytest.mark.parametrize("filler", [b"\0", b"\xff"])
@pytest.mark.parametrize("has_index", [False, True])
@pytest.mark.parametrize("spoilt", [["-wal"], [""], ["", "-wal"], ["-twin"]], ids=str)
def test_a_synced_reading_outlives_a_power_cut_that_spoils_32_kib(disk, tmp_path, spoilt, has_index, filler):
    ends = {"-wal": log_end(disk.path), "": 7 * BLOCK_BYTES, "-twin": MARGIN_BYTES + BLOCK_BYTES}
    copy = copy_of(disk.path, tmp_path / "cut")
    for ending in spoilt:
        for block in range(8):
            spoil_block(f"{copy}{ending}", ends[ending] - block * BLOCK_BYTES, filler)
    if not has_index:
        Path(f"{copy}-shm").unlink()
    fetched = read_fetched(copy)
    assert sorted(fetched.readings) == sorted(READINGS) and len(fetched.surveys) == 1
    assert after_a_boot(copy) == set(read_entries(disk.path)) == set(read_twin(twin_of(copy)).held)


def test_lost_commits_are_made_again_with_their_marks_and_revive_nothing(disk, tmp_path):
    old = copy_of(disk.path, tmp_path / "old")
    first, second, *_ = read_entries(disk.path)
    kept, refused = (Entry(first.peer, first.reading._replace(key=key), True) for key in ("kept", "refused"))
    disk.commit(Changes(enter=[kept, refused]))
    disk.commit(Changes(drop=[refused, first], confirmed=[kept], collected=[second]))
    twin_of(old).write_bytes(twin_of(disk.path).read_bytes())
    assert after_a_boot(old) == set(read_entries(disk.path))


def test_last_seasons_twin_gives_a_new_disk_nothing(disk, tmp_path):
    after_a_boot(new := disk_path(tmp_path / "new", "own"), "next")
    twin_of(new).write_bytes(twin_of(disk.path).read_bytes())
    assert not read_fetched(new).readings and not after_a_boot(new, "next")


def test_a_disk_of_an_earlier_release_gets_a_twin(tmp_path):
    with closing(SqliteDisk(path := disk_path(tmp_path, "own"))) as disk:
        disk.commit(Changes(add=READINGS))
    assert after_a_boot(path) == set(read_twin(twin_of(path)).held) and len(read_disk(path)) == len(READINGS)


@pytest.mark.parametrize(("call", "code"), [("os.fsync", errno.EIO), ("os.pwrite", errno.ENOSPC)])
def test_a_twin_that_fails_holds_up_only_readings_and_is_whole_afterwards(disk, call, code):
    more = Changes(add=some(1, 20))
    with patch(call, side_effect=OSError(code, os.strerror(code))):
        with pytest.raises(DiskError):
            disk.commit(more)
        disk.commit(Changes(evidence_s=9.0))
        assert disk.evidence_s() == 9.0
    disk.commit(more)
    assert {each.reading for each in read_twin(twin_of(disk.path)).held} == {*READINGS, *more.add}


@pytest.mark.parametrize("mishap", [Path.unlink, lambda path: path.write_bytes(b"")], ids=["removed", "written over"])
def test_a_twin_that_is_taken_away_is_written_again(disk, mishap):
    mishap(twin_of(disk.path))
    disk.commit(Changes(evidence_s=9.0))
    assert set(read_twin(twin_of(disk.path)).held) == set(read_entries(disk.path))


def test_a_stake_starts_on_a_card_that_has_become_read_only_and_listens_once_it_can(disk, tmp_path):
    def read_only(path, mode="r", *more, real=Path.open, **options):
        if mode != "rb":
            raise refusal
        return real(path, mode, *more, **options)

    config, refusal = SimpleNamespace(disk=copy_of(disk.path, tmp_path / "failed")), OSError(errno.EROFS, "read-only")
    with ExitStack() as stack:
        with patch.object(Path, "open", read_only), patch("socket.socket.bind", side_effect=refusal):
            opened = stack.enter_context(card(config.disk))
            assert opened.peers() and not select.select([first_listener(stack, config)], [], [], 0)[0]
        assert put_back(stack, config, opened) and control_socket.is_there(config.disk)


@pytest.mark.parametrize("mishap", [Path.unlink, lambda path: path.write_bytes(b"")], ids=["removed", "emptied"])
def test_a_disk_of_which_only_the_twin_is_left_gets_its_readings_back(disk, tmp_path, mishap):
    copy = copy_of(disk.path, tmp_path / "cut")
    for ending in "", "-wal":
        mishap(Path(f"{copy}{ending}"))
    assert after_a_boot(copy) == set(read_entries(disk.path))


@pytest.mark.parametrize("is_in_twin", [True, False])
def test_a_card_that_takes_no_writes_offers_an_unanswered_reading_that_it_knows_to_be_synced(tmp_path, is_in_twin):
    net = Net([(0, 1)], loss=0)
    asker, peer = net.nodes
    net.run(20)
    path, reading = disk_path(tmp_path, asker.name), Reading(asker.address, peer.address, 600.0, 40.0)
    with closing(CardDisk(path, b"") if is_in_twin else SqliteDisk(path)) as disk:
        disk.commit(Changes(enter=[Entry(peer.address, reading, unconfirmed=True)]))
    with (
        patch("icestake.storage.sqlite._connect_to_write", side_effect=DiskError),
        closing(CardDisk(path, b"")) as disk,
    ):
        net.restart(asker, disk)
        net.wipe(peer)
        net.run(50)
    assert list(peer.disk) == [reading] * is_in_twin


def test_import_takes_a_twin_with_its_disk_and_names_one_that_is_alone(tmp_path):
    desk, path = desks.Desk(tmp_path, start=desks.START), disk_path(tmp_path / "data", "s0")
    desk.disk("data").close()
    with closing(CardDisk(path, b"")) as disk:
        disk.commit(Changes(add=desks.READINGS))
        disk.finish()
    assert twin_of(path).exists() and desk.take("data").exit_code == 0 and desk.held() == desks.values(desks.READINGS)
    path.unlink()
    assert str(twin_of(path)) in desk.take("data").output


@pytest.mark.parametrize("spoilt", [["-wal"], ["", "-wal"], ["-twin"]], ids=str)
def test_a_lone_hosts_reading_outlives_a_power_cut_that_spoils_32_kib(tmp_path, spoilt):
    (live := tmp_path / "live").mkdir()
    with closing(LoneHostDisk(disk_path(live, "own"))) as disk:
        for reading in READINGS:
            disk.commit(Changes(add=[reading]))
        ends = {"-wal": log_end(disk.path), "": 7 * BLOCK_BYTES, "-twin": MARGIN_BYTES + BLOCK_BYTES}
        copy = copy_of(disk.path, tmp_path / "cut")
        put_image(saved := tmp_path / disk.path.name, image_of(disk.path))
    assert not read_fetched(saved).problem
    for ending in spoilt:
        for block in range(8):
            spoil_block(f"{copy}{ending}", ends[ending] - block * BLOCK_BYTES, b"\xff")
    assert sorted(salvage(copy)[0]) == sorted(READINGS)
    with closing(LoneHostDisk(copy)) as disk:
        Ledger(disk.owner, disk, 60.0, 600.0, is_restart=True)
        disk.commit(Changes(evidence_s=600.0))
    assert sorted(read_disk(copy)) == sorted(READINGS)
