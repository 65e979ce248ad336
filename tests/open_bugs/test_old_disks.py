"""Open bugs of stakes that go back to a copy of their disks."""

import cmath
import math

from icestake.storage.memory import MemoryDisk
from tests.open_bugs.marks import expect_failure
from tests.stake.integrity.test_amnesia import BANK_S, back


def test_a_copy_that_is_under_ten_minutes_old_is_blind_where_new_links_lead_outward(request):
    offsets = {n: cmath.rect(3, math.radians(each)) for n, each in enumerate([0, 60, 120, 180, 250, 290], 1)}
    older, younger = (back(MemoryDisk("s"), BANK_S, (from_s, 6000.0)) for from_s in (5300.0, 5500.0))
    for amnesia in older, younger:
        amnesia.look(7000.0, lambda among: {each: offsets[each] for each in among})
    assert older.is_blind
    expect_failure(request, "a hole of ten minutes or less passes for a reboot")
    assert younger.is_blind
