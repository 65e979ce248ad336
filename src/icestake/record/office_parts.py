"""What marks an office's folder, and the counts by which a part that is lost or older than the rest is noticed.

The list of parts counts the rows of each. Since that list may be the old one, each part of estimates/ also counts the
readings and alarms that it came after, and alarms/ those that it was made of. A count is of all the
rows that a part has ever had, by their keys in keys/, so other rows do not hide a loss. Each recorded hazard is a part
without rows.
"""

import zlib
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from icestake.errors import UserError, noted_in
from icestake.files import listed, write_whole
from icestake.storage import parquet
from icestake.world.document import read_bytes
from icestake.world.run_folder import HAZARDS_FOLDER, RUN_FILE, SCENARIO_FOLDER, read_run

ENGINE, FORMAT = "office", 2  # the list of format 1 has only names, and is not there until it has one
LIST_FILE, ALARMS_PART, KEYS_FOLDER = "parts.txt", "alarms/all.parquet", "keys"
LOCK_FILE, BUSY_FILE = ".writing", ".busy"  # a writer locks both. Readers lock only the second
LATER_COLUMNS = dict.fromkeys(("serial", "number", "items", "raised"))  # which the parts of earlier releases lack
_HAZARDS = f"{HAZARDS_FOLDER}/"
_FOLLOWS = {"estimates": ("reported/", "acks/", "collected/", _HAZARDS), "alarms": ("reported/",)}
_REBUILD = "import this folder and every source into a new one"  # no other source has its hazards
_WRITING = b"writing\n"  # begins the list while parts may be newer than it
_KEY, DIGEST_KEY = "icestake.office", "icestake.keys"


class Count(NamedTuple):
    """A part has had so many rows up to that time. Later ones do not make up for any of those."""

    part: str
    rows: int = 0
    until_s: float = 0.0

    @classmethod
    def of(cls, part: str, rows: pa.Table) -> "Count":
        return cls(part, len(rows), float(rows["t_s"].to_numpy().max(initial=0.0)))

    def is_met_by(self, rows: pa.Table) -> bool:
        return bool(np.sum(rows["t_s"].to_numpy() <= self.until_s) >= self.rows)


def is_office(run: Path) -> bool:
    return read_run(run).get("engine") == ENGINE


def refuse_lost_parts(office: Path) -> None:
    for problem in flaws_of(office):
        raise UserError(problem)


def flaws_of(office: Path) -> list[str]:
    """Why the folder is not as its writer left it at any moment."""
    problems: list[str] = []
    with noted_in(problems):
        before, counts = _list_bytes(office), read_counts(office, problems)
        problems += shortfalls(office, counts).values()
        for path in altered(office):
            problems.append(f"{path} is not as the office wrote it; copy it again, or run the import again")
        for path in left_over(office, read_run(office).get("former", {})):
            problems.append(f"{path} is of an earlier scenario; remove it, or run the import again")
        if _is_settled(before) and (newer := uncounted(office, counts)) and _list_bytes(office) == before:
            problems.append(
                f"{office / newer[0]} is newer than {LIST_FILE}, so others may be old; copy the folder again"
            )
    return problems


def altered(office: Path) -> list[Path]:
    """The files of its scenario that are not as it wrote them."""
    checksums = {office / SCENARIO_FOLDER / name: each for name, each in read_run(office).get("checksums", {}).items()}
    return [path for path, checksum in checksums.items() if zlib.crc32(read_bytes(path)) != checksum]


def left_over(office: Path, former: dict[str, int]) -> list[Path]:
    """The files that the scenario had with these checksums and are still there, as after a copy over an old one."""
    paths = (path for name in former if (path := office / SCENARIO_FOLDER / Path(name).name).is_file())
    return [path for path in paths if zlib.crc32(read_bytes(path)) == former.get(path.name)]


def uncounted(office: Path, counts: Iterable[Count]) -> list[str]:
    """The parts that have more rows than these counts."""
    most, found = {each.part: each.rows for each in sorted(counts)}, []
    for path in sorted(office.glob("*/day?????.parquet")):
        with parquet.reading(path) as file:
            if file.metadata.num_rows > most.get(part := path.relative_to(office).as_posix(), 0):
                found.append(part)
    return found


def read_counts(office: Path, problems: list[str] | None = None) -> set[Count]:
    """A file that cannot be read is refused, or else named in `problems`."""
    counts: set[Count] = set()
    with noted_in(problems):
        counts = _listed(office)
    lines: set[str] = set()
    for path in listed(office / "estimates", "*.parquet"):
        with noted_in(problems):
            lines.update(_followed(path))
    return counts | parsed(lines)


def counted_hazards(run: Path) -> list[Path]:
    """As far as its lists can be read. Only an office has any."""
    is_counting = (run / LIST_FILE).exists() or any(run.glob("estimates/day*"))
    return [run / each.part for each in read_counts(run, []) if each.part.startswith(_HAZARDS)] if is_counting else []


def add_counts(office: Path, counts: set[Count]) -> None:
    """For the holder of the folder's lock. A list that was being written stays so."""
    if not counts <= (known := _listed(office)):
        write_list(office, known | counts, not _is_settled(_list_bytes(office)))


def shortfalls(office: Path, counts: Iterable[Count]) -> dict[Count, str]:
    """The counts that the folder does not meet, each with what to tell the user. Hazards' readers judge theirs."""
    found, made_of = {}, None
    for count in sorted(each for each in counts if not each.part.startswith(_HAZARDS)):
        path = office / count.part
        try:
            is_met = path.exists() and _meets(path, count) and not _has_other_rows(office, count.part)
            if is_met and count.rows and count.part.startswith(_FOLLOWS["alarms"]):
                if (path := office / ALARMS_PART).exists() and made_of is None:
                    made_of = {each.part: each.rows for each in parsed(_followed(path))}
                is_met = (made_of or {}).get(count.part, 0) >= count.rows
        except UserError as error:
            found[count] = str(error)
            continue
        if not path.exists():
            found[count] = f"{path} is missing; put it back, or {_REBUILD}"
        elif not is_met:
            found[count] = (
                f"{path} lacks rows that the office once had, as when a copy or a restore is unfinished; copy the "
                f"folder again, whole, or import every source again. If need be, {_REBUILD}"
            )
    return found


def write_list(office: Path, counts: Iterable[Count], is_writing: bool = False) -> None:
    content = _WRITING * is_writing + as_text(counts).encode()
    write_whole(office / LIST_FILE, content + _end_of(content))


def footer(part: str, counts: Iterable[Count]) -> dict[str, str]:
    tables = _FOLLOWS.get(part.partition("/")[0])
    return {_KEY: as_text(each for each in counts if each.part.startswith(tables))} if tables else {}


def as_text(counts: Iterable[Count]) -> str:
    return "".join(f"{part} {rows} {until_s!r}\n" for part, rows, until_s in sorted(counts))


def parsed(lines: Iterable[str]) -> set[Count]:
    return {Count(part, int(rows), float(until_s)) for part, rows, until_s in map(str.split, lines)}


def _meets(path: Path, count: Count) -> bool:
    if not count.rows:
        return True
    with parquet.reading(path) as file:
        times = file.metadata.row_group(0).column(file.schema_arrow.names.index("t_s")).statistics
        if file.num_row_groups == 1 and times and times.has_min_max and times.max <= count.until_s:
            return file.metadata.num_rows >= count.rows
        return count.is_met_by(file.read(["t_s"], use_threads=False))


def keys_path(office: Path, part: str) -> Path:
    return office / KEYS_FOLDER / part.replace("/", "-")


def _has_other_rows(office: Path, part: str) -> bool:
    """As many as it should have. Releases up to 0.10.0 kept no keys."""
    found = []
    for path in keys_path(office, part), office / part:
        with suppress(UserError), parquet.reading(path) as file:
            found.append((file.metadata.num_rows, (file.metadata.metadata or {})[DIGEST_KEY.encode()]))
    return len(found) == 2 and found[0][0] == found[1][0] and found[0] != found[1]


def _followed(path: Path) -> list[str]:
    with parquet.reading(path) as file:
        return (file.metadata.metadata or {}).get(_KEY.encode(), b"").decode().splitlines()


def _list_bytes(office: Path) -> bytes:
    try:
        return (office / LIST_FILE).read_bytes().replace(b"\r", b"")
    except FileNotFoundError:
        return b""
    except OSError as error:
        raise UserError(f"{office / LIST_FILE} cannot be read: {error.strerror}") from error


def _is_counted(content: bytes) -> bool:
    return content.endswith(_end_of(content[: -len(_end_of(b""))]))


def _is_settled(content: bytes) -> bool:
    return _is_counted(content) and not content.startswith(_WRITING)


def _listed(office: Path) -> set[Count]:
    path, content = office / LIST_FILE, _list_bytes(office)
    if _is_counted(content):
        return parsed(content.removeprefix(_WRITING).decode().splitlines()[:-1])
    if (office / RUN_FILE).exists() and "format" in read_run(office):
        raise UserError(f"{path} is missing or damaged; put it back, or {_REBUILD}")
    return set(map(Count, content.decode("utf-8", "replace").replace("\0", "?").split()))


def _end_of(content: bytes) -> bytes:
    return b"end %08x\n" % zlib.crc32(content)
