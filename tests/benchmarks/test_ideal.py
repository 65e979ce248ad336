"""The ideal observer, which sets the floor under the stakes' misses of `recovery`."""

from benchmarks.ideal import observe
from icestake.world.builtin import Layout, survey


def test_the_observer_places_a_calm_survey_and_is_judged_as_stakes_are():
    measures = observe(("calm", survey(Layout(30, 5, seed=1), 20))).check["measures"]
    assert measures["final"]["median_error_m"] < 1.0 and measures["open_share"] > 0.8
