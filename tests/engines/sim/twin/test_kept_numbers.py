"""mypyc silently makes Python's float of NumPy's, and the two divide complex numbers and round in different ways."""

import io
import pickle

import numpy as np
import pytest

from benchmarks.cases import CASES
from icestake.engines.firmware import Stake, warm_up
from icestake.engines.sim import run_sim
from icestake.world.scenario import load_scenario


@pytest.mark.parametrize("case", ["twisted-rows", "distant-twins"])
def test_a_stake_keeps_no_scalar_of_numpys(tmp_path, case):
    found, wakes = set(), []

    class Search(pickle.Pickler):
        def reducer_override(self, value):
            if isinstance(value, np.generic):
                found.add(type(value))
            return NotImplemented

    class Searched(Stake):
        def speak(self, ranges_m):
            wakes.append(output := super().speak(ranges_m))
            if len(wakes) % 23 == 0:
                Search(io.BytesIO()).dump([self.life, output])
            return output

    warm_up()
    run_sim(load_scenario(CASES / case / "scenario.toml"), tmp_path / "run", 1, make_stake=Searched)
    assert len(wakes) > 500 and not found
