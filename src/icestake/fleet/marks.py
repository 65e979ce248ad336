"""Takes marks as a crew's receiver gives them, and writes them into stakes' files."""

import os
import re
import tomllib
from collections.abc import Mapping
from datetime import UTC, datetime, timedelta
from pathlib import Path
from xml.etree import ElementTree

import tomli_w
from pydantic import ValidationError

from icestake.engines.device.config import Config, StakeFile, config_of, load_config, read_device_file
from icestake.engines.device.later_keys import LATER, SINCE_0_10, hidden, shown
from icestake.engines.device.mark import MarkTable
from icestake.errors import UserError
from icestake.files import replacing
from icestake.world.document import read_bytes
from icestake.world.sheet import read_sheet

DEGREE_M = 111_000.0
COARSEST_M = 0.35  # of a last digit. Rounding then adds a third of the 0.3 m that a mark is good to by default
_MOST_AHEAD = timedelta(minutes=10)  # of this computer's clock
_NUMBER = r"\d+(?:\.\d+)?"
_ANGLE = re.compile(rf"([-+NSEW]?) *({_NUMBER})(?: +({_NUMBER}))?(?: +({_NUMBER}))? *([NSEW]?)")
_SIGNS = str.maketrans(dict.fromkeys("°º'\"\N{PRIME}\N{DOUBLE PRIME}:", " ") | {"\N{MINUS SIGN}": "-", ",": "."})
_TABLE = re.compile(rf"(?:{LATER}|^)[ \t]*\[mark\].*?(?=(?:{LATER}|^)[ \t]*\[|\Z)", re.MULTILINE | re.DOTALL)


def _angle(text: str, sides: str) -> tuple[float, float]:
    """In degrees, with the worth of its last digit. `sides` is "NS" or "EW"."""
    match = _ANGLE.fullmatch(text.translate(_SIGNS).upper().strip())
    side, parts = (match[1] + match[5], list(filter(None, match.group(2, 3, 4)))) if match else ("", [])
    is_plain = not any("." in part for part in parts[:-1]) and all(float(part) < 60 for part in parts[1:])
    if not (parts and is_plain and side in ("", "+", "-", *sides)):
        name = "latitude" if sides == "NS" else "longitude"
        raise UserError(f"{text!r} is not a {name} such as 46.501234, {sides[0]} 46 30.0740 or 46 30 4.44 {sides[0]}")
    degrees = sum(float(part) / 60**place for place, part in enumerate(parts))
    step = 10.0 ** -len(parts[-1].partition(".")[2]) / 60 ** (len(parts) - 1)
    return -degrees if side in ("-", sides[1]) else degrees, step


def parse_mark(latitude: str, longitude: str, time: datetime | str) -> MarkTable:
    """Each angle is in degrees, in degrees and minutes, or in degrees, minutes and seconds."""
    (north, north_step), (east, east_step) = _angle(latitude, "NS"), _angle(longitude, "EW")
    if (step_m := DEGREE_M * min(north_step, east_step)) > COARSEST_M:  # a spreadsheet drops trailing zeros
        raise UserError(
            f"{latitude}, {longitude} is rounded to {step_m:,.1f} m, which is too coarse for a mark. "
            "Give six decimals of a degree, four of a minute or two of a second"
        )
    try:
        return MarkTable.model_validate({"latitude": round(north, 9), "longitude": round(east, 9), "time": time})
    except ValidationError as error:
        problem = error.errors()[0]
        raise UserError(f"the mark's {problem['loc'][0]}: {problem['msg'].removeprefix('Value error, ')}") from error


def read_marks(path: Path) -> dict[str, MarkTable]:
    """By stake, from GPX waypoints or a CSV file. Of several for one stake, the newest counts."""
    rows, marks = _waypoints(path) if path.suffix.lower() == ".gpx" else _table(path), []
    for where, stake_id, latitude, longitude, time in rows:
        try:
            marks.append((stake_id, parse_mark(latitude, longitude, time.strip())))
        except UserError as error:
            raise UserError(f"{path}, {where}: {error}") from error
    return dict(sorted(marks, key=lambda each: each[1].time))


def _table(path: Path) -> list[tuple[str, ...]]:
    sheet = read_sheet(path, columns := ("id", "latitude", "longitude", "time"))
    return list(zip((f"line {line}" for line in sheet.lines), *map(sheet.texts, columns), strict=True))


def _waypoints(path: Path) -> list[tuple[str, ...]]:
    try:
        points = ElementTree.fromstring(read_bytes(path)).findall("{*}wpt")
    except ElementTree.ParseError as error:
        raise UserError(f"{path}: not valid GPX: {error}") from error
    if not points:
        raise UserError(f"{path} has no waypoints")
    named = [(each.findtext("{*}name", "").strip(), each) for each in points]
    return [
        (f"waypoint {name!r}", name, each.get("lat", ""), each.get("lon", ""), each.findtext("{*}time", ""))
        for name, each in named
    ]


def newer_marks(marks: Mapping[Path, MarkTable]) -> dict[Path, str]:
    """The files that hold a newer mark than the one offered for them, each with words that say so."""
    kept = {}
    for path, mark in marks.items():
        if (file := read_device_file(path, StakeFile)).mark and file.mark.time > mark.time:
            held, offered = (f"{each.time.astimezone(UTC):%Y-%m-%d %H:%M:%S} UTC" for each in (file.mark, mark))
            kept[path] = f"{file.id!r} keeps its mark of {held}, which is newer than that of {offered}"
    return kept


def write_marks(marks: Mapping[Path, MarkTable], stakes_time: datetime | None = None) -> list[Config]:
    """By each stake's file, which keeps its other lines and its owner. If one is refused, none is written."""
    for path, why in newer_marks(marks).items():
        raise UserError(f"{why}. If the one in {path} is wrong, delete its table [mark] first")
    texts = {path: _with_mark(path, mark, stakes_time) for path, mark in marks.items()}
    for path, text in texts.items():
        try:
            before = path.stat()
            with replacing(path.resolve(), 0o600) as file:
                os.fchown(file.fileno(), before.st_uid, before.st_gid)
                os.fchmod(file.fileno(), before.st_mode & 0o777)
                file.write(text.encode())
        except OSError as error:
            raise UserError(f"cannot write {path}: {error.strerror}") from error
    return [load_config(path) for path in texts]


def _with_mark(path: Path, mark: MarkTable, stakes_time: datetime | None) -> str:
    """A survey that has yet to start may be a rehearsal, whose marks are dated on its first day."""
    if not (config := load_config(path)).devices.gps:
        raise UserError(f"{path} names no receiver in devices.gps, and only a GPS stake has a mark")
    now = max(filter(None, (datetime.now(UTC), stakes_time)))
    if mark.time > (config.start + timedelta(days=1) if now < config.start else now + _MOST_AHEAD):
        raise UserError(
            f"the mark of {config.told.id!r} is dated {mark.time.astimezone(UTC):%Y-%m-%d %H:%M} UTC, which has not "
            f"come yet: it is {now:%Y-%m-%d %H:%M} UTC. Check its date and time zone, and this computer's clock"
        )
    before = read_bytes(path).decode("utf-8-sig")
    text = _TABLE.sub("", before).rstrip() + "\n"
    if "mark" in tomllib.loads(shown(text)):
        raise UserError(f"{path} has a mark that is not in a table [mark] of its own; remove that first")
    is_known = not tomllib.loads(before).keys().isdisjoint(SINCE_0_10)  # to the first install
    text += "\n" + (tomli_w.dumps if is_known else hidden)({"mark": mark.model_dump()})
    config_of(StakeFile.model_validate(tomllib.loads(shown(text))), path)
    return text
