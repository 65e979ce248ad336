"""Ends the alarms whose clears the office has lost, as by a restore. Stakes repeat only the alarms that stand."""

from collections.abc import Callable, Iterable

import pyarrow as pa
import pyarrow.compute as pc

from icestake.office.intake import MOST_AHEAD_S
from icestake.stake.uplink.account import next_serial

_ALARM = ["stake", "about", "kind"]


def with_lapses(alarms: pa.Table, news: pa.Table, words_after: Callable[[dict[str, float]], pa.Table]) -> pa.Table:
    """Adds a clear at the first complete estimate that rests on no run of news which names a standing alarm.

    `words_after` gives stakes' complete estimates, from a time for each. No alarm of release 0.9.0 was ever named.
    """
    last = {_key(row): row for row in alarms.to_pylist()}
    named = news.group_by(_ALARM, use_threads=False).aggregate([("t_s", "max")]).to_pylist()
    waiting: dict[str, list[tuple[float, dict]]] = {}
    for row in named:
        if (alarm := last.get(_key(row))) and alarm["raised"] and alarm["t_s"] <= row["t_s_max"]:
            waiting.setdefault(row["stake"], []).append((row["t_s_max"], alarm))
    if not waiting:
        return alarms
    words = _by_stake(words_after({stake: min(t_s for t_s, _ in each) for stake, each in waiting.items()}))
    told = _by_stake(news.filter(pc.field("stake").isin(list(waiting))))
    clears = []
    for stake, each in waiting.items():
        for named_s, alarm in each:
            if word := _first_without(words.get(stake, ()), named_s, told[stake]):
                clears.append(alarm | {"t_s": word["t_s"], "raised": False, "received_s": word["received_s"]})
    both = pa.concat_tables([alarms, pa.Table.from_pylist(clears, alarms.schema)])
    return both.sort_by([(name, "ascending") for name in ("t_s", *_ALARM)])


def _first_without(words: Iterable[dict], named_s: float, news: Iterable[dict]) -> dict | None:
    """Of one stake. Its history has runs of its own, and a word from a fast clock may be older than the alarm."""
    since = [row for row in news if row["t_s"] > named_s]
    serials, anew = {row["serial"] for row in since}, {0}
    for serial in (row["serial"] for row in since if row["is_first"]):
        while serial in serials - anew:
            anew.add(serial)
            serial = next_serial(serial)
    return next((each for each in words if each["t_s"] > named_s + MOST_AHEAD_S and each["serial"] in anew), None)


def _key(row: dict) -> tuple:
    return tuple(row[name] for name in _ALARM)


def _by_stake(rows: pa.Table) -> dict[str, list[dict]]:
    found: dict[str, list[dict]] = {}
    for row in rows.sort_by("t_s").to_pylist():
        found.setdefault(row["stake"], []).append(row)
    return found
