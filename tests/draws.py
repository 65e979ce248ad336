"""Runs a seeded test on several draws, each as a test of its own, and holds each draw to its marks.

A *draw* keeps a test's layout, faults and fixed errors, and draws its lost frames, delays and noise again. Any change
to a stake's traffic does the same, so one that has no meaning shows as a draw does. Draw 0 is the test as it stands.

A test states safety with `assert`, which no mark excuses. It states progress with `progress`, which notes a miss and
goes on. Every run that a draw simulates is also checked: a broken `recovery` is a miss, and all else is a *breach*.
A test whose misses and breaches are exactly those that `draws.toml` marks is an expected failure. Any other fails, and
so does one whose breach is over its marked *size*: the check's count of that clause, or the unsafe stake-rounds.

    pytest "TEST[draw 3]"     # runs one draw of a listed test
    pytest --draws 8 TEST     # runs any test on eight draws
"""

import inspect
import json
import os
import re
import sys
import tomllib
from collections import Counter
from contextlib import contextmanager
from pathlib import Path

import pytest

TABLES = tomllib.loads(Path(__file__).with_suffix(".toml").read_text())
CHANCE = "WAKE", "LOSS", "JITTER", "DUPLICATE", "DUPLICATE_LAG", "NOISE", "GLITCH", "GLITCH_VALUE", "EXCHANGE", "TURN"
_NUMBER, _SUFFIX = "draw_number", re.compile(r"\[draw \d+\]$|-draw \d+(?=\]$)")

_found = {"misses": {}, "breaches": {}}  # by the test that is running: each one's name, and its detail
_sizes = Counter()  # of its breaches, over all its runs
_PID = os.getpid()


def progress(name, holds, detail=""):
    if not holds:
        _keep("misses", name, detail)


def _keep(kind, name, detail):
    assert os.getpid() == _PID, f"{name} fails in a fork, where no mark can excuse it: {detail}"
    _found[kind][name] = str(detail)


def without_draw(nodeid):
    return _SUFFIX.sub("", nodeid)


@contextmanager
def drawn(draw):
    import numpy as np

    from icestake.world import draws

    with pytest.MonkeyPatch.context() as patch:
        for what in (draws.Of[name] for name in CHANCE):
            patch.setitem(draws._SALTS, what, np.array(int(draws._SALTS[what]) ^ draw << 32, np.uint64))
        if draw and (bench := sys.modules.get("tests.stake.net")):

            def begin(net, *arguments, begin=bench.Net.__init__, **keys):
                begin(net, *arguments, **keys)
                net._rng.seed(f"{net._seed} {draw}")

            patch.setattr(bench.Net, "__init__", begin)
        yield


@contextmanager
def _checking_every_run():
    """But for one with a defence switched off, which is meant to break a promise."""
    from icestake.engines.sim import run_sim
    from icestake.record.check import check_runs

    def run_and_check(*arguments, **keys):
        usage, given = run_sim(*arguments, **keys), inspect.signature(run_sim).bind(*arguments, **keys).arguments
        if not given.get("without"):
            _note(check_runs(given["out"], central=False))
        return usage

    with pytest.MonkeyPatch.context() as patch:
        for name, module in list(sys.modules.items()):
            if name.startswith(("test", "benchmarks")) and getattr(module, "run_sim", None) is run_sim:
                patch.setattr(module, "run_sim", run_and_check)
        yield


def _note(report):
    text, promises, handhelds = report.text(), dict(report.promises), report.handhelds
    progress("recovery", promises.pop("recovery").holds, text)
    sizes = {f"{name}/{clause}": size for name, verdict in promises.items() for clause, size in verdict.counts.items()}
    if handhelds and not handhelds["safe"]:
        sizes["handhelds/safe"] = handhelds["unsafe"]
    if handhelds and not handhelds["within_budget"]:
        sizes["handhelds/within_budget"] = 1
    if report.unjudged:
        sizes["unjudged"] = len(report.unjudged)
    for name in sizes:
        _keep("breaches", name, text)
    _sizes.update(sizes)


def pytest_addoption(parser):
    parser.addoption("--draws", type=int, metavar="N", help="run each test on its first N draws")


@pytest.hookimpl(trylast=True)
def pytest_generate_tests(metafunc):
    counts = [count for name, count in TABLES["draws"].items() if name.partition("[")[0] == metafunc.definition.nodeid]
    if most := metafunc.config.getoption("draws") or max(counts, default=0):
        metafunc.fixturenames.append(_NUMBER)
        metafunc.parametrize(_NUMBER, range(most), ids="draw {}".format)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    """The cases of a listed test that are not listed themselves have one draw."""
    if not config.getoption("draws"):
        items[:] = [item for item in items if (_draw_of(item) or 0) < TABLES["draws"].get(without_draw(item.nodeid), 1)]


def _draw_of(item):
    return item.callspec.params.get(_NUMBER) if hasattr(item, "callspec") else None


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item):
    for each in (*_found.values(), _sizes):
        each.clear()
    if (draw := _draw_of(item)) is None:
        return (yield)
    drop_fixtures = item.session._setupstate.teardown_exact  # so that no draw shares one with another test
    drop_fixtures(None)
    with drawn(draw), _checking_every_run():
        try:
            return (yield)
        finally:
            drop_fixtures(None)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item):
    try:
        yield
    finally:
        details = {detail: name for each in _found.values() for name, detail in each.items() if detail}
        item.add_report_section("call", "misses", "\n".join(f"{name}: {detail}" for detail, name in details.items()))
    marks = {kind: TABLES[kind].get(item.nodeid, {}) for kind in _found}
    wrong = [_correction(item.nodeid, kind) for kind in _found if _found[kind].keys() != marks[kind].keys()]
    if wrong := wrong + _grown(item.nodeid):
        pytest.fail("\n".join(wrong), pytrace=False)
    if issues := issues_of(marks["misses"], marks["breaches"]):
        pytest.xfail(", ".join(f"docs/known-issues.md#{issue}" for issue in sorted(issues)))


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    """A skip, or an expected failure of the test's own, excuses no breach."""
    report = yield
    if report.skipped and (grown := _grown(item.nodeid)):
        report.outcome, report.longrepr = "failed", "\n".join(grown)
        vars(report).pop("wasxfail", None)
    return report


def issues_of(misses, breaches):
    return {*misses.values(), *(mark["issue"] for mark in breaches.values())}


def _grown(nodeid):
    marked = Counter({name: mark["size"] for name, mark in TABLES["breaches"].get(nodeid, {}).items()})
    return [
        f"{name} has size {_sizes[name]}, and {marked[name]} is marked. Fix that, or undo the change that caused it."
        for name in _sizes - marked
    ]


def _correction(nodeid, kind):
    """What the test found, and the line that would mark it. Its issues are those of the same miss in a like test."""
    found, marks = list(_found[kind]), TABLES[kind]
    said = f"{kind}: {found or 'none'}, but marked: {list(marks.get(nodeid, ())) or 'none'}"
    if not found:
        return f"{said}. Delete its line from [{kind}] of tests/draws.toml."
    if kind == "breaches":
        return f"{said}. Delete the mark of any that is gone."
    alike = sorted(marks, key=lambda name: name.partition("[")[0] == nodeid.partition("[")[0])
    issues = {name: issue for each in alike for name, issue in marks[each].items()}
    line = ", ".join(f"{json.dumps(name)} = {json.dumps(issues.get(name, 'ISSUE'))}" for name in found)
    return f"{said}. If it stays open, [{kind}] of tests/draws.toml needs\n{json.dumps(nodeid)} = {{ {line} }}"
