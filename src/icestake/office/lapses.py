"""Ends the alarms whose clears the office never got, as after a restore or a wiped disk. Standings leave them out."""

from collections.abc import Callable

import pyarrow as pa

_ALARM = ["stake", "about", "kind"]


def with_lapses(alarms: pa.Table, news: pa.Table, standings_after: Callable[[dict[str, float]], pa.Table]) -> pa.Table:
    """Adds a clear at the first whole standing after a standing alarm was raised, or last named.

    `standings_after` gives stakes' whole standings, from a time for each.
    """
    named = news.group_by(_ALARM, use_threads=False).aggregate([("t_s", "max")]).to_pylist()
    named_s = {_key(row): row["t_s_max"] for row in named}
    waiting: dict[str, list[tuple[float, dict]]] = {}
    for key, row in {_key(row): row for row in alarms.to_pylist()}.items():
        if row["raised"]:
            waiting.setdefault(row["stake"], []).append((max(named_s.get(key, row["t_s"]), row["t_s"]), row))
    clears = []
    standings = standings_after({stake: min(t_s for t_s, _ in each) for stake, each in waiting.items()})
    for standing in standings.sort_by("t_s").to_pylist():
        held, lapse = waiting[standing["stake"]], {name: standing[name] for name in ("t_s", "received_s")}
        clears += [alarm | lapse | {"raised": False} for t_s, alarm in held if t_s < lapse["t_s"]]
        held[:] = [each for each in held if each[0] >= lapse["t_s"]]
    both = pa.concat_tables([alarms, pa.Table.from_pylist(clears, alarms.schema)])
    return both.sort_by([(name, "ascending") for name in ("t_s", *_ALARM)])


def _key(row: dict) -> tuple:
    return tuple(row[name] for name in _ALARM)
