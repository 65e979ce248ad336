"""Open bugs that leave stakes sure of wrong places or times."""

import numpy as np

from icestake.stake.ports import DAY_S
from tests.open_bugs.marks import expect_failure
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged
from tests.stake.test_receivers_time import COUNT, chain


def test_a_block_that_slides_before_its_receivers_second_fix_misleads_for_30_rounds_at_most(tmp_path, request):
    plot = Plot(9, 5, lambda z: 0.5 + 0 * z)
    plot.gps = np.isin(np.arange(45), (0, 4, 10, 14, 40, 44))
    slide = plot.fault("move", 5.5, 0, plot.select(np.arange(45) >= 20), by_m=[12, 8])
    report = judged(plot.scenario(tmp_path, 45, fault=[slide], power={}), tmp_path / "run")
    assert not report.scores.misleading[:5].any() and report.scores.misleading[6].any()
    expect_failure(request, "a jump is a leap only from a track of two fixes")
    assert not report.scores.misleading[37:].any()


def test_two_misdated_receivers_do_not_overrule_a_time_that_three_sound_ones_have_proven(request):
    sound = {0: 0.0, 15: 0.0, COUNT - 1: 0.0}
    _, errors_s = chain(0.0, sound, later=sound | {3: DAY_S, 9: DAY_S})
    assert not np.any(errors_s[:39])
    expect_failure(request, "a receiver that agrees says nothing")
    assert not np.any(errors_s)
