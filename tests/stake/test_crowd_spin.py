"""A crowd whose one-way links twist it must not spin ahead of its anchors."""

from benchmarks.refills import crowd
from benchmarks.trial import run_trial
from icestake.world.builtin import Survey


def test_a_twisted_crowd_stays_within_a_metre():
    drawn = crowd("fast", "none", 13, 30)
    trial = run_trial("crowd", Survey(drawn.stakes, drawn.settings | {"duration_s": 80 * 60}))
    assert not trial.broken and trial.check["measures"]["final"]["median_error_m"] < 1.0
