"""A stake that loses its disk while its clock is reset lives through the same seconds again."""

from icestake.stake.clock.timekeeper import Timekeeper
from icestake.stake.model import model_of
from icestake.stake.ports import DAY_S, DataSheet, Ellipse, Estimate, address
from icestake.storage.memory import MemoryDisk
from tests.open_bugs.marks import expect_failure
from tests.stake.net import BOX

A = address("a")


def test_the_epoch_outlasts_the_loss_of_both_disk_and_clock(request):
    model = model_of(DataSheet(), BOX, 60.0)
    estimate = Estimate(0, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, (Ellipse(0.0, 0.0, 1e4, 1e4, 0.0),))
    before, sound, reset = (
        Timekeeper(model, MemoryDisk("a"), A, clock_s).vouch(estimate).epoch for clock_s in (DAY_S, DAY_S + 20, 0.0)
    )
    assert sound >= before
    expect_failure(request, "such a boot looks like the survey's first")
    assert reset >= before
