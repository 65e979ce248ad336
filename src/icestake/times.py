"""Times and spans as users give them."""

import math
import re
from datetime import UTC, datetime, timedelta
from numbers import Real
from typing import TypeAlias

from icestake.errors import UserError

Span: TypeAlias = float | timedelta | str
Time: TypeAlias = Span | datetime

_UNITS_S = {"": 1, "s": 1, "m": 60, "min": 60, "h": 3600, "d": 86400}
_SPAN = re.compile(r"\s*(\d{1,10}\.?\d*|\.\d+)\s*(s|m|min|h|d|)\s*", re.IGNORECASE)
_DAY = re.compile(r"\d{4}-\d\d-\d\d")
_DOTTED = re.compile(r"\d[Tt ]\d\d(:?\d\d)?[.,]\d")


def span_s(span: Span) -> float:
    """Text is seconds, or has a unit: `90m`, `1.5h` or `10d`."""
    if isinstance(span, str):
        if not (match := _SPAN.fullmatch(span)):
            raise UserError(f"{span!r} is not a time such as 5400, 90m, 1.5h or 10d")
        return float(match[1]) * _UNITS_S[match[2].lower()]
    seconds: object = span.total_seconds() if isinstance(span, timedelta) else span
    if not (isinstance(seconds, Real) and 0 <= float(seconds) < math.inf):
        raise UserError(f"{span!r} is no number of seconds, from 0 up")
    return float(seconds)


def survey_s(time: Time | None, start: datetime | None, present_s: float) -> float:
    """Seconds since the survey's start, of a span since then, a date, `now`, or `+8h` or `-1d` from that."""
    if time is None or (isinstance(time, str) and time.strip().lower() == "now"):
        return present_s
    if isinstance(time, str) and (time := time.strip()).startswith(("+", "-")):
        t_s = present_s + span_s(time[1:]) * (-1 if time[0] == "-" else 1)
    elif isinstance(time, datetime) or (isinstance(time, str) and _DAY.match(time)):
        date = _date(time) if isinstance(time, str) else time
        if date.tzinfo is None:
            raise UserError(f"{date} needs its time zone, as in {date:%Y-%m-%dT%H:%M}Z or {date:%Y-%m-%dT%H:%M}+02:00")
        if start is None:
            raise UserError("a date needs a run whose scenario has a `start`; give a time such as 10d or +8h")
        t_s = (date - start).total_seconds()
    else:
        return span_s(time)
    if t_s < 0:
        raise UserError(f"{time} is before the survey's start")
    return t_s


def _date(text: str) -> datetime:
    """A day alone begins at midnight UTC, as a scenario's `start` does."""
    try:
        date = iso_date(text)
    except ValueError:
        raise UserError(f"{text!r} is not a date such as 2027-07-03 or 2027-07-03T06:00+02:00") from None
    return date.replace(tzinfo=UTC) if _DAY.fullmatch(text) else date


def iso_date(text: str) -> datetime:
    """Raises `ValueError`, also for a time such as `09.30`, which Python would take for 09:00."""
    if _DOTTED.search(text):
        raise ValueError(text)
    return datetime.fromisoformat(text.replace(" UTC", "Z"))


def time_text(t_s: float) -> str:
    """Such as `8 h 00 min` or `12 d 06 h`."""
    minutes, seconds = divmod(round(t_s), 60)
    hours, minutes = divmod(minutes, 60)
    days, hours = divmod(hours, 24)
    parts = [f"{days} d {hours:02} h"] if days else [f"{hours} h"]
    parts += [f"{minutes:02} min"] * bool(minutes or seconds or not days) + [f"{seconds:02} s"] * bool(seconds)
    return " ".join(parts)


def when_text(t_s: float, start: datetime | None) -> str:
    """A date that `--at` takes, in the zone of `start`, or this computer's if that is UTC. Undated, as `time_text`."""
    if start is None:
        return time_text(t_s)
    return local(t_s, start).isoformat(" ", "minutes").replace("+00:00", " UTC")


def midnights_s(until_s: float, start: datetime) -> list[float]:
    """Where `local` shows one, between the start and then. A day on which the clocks change is not 24 hours long."""
    first, last = (local(t_s, start).toordinal() for t_s in (0, until_s))
    days = (datetime.fromordinal(day) for day in range(first + 1, last + 1))
    dates = (day.replace(tzinfo=start.tzinfo) if start.utcoffset() else day.astimezone() for day in days)
    return [t_s for date in dates if (t_s := (date - start).total_seconds()) < until_s]


def local(t_s: float, start: datetime) -> datetime:
    date = start + timedelta(seconds=round(t_s))
    return date if start.utcoffset() else date.astimezone()
