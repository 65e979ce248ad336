"""What the stakes' disks hold, as one table, for any engine, any number of machines, finished or not.

Under RUN/disks/ are the stakes' SQLite files, or a NAME.folder file saying where they are, and NAME.parquet dumps.
A dump stands for its folder's disks as they were at the end. Dumps under RUN/mirrored/, and the mirrors' logs, are
backups of other machines' disks. No copy of a disk need hold all that another does, so all are united.
"""

import itertools
import multiprocessing
import os
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple, Protocol

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from icestake.errors import UserError
from icestake.files import FINISHED_FILE, write_whole
from icestake.stake.ledger.disk import reading_id
from icestake.stake.ports import Reading, address
from icestake.storage import parquet
from icestake.storage.ack_log import Ack
from icestake.storage.copies import DISKS, POINTER, Found, find_files, logged, pointed_to, read_file
from icestake.storage.sqlite import owner_of

DUMP_VERSION = 1
MIRRORED = "mirrored"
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
# A row for each disk, empty ones too. `problem` says why a disk could not be read.
_DUMP = pa.schema(
    [("owner", pa.int64()), ("readings", pa.list_(_READING)), ("problem", pa.string())],
    metadata={"icestake_disks": str(DUMP_VERSION)},
)
_DISKS_PER_BATCH = 500
_MAX_READERS = 8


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
    stakes: list[str]  # those whose disk was read, even if it is empty
    problems: list[str]  # one line for each file or folder that could not be read whole
    from_backup: list[str]  # those of `stakes` for which a backup stands in


def disk_folder(run: Path, name: str = "host", data: Path | None = None) -> Path:
    """Creates the folder for a machine's SQLite files: `data` if given, else inside the run, which can find either.

    Wherever the run already has disks, they stay in use, under any name that they were given.
    """
    inside = run / DISKS
    inside.mkdir(parents=True, exist_ok=True)
    pointer = inside / f"{name}{POINTER}"
    if pointer.exists():
        known = pointed_to(pointer)
        places = [known, data.with_name(known.name)] if data else [known]
        data = next(filter(Path.is_dir, places), data)
    elif find_files(run).disks:
        data = None
    if data is None:
        pointer.unlink(missing_ok=True)
        return inside
    data.mkdir(parents=True, exist_ok=True)
    write_whole(pointer, os.fsencode(data.absolute()))
    return data


def dump_disks(run: Path, name: str, disks: Iterable[Contents | Path]) -> None:
    """Writes the final contents of some disks into the run. `name` is unique to the calling worker or machine.

    An earlier dump of that name stays, since the disks may have been lost since.
    """
    (run / DISKS).mkdir(parents=True, exist_ok=True)
    paths = (run / DISKS / f"{name}{f'.{number}' * (number > 1)}.parquet" for number in itertools.count(1))
    with parquet.writing(next(path for path in paths if not path.exists()), _DUMP) as writer:
        for batch in _batches(list(disks)):
            writer.write_table(_disk_rows(batch))


def read_holdings(
    runs: Sequence[Path], ids: Sequence[str], hosts: Sequence[int | None] = (), salvage: bool = False
) -> Holdings:
    """Unites every copy of the disks of the stakes `ids` in these run folders, which are those of `hosts`.

    A mirror's log adds what its host's own folder lacks. With `salvage`, so does all that has been on a disk and is
    on none now: the rest of the logs, and the sound rows of files that were set aside.
    """
    names = {address(stake_id): stake_id for stake_id in ids}
    folders = list(itertools.zip_longest(hosts, map(find_files, runs)))
    problems: list[str] = []
    own = [_DUMP.empty_table()]
    for run, (_, found) in zip(runs, folders, strict=True):
        own.append(_own_disks(run, found, problems, salvage))
    disks, backups = pa.concat_tables(own), _read_dumps([run / MIRRORED for run in runs])
    problems += disks["problem"].drop_null().to_pylist()
    sound = _owners(disks.filter(disks["problem"].is_null()))
    if strangers := _owners(disks) - names.keys():
        problems.append(f"{len(strangers):,} disks are of stakes that {runs[0]}'s table of stakes lacks")
    entries = logged(folders, salvage or bool(names.keys() - sound), problems)
    backups = pa.concat_tables([backups, _from_logs(entries, pa.concat_tables([disks, backups]), sound, salvage)])
    backed = _owners(backups) - sound
    return Holdings(
        _united(pa.concat_tables([disks, backups]), names),
        [name for owner, name in names.items() if owner in sound or owner in backed],
        problems,
        [name for owner, name in names.items() if owner in backed],
    )


def held_table(held: Sequence[tuple[str, Sequence[Sequence[object]]]], ids: Mapping[int, str]) -> pa.Table:
    """`HELD` from pairs of a stake's id and its readings, which may be plain tuples. `ids` is by address."""
    per_disk = pa.array([readings for _, readings in held], pa.list_(_READING))
    return _as_text(per_disk, pa.array([stake for stake, _ in held], pa.string()), ids)


def _batches(disks: Sequence[Contents | Path]) -> list[Sequence[Contents | Path]]:
    return [disks[start : start + _DISKS_PER_BATCH] for start in range(0, len(disks), _DISKS_PER_BATCH)]


def _disk_rows(disks: Sequence[Contents | Path]) -> pa.Table:
    rows: list[tuple[int, list[Reading], str | None]] = []
    for disk in disks:
        if not isinstance(disk, Path):
            rows.append((disk.owner, list(disk), None))
        elif disk.exists():
            rows.append(read_file(disk))
    return _table(rows)


def _table(rows: Sequence[tuple[int, list[Reading], str | None]]) -> pa.Table:
    return pa.table([[row[column] for row in rows] for column in range(len(_DUMP))], schema=_DUMP)


def _owners(disks: pa.Table) -> set[int]:
    return set(disks["owner"].to_pylist())


def _own_disks(run: Path, found: Found, problems: list[str], salvage: bool) -> pa.Table:
    """One folder's dumps, and the files for which it has no sound one. A fault that has passed is no problem."""
    dumps = _read_dumps([run])
    dumped = _owners(dumps.filter(dumps["problem"].is_null()))
    files = pa.concat_tables([dumps[:0], *_read_files([path for path in found.disks if owner_of(path) not in dumped])])
    is_mended = pc.is_in(dumps["owner"], pa.array(dumped | _owners(files), pa.int64()))
    dumps = dumps.set_column(2, "problem", pc.if_else(is_mended, None, dumps["problem"]))
    if not ((run / FINISHED_FILE).exists() and dumped):
        problems += found.problems
    return pa.concat_tables([dumps, files, *_read_files(found.damaged if salvage else [])])


def _from_logs(entries: Iterable[tuple[Ack, bool]], disks: pa.Table, sound: set[int], salvage: bool) -> pa.Table:
    """Each reading goes to those of its ends that have no disk, and to one anyway if it may be on none."""
    backups: defaultdict[int, dict[str, Reading]] = defaultdict(dict)
    held: set[str] | None = None
    for (_, stake, reading), is_lacking in entries:
        if salvage and held is None:
            names = pa.repeat("", len(disks))
            held = set(_as_text(disks["readings"].combine_chunks(), names, {})["reading"].to_pylist())
        name, ends = reading_id(reading), [end for end in reading[:2] if end not in sound]
        if is_lacking or (held is not None and not ends and name not in held):
            ends.append(stake or reading.a)
        for end in ends:
            backups[end][name] = reading
    return _table([(owner, list(readings.values()), None) for owner, readings in backups.items()])


def _united(disks: pa.Table, names: Mapping[int, str]) -> pa.Table:
    """What several copies of a disk hold counts once. What one copy holds twice stays twice."""
    place = pc.index_in(disks["owner"], pa.array(names, pa.int64()))
    disks = disks.filter(place.is_valid()).take(pc.array_sort_indices(place.drop_null().combine_chunks()))
    per_disk, owners = disks["readings"].combine_chunks(), disks["owner"].to_pylist()
    rows = _as_text(per_disk, pa.array([names[owner] for owner in owners], pa.string()), names)
    if len(set(owners)) == len(owners):
        return rows
    same, copy = ["stake", "reading", "range_m"], pc.list_parent_indices(per_disk)
    keys = rows.select(same).append_column("copy", copy).append_column("row", pa.array(np.arange(len(rows))))
    firsts = keys.join(keys.group_by(same).aggregate([("copy", "min")]), same)
    rows = rows.take(np.sort(firsts.filter(pc.equal(firsts["copy"], firsts["copy_min"]))["row"].to_numpy()))
    stake = pc.index_in(rows["stake"], pa.array(names.values(), pa.string()))
    return rows.take(np.lexsort((rows["t_s"].to_numpy(), stake.to_numpy())))


def _read_dumps(runs: Sequence[Path]) -> pa.Table:
    paths = [path for run in runs for path in sorted((run / DISKS).glob("[!.]*.parquet"))]
    return pa.concat_tables([_DUMP.empty_table(), *map(_read_dump, paths)])


def _read_dump(path: Path) -> pa.Table:
    with parquet.reading(path) as file:
        version = int((file.schema_arrow.metadata or {}).get(b"icestake_disks", 0))
        if version != DUMP_VERSION:
            raise UserError(f"{path} has disk dump format {version}, but this icestake reads {DUMP_VERSION}")
        return parquet.read_all(file, _DUMP, _SINGLE)


def _read_files(files: Sequence[Path]) -> list[pa.Table]:
    batches = _batches(files)
    readers = min(_MAX_READERS, os.cpu_count() or 1, len(batches) // 4)
    if readers < 2:
        return [_disk_rows(batch) for batch in batches]
    with ProcessPoolExecutor(readers, multiprocessing.get_context("spawn")) as pool:
        return list(pool.map(_disk_rows, batches))


def _as_text(per_disk: pa.ListArray, stakes: pa.Array, ids: Mapping[int, str]) -> pa.Table:
    """Flattens the disks, with ids for addresses. The `reading` column is `reading_id`, a column at a time."""
    rows, disk = pc.list_flatten(per_disk), pc.list_parent_indices(per_disk)
    order = np.lexsort((rows.field("t_s").to_numpy(), disk.to_numpy()))
    rows, disk = rows.take(order), disk.take(order)
    ends = pc.unique(pa.chunked_array([rows.field("a"), rows.field("b")]))
    hexes = pa.array([f"{end:012x}" for end in ends.to_pylist()], pa.string())
    labels = pc.coalesce(pa.array(map(ids.get, ends.to_pylist()), pa.string()), hexes)
    a, b = (pc.index_in(rows.field(end), ends) for end in "ab")
    seconds = rows.field("t_s").cast(pa.int64()).cast(pa.string())
    derived = pc.binary_join_element_wise("r", hexes.take(a), hexes.take(b), seconds, "-")
    return pa.table(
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
