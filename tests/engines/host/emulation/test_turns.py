import math
import os
from functools import partial

import pytest

from icestake.engines.host import system
from icestake.engines.host.emulation import turns


class Stake:
    pid = os.getpid()


@pytest.fixture
def slot(monkeypatch):
    """Twenty stakes, of which the first few have begun, on a busy machine whose clock stands still."""
    monkeypatch.setattr(turns.time, "monotonic", lambda: 0.0)
    monkeypatch.setattr(system, "runnable", lambda: math.inf)
    queue, stakes, begun = turns.Turns(), [Stake() for _ in range(20)], []
    queue.expect_clients()
    queue.expect((), patience_s=1.0)
    for stake in stakes:
        queue.add(stake, partial(begun.append, stake))
    queue.work()
    return queue, stakes, begun


def test_each_stake_begins_once_when_an_earlier_one_is_done_unless_it_has_died(slot):
    queue, stakes, begun = slot
    at_once, stakes[-1].pid = len(begun), 0
    for done, stake in enumerate(stakes[:-1]):
        assert queue and len(begun) <= done + at_once < done + 10
        queue.heard_from(stake)
        queue.work()
    assert begun == stakes[:-1] and not queue


def test_all_begin_at_once_when_the_clients_have_gone(slot, monkeypatch):
    queue, stakes, begun = slot
    monkeypatch.setattr(turns.time, "monotonic", lambda: 60.0)
    queue.heard_from(stakes[0])
    queue.work()
    assert begun == stakes


def test_all_begin_at_once_on_a_host_that_is_late(slot):
    queue, stakes, begun = slot
    queue.is_late = True
    queue.work()
    assert begun == stakes


def test_more_begin_while_a_core_is_idle(slot, monkeypatch):
    queue, stakes, begun = slot
    monkeypatch.setattr(system, "runnable", lambda: 1)
    for _ in range(3):
        queue.work()
    assert begun == stakes


def test_stakes_that_hang_hold_up_the_rest_only_briefly_and_are_left_behind(slot, monkeypatch):
    queue, stakes, begun = slot
    for now_s in (0.03, 0.06, 0.09):
        monkeypatch.setattr(turns.time, "monotonic", partial(float, now_s))
        queue.work()
    assert begun == stakes and queue
    monkeypatch.setattr(turns.time, "monotonic", lambda: 1.2)
    queue.work()
    assert not queue
