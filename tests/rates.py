"""Judges a seeded test by a rate, where luck alone can flip it.

A *draw* keeps a test's layout, faults and fixed errors, and draws its lost frames, delays and noise again. Any change
to a stake's traffic does the same, so one that has no meaning shows as a draw does. Draw 0 is the test as it stands.

A test that `rates.toml` lists runs on its first `draws` draws, and may miss in `misses` of them. That is as many as
release 0.10.0 has, and it may only fall. With `known_misses`, a count up to that is an expected
failure. A miss is never excused if one of its runs broke a promise other than `recovery`, or had an unsafe handheld.
A test that looks at a map itself states its safety with `must`, which no rate excuses either.

    pytest --draws 8 TEST     # counts the misses, and prints the test's entry
    pytest --draw 3 TEST      # runs one draw, to trace it
"""

import sys
import tomllib
from contextlib import contextmanager
from pathlib import Path

import pytest
from _pytest.runner import runtestprotocol
from _pytest.skipping import xfailed_key

RATES = tomllib.loads(Path(__file__).with_suffix(".toml").read_text())
CHANCE = "WAKE", "LOSS", "JITTER", "DUPLICATE", "DUPLICATE_LAG", "NOISE", "GLITCH", "GLITCH_VALUE", "EXCHANGE", "TURN"


def must(holds, what):
    if not holds:
        pytest.fail(f"it must hold in every draw that {what}")


def pytest_addoption(parser):
    parser.addoption("--draw", type=int, metavar="N", help="run each test on that draw alone")
    parser.addoption("--draws", type=int, metavar="N", help="count each test's misses in the first N draws")


@contextmanager
def drawn(draw):
    """Gives a list that fills with what the runs that are checked meanwhile have broken."""
    import numpy as np

    from icestake.record import check
    from icestake.world import draws

    breaches = []

    def noted(*parts, make=check.Report):
        report = make(*parts)
        breaches.extend(name for name, each in report.promises.items() if not each.holds and name != "recovery")
        breaches.extend(["a handheld's safety"] * bool(report.handhelds and not report.handhelds["safe"]))
        return report

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(check, "Report", noted)
        for what in (draws.Of[name] for name in CHANCE):
            patch.setitem(draws._SALTS, what, np.array(int(draws._SALTS[what]) ^ draw << 32, np.uint64))
        if draw and (bench := sys.modules.get("tests.stake.net")):

            def begin(net, *arguments, begin=bench.Net.__init__, **keys):
                begin(net, *arguments, **keys)
                net._rng.seed(f"{net._seed} {draw}")

            patch.setattr(bench.Net, "__init__", begin)
        yield breaches


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(call):
    report = yield
    report.is_miss = bool(call.excinfo and call.excinfo.errisinstance(AssertionError))
    report.is_error = bool(call.excinfo) and not report.is_miss
    return report


def pytest_runtest_protocol(item):
    only, counted, rate = item.config.getoption("draw"), item.config.getoption("draws"), RATES.get(item.nodeid)
    if only is None and not counted and not rate:
        return None
    item.ihook.pytest_runtest_logstart(nodeid=item.nodeid, location=item.location)
    item.session._setupstate.teardown_exact(None)  # so that no draw shares a fixture with another, or with other tests
    if only is not None:
        reports, _ = _run(item, only)
    elif counted:
        reports = _counted(item, counted)
    else:
        reports = _judged(item, rate)
    for report in reports:
        item.ihook.pytest_runtest_logreport(report=report)
    item.ihook.pytest_runtest_logfinish(nodeid=item.nodeid, location=item.location)
    return True


def _run(item, draw):
    marks = list(item.own_markers)  # a test may mark itself as it runs
    with drawn(draw) as breaches:
        reports = runtestprotocol(item, log=False)
    item.own_markers[:] = marks
    item.stash[xfailed_key] = None
    return reports, sorted(set(breaches))


def _judged(item, rate):
    """Stops as soon as the outcome is certain."""
    missed, most = [], rate.get("known_misses", rate["misses"])
    for draw in range(rate["draws"]):
        reports, breaches = _run(item, draw)
        if any(each.is_error for each in reports):
            return reports
        if miss := next((each for each in reports if each.is_miss), None):
            missed.append(draw)
            if breaches or len(missed) > most:
                why = f"broke {', '.join(breaches)}" if breaches else f"is one too many of {missed}"
                return _ending(reports, "failed", f"{miss.longrepr}\n\nThe miss in draw {draw} {why}.")
        if len(missed) + rate["draws"] - 1 - draw <= (most if len(missed) > rate["misses"] else rate["misses"]):
            break
    if len(missed) <= rate["misses"]:
        return _ending(reports, "passed")
    reports = _ending(reports, "skipped")
    reports[-2].wasxfail = "misses in more draws than 0.10.0 does"
    return reports


def _counted(item, draws):
    missed, broken = [], {}
    for draw in range(draws):
        reports, breaches = _run(item, draw)
        if any(each.is_error for each in reports):
            return reports
        if any(each.is_miss for each in reports):
            missed.append(draw)
            broken |= {draw: breaches} if breaches else {}
    reports = _ending(reports, "passed")
    name = item.nodeid.replace("\\", "\\\\").replace('"', '\\"')
    reports[-2].rate = f'"{name}" = {{ draws = {draws}, misses = {len(missed)} }}  # {missed} {broken or ""}'
    return reports


def _ending(reports, outcome, why=None):
    """The reports of the last draw, with the outcome of all."""
    for report in reports:
        report.outcome, report.longrepr = "passed", None
        vars(report).pop("wasxfail", None)
    reports[-2].outcome, reports[-2].longrepr = outcome, why
    return reports


def pytest_terminal_summary(terminalreporter):
    for line in sorted(each.rate for each in terminalreporter.stats.get("passed", ()) if hasattr(each, "rate")):
        terminalreporter.write_line(line)
