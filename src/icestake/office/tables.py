"""An office's tables. Each is a set, kept in a file for each day, so no order or repeat changes its rows."""

import math
from collections.abc import Iterable, Iterator
from itertools import compress, groupby
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from icestake.files import listed, make_folder
from icestake.office.earlier.accounts import Accounts
from icestake.office.earlier.renewed import renewed_estimates
from icestake.office.identity import sift_readings
from icestake.office.intake import RESTART, TABLES
from icestake.office.keys import digest, remember
from icestake.office.lapses import with_lapses
from icestake.office.sweeps import swept_estimates
from icestake.office.wholeness import are_whole, held_items
from icestake.record.hazards import hazard_counts
from icestake.record.office_parts import (
    ALARMS_PART,
    LATER_COLUMNS,
    Count,
    footer,
    read_counts,
    shortfalls,
    uncounted,
    write_list,
)
from icestake.stake.ledger.disk import DERIVED_ID
from icestake.stake.ports import DAY_S
from icestake.storage import parquet
from icestake.storage.reading_ids import as_recorded, stems

_READING, _MOMENT = ["reading", "range_m"], ["t_s", "stake"]
_KEYS = {"reported": [*_MOMENT, "about", "kind", "raised"], "acks": _READING, "collected": _READING}
_KEYS |= {"renewals": ["t_s", "entry"]} | {name: TABLES[name].names[:-1] for name in ("news", "sweeps", "conflicts")}
_IDENTIFIED = "reported", "acks", "collected"
_REPORT_DAYS = range(3)  # before a sweep's own, in which its standing may lie
_NEWS_DAYS = range(-1, 3)  # likewise for the news that an estimate rests on
_WORD = [*_MOMENT, "complete", "items", "received_s"]


class Tables:
    """For the holder of the folder's lock. A count that the folder does not meet is kept until it does."""

    def __init__(self, out: Path, known: Iterable[Count] = ()) -> None:
        self._out, self.counts = out, read_counts(out) | set(known) | hazard_counts(out)
        self.conflicts: list[dict] = []  # rows that were given, and differ from the reading that has their id
        self._days: set[int] = set()  # whose estimates must be judged again
        self._is_writing = False
        for part in uncounted(out, self.counts):  # after a kill, or from an earlier release
            with parquet.reading(out / part) as file:
                self._count(part, file.read(use_threads=False))
        if shortfalls(out, self.counts):
            self._mend()

    def add(self, name: str, rows: pa.Table, keeps_namesakes: bool = False) -> None:
        """`acks` is made of `collected`. In a run on hosts, a key can name two readings."""
        if not len(rows) or name == "acks":
            return
        if name == "collected":
            has_keys = not all(map(DERIVED_ID.fullmatch, rows["reading"].to_pylist()))  # any other id tells its day
            held = self._held(name, None if has_keys else _days_of(rows["t_s"]))
            rows = as_recorded(rows, held, rows) if keeps_namesakes else self._without_conflicts(rows, held)
            self._merge(name, rows)
            name, rows = "acks", _acks(rows)
        if name == "estimates":
            rows = _judged(rows, TABLES["news"].empty_table(), [])
        days = self._merge(name, rows)
        if name == "reported":
            self._write_alarms()
        if name in ("estimates", "sweeps", "renewals"):
            self._days |= {day + later for day in days for later in _REPORT_DAYS}
        elif name in ("reported", "acks", "news"):
            if name != "news":
                news = self._held("news")
                days = _days_of(news.filter(pc.is_in(news["of_s"], pc.floor(rows["t_s"]).combine_chunks()))["t_s"])
            self._days |= {day + later for day in days for later in _NEWS_DAYS}

    def add_orphans(self, acks: pa.Table) -> None:
        """Those whose rows of `collected` are lost. They still bar ground, and show that readings are missing."""
        acks = as_recorded(acks, held := self._held("acks", _days_of(acks["t_s"])), acks)
        self._merge("acks", acks.filter(pc.invert(pc.is_in(acks["reading"], held["reading"].combine_chunks()))))

    def close(self) -> None:
        """A bit may have come ahead of its standing, and a standing ahead of the readings that it names."""
        for day in sorted(self._days):
            reports, sweeps, renewals = (self._held(name, [day]) for name in ("estimates", "sweeps", "renewals"))
            if not (len(reports) or len(sweeps) or len(renewals)):
                continue
            news = self._held("news", [day - earlier for earlier in _NEWS_DAYS])
            is_held = held_items(news, *(self._held(name, _days_of(news["of_s"])) for name in ("reported", "acks")))
            if not (judged := _judged(reports, news, is_held))["complete"].equals(reports["complete"]):
                self._write(_part("estimates", day), judged)
            reports = self._held("estimates", [day - earlier for earlier in _REPORT_DAYS])
            if len(sweeps):
                self._write(f"estimates/swept{day:05d}.parquet", swept_estimates(sweeps, reports))
            if len(renewals):
                sent = reports.filter(reports["gateway"].is_valid())
                renewed = renewed_estimates(renewals, sent, _accounts(news, is_held))
                self._write(f"estimates/renewed{day:05d}.parquet", renewed)
        if self._days:
            self._write_alarms()
        write_list(self._out, self.counts)

    def _mend(self) -> None:
        """Makes anew what is made of other tables."""
        for rows in read_parts(self._out, "collected"):
            self._merge("acks", _acks(rows))
        self._write_alarms()

    def _without_conflicts(self, rows: pa.Table, held: pa.Table) -> pa.Table:
        is_named = pc.is_in(stems(held["reading"]), stems(rows["reading"]).combine_chunks())
        rows, conflicts = sift_readings(held.filter(is_named), rows)
        self._merge("conflicts", conflicts)
        self.conflicts += conflicts.to_pylist()
        return rows

    def _held(self, name: str, days: Iterable[int] | None = None) -> pa.Table:
        paths = part_paths(self._out, name) if days is None else [self._out / _part(name, day) for day in days]
        return pa.concat_tables([TABLES[name].empty_table(), *(read_part(one, name) for one in paths if one.exists())])

    def _merge(self, name: str, rows: pa.Table) -> list[int]:
        """Returns their days."""
        for day in (days := _days_of(rows["t_s"])):
            both = pa.concat_tables([self._held(name, [day]), rows.filter(_day_of(rows["t_s"]) == day)])
            self._write(_part(name, day), _distinct(both, _KEYS.get(name, _MOMENT)))
        return days

    def _write_alarms(self) -> None:
        parts = {f"reported/{path.name}": read_part(path, "reported") for path in part_paths(self._out, "reported")}
        if parts:
            rows = with_lapses(_alarms(pa.concat_tables(parts.values())), self._held("news"), self._standings_after)
            self._write(ALARMS_PART, rows, map(Count.of, parts, parts.values()))

    def _standings_after(self, since_s: dict[str, float]) -> pa.Table:
        """These stakes' whole standings, from a time for each."""
        found = [TABLES["estimates"].empty_table().select(_WORD)]
        for path in part_paths(self._out, "estimates"):
            end_s = (int(path.stem.removeprefix("day")) + 1) * DAY_S
            if stakes := [each for each, t_s in since_s.items() if t_s < end_s]:
                with parquet.reading(path) as file:
                    rows = parquet.read_all(file, found[0].schema, LATER_COLUMNS)
                found.append(rows.filter(pc.field("stake").isin(stakes) & pc.field("items").is_valid()))
        return pa.concat_tables(found).filter(pc.field("complete"))

    def _write(self, part: str, rows: pa.Table, follows: Iterable[Count] | None = None) -> None:
        """As one row group, so that a reader who listed the file before it was replaced still gets all its rows."""
        if not self._is_writing:
            write_list(self._out, self.counts, is_writing=True)
            self._is_writing = True
        make_folder((path := self._out / part).parent)
        with parquet.writing(path, rows.schema, write_statistics=["t_s"]) as writer:
            writer.write_table(rows, max(len(rows), 1))
            keys = _keys_of(part, rows)
            writer.add_key_value_metadata(footer(part, follows or self.counts) | (digest(keys) if keys else {}))
        self._count(part, rows if "/day" in part else rows.slice(0, 0))  # one that is made anew may shrink

    def _count(self, part: str, rows: pa.Table) -> None:
        self.counts -= {each for each in self.counts if each.part == part and each.is_met_by(rows)}
        count = Count.of(part, rows)
        if (keys := _keys_of(part, rows)) and (ever := len(remember(self._out, part, keys))) > len(rows):
            count = Count(part, ever, math.inf)  # the lost rows may be of any time
        self.counts.add(count)


def part_paths(office: Path, name: str, stem: str = "day") -> list[Path]:
    return listed(office / name, f"{stem}*[0-9].parquet")


def read_parts(office: Path, name: str, stem: str = "day") -> Iterator[pa.Table]:
    return (read_part(path, name) for path in part_paths(office, name, stem))


def read_part(path: Path, name: str) -> pa.Table:
    with parquet.reading(path) as file:
        return parquet.read_all(file, TABLES[name], LATER_COLUMNS)


def _keys_of(part: str, rows: pa.Table) -> pa.Table | None:
    """None for a part whose rows stakes soon renew, or that is made of others."""
    name = part.partition("/")[0]
    return rows.select(_KEYS[name]) if name in _IDENTIFIED else None


def _part(name: str, day: int) -> str:
    return f"{name}/day{day:05d}.parquet"


def _day_of(t_s: pa.ChunkedArray) -> np.ndarray:
    return np.floor(t_s.to_numpy() / DAY_S).clip(0).astype(int)


def _days_of(t_s: pa.ChunkedArray) -> list[int]:
    return np.unique(_day_of(t_s)).tolist()


def _acks(collected: pa.Table) -> pa.Table:
    columns = {"t_s": "last_s", "received_s": "collected_s"}
    return pa.table([collected[columns.get(name, name)] for name in TABLES["acks"].names], schema=TABLES["acks"])


def _judged(reports: pa.Table, news: pa.Table, is_held: list[bool]) -> pa.Table:
    """One that rests on news is `complete` if the office has that."""
    is_complete = np.array(reports["complete"].to_numpy(), bool)
    serials, items = (reports[name].fill_null(0).to_numpy() for name in ("serial", "items"))
    is_complete[items > 0] = are_whole(reports.filter(items > 0), news, is_held)
    if (is_serial := serials > 0).any():
        answers = _accounts(news, is_held).answer_for(reports["stake"], reports["t_s"].to_numpy(), serials)
        is_complete[is_serial] = answers[is_serial]
    return reports.set_column(reports.column_names.index("complete"), "complete", pa.array(is_complete))


def _accounts(news: pa.Table, is_held: list[bool]) -> Accounts:
    has_serial = news["serial"].is_valid()
    return Accounts(news.filter(has_serial), list(compress(is_held, has_serial.to_pylist())))


def _distinct(rows: pa.Table, key: list[str]) -> pa.Table:
    """Of rows with one key, the one that was received first. That time is the last column."""
    plain = [field.name for field in rows.schema if not pa.types.is_list(field.type)]
    rows = rows.sort_by([(name, "ascending") for name in (plain[-1], *plain[:-1])])
    numbered = rows.select(key).append_column("row", pa.array(np.arange(len(rows))))
    firsts = numbered.group_by(key, use_threads=False).aggregate([("row", "min")])["row_min"]
    return rows.take(firsts).sort_by([(name, "ascending") for name in dict.fromkeys(("t_s", *key))])


def _alarms(reported: pa.Table) -> pa.Table:
    """As in any record: a row for each change, and a restart clears the alarms that it does not raise again."""
    rows = []
    standing: dict[str, set[tuple[str, str]]] = {}
    for (_, stake), group in groupby(reported.to_pylist(), lambda row: (row["t_s"], row["stake"])):
        news = {(row["about"], row["kind"]): row for row in group}
        restart, held = news.pop((stake, RESTART), None), standing.setdefault(stake, set())
        if restart:
            news |= {(about, kind): restart | {"about": about, "kind": kind} for about, kind in held - news.keys()}
        for alarm, row in sorted(news.items()):
            rows.append(row)
            (held.add if row["raised"] else held.discard)(alarm)
    return pa.Table.from_pylist(rows, reported.schema)
