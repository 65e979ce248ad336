"""What a stake's `Sleep` means, for emulated hardware and real. All times are by the stake's timer."""

import math
from collections.abc import Iterable, Sequence

from icestake.stake.ports import (
    LONGEST_SLEEP_S,
    MOST_PATTERNS,
    MOST_WINDOWS,
    NOTICE_ROUNDS,
    PATTERN_BYTES,
    Pattern,
    Sleep,
    Window,
)

Span = tuple[float, float]  # from and until


def check_sleep(sleep: Sleep) -> None:
    """Raises ValueError if no radio could keep its times."""
    if math.isnan(sleep.wake_s) or not math.isfinite(sleep.rouse_s or 0.0):
        raise ValueError(f"a stake asked to wake at {sleep.wake_s}, or else at {sleep.rouse_s}")
    if not (math.isfinite(sleep.tick_s or 0.0) and 0 < sleep.period_s < math.inf):
        raise ValueError(f"a stake asked for ticks at {sleep.tick_s} in each {sleep.period_s}")
    for windows in (sleep.listen or (), sleep.answer or ()):
        if len(windows) > MOST_WINDOWS:
            raise ValueError(f"a stake gave its radio {len(windows)} windows; the limit is {MOST_WINDOWS}")
        for start_s, length_s, period_s in windows:
            if not (math.isfinite(start_s) and length_s >= 0 and period_s > 0):
                raise ValueError(f"a stake gave its radio a window at {start_s} for {length_s} s in each {period_s}")


def check_patterns(patterns: Sequence[Pattern]) -> None:
    if len(patterns) > MOST_PATTERNS:
        raise ValueError(f"a stake gave its radio {len(patterns)} patterns; the limit is {MOST_PATTERNS}")
    for offset, mask, value in patterns:
        if len(mask) != len(value) or not 0 <= offset <= PATTERN_BYTES - len(mask):
            raise ValueError(f"a pattern needs a mask as long as its value, within the first {PATTERN_BYTES} bytes")


def due_s(sleep: Sleep, woke_s: float, round_s: float) -> float:
    """When a stake that said this at `woke_s` wakes next, unless it is roused."""
    return min(max(sleep.wake_s, woke_s + NOTICE_ROUNDS * round_s), woke_s + longest_sleep_s(round_s))


def longest_sleep_s(round_s: float) -> float:
    return max(LONGEST_SLEEP_S, round_s)


def roused_s(sleep: Sleep, at_s: float, round_s: float, is_urgent: bool = False) -> float:
    """When it wakes for something that happened at `at_s`, unless it is due before. What `is_urgent` fits `tick_on`."""
    first_s = at_s + NOTICE_ROUNDS * round_s
    return _next_s(sleep.tick_s, first_s, sleep.period_s) if is_urgent else turn_s(sleep, first_s, round_s)


def turn_s(sleep: Sleep, first_s: float, round_s: float) -> float:
    """The first instant from this one on at which it may be roused."""
    return _next_s(sleep.rouse_s, first_s, round_s)


def _next_s(start_s: float | None, first_s: float, period_s: float) -> float:
    return first_s if start_s is None else start_s + period_s * max(math.ceil((first_s - start_s) / period_s), 0)


def shifted(sleep: Sleep, by_s: float) -> Sleep:
    """The same, by a timer that is so far ahead."""
    listen, answer = (
        windows and tuple(each._replace(start_s=each.start_s + by_s) for each in windows) for windows in sleep[1:3]
    )
    rouse_s, tick_s = (None if each_s is None else each_s + by_s for each_s in (sleep.rouse_s, sleep.tick_s))
    return sleep._replace(wake_s=sleep.wake_s + by_s, listen=listen, answer=answer, rouse_s=rouse_s, tick_s=tick_s)


def open_spans(windows: Iterable[Window] | None, from_s: float, until_s: float) -> list[Span]:
    """When any of these is open, from `from_s` on. Repeats that begin after `until_s` are left out."""
    if windows is None:
        return [(from_s, math.inf)]
    spans = []
    for start_s, length_s, period_s in windows:
        if length_s >= period_s:
            spans.append((start_s, math.inf))
        elif period_s == math.inf:
            spans.append((start_s, start_s + length_s))
        else:
            first, last = max(math.floor((from_s - start_s) / period_s), 0), math.floor((until_s - start_s) / period_s)
            spans += [(at_s := start_s + n * period_s, at_s + length_s) for n in range(first, last + 1)]
    spans = merged([span for span in spans if span[1] > from_s])
    return [(max(start_s, from_s), end_s) for start_s, end_s in spans[:1]] + spans[1:]


def merged(spans: Iterable[Span]) -> list[Span]:
    """In order, with none empty and none touching another."""
    found: list[Span] = []
    for start_s, end_s in sorted(spans):
        if found and start_s <= found[-1][1]:
            found[-1] = found[-1][0], max(found[-1][1], end_s)
        elif start_s < end_s:
            found.append((start_s, end_s))
    return found
