"""The rates that judge seeded tests: what a draw changes, and which misses are excused."""

import re
from pathlib import Path

import pytest

from tests import rates
from tests.stake.net import Net, grid
from tests.world.support import DEFAULTS, drive, make, pairs, partner

ROOT = Path(__file__).parents[1]
TOY = """
import itertools
from types import SimpleNamespace
import pytest
from icestake.record import check

draws = itertools.count()

@pytest.fixture(scope="module")
def draw():
    return next(draws)

def test_toy(draw):
    check.Report(None, {{"{promise}": SimpleNamespace(holds=draw not in {missed})}}, *[None] * 6)
    assert 1 / (draw != {error}) and draw not in {missed}
"""


def test_every_rate_names_a_test_that_luck_flips():
    for name, rate in rates.RATES.items():
        file, function = re.match(r"([^:]+)::(\w+)", name).groups()
        assert f"def {function}(" in (ROOT / file).read_text(), name
        most = rate.get("known_misses", rate["misses"])
        assert rate["misses"] <= most and 0 < most <= rate["draws"] > rate["misses"], name


def test_a_draw_changes_the_noise_and_losses_but_not_the_fixed_errors(tmp_path):
    def ranges_m(draw, **ranging):
        with rates.drawn(draw):
            scenario = make(tmp_path, pairs(4, 40), DEFAULTS, duration_s=600, ranging=ranging)
            return [each for wake in drive(scenario, ask=partner) for each in wake.ranges_m]

    assert ranges_m(0) == ranges_m(0) != ranges_m(1) != ranges_m(2)
    quiet = {"sigma_m": 0, "glitch_share": 0}
    assert set(ranges_m(0, **quiet)) == set(ranges_m(1, **quiet)) and len(set(ranges_m(0, **quiet))) > 3


def test_a_draw_changes_the_noise_on_the_bench():
    plain = Net(grid())._range_m("0,0", "0,1")
    with rates.drawn(0):
        assert Net(grid())._range_m("0,0", "0,1") == plain
    with rates.drawn(1):
        assert Net(grid())._range_m("0,0", "0,1") != plain


@pytest.mark.parametrize(
    ("missed", "promise", "error", "known", "outcome"),
    [
        ([0, 5], "recovery", None, {}, "passed"),
        ([0, 2, 5], "recovery", None, {}, "failed"),
        ([0, 2, 5], "recovery", None, {"known_misses": 3}, "xfailed"),
        ([0, 1, 2, 5], "recovery", None, {"known_misses": 3}, "failed"),
        ([1], "honest", None, {}, "failed"),
        ([], "recovery", 1, {}, "failed"),
    ],
)
def test_only_so_many_misses_are_excused(pytester, monkeypatch, missed, promise, error, known, outcome):
    pytester.makepyfile(test_toy=TOY.format(missed=missed, promise=promise, error=error))
    monkeypatch.setitem(rates.RATES, "test_toy.py::test_toy", {"draws": 6, "misses": 2} | known)
    pytester.runpytest_inprocess("-p", "no:timeout", plugins=[rates]).assert_outcomes(**{outcome: 1})
