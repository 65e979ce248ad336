"""The marks of the bugs that docs/known-issues.md lists."""

from collections.abc import Collection

import pytest

from tests.draws import progress


def expect_failure(request: pytest.FixtureRequest, reason: str) -> None:
    """What the test has asserted so far must hold, and what follows must fail."""
    request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


def may_miss_recovery(request: pytest.FixtureRequest, broken: Collection[str]) -> None:
    """No other promise may be broken."""
    assert set(broken) <= {"recovery"}
    expect_failure(request, "error or reach does not always return in time")
    assert not broken


def expect_every_promise(broken: Collection[str], detail: str) -> None:
    """Only `recovery` is a matter of progress."""
    assert set(broken) <= {"recovery"}, detail
    progress("recovery", not broken, detail)


def broken(report) -> list[str]:
    return [name for name, verdict in report.promises.items() if not verdict.holds]
