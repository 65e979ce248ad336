import numpy as np
import shapely

from benchmarks import staged
from icestake.field.survey import Survey
from tests.field.support import HOUR_S, write


def test_a_tenth_of_the_stakes_dead_leave_two_thirds_of_the_ground_clear_at_the_seasons_end(tmp_path):
    rng = np.random.default_rng(1)
    xy = staged.grid(14, 14, rng)
    lives = rng.permutation(len(xy)) >= len(xy) // 10
    run = write(tmp_path, lambda hour: xy + np.array([hour / 60, 0]), 120 * 24, 12, lambda hour: lives | (hour < 240))
    before, after = (moment.ground().clear.area for moment in Survey([run]).moments([9 * 86400, 119.8 * 86400]))
    assert before > 100_000
    assert after > before * 2 / 3


def test_dead_stakes_stay_well_inside_their_bars_on_ice_that_shears_for_a_season(tmp_path):
    rng = np.random.default_rng(2)
    flow, lives = staged.Flow(staged.grid(14, 14, rng), 0.5), rng.permutation(196) >= 19
    run = write(tmp_path, lambda hour: flow(hour * HOUR_S), 120 * 24, 12, lambda hour: lives | (hour < 240))
    clear = Survey([run]).at().ground([]).clear
    assert clear.area > 50_000 and shapely.distance(clear, shapely.points(flow(2880 * HOUR_S)[~lives])).min() > 30
