"""Real stakes that are told of their planting. How soon they have their places is judged in the sim."""

from contextlib import closing

import numpy as np
import pyproj
import tomli_w

from icestake.engines.device import planting
from icestake.engines.device.config import load_config
from tests.engines.device.bench import Bench
from tests.engines.device.shared_clock import START
from tests.engines.device.test_dozen import PATIENCE_ROUNDS, is_usable, miss
from tests.world import support

STAKES, NEW, SPEEDUP = 12, 5, 30


def survey(folder):
    """On radios that do not collide, with receivers as good as the default data sheet's."""
    jitter = np.random.default_rng(3).uniform(-6, 6, (STAKES, 2)).tolist()
    stakes = [
        {"x": 500e3 + n % 4 * 35 + dx, "y": 5150e3 + n // 4 * 35 + dy, "gps": int(n in (0, 3, 6, 8, 11))}
        for n, (dx, dy) in enumerate(jitter)
    ]
    sheet = {"radio": {"collisions": False}, "gps": {"wander_sigma_m": 0, "shared_sigma_m": 0}}
    keys = {"survey": "dozen", "crs": "EPSG:32632", "start": START, "terrain": {"altimeter": "fixed"}}
    return support.make(folder, stakes, {}, duration_s=86400, **keys, **sheet)


def mark(bench, computer):
    scenario = bench.scenario
    to_degrees = pyproj.Transformer.from_crs(scenario.crs, 4326, always_xy=True).transform
    longitude, latitude = to_degrees(*scenario.ice.xy[scenario.stakes.index[computer.id]])
    return tomli_w.dumps({"mark": {"latitude": latitude, "longitude": longitude, "time": scenario.start}})


def plant(bench, computers):
    """Returns the survey's time at which it did."""
    for each in computers:
        marked = mark(bench, each) if each.gps else ""
        each.config.write_text("head_start = true\n" + each.config.read_text() + marked)
        each.radio.plug()
        planting.give_word(load_config(each.config))
        each.boot()
    return bench.clock.now_s()


def wakes_early(computer, since_s):
    return (np.diff([each["t_s"] for each in computer.reports if each["t_s"] > since_s]) < 45).any()


def test_they_wake_early_until_they_have_their_places_and_again_beside_a_newcomer(tmp_path, monkeypatch):
    monkeypatch.setattr(planting, "_silent_s", lambda config: 4000.0)
    with closing(Bench(tmp_path, survey(tmp_path / "survey"), SPEEDUP, unplanted=range(STAKES))) as bench:
        new, old = bench.computers[NEW], [each for row, each in enumerate(bench.computers) if row != NEW]
        plant(bench, old)
        bench.run_rounds(PATIENCE_ROUNDS, until=lambda: all(map(is_usable, old)))
        ended_s = bench.clock.now_s() + 15 * 60
        bench.run_rounds(PATIENCE_ROUNDS, until=lambda: bench.clock.now_s() > ended_s)
        planted_s = plant(bench, [new])
        bench.run_rounds(PATIENCE_ROUNDS, until=lambda: is_usable(new))
    assert is_usable(new) and miss(bench, NEW, new.reports[-1])[0] < 10
    assert all(wakes_early(each, 0) for each in bench.computers) and any(wakes_early(each, planted_s) for each in old)
    assert not any("Traceback" in each.log for each in bench.computers)
