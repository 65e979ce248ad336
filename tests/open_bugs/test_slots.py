"""Open bugs of stakes whose disks are damaged."""

from types import SimpleNamespace
from unittest.mock import Mock

from icestake.stake.checkpoint import _ALARM_SLOT, ReceiverAlarm
from icestake.stake.ledger.slot import store
from icestake.storage.memory import MemoryDisk
from tests.open_bugs.marks import expect_failure


def test_a_receiver_stays_in_doubt_while_its_alarm_cannot_be_read(monkeypatch, request):
    def is_raised_at_boot():
        return ReceiverAlarm(Mock(mark=SimpleNamespace(has_mark=False)), disk, 600.0, has_moved=False).raised

    store(disk := MemoryDisk("a"), (_ALARM_SLOT, b"\x01"))
    assert is_raised_at_boot()
    store(disk, (_ALARM_SLOT, b""))  # a damaged slot reads as empty
    monkeypatch.setattr(MemoryDisk, "is_spoilt", lambda _, name: name == _ALARM_SLOT)
    is_raised = is_raised_at_boot()
    expect_failure(request, "a slot that cannot be read passes for an empty one")
    assert is_raised
