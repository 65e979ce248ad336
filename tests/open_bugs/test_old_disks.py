"""Open bugs of stakes that go back to a copy of their disks."""

from icestake.storage.memory import MemoryDisk
from tests.open_bugs.marks import expect_failure
from tests.stake.integrity.test_amnesia import booted


def test_a_copy_of_a_disk_from_before_its_first_reading_is_blind_when_it_boots_later(request):
    assert booted(MemoryDisk("s"), 9000.0, 9060.0).forgotten_s(9600.0) == 9000.0
    booted(disk := MemoryDisk("s"), 5000.0, 5100.0, is_new=True)
    expect_failure(request, "the word that a stake is new never expires, and is copied with its disk")
    assert booted(disk, 9000.0, 9060.0).forgotten_s(9600.0) == 9000.0
