"""Gets a real stake's readings off it."""

import glob
import secrets
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

import pyarrow as pa

from icestake.engines.device import control_socket
from icestake.engines.device.config import Config
from icestake.errors import UserError
from icestake.files import listed
from icestake.office.fetched import surveys_of
from icestake.storage.csv_file import count_lacking, keep_earlier, refuse_other_table, write_csv
from icestake.storage.fetched_disk import read_fetched
from icestake.storage.holdings import held_table
from icestake.storage.lists import as_list, marked_if_empty
from icestake.storage.salvage import named_owner


def copy_readings(config: Config, out: Path, ids: Mapping[int, str], say: Callable[[str], None]) -> int:
    """All that is sound on the disk, whether or not the stake runs. The stake is not told."""
    try:
        readings, marks, problem, offers = read_fetched(config.disk)
    except OSError as error:
        raise UserError(f"cannot read the stake's disk {config.disk}: {error.strerror}") from error
    refuse_other_table(out)
    table = _listed(config, marks, readings, ids)
    lacking = count_lacking(out, table)
    earlier = keep_earlier(out) if problem or lacking else None
    write_csv(table, out)
    for damaged in listed(config.disk.parent, f"{glob.escape(config.disk.name)}*.damaged"):
        if named_owner(damaged) is not None:
            say(f"{damaged} was set aside as damaged. Its sound readings were kept, and neighbours refill the rest.")
    for offer in offers:
        say(f"The submission {offer.key!r} ({offer.range_m} m) is left out, since the other end has not confirmed it.")
    if lacking and not problem:
        say(f"The list that was there has {lacking:,} readings that this one lacks, and is now {earlier}.")
    if problem:
        raise UserError(
            f"cannot read the stake's disk whole: {problem}. {out} has its {len(readings):,} sound readings"
        )
    return len(readings)


def collect(config: Config, folder: Path, ids: Mapping[int, str]) -> tuple[int, Path]:
    """What the stake has gained since its last collection, in a new file. The stake is told once that is synced."""
    if not folder.is_dir():  # making it could put the only copy beside the stake's own, if a stick is not mounted
        raise UserError(f"there is no folder {folder}")
    handed = control_socket.request(config.disk, do="hand_over")
    path = folder / f"{config.disk.stem}-{datetime.now(UTC):%Y%m%dT%H%M%SZ}-{secrets.token_hex(3)}.csv"
    marks: set[bytes] = set()
    with suppress(OSError):
        marks = read_fetched(config.disk).surveys
    write_csv(_listed(config, marks, list(map(tuple, handed["readings"])), ids), path)
    control_socket.request(config.disk, do="collected", mark=handed["mark"])
    return len(handed["readings"]), path


def _listed(config: Config, marks: set[bytes], readings: Sequence[tuple], ids: Mapping[int, str]) -> pa.Table:
    """Each row names the disk's survey, since last season's disk can be read under this season's file."""
    survey = next(iter(surveys_of(marks, config.survey)), config.told.survey)
    return marked_if_empty(as_list(held_table([(config.told.id, readings)], ids), survey))
