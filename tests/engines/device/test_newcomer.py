"""A real stake that is planted among running ones. How soon it has its place is judged in the sim."""

from contextlib import closing

import numpy as np

from icestake.engines.device import planting
from icestake.engines.device.config import load_config
from tests.engines.device.bench import Bench
from tests.engines.device.test_dozen import PATIENCE_ROUNDS, is_usable, miss, survey

NEW, SPEEDUP = 5, 60


def plant(bench, monkeypatch):
    """Returns the survey's time at which it did."""
    new = bench.computers[NEW]
    new.config.write_text("head_start = true\n" + new.config.read_text())
    new.radio.plug()
    monkeypatch.setattr(planting, "_silent_s", lambda config: 4000.0)
    planting.give_word(load_config(new.config))
    new.boot()
    return bench.clock.now_s()


def test_it_and_its_neighbours_wake_early_until_it_has_its_place(tmp_path, monkeypatch):
    with closing(Bench(tmp_path, survey(tmp_path / "survey", 0), SPEEDUP, unplanted={NEW})) as bench:
        new, old = bench.computers[NEW], [each for each in bench.computers if each.process]
        bench.run_rounds(PATIENCE_ROUNDS, until=lambda: all(map(is_usable, old)))
        bench.run_rounds(20)
        planted_s = plant(bench, monkeypatch)
        bench.run_rounds(PATIENCE_ROUNDS, until=lambda: is_usable(new))
    assert is_usable(new) and miss(bench, NEW, new.reports[-1])[0] < 10

    def wakes_early(computer):
        gaps_s = np.diff([each["t_s"] for each in computer.reports if each["t_s"] > planted_s])
        return np.count_nonzero(gaps_s < 30) >= 3

    assert wakes_early(new) and any(map(wakes_early, old))
    assert not any("Traceback" in each.log for each in bench.computers)
