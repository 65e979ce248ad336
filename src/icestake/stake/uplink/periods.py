"""The times that stakes and the office both go by. journal/office/the-sweep.md has the figures behind them."""

from icestake.stake.ports import DAY_S, NOTICE_ROUNDS
from icestake.stake.sweep.timing import Sweep

CALL_SWEEPS = 3  # from one call to the next
STANDING_S = DAY_S  # a stake repeats its standing so often ...
KEPT_S = 2 * STANDING_S  # ... and the office uses one for so long
ALARMED_S = 3600.0  # a label tells of an alarm for so long, unless the office has had it
ROW_S = 1800.0  # the office keeps one estimate of each stake for each such span
_LEASE_SWEEPS = 2.25  # one may be missed, and an import may be a quarter of a period late


def sweep_of(round_s: float) -> Sweep:
    """By hops. A hop leaves time for a wake that comes late, and for the next stake to notice its frame."""
    return Sweep(period_s(round_s), max(2 * NOTICE_ROUNDS * round_s + 5.0, 20.0), 1 + min(240 / round_s, 4.0), 2.5)


def period_s(round_s: float) -> float:
    return max(600.0, 2 * round_s)


def lease_s(round_s: float) -> float:
    """For so long after a sweep has brought a stake's bit, the office's map rests on it."""
    return _LEASE_SWEEPS * period_s(round_s)


def fresh_s(round_s: float) -> float:
    """A stake whose newest evidence is older sets no bit."""
    return max(1800.0, 30 * round_s)


def held_s(round_s: float) -> float:
    """A bit vouches that the stake's region stays in its circle for so long after the sweep."""
    return max(ROW_S, lease_s(round_s))
