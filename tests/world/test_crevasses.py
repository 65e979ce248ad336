import numpy as np
import pytest

from icestake.errors import UserError
from icestake.stake.ports import DAY_S
from icestake.world.scenario import load_scenario

STAKES = "id,x,y,gps,vx_m_per_day\nleft,0,1,1,1\nright,0,-1,1,1\ntip,151,1,1,1\nfar,0,900,0,1\n"
GROWTH = "[{at_s = 864000, opening_m = 0.8, slip_m = 0.4}, {at_s = 1728000, opening_m = 0.2, slip_m = 0.4}]"


def load(folder, line="[[-150, 0], [150, 0]]", growth=GROWTH):
    (folder / "stakes.csv").write_text(STAKES)
    table = f"[[crevasse]]\nline = {line}\nstart_s = 172800\ngrowth = {growth}\n"
    (folder / "scenario.toml").write_text(f'stakes = "stakes.csv"\n{table}')
    return load_scenario(folder / "scenario.toml")


@pytest.mark.parametrize(("day", "slip_m", "opening_m"), [(1, 0, 0), (6, 0.2, 0.4), (15, 0.4, 0.5), (40, 0.4, 0.2)])
def test_the_walls_part_as_stated_and_ride_with_the_ice(tmp_path, day, slip_m, opening_m):
    ice = load(tmp_path).ice
    shift_m = ice.positions(day * DAY_S) - ice.xy - (day, 0)
    half_m = np.array([slip_m, opening_m]) / 2
    assert shift_m == pytest.approx(np.array([half_m, -half_m, [0, 0], [0, 0]]), abs=1e-4)


def test_a_share_of_the_ice_gives_the_same_places_each_at_its_own_time(tmp_path):
    ice, t_s = load(tmp_path).ice, np.array([6, 15]) * DAY_S
    whole = np.array([ice.positions(t_s[0])[1], ice.positions(t_s[1])[0]])
    assert ice.subset(np.array([1, 3, 0])).positions(t_s, np.array([0, 2])) == pytest.approx(whole, abs=1e-12)


@pytest.mark.parametrize(
    ("keys", "cause"),
    [
        ({"line": "[[5, 5], [5, 5]]"}, "at least a metre apart"),
        ({"line": "[[0, 0], [497000, 0]]"}, r"crevasse\[0\] has a tip outside the survey"),
        ({"growth": "[{at_s = 100, opening_m = 1}]"}, "later than start_s"),
        ({"growth": "[{at_s = 172900, opening_m = 1}]"}, r"m/day beside crevasse\[0\]"),
    ],
)
def test_a_crevasse_that_cannot_be_is_refused(tmp_path, keys, cause):
    with pytest.raises(UserError, match=cause):
        load(tmp_path, **keys)
