"""The draws of seeded tests: what a draw changes, and what a mark excuses."""

import subprocess
import sys
import tomllib
from collections import Counter
from pathlib import Path

import pytest

from icestake.record import check
from tests import draws
from tests.stake.net import Net, grid
from tests.test_manual import anchors
from tests.world.support import DEFAULTS, drive, make, pairs, partner

ROOT = Path(__file__).parents[1]
TOY = """
import itertools
import pytest
from icestake.cores import forked_map
from icestake.engines.sim import run_sim
from tests.draws import progress
from tests.world.support import make, pairs

numbers = itertools.count()

@pytest.fixture(scope="module")
def draw():
    return next(numbers)

def test_toy(draw, tmp_path, request):
    def simulate(name="run"):
        run_sim(make(tmp_path, pairs(2, 40), duration_s=120), tmp_path / name, 1)

    if draw == 1:
        {body}
"""
TOY_1 = "test_toy.py::test_toy[draw 1]"


def test_every_listed_draw_and_mark_is_a_test_that_runs():
    listed, marked = draws.TABLES["draws"], {*draws.TABLES["misses"], *draws.TABLES["breaches"]}
    files = sorted({name.partition("::")[0] for name in {*listed, *marked}})
    command = [sys.executable, "-m", "pytest", "--collect-only", "-q", *files]
    tests = subprocess.run(command, cwd=ROOT, capture_output=True, text=True, check=True).stdout.splitlines()
    assert marked <= set(tests)
    assert {name: [*map(draws.without_draw, tests)].count(name) for name in listed} == listed


def test_every_mark_names_a_known_issue():
    misses, breaches, known = draws.TABLES["misses"], draws.TABLES["breaches"], anchors(ROOT / "docs/known-issues.md")
    assert all(misses.values()) and all(breaches.values())
    assert all(draws.issues_of(misses.get(name, {}), breaches.get(name, {})) <= known for name in misses | breaches)


def test_a_draw_changes_the_noise_and_losses_but_not_the_fixed_errors(tmp_path):
    def ranges_m(draw, **ranging):
        with draws.drawn(draw):
            scenario = make(tmp_path, pairs(4, 40), DEFAULTS, duration_s=600, ranging=ranging)
            return [each for wake in drive(scenario, ask=partner) for each in wake.ranges_m]

    assert ranges_m(0) == ranges_m(0) != ranges_m(1) != ranges_m(2)
    quiet = {"sigma_m": 0, "glitch_share": 0}
    assert set(ranges_m(0, **quiet)) == set(ranges_m(1, **quiet)) and len(set(ranges_m(0, **quiet))) > 3


def test_a_draw_changes_the_noise_on_the_bench():
    plain = Net(grid())._range_m("0,0", "0,1")
    with draws.drawn(0):
        assert Net(grid())._range_m("0,0", "0,1") == plain
    with draws.drawn(1):
        assert Net(grid())._range_m("0,0", "0,1") != plain


@pytest.fixture
def toy(pytester, monkeypatch):
    """Runs three draws, of which the second does `body`. `spoil` gives the check of its run a finding."""
    check_runs = check.check_runs

    def run(body, spoil=lambda report: None, misses=(), breaches=(), size=1):
        def spoilt(*arguments, **keys):
            spoil(report := check_runs(*arguments, **keys))
            return report

        monkeypatch.setattr(check, "check_runs", spoilt)
        monkeypatch.setattr(check.Report, "text", lambda _: "the check's text")
        marks = {
            "misses": {TOY_1: dict.fromkeys(misses, "an-issue")},
            "breaches": {TOY_1: {name: {"size": size, "issue": "an-issue"} for name in breaches}},
        }
        monkeypatch.setattr(draws, "TABLES", {"draws": {"test_toy.py::test_toy": 3}} | marks)
        pytester.makepyfile(test_toy=TOY.format(body=body))
        return pytester.runpytest_inprocess("-p", "no:timeout", plugins=[draws])

    return run


@pytest.mark.parametrize(
    ("body", "marked", "outcome"),
    [
        ("progress('soon', True)", [], "passed"),
        ("progress('soon', False)", [], "failed"),
        ("progress('soon', False, [1])", ["soon"], "xfailed"),
        ("progress('soon', True)", ["soon"], "failed"),
        ("progress('soon', False); progress('wide', False)", ["soon"], "failed"),
        ("progress('soon', False)", ["soon", "wide"], "failed"),
        ("progress('soon', False); assert False", ["soon"], "failed"),
        ("progress('soon', False); 1 / 0", ["soon"], "failed"),
    ],
)
def test_a_mark_excuses_exactly_its_misses(toy, body, marked, outcome):
    toy(body, misses=marked).assert_outcomes(**Counter(["passed", "passed", outcome]))


def breaking(name, clause, size=1):
    if name == "handhelds":
        found = {"safe": True, "within_budget": True, "unjudged": [], "unsafe": size} | {clause: False}
        return lambda report: vars(report).update(handhelds=found)
    return lambda report: [report.promises[name].breach(clause, each, "s0", "broken") for each in range(size)]


@pytest.mark.parametrize(
    "breach",
    ["honest/coverage", "budget/hour", "durable/lost", "widening/growth", "handhelds/safe", "handhelds/within_budget"],
)
def test_no_mark_for_progress_excuses_a_breach_in_a_run_that_the_test_never_checks(toy, breach):
    spoil = breaking(*breach.split("/"))
    toy("simulate()", spoil).assert_outcomes(passed=2, failed=1)
    toy("simulate()", spoil, misses=[breach]).assert_outcomes(passed=2, failed=1)
    toy("simulate(); progress('soon', False)", spoil, misses=["soon"]).assert_outcomes(passed=2, failed=1)
    toy("simulate()", spoil, breaches=[breach]).assert_outcomes(passed=2, xfailed=1)


def test_a_mark_for_a_breach_is_strict_too(toy):
    toy("simulate()").assert_outcomes(passed=3)
    toy("simulate()", breaches=["honest/coverage"]).assert_outcomes(passed=2, failed=1)
    toy("simulate()", breaking("honest", "group"), breaches=["honest/coverage"]).assert_outcomes(passed=2, failed=1)


@pytest.mark.parametrize("breach", ["honest/coverage", "handhelds/safe"])
def test_a_breach_that_outgrows_its_mark_fails(toy, breach):
    spoil = breaking(*breach.split("/"), size=8)
    toy("simulate()", spoil, breaches=[breach], size=8).assert_outcomes(passed=2, xfailed=1)
    toy("simulate()", spoil, breaches=[breach], size=7).assert_outcomes(passed=2, failed=1)
    toy("simulate(); simulate('again')", spoil, breaches=[breach], size=8).assert_outcomes(passed=2, failed=1)


@pytest.mark.parametrize(
    ("body", "outcome"),
    [
        ("simulate(); pytest.skip()", "skipped"),
        ("simulate(); pytest.xfail()", "xfailed"),
        ("request.applymarker(pytest.mark.xfail(strict=True)); simulate(); assert False", "xfailed"),
        ("list(forked_map(simulate, 'ab', 2))", "passed"),
    ],
)
def test_no_skip_expected_failure_or_fork_hides_a_breach(toy, body, outcome):
    toy(body).assert_outcomes(**Counter(["passed", "passed", outcome]))
    result = toy(body, breaking("durable", "lost"))
    result.assert_outcomes(passed=2, failed=1)
    assert result.ret == pytest.ExitCode.TESTS_FAILED


def test_a_broken_recovery_is_a_miss_and_its_failure_prints_the_mark(toy):
    result = toy("simulate()", breaking("recovery", "recovery"))
    result.assert_outcomes(passed=2, failed=1)
    line = next(each for each in result.outlines if each.startswith(f'"{TOY_1}"'))
    assert tomllib.loads(line) == {TOY_1: {"recovery": "ISSUE"}}
