"""What the stakes' disks hold, as one table, for any engine, any number of machines, finished or not.

Every copy counts, in any order: dumps, SQLite files, the sound rows of damaged ones, and the hosts' logs. A log stands
in for a disk only as far as that disk's own machine lacks the log, so it cannot hide what a stake has lost.
"""

import itertools
import multiprocessing
import os
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, Protocol

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from icestake.cores import forked_map
from icestake.errors import UserError, noted_in
from icestake.stake.ledger.disk import DERIVED_ID
from icestake.stake.ports import Reading, address
from icestake.storage import parquet
from icestake.storage.ack_log import entry_bytes
from icestake.storage.copies import MIRRORED, Copies, disk_folder, find_copies
from icestake.storage.fetched_disk import offers_among
from icestake.storage.lives import LoggedLife
from icestake.storage.logs import Recorded, RecordedSpans, read_logs
from icestake.storage.reading_ids import stems, with_range
from icestake.storage.releases import Name
from icestake.storage.salvage import named_owner, salvage
from icestake.storage.sqlite import sound_entries

__all__ = ["HELD", "MIRRORED", "Holdings", "disk_folder", "dump_disks", "held_table", "not_in", "read_holdings"]

DUMP_KEY, DUMP_VERSION = b"icestake_disks", 1
_READING = pa.struct(
    [
        *((name, pa.int64()) for name in ("a", "b")),
        *((name, pa.float64()) for name in ("t_s", "range_m")),
        ("key", pa.string()),
        ("count", pa.int64()),
        *((name, pa.float64()) for name in ("lead_s", "lag_s")),
    ]
)
_SINGLE = {"count": 1, "lead_s": 0.0, "lag_s": 0.0}  # for a dump that has no such fields
# A row for each disk, empty ones too. `problem` says why a disk could not be read whole.
# `offers` are the keys of the submissions that its stake was still offering.
_DUMP = pa.schema(
    [
        ("owner", pa.int64()),
        ("readings", pa.list_(_READING)),
        ("problem", pa.string()),
        ("offers", pa.list_(pa.string())),
    ],
    metadata={DUMP_KEY: str(DUMP_VERSION)},
)
_SAME = ["reading", "low", "high", "range_m"]
_DISKS_PER_BATCH, _ROWS_PER_BATCH = 500, 10_000
_GROUP_READINGS = 200_000  # in one row group of a dump, which is written and read whole
_MAX_READERS = 8
_PART_BYTES = 16 << 20  # of all the copies of the disks that are united at a time

Owner = int | None  # a stake's address, unless its file's name does not give it


# A row for each reading that a stake holds. The times are by a's clock.
HELD = pa.schema(
    [
        *((name, pa.string()) for name in ("stake", "reading", "a", "b")),
        *((name, pa.float64()) for name in ("t_s", "range_m")),
        ("count", pa.int64()),
        *((name, pa.float64()) for name in ("first_s", "last_s")),
    ]
)


class Contents(Protocol):
    """What a disk holds, if it is not in a file."""

    @property
    def owner(self) -> int: ...

    def __iter__(self) -> Iterator[Reading]: ...


class Holdings(NamedTuple):
    table: pa.Table  # `HELD`, ordered by stake, then time
    stakes: list[str]  # those whose disk was read whole, even if it is empty, or has a backup
    problems: list[str]  # one line for each file or folder that should be there and could not be read whole
    set_aside: list[Path]  # damaged or replaced files, whose sound rows count too
    from_backup: list[str]  # those of `stakes` for which a backup stands in, in whole or in part
    only_logged: pa.Table  # `HELD`: acknowledged readings that are in a host's log, and in no row of `table`
    strangers: pa.Table  # `HELD`: what is on the disks of stakes that were not asked for, by their addresses
    found: list[Copies]  # in each folder
    lives: dict[Name, LoggedLife]  # of which some log was found
    logged: pa.Table = HELD.empty_table()  # every reading that is in a host's log


def dump_disks(run: Path, name: str, disks: Iterable[Contents | Path]) -> None:
    """Writes the final contents of some disks into the run, beside any earlier dump of this worker or machine."""
    folder = disk_folder(run)
    paths = (
        folder / (f"{name}.{number}.parquet" if number > 1 else f"{name}.parquet") for number in itertools.count(1)
    )
    with parquet.writing(next(path for path in paths if not path.exists()), _DUMP) as writer:
        group, readings = [], 0
        for disk in disks:
            group.append(_disk_rows([disk]))
            readings += len(group[-1]["readings"].combine_chunks().values)
            if readings >= _GROUP_READINGS:
                writer.write_table(pa.concat_tables(group))
                group, readings = [], 0
        if group:
            writer.write_table(pa.concat_tables(group))


def read_dump(path: Path, problems: list[str]) -> tuple[list[Reading], list[Reading]]:
    """Its disks' readings, and the submissions that they were still offering. Damage costs only its own row groups."""
    readings: dict[Reading, None] = {}
    offers: dict[Reading, None] = {}
    with parquet.reading(path) as file:
        groups = file.num_row_groups
    for group in range(groups):
        with noted_in(problems):
            for disk in (row for disks in _dump_groups(path, [group]) for row in disks.to_pylist()):
                for each in disk["readings"]:
                    (offers if each["key"] in (disk["offers"] or ()) else readings)[Reading(**each)] = None
                if disk["problem"]:
                    problems.append(f"{path} was made of a disk that could not be read whole ({disk['problem']})")
    return list(readings), list(offers)


def read_holdings(
    runs: Sequence[Path],
    ids: Sequence[str],
    damage: list[str] | None = None,
    acks: pa.Table | None = None,
    spans: RecordedSpans = dict,
) -> Holdings:
    """Unites every copy of the disks of the stakes `ids`. A damaged dump is refused, or else named in `damage`.

    Damage to a log is no problem if the record's `acks` show what it held, or were made from those `spans` of it.
    """
    names, problems = {address(stake_id): stake_id for stake_id in ids}, list[str]()
    found = [find_copies(run, damage) for run in dict.fromkeys(runs)]
    backups, logged, lives = _from_logs(found, names, problems, acks, spans)  # first: live disks must be newer
    own = [_own_disks(each, _read_dumps(each.dumps, damage), each.files, each.set_aside, problems) for each in found]
    backups = pa.concat_tables([_read_dumps([path for each in found for path in each.backups], damage), backups])
    holdings = _holdings(own, backups, names, problems, found)
    logged = _united(logged, names)[0]
    return holdings._replace(only_logged=not_in(logged, holdings.table), lives=lives, logged=logged)


def holdings_in_parts(runs: Sequence[Path], ids: Sequence[str], workers: int = 1) -> Iterator[Holdings]:
    """What `read_holdings` gives, but for the logs' own readings and lives, of a few stakes at a time.

    Each part has all the problems so far. Up to `workers` forked processes read them.
    """
    names, problems = {address(stake_id): stake_id for stake_id in ids}, list[str]()
    found = [find_copies(run, None) for run in dict.fromkeys(runs)]
    backups = _from_logs(found, {}, problems, None, dict)[0]
    backups = pa.concat_tables([_read_dumps([path for each in found for path in each.backups], None), backups])
    folders, sizes = [_Folder(each) for each in found], Counter[Owner]()
    for its_sizes in (*(folder.sizes for folder in folders), _sizes(backups)):
        sizes.update(its_sizes)

    def read(owners: set[Owner]) -> Holdings:
        its_problems: list[str] = []
        own = [folder.disks_of(owners, its_problems) for folder in folders]
        return _holdings(own, _owned(backups, owners), names, its_problems, found)._replace(found=[])

    lots = list(_lots(sizes))
    for part in forked_map(read, lots, min(workers, len(lots), _MAX_READERS)):
        problems = list(dict.fromkeys(problems + part.problems))
        yield part._replace(problems=problems, found=found)


def _holdings(
    of_folders: list[pa.Table], backups: pa.Table, names: dict[int, str], problems: list[str], found: list[Copies]
) -> Holdings:
    own = pa.concat_tables([_DUMP.empty_table(), *of_folders])
    is_whole = set(own.filter(own["problem"].is_null())["owner"].to_pylist())
    known = pa.array(names, pa.int64())
    disks = pa.concat_tables([own, backups])
    table, copy = _united(disks.filter(pc.is_in(disks["owner"], known)), names)
    is_backup = copy >= pc.sum(pc.is_in(own["owner"], known), min_count=0).as_py()
    added = set(pc.unique(table["stake"].filter(is_backup)).to_pylist())
    added |= {names[owner] for owner in backups["owner"].to_pylist() if owner in names and owner not in is_whole}
    others = own.filter(pc.invert(pc.is_in(own["owner"], known)))
    return Holdings(
        table,
        [name for owner, name in names.items() if owner in is_whole or name in added],
        list(dict.fromkeys(problems)),
        [path for each in found for path in each.set_aside],
        [name for name in names.values() if name in added],
        HELD.empty_table(),
        _united(others, names | {owner: f"{owner:012x}" for owner in others["owner"].to_pylist()})[0],
        found,
        {},
    )


class _Folder:
    """Where a folder has each stake's disk, and about how many bytes those copies take."""

    def __init__(self, found: Copies) -> None:
        self.sizes, self._found = Counter[Owner](), found
        self._owners = {path: named_owner(path) for path in (*found.files, *found.set_aside)}
        self._groups: list[tuple[Path, int, set[Owner]]] = []
        for path in found.dumps:
            for group, sizes in enumerate(map(_sizes, _dump_groups(path))):
                self._groups.append((path, group, set(sizes)))
                self.sizes.update(sizes)
        for path, owner in self._owners.items():
            self.sizes[owner] += _size(path)

    def disks_of(self, owners: set[Owner], problems: list[str]) -> pa.Table:
        def owned(paths: list[Path]) -> list[Path]:
            return [path for path in paths if self._owners[path] in owners]

        groups = (_dump_groups(path, [group]) for path, group, held in self._groups if held & owners)
        dumps = pa.concat_tables([_DUMP.empty_table(), *(_owned(disks, owners) for each in groups for disks in each)])
        return _own_disks(self._found, dumps, owned(self._found.files), owned(self._found.set_aside), problems)


def _sizes(disks: pa.Table) -> dict[Owner, int]:
    return dict.fromkeys(disks["owner"].to_pylist(), disks.nbytes // max(len(disks), 1))


def _owned(disks: pa.Table, owners: set[Owner]) -> pa.Table:
    return disks.filter(pc.is_in(disks["owner"], pa.array(list(owners), pa.int64())))


def _lots(sizes: Mapping[Owner, int]) -> Iterator[set[Owner]]:
    """At least one."""
    lot, total = set[Owner](), 0
    for owner, size in sizes.items():
        if total >= _PART_BYTES:
            yield lot
            lot, total = set(), 0
        lot.add(owner)
        total += size
    yield lot


def _size(path: Path) -> int:
    with suppress(OSError):  # reading it will say why
        return path.stat().st_size
    return 0


def not_in(rows: pa.Table, others: pa.Table) -> pa.Table:
    """The rows whose reading, by its id, link and value, is in no row of the others."""
    if not len(rows):
        return rows
    same = _sameness(rows).append_column("row", pa.array(np.arange(len(rows))))
    return rows.take(np.sort(same.join(_sameness(others), _SAME, join_type="left anti")["row"].to_numpy()))


def held_table(held: Sequence[tuple[str, Sequence[Sequence[object]]]], ids: Mapping[int, str]) -> pa.Table:
    """`HELD` from pairs of a stake's id and its readings, which may be plain tuples. `ids` is by address."""
    per_disk = pa.array([readings for _, readings in held], pa.list_(_READING))
    return _as_text(per_disk, pa.array([stake for stake, _ in held], pa.string()), ids, np.arange(len(held)))[0]


def _batches(disks: Sequence[Contents | Path]) -> list[Sequence[Contents | Path]]:
    return [disks[start : start + _DISKS_PER_BATCH] for start in range(0, len(disks), _DISKS_PER_BATCH)]


def _own_disks(found: Copies, dumps: pa.Table, files: list[Path], aside: list[Path], problems: list[str]) -> pa.Table:
    """What is wrong with a file, or with its dump, is no problem if the other of the two is whole."""
    disks = pa.concat_tables([dumps, *_read_files(files)])
    owners = disks["owner"].filter(disks["problem"].is_null()).combine_chunks()
    problems += disks["problem"].filter(pc.invert(pc.is_in(disks["owner"], owners))).to_pylist()
    if not (found.is_finished or (found.is_saved and found.files)):
        problems += [f"{folder}, which holds the disks of {found.run}, is not there" for folder in found.missing]
    return pa.concat_tables([disks, *_read_files(aside)])


def _from_logs(
    found: Sequence[Copies], names: Mapping[int, str], problems: list[str], acks: pa.Table | None, spans: RecordedSpans
) -> tuple[pa.Table, pa.Table, dict[Name, LoggedLife]]:
    """As dumps: the entries that stand in for disks, and the others, by who acknowledged them. Also the logs' lives."""
    homes: dict[int, set[Path]] = {}
    host_of: dict[int, int] = {}
    for each in found:
        if each.has_disks:
            homes.setdefault(each.host, set()).update(each.logs)
            host_of |= dict.fromkeys(map(address, each.stakes), each.host)
    backups: dict[int, dict[Reading, None]] = {}
    others: dict[int, dict[Reading, None]] = {}
    lives: dict[Name, LoggedLife] = {}

    def recorded(host: int) -> Iterator[Recorded]:
        return (row for row in _recorded(acks) if host_of.get(row.stake) == host)

    files = (log for each in found for log in each.logs)
    for host, is_home, (_, stake, reading) in read_logs(files, homes, problems, recorded, spans, lives):
        for end in (reading.a, reading.b):
            if end not in host_of or (host_of[end] == host and not is_home):
                backups.setdefault(end, {})[reading] = None
        if stake in names:
            others.setdefault(stake, {})[reading] = None
    return _as_dump(backups), _as_dump(others), lives


def _recorded(acks: pa.Table | None) -> Iterator[Recorded]:
    for row in (row for batch in (acks.to_batches(_ROWS_PER_BATCH) if acks else ()) for row in batch.to_pylist()):
        key = "" if DERIVED_ID.fullmatch(row["reading"]) else row["reading"]
        is_normal_point = row["count"] > 1 or row["first_s"] < row["last_s"]
        yield Recorded(row["t_s"], address(row["stake"]), row["range_m"], entry_bytes(key, is_normal_point))


def _as_dump(held: Mapping[int, Iterable[Reading]]) -> pa.Table:
    """A submitted reading may have been logged with several times, and counts once."""
    once = [list({_meant(each): each for each in readings}.values()) for readings in held.values()]
    return pa.table([list(held), once, *[[None] * len(held)] * 2], schema=_DUMP)


def _meant(reading: Reading) -> object:
    return (reading.key, frozenset(reading[:2]), reading.range_m) if reading.key else reading


def _united(disks: pa.Table, names: Mapping[int, str]) -> tuple[pa.Table, np.ndarray]:
    """`HELD`, and the place among `disks` of the copy that gave each row.

    A stake holds a reading as often as the copy that holds it most often, so that one held twice still shows.
    """
    place = pc.index_in(disks["owner"], pa.array(names, pa.int64())).to_numpy()
    stakes = pa.array(names.values(), pa.string()).take(place)
    rows, copy = _as_text(disks["readings"].combine_chunks(), stakes, names, place)
    if len(np.unique(place)) == len(place) or not len(rows):
        return rows, copy
    keys = ["stake", *_SAME]
    numbered = _sameness(rows).append_column("stake", rows["stake"]).append_column("copy", pa.array(copy))
    numbered = numbered.append_column("row", pa.array(np.arange(len(rows))))
    copies = numbered.group_by([*keys, "copy"], use_threads=False).aggregate([("row", "list"), ("row", "count")])
    copies = copies.sort_by([("row_count", "descending"), ("copy", "ascending")])
    copies = copies.append_column("rank", pa.array(np.arange(len(copies))))
    best = copies.group_by(keys).aggregate([("rank", "min")])["rank_min"]
    kept = np.sort(pc.list_flatten(copies["row_list"].take(best)).to_numpy())
    return rows.take(kept), copy[kept]


def _sameness(rows: pa.Table) -> pa.Table:
    is_rising = pc.less_equal(rows["a"], rows["b"])
    ends = [pc.if_else(is_rising, rows[first], rows[second]) for first, second in ("ab", "ba")]
    return pa.table([stems(rows["reading"]), *ends, pc.add(rows["range_m"], 0.0)], _SAME)  # minus zero is zero


def _disk_rows(disks: Sequence[Contents | Path]) -> pa.Table:
    rows: list[tuple[int | None, list[Reading], str | None, list[str]]] = []
    for disk in disks:
        if not isinstance(disk, Path):
            rows.append((disk.owner, list(disk), None, []))
        elif os.path.lexists(disk):
            owner, (readings, problem), offers = named_owner(disk), salvage(disk), set[Reading]()
            if owner is not None and not problem and any(each.key for each in readings):
                offers = offers_among(sound_entries(disk, owner), owner)
            rows.append((owner, readings, problem, sorted(each.key for each in offers)))
    return pa.table([[row[column] for row in rows] for column in range(len(_DUMP))], schema=_DUMP)


def _read_dumps(paths: Sequence[Path], damage: list[str] | None) -> pa.Table:
    dumps = [_DUMP.empty_table()]
    for path in paths:
        with noted_in(damage):
            dumps += list(_dump_groups(path))
    return pa.concat_tables(dumps)


def _dump_groups(path: Path, only: Sequence[int] = ()) -> Iterator[pa.Table]:
    with parquet.reading(path) as file:
        version = int((file.schema_arrow.metadata or {}).get(DUMP_KEY, 0))
        if version != DUMP_VERSION:
            raise UserError(f"{path} has disk dump format {version}, but this icestake reads {DUMP_VERSION}")
        for group in only or range(file.num_row_groups):
            yield parquet.read_group(file, group, _DUMP, {**_SINGLE, "offers": None})


def _read_files(files: Sequence[Path]) -> list[pa.Table]:
    batches = _batches(files)
    readers = min(_MAX_READERS, os.cpu_count() or 1, len(batches) // 4)
    if readers < 2:
        return [_disk_rows(batch) for batch in batches]
    with ProcessPoolExecutor(readers, multiprocessing.get_context("spawn")) as pool:
        return list(pool.map(_disk_rows, batches))


def _as_text(
    per_disk: pa.ListArray, stakes: pa.Array, ids: Mapping[int, str], rank: np.ndarray
) -> tuple[pa.Table, np.ndarray]:
    """Flattens the disks in the order of `rank`, with ids for addresses, and gives each row's disk.

    The `reading` column is `reading_id`, a column at a time.
    """
    rows, disk = pc.list_flatten(per_disk), pc.list_parent_indices(per_disk)
    order = np.lexsort((rows.field("t_s").to_numpy(), rank[disk.to_numpy()]))
    rows, disk = rows.take(order), disk.take(order)
    ends = pc.unique(pa.chunked_array([rows.field("a"), rows.field("b")]))
    hexes = pa.array([f"{end:012x}" for end in ends.to_pylist()], pa.string())
    labels = pc.coalesce(pa.array(map(ids.get, ends.to_pylist()), pa.string()), hexes)
    a, b = (pc.index_in(rows.field(end), ends) for end in "ab")
    seconds = rows.field("t_s").cast(pa.int64()).cast(pa.string())
    stem = pc.binary_join_element_wise("r", hexes.take(a), hexes.take(b), seconds, "-")
    derived = with_range(stem, rows.field("range_m"))
    table = pa.table(
        {
            "stake": stakes.take(disk),
            "reading": pc.if_else(pc.equal(rows.field("key"), ""), derived, rows.field("key")),
            "a": labels.take(a),
            "b": labels.take(b),
            "t_s": rows.field("t_s"),
            "range_m": rows.field("range_m"),
            "count": rows.field("count"),
            "first_s": pc.subtract(rows.field("t_s"), rows.field("lead_s")),
            "last_s": pc.add(rows.field("t_s"), rows.field("lag_s")),
        },
        schema=HELD,
    )
    return table, disk.to_numpy()
