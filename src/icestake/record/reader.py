"""Reads the tables of one run from one or several folders, finished or in progress. Needs no truth."""

import hashlib
import io
import math
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from icestake.errors import UserError
from icestake.record.causes import CAUSES
from icestake.record.estimates import Estimates
from icestake.record.inherited import inherited_parts
from icestake.record.journal import journals, replay
from icestake.record.office_parts import LATER_COLUMNS, LIST_FILE
from icestake.record.pulse import Pulse
from icestake.record.tables import DEFAULTS, ELLIPSE, SCHEMAS
from icestake.record.writer import PART_NAME
from icestake.stake.ports import DAY_S, DataSheet
from icestake.storage import parquet
from icestake.world.run_folder import RUN_FILE, load_run_scenario

BATCH_ROWS = 400_000
THREADS = 4


@dataclass(frozen=True, eq=False)
class _Part:
    """A Parquet file. An import replaces an office's, so the content of those is held."""

    path: Path
    content: bytes | None = None

    @classmethod
    def held(cls, path: Path) -> "_Part":
        with suppress(OSError):  # whoever needs its rows is told why
            return cls(path, path.read_bytes())
        return cls(path)


@dataclass(frozen=True)
class _Chunk:
    """A row group of a Parquet part, or the rows of a journal."""

    first_s: float
    last_s: float
    rows: int
    source: _Part | pa.Table
    group: int = 0
    has_sleeps: bool = True  # it has the column `next_s`

    def mark(self, digests: dict[_Part, bytes]) -> bytes:
        if isinstance(self.source, _Part):
            return b"%s %d" % (digests[self.source], self.group)
        return hashlib.sha256(b"".join(batch.serialize() for batch in self.source.to_batches())).digest()


class Record:
    """The tables as they were when this was made, for an office `at_one_moment`. A part in two folders is read once.

    Stakes are numbered by their place in `names`, which starts as `ids` and grows as others are met.
    Slack needs the speed bound of the stakes' `sheet`, which is by default that of the run's own scenario.
    """

    def __init__(
        self, runs: Path | str | Iterable[Path | str], ids: Iterable[str] = (), sheet: DataSheet | None = None
    ) -> None:
        self._sheet = sheet
        self.runs = [Path(runs)] if isinstance(runs, Path | str) else [Path(run) for run in runs]
        self.names = list(ids)
        self._known = pa.array(self.names, pa.string())
        self._sources: dict[str, dict[object, _Part | pa.Table]] = {
            table: {} for table in (*SCHEMAS, "sweeps", "news", "batteries")
        }
        self._parts: dict[str, dict[object, list[_Chunk]]] = {}
        self._chunks: dict[str, list[_Chunk]] = {}
        self._digests: dict[_Part, bytes] = {}
        for run in self.runs:
            if not any((run / name).exists() for name in (*SCHEMAS, "run.json")):
                raise UserError(f"{run} is not a run folder: it has no run.json and no estimates/")
            # Journals come first: one that vanishes meanwhile has become parts by the time those are listed.
            for path in journals(run):
                with suppress(FileNotFoundError):
                    for table, rows in replay(path).items():
                        _keep_fullest(self._sources[table], path.stem, rows.to_table(table))
        offices = [run for run in self.runs if (run / LIST_FILE).exists()]
        for table, sources in self._sources.items():
            for run in self.runs:
                for path in sorted((run / table).glob("[!.]*.parquet"), key=lambda path: path.name):
                    part = _Part.held(path) if run in offices else _Part(path)
                    if PART_NAME.fullmatch(path.stem):
                        _keep_fullest(sources, path.stem, part)
                    else:  # an office or another program may use one name in every folder
                        sources.setdefault((path.stem, _digest(part) if len(self.runs) > 1 else b""), part)

    def add_inherited(self) -> None:
        """From now on the estimates include the few that successors have of lost machines."""
        if parts := {("inherited", path.name): _Part(path) for run in self.runs for path in inherited_parts(run)}:
            self._sources["estimates"].update(parts.items())
            self._parts.pop("estimates", None)
            self._chunks.pop("estimates", None)

    def office_rows(self, table: str, stem: str, schema: pa.Schema) -> Iterator[pa.Table]:
        """The parts whose names begin so, with columns that only an office has."""
        for part in self._sources[table].values():
            if isinstance(part, _Part) and part.path.match(f"{stem}*[0-9].parquet"):
                with parquet.reading(part.path, part.content) as file:
                    yield parquet.read_all(file, schema, LATER_COLUMNS)

    @property
    def last_t_s(self) -> float | None:
        """When the newest estimate was published."""
        return self.newest_s("estimates")

    def longest_sleep_s(self, since_s: float, until_s: float, pulse: Pulse) -> float:
        """From any row to its `next_s`, unless a sim put that off. Rows outside those times may be left out."""

        def longest_s(chunk: _Chunk) -> float:
            times = _load("estimates", chunk, names := ["t_s", "age_s", "next_s"])
            t_s, age_s, next_s = (times[name].to_numpy() for name in names)
            return np.fmax.reduce((next_s - t_s)[~pulse.are_put_off(t_s, age_s, next_s)], initial=0.0)

        chunks = self._chunks_in("estimates", since_s, until_s)
        with ThreadPoolExecutor(THREADS) as pool:
            sleeps_s = pool.map(longest_s, [chunk for chunk in chunks if chunk.has_sleeps])
            return float(np.fmax.reduce([0.0, *sleeps_s]))

    def newest_s(self, table: str) -> float | None:
        return max((chunk.last_s for chunk in self._chunks_of(table)), default=None)

    def table(self, table: str) -> pa.Table:
        """A whole table, in no particular order. A replacement records again what a lost folder had acknowledged."""
        rows = pa.concat_tables([SCHEMAS[table].empty_table(), *self.batches(table)])
        if table == "acks" and len(self.runs) > 1:
            return rows.group_by(rows.column_names, use_threads=False).aggregate([])
        return rows

    def batches(self, table: str, since_s: float = -math.inf, until_s: float = math.inf) -> Iterator[pa.Table]:
        """A table in pieces of bounded size, in no particular order. Rows outside those times may be left out."""
        return (rows for rows, _ in _batches(table, self._chunks_in(table, since_s, until_s)))

    def marks(self, table: str) -> list[tuple[float, bytes]]:
        """The first time of each row group, rising, and a mark that changes with any byte, even by damage."""
        chunks = self._chunks_of(table)
        paths = list({chunk.source for chunk in chunks if isinstance(chunk.source, _Part)} - self._digests.keys())
        with ThreadPoolExecutor(THREADS) as pool:
            self._digests.update(zip(paths, pool.map(_digest, paths), strict=True))
        return [(chunk.first_s, chunk.mark(self._digests)) for chunk in chunks]

    def marked_batches(self, table: str, marks: Container[bytes]) -> Iterator[pa.Table]:
        marked = zip(self._chunks_of(table), self.marks(table), strict=True)
        return (rows for rows, _ in _batches(table, [chunk for chunk, (_, mark) in marked if mark in marks]))

    def count(self, table: str) -> int:
        return sum(chunk.rows for chunk in self._chunks_of(table))

    def last_rows(self, since_s: float, until_s: float) -> Estimates:
        """Each stake's newest estimate from one time to the other, as published. Few row groups are read whole."""
        newest_s, found = np.empty(0), [SCHEMAS["estimates"].empty_table()]
        for chunk in reversed(self._chunks_in("estimates", since_s, until_s)):
            keys = _load("estimates", chunk, ["t_s", "stake"])
            stakes, t_s = self.places(keys["stake"]), keys["t_s"].to_numpy()
            newest_s = np.append(newest_s, np.full(len(self.names) - len(newest_s), since_s))
            np.maximum.at(newest_s, stakes[t_s <= until_s], t_s[t_s <= until_s])
            if (is_newest := t_s == newest_s[stakes]).any():
                found.append(_load("estimates", chunk).filter(is_newest))
        rows = self._to_estimates(pa.concat_tables(found[::-1]))
        return rows.take(np.lexsort((rows.epoch, rows.t_s))).newest()

    def rows_by_writer(self, table: str) -> dict[str, dict[int, int]]:
        """The rows of each writer's parts, by their numbers."""
        rows: dict[str, dict[int, int]] = defaultdict(dict)
        for name, chunks in self._parts_of(table).items():
            if isinstance(name, str) and PART_NAME.fullmatch(name):
                writer, _, number = name.rpartition("-")
                rows[writer][int(number)] = sum(chunk.rows for chunk in chunks)
        return rows

    def extent(self, table: str, part: str) -> tuple[int, float] | None:
        """How many rows a part has, and the time of the newest. None if it is not here."""
        if (chunks := self._parts_of(table).get(part)) is None:
            return None
        newest_s = max((chunk.last_s for chunk in chunks if chunk.rows), default=-math.inf)
        return sum(chunk.rows for chunk in chunks), newest_s

    def snapshot(self, t_s: float) -> Estimates:
        """The newest estimate of each stake that has published by `t_s`, carried forward to then."""
        return next(self.snapshots([t_s]))

    def snapshots(self, times_s: Sequence[float] | np.ndarray, since_s: float = -math.inf) -> Iterator[Estimates]:
        """`snapshot` at each of these rising times, in one pass, of the estimates published from `since_s` on."""
        newest = Estimates.empty(self.names)
        for window, rows, done in self.windows(times_s, since_s):
            newest = Estimates.concatenate([newest, rows]).newest()
            if done:
                yield newest.carried(times_s[window])

    def windows(
        self, ends_s: Sequence[float] | np.ndarray, since_s: float = -math.inf
    ) -> Iterator[tuple[int, Estimates, bool]]:
        """Every estimate as published, in time order and in pieces of bounded size.

        Window k holds the times above `ends_s[k - 1]` up to `ends_s[k]`. Yields k, some of its rows, and whether they
        are its last.
        """
        if not len(ends_s):
            return
        window = 0
        for rows, complete_s in self._in_order(ends_s[-1], since_s):
            start = 0
            while window < len(ends_s) and ends_s[window] < complete_s:
                stop = int(np.searchsorted(rows.t_s, ends_s[window], side="right"))
                yield window, rows.take(np.arange(start, stop)), True
                window, start = window + 1, stop
            if window < len(ends_s) and start < len(rows):
                yield window, rows.take(np.arange(start, len(rows))), False

    def places(self, ids: pa.ChunkedArray) -> np.ndarray:
        """The place in `names` of each id."""
        found = pc.index_in(ids, value_set=self._known)
        if found.null_count:
            self.names += sorted(pc.unique(ids.filter(found.is_null())).to_pylist())
            self._known = pa.array(self.names, pa.string())
            found = pc.index_in(ids, value_set=self._known)
        return found.to_numpy().astype(np.int64)

    def _in_order(self, until_s: float, since_s: float) -> Iterator[tuple[Estimates, float]]:
        """Estimates in time order, each piece with the time below which no more will come."""
        waiting: list[Estimates] = []  # each in time order, with `done` of its rows passed on
        done: list[int] = []
        for table, complete_s in _batches("estimates", self._chunks_in("estimates", since_s, until_s)):
            is_whole = since_s == -math.inf
            batch = self._to_estimates(table if is_whole else table.filter(pc.greater_equal(table["t_s"], since_s)))
            waiting.append(batch.take(np.lexsort((batch.epoch, batch.t_s))))
            done.append(0)
            stops = [int(np.searchsorted(rows.t_s, complete_s)) for rows in waiting]
            spans = list(zip(waiting, done, stops, strict=True))
            ready = Estimates.concatenate([rows.take(np.arange(start, stop)) for rows, start, stop in spans])
            waiting = [rows for rows, _, stop in spans if stop < len(rows)]
            done = [stop for rows, _, stop in spans if stop < len(rows)]
            yield ready.take(np.argsort(ready.t_s, kind="stable")), complete_s
        yield Estimates.empty(self.names), math.inf

    def _chunks_in(self, table: str, since_s: float, until_s: float) -> list[_Chunk]:
        return [chunk for chunk in self._chunks_of(table) if chunk.first_s <= until_s and chunk.last_s >= since_s]

    def _parts_of(self, table: str) -> dict[object, list[_Chunk]]:
        if table not in self._parts:
            self._parts[table] = {name: list(_list_chunks(source)) for name, source in self._sources[table].items()}
        return self._parts[table]

    def _chunks_of(self, table: str) -> list[_Chunk]:
        if table not in self._chunks:
            chunks = [chunk for part in self._parts_of(table).values() for chunk in part]
            self._chunks[table] = sorted((chunk for chunk in chunks if chunk.rows), key=lambda chunk: chunk.first_s)
        return self._chunks[table]

    def _to_estimates(self, table: pa.Table) -> Estimates:
        region = table["region"].combine_chunks()
        flat = region.flatten()
        if not self._sheet and (self.runs[0] / RUN_FILE).exists():
            self._sheet = load_run_scenario(self.runs[0]).sheet
        return Estimates(
            self.names,
            bound_m_per_s=self._sheet.terrain.max_speed_m_per_day / DAY_S if self._sheet else math.inf,
            stake=self.places(table["stake"]),
            lobes=region.value_lengths().fill_null(0).to_numpy().astype(np.int64),
            ellipses=np.column_stack([flat.field(part.name).to_numpy(zero_copy_only=False) for part in ELLIPSE]),
            cause=pc.index_in(table["cause"], pa.array(list(CAUSES))).fill_null(0).to_numpy().astype(np.int8),
            **{name: table[name].to_numpy() for name in table.column_names if name not in ("stake", "region", "cause")},
        )


def _batches(table: str, chunks: list[_Chunk]) -> Iterator[tuple[pa.Table, float]]:
    """Row groups by their first time, gathered into batches, each with the first time of the next."""
    groups = defaultdict(list)
    total = 0
    for chunk in chunks:
        groups[total // BATCH_ROWS].append(chunk)
        total += chunk.rows
    batches = list(groups.values())
    with ThreadPoolExecutor(THREADS) as pool:
        load = partial(pool.map, partial(_load, table))
        ahead = load(batches[0] if batches else [])
        for following in [*batches[1:], []][: len(batches)]:
            loaded, ahead = list(ahead), load(following)
            yield pa.concat_tables(loaded), following[0].first_s if following else math.inf


def _span(rows: pa.Table) -> tuple[float, float]:
    if "t_s" not in rows.column_names:
        return 0.0, 0.0
    span = pc.min_max(rows["t_s"])
    return span["min"].as_py(), span["max"].as_py()


def _digest(part: _Part) -> bytes:
    try:
        with part.path.open("rb") if part.content is None else io.BytesIO(part.content) as file:
            return hashlib.file_digest(file, "sha256").digest()
    except OSError as error:
        raise UserError(f"{part.path} cannot be read: {error.strerror}") from error


def _keep_fullest(sources: dict[object, _Part | pa.Table], name: object, source: _Part | pa.Table) -> None:
    """A copy of a running folder holds only the start of its newest parts."""
    if (held := sources.setdefault(name, source)) is not source:
        sources[name] = max(source, held, key=lambda copy: sum(chunk.rows for chunk in _list_chunks(copy)))


def _list_chunks(source: _Part | pa.Table) -> Iterator[_Chunk]:
    if not isinstance(source, _Part):
        yield _Chunk(*_span(source), source.num_rows, source)
        return
    with parquet.reading(source.path, source.content) as file:
        for group in range(file.num_row_groups):
            about = file.metadata.row_group(group)
            first = about.column(0)
            if first.path_in_schema == "t_s" and first.is_stats_set and first.statistics.has_min_max:
                span = first.statistics.min, first.statistics.max
            else:
                span = _span(file.read_row_group(group, columns=["t_s"]))
            yield _Chunk(*span, about.num_rows, source, group, "next_s" in file.schema_arrow.names)


def _load(table: str, chunk: _Chunk, columns: list[str] | None = None) -> pa.Table:
    if not isinstance(chunk.source, _Part):
        return chunk.source
    with parquet.reading(chunk.source.path, chunk.source.content) as file:
        if columns:
            schema = pa.schema(map(SCHEMAS[table].field, columns))
            return file.read_row_group(chunk.group, columns, use_threads=False).select(columns).cast(schema)
        return parquet.read_group(file, chunk.group, SCHEMAS[table], DEFAULTS)
