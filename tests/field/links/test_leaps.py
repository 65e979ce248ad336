import numpy as np

from icestake.field.links.histories import gather
from icestake.field.links.leaps import find_leaps
from icestake.field.links.rates import tame
from icestake.stake.ports import DAY_S, DataSheet


def test_readings_that_are_minutes_apart_give_no_trend_to_the_day_between_two_others():
    """A stake in a crowd reads a link three times when it takes it up again, and then gives one mean."""
    rng, count = np.random.default_rng(1), 200
    days = (2 * np.arange(4)[:, None] + (0, 0.005, 0.01, 0.9)).ravel()
    a, t_s, results = np.broadcast_arrays(np.arange(count)[:, None], days * DAY_S, np.tile([1, 1, 1, 24], 4))
    range_m = 60 + rng.normal(0, 0.2 / np.sqrt(results)) + 3 * ((a == 0) & (t_s > 3.5 * DAY_S))
    links = gather(a.ravel(), a.ravel() + 1, t_s.ravel(), range_m.ravel(), np.ones(a.size, bool), results.ravel())
    steps = find_leaps(tame(links, DataSheet())).steps()
    assert steps.link.tolist() == [0] and abs(steps.after_m - steps.before_m - 3) < 0.7
