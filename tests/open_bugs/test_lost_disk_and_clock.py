"""A stake that loses its disk while its clock is reset lives through the same seconds again."""

from icestake.stake.clock.timekeeper import Timekeeper
from icestake.stake.ledger.disk import Changes, Entry, reading_id
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.model import model_of
from icestake.stake.ports import DAY_S, DataSheet, Ellipse, Estimate, address
from icestake.storage.memory import MemoryDisk
from tests.open_bugs.marks import expect_failure
from tests.stake.net import BOX

A, B, KEEPER = map(address, "abk")


def taken_on(disk, range_m):
    ledger = Ledger(A, disk, 60.0, 0.0)
    ledger.measured(B, 92.0, range_m)
    ledger.sync(92.0)
    (reading,) = disk
    return reading


def test_readings_of_two_lives_at_one_second_have_two_ids(request):
    old, new = (taken_on(MemoryDisk("a"), range_m) for range_m in (54.71, 54.47))
    expect_failure(request, "an id is made of the two ends and the second alone")
    assert reading_id(old) != reading_id(new)


def test_a_crew_gets_the_copy_of_an_earlier_lifes_reading_of_the_same_second(request):
    old, new = taken_on(MemoryDisk("a"), 54.71), taken_on(disk := MemoryDisk("a"), 54.47)
    disk.commit(Changes(enter=[Entry(KEEPER, old)]))
    readings, _ = Ledger(A, disk, 60.0, 600.0).uncollected()
    assert new in readings
    expect_failure(request, "a disk gives one reading for each id")
    assert old in readings


def test_the_epoch_outlasts_the_loss_of_both_disk_and_clock(request):
    model = model_of(DataSheet(), BOX, 60.0)
    estimate = Estimate(0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, (Ellipse(0.0, 0.0, 1e4, 1e4, 0.0),))
    before, sound, reset = (
        Timekeeper(model, MemoryDisk("a"), A, clock_s).vouch(estimate).epoch for clock_s in (DAY_S, DAY_S + 20, 0.0)
    )
    assert sound >= before
    expect_failure(request, "such a boot looks like the survey's first")
    assert reset >= before
