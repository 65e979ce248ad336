import math
import shutil
import socket
from contextlib import closing
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from icestake.engines.firmware import Stake, warm_up
from icestake.engines.host import channel
from icestake.engines.host.forkserver.stake_process import StakeProcess
from icestake.errors import CollectFirstError
from icestake.stake.ledger.disk import Changes
from icestake.stake.ports import Reading
from icestake.storage.sqlite import SqliteDisk, disk_path, read_disk


def replies(folder, *practice):
    """What a process says in the script's wakes, and how many stakes it has made."""
    script, made = warm_up(), []
    ours, theirs = socket.socketpair()
    with ours, theirs:
        process = StakeProcess(theirs.fileno(), lambda *told: made.append(Stake(*told)) or made[-1], script)
        folder.mkdir()
        process.boot(script.config, str(disk_path(folder, script.config.id)), 0.0)
        for until_s in practice:
            process.practise(until_s)
        for now_s, frames, ranges_m in script.wakes[:12]:
            process.wake(now_s, [each.t_s for each in frames], [each.payload for each in frames], [], now_s)
            if ranges_m:
                process.ranged(ranges_m)
        theirs.shutdown(socket.SHUT_WR)
        return list(channel.receive(ours.fileno())), [stake.neighbours.round for stake in made]


@pytest.mark.parametrize(("until_s", "wakes"), [(math.inf, 10), (0.0, 0)])
def test_practice_ends_in_time_and_changes_nothing_that_the_stake_says(tmp_path, until_s, wakes):
    said, rounds = replies(tmp_path / "practised", until_s)
    assert said == replies(tmp_path / "plain")[0] and rounds == [12, wakes]


def test_a_stake_that_commits_nothing_puts_its_removed_disk_back_in_its_next_wake(tmp_path):
    (folder := tmp_path / "data").mkdir()
    ours, theirs = socket.socketpair()
    with ours, theirs, closing(SqliteDisk(disk_path(folder, "own"))) as disk:
        disk.commit(Changes(add=[reading := Reading(disk.owner, 7, 60.0, 40.0)]))
        process = StakeProcess(theirs.fileno(), lambda *_: SimpleNamespace(listen=lambda *_: [7]), None, lambda _: disk)
        process.boot(SimpleNamespace(id="own", sheet=SimpleNamespace(power=None)), "", 0.0)
        shutil.rmtree(folder)
        process.wake(60.0, [], [], [], 60.0)
        assert read_disk(disk.path) == [reading]


def test_a_queued_copy_of_a_refused_submission_is_not_taken_after_a_collection():
    stake = Mock(submit=Mock(side_effect=[CollectFirstError("full"), False]))
    ours, theirs = socket.socketpair()
    with ours, theirs:
        process = StakeProcess(theirs.fileno(), lambda *_: stake, None, lambda _: Mock(find=lambda _: None))
        process.boot(SimpleNamespace(id="own", sheet=SimpleNamespace(power=None)), "", 0.0)
        for ticket in (1, 1, 2):
            process.submit(ticket, 0.0, "tape", 7, 40.0)
        theirs.shutdown(socket.SHUT_WR)
        refusals = [message[-1] for message in channel.receive(ours.fileno()) if message[0] == "submitted"]
    assert [each and each.exit_code for each in refusals] == [3, 3, None]
