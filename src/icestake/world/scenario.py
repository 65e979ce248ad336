"""A scenario, loaded and checked: its settings, its tables, and what follows from them."""

import hashlib
import json
import math
import tempfile
import tomllib
from dataclasses import dataclass
from datetime import datetime
from functools import cached_property
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import tomli_w

from icestake.errors import UserError
from icestake.stake.ports import DAY_S, DataSheet, address
from icestake.stake.uplink.frames import refuse_small_frames
from icestake.world import slips
from icestake.world.crevasses import CrevasseTable, Partings
from icestake.world.document import read_bytes, read_document
from icestake.world.faults import Selected, select_all
from icestake.world.ice import Ice, make_ice
from icestake.world.map_scale import TRUE_TO_SCALE, survey_scale
from icestake.world.settings import GroundFiles, HandheldTable, Settings, designation_of
from icestake.world.sidecars import sidecars
from icestake.world.tables import Readings, Stakes, read_errors, read_readings, read_stakes, stakes_csv, without_padding
from icestake.world.trips import trip_of
from icestake.world.visits import Visit, visits

SCENARIO_FILE = "scenario.toml"
MAX_LINKS = 50_000_000
_MARGIN_M = 1000.0
_LONGEST_TRIP_M = 500_000.0
_MOST_CLIMB = 2.0  # of the speed bound: a slope of 63 degrees
_SPEED_ROUNDING = 1e-4  # a table that rounds vx and vy may pass the bound by this share


class FieldReadings(NamedTuple):
    """Distinct readings from the field, oldest first. `a` < `b` are rows of the table of stakes."""

    t_s: np.ndarray
    a: np.ndarray
    b: np.ndarray
    range_m: np.ndarray


@dataclass(frozen=True, eq=False)
class Scenario:
    """The truth. Stakes are referred to by their row in `stakes`."""

    name: str
    seed: int
    duration_s: float
    round_s: float
    survey: str | None
    crs: str | None
    hardware: DataSheet  # what the world does
    sheet: DataSheet  # what stakes are told
    stakes: Stakes
    addresses: np.ndarray
    faults: list[Selected]
    visits: list[Visit]
    handhelds: list[HandheldTable]
    crevasses: list[CrevasseTable]
    ice: Ice
    readings: FieldReadings | None
    errors_m: np.ndarray | None
    ground: GroundFiles
    start: datetime | None
    files: dict[str, bytes]  # a self-contained copy, by file name
    sources: dict[str, Path]  # where its tables and the ground's files were read, by their keys

    @property
    def rounds(self) -> int:
        """Round r runs from r to r + 1 times `round_s`. Only whole rounds are run."""
        return math.floor(self.duration_s / self.round_s + 1e-9)

    @property
    def map_scale(self) -> float:
        """Metres of x and y for a metre on the ground."""
        return self.hardware.terrain.map_scale

    @property
    def map_range_m(self) -> float:
        return self.hardware.radio.range_m * self.map_scale

    @cached_property
    def designation(self) -> str:
        return designation_of(self.survey, self.start, self.crs)

    @cached_property
    def by_number(self) -> dict[int, int]:
        """Each stake's address."""
        return dict(zip(self.stakes.numbers.tolist(), self.addresses.tolist(), strict=True))

    @cached_property
    def box(self) -> tuple[float, float, float, float]:
        """The stakes' bounding box, grown by a kilometre and rounded outward to whole kilometres."""
        x0, y0 = (np.floor(np.nanmin(self.ice.xy, axis=0) / _MARGIN_M - 1) * _MARGIN_M).tolist()
        x1, y1 = (np.ceil(np.nanmax(self.ice.xy, axis=0) / _MARGIN_M + 1) * _MARGIN_M).tolist()
        return x0, y0, x1, y1

    @cached_property
    def digest(self) -> str:
        """The same for the same scenario and seed, wherever its files lie."""
        parts = (hashlib.blake2b(self.files[name]).digest() for name in sorted(self.files))
        return hashlib.blake2b(b"".join(parts), digest_size=16).hexdigest()

    @cached_property
    def sidecars(self) -> dict[str, bytes]:
        """The rest of the ground's files. Viewers add and remove them, so the digest has none."""
        files: dict[str, bytes] = {}
        for key in ("outline", "elevation"):
            if path := self.sources.get(f"ground.{key}"):
                files |= sidecars(path, key + path.suffix, is_raster=key == "elevation")
        return files

    @cached_property
    def essence(self) -> str:
        """As `digest`, but however its tables were saved, and without the map's scale, which a release may derive.

        The ground's files are left out too. No stake is told of them, and viewers rewrite them.
        """
        document = tomllib.loads(self.files[SCENARIO_FILE].decode())
        terrain = {key: value for key, value in document.pop("terrain", {}).items() if key != "map_scale"}
        parts = [json.dumps([document, terrain], sort_keys=True, default=str).encode(), stakes_csv(self.stakes)]
        parts += [
            np.asarray(column).tobytes() for column in (*(self.readings or ()), self.errors_m) if column is not None
        ]
        return hashlib.blake2b(b"".join(hashlib.blake2b(part).digest() for part in parts), digest_size=16).hexdigest()

    @property
    def key(self) -> tuple[str, float]:
        """The same on all hosts that can run one survey together."""
        return self.essence, self.map_scale


def load_scenario(
    name_or_path: str | Path, seed: int | None = None, as_run: bool = False, altimeter: str | None = None
) -> Scenario:
    """Loads a `.toml` file or a built-in scenario. `seed` replaces its own.

    `as_run` takes a run's copy as it stands, without mending or doubting it: the record was made from just that.
    `altimeter` is what the run had, if its copy leaves that to the default.
    """
    name, path = str(name_or_path), Path(name_or_path)
    if isinstance(name_or_path, Path) or path.suffix.lower() == ".toml" or path.is_file():
        return _load(name, path, seed, as_run, altimeter)
    from icestake.world import builtin  # its generators are slow to import

    with tempfile.TemporaryDirectory(prefix="icestake-") as folder:
        path = builtin.write(name, Path(folder), seed=1 if seed is None else seed)
        return _load(name, path, seed, as_run, altimeter)


def _load(name: str, path: Path, seed: int | None, as_run: bool, altimeter: str | None) -> Scenario:
    settings = read_document(path, Settings)
    if seed is not None:
        settings = settings.model_copy(update={"seed": seed})
    named = {"stakes": settings.stakes, "readings": settings.readings, "ranging.errors": settings.ranging.errors}
    named |= {"ground.outline": settings.ground.outline, "ground.elevation": settings.ground.elevation}
    tables = {key: path.parent / file for key, file in named.items() if file is not None}
    for key, table in tables.items():
        if not table.is_file():
            raise UserError(f"{path}: {key}: there is no file {table}")
    written = read_stakes(tables["stakes"], as_run)
    stakes = written if as_run else without_padding(written, tables["stakes"])
    _check_positions(stakes, tables["stakes"], "readings" in tables)
    readings = read_readings(tables["readings"], stakes.ids, settings.start) if "readings" in tables else None
    errors_m = read_errors(tables["ranging.errors"]) if "ranging.errors" in tables else None
    if not as_run:
        slips.check_stakes(stakes, tables["stakes"], settings)
        slips.check_names(stakes, tables["stakes"], settings.radio.range_m)
        settings = _with_map_scale(settings, stakes, path)
        if readings is not None:
            slips.check_times(readings, tables["readings"], settings)
            slips.check_ranges(readings, stakes, tables, settings.radio.range_m)
        if errors_m is not None:
            slips.check_errors(errors_m, tables["ranging.errors"], settings.radio.range_m)
    faults = select_all(settings.fault, stakes, settings.seed, path)
    has_relief = bool(np.ptp(stakes.z)) or stakes.vz_m_per_day is not None
    partings = Partings.of(settings.crevasse, stakes.xy, settings.terrain.map_scale) if settings.crevasse else None
    files = _copy(settings, tables) | ({} if stakes is written else {"stakes.csv": stakes_csv(stakes)})
    if altimeter and "altimeter" not in settings.terrain.model_fields_set:
        settings = _with_terrain(settings, altimeter=altimeter)
    scenario = Scenario(
        name=name,
        seed=settings.seed,
        duration_s=settings.duration_s,
        round_s=settings.round_s,
        survey=settings.survey,
        crs=settings.crs,
        hardware=settings.hardware(has_relief),
        sheet=settings.sheet(has_relief),
        stakes=stakes,
        addresses=_addresses(stakes, tables["stakes"]),
        faults=faults,
        visits=visits(settings.collection, stakes, settings.seed, settings.round_s, path),
        handhelds=settings.handheld,
        crevasses=settings.crevasse,
        ice=make_ice(stakes, faults, partings),
        readings=None if readings is None else _field_readings(readings, stakes),
        errors_m=errors_m,
        ground=settings.ground,
        start=settings.start,
        files=files,
        sources={key: each.absolute() for key, each in tables.items()},
    )
    if not as_run:
        _ = scenario.sidecars  # read along with their files
    _check_crevasses(scenario, path)
    _check_speeds(scenario, path)
    _check_crowding(scenario, path)
    if stakes.gateway is not None and not as_run:
        refuse_small_frames(scenario.sheet.radio, path)
    _check_handhelds(scenario, path)
    return scenario


def _with_map_scale(settings: Settings, stakes: Stakes, path: Path) -> Settings:
    """Sets `terrain.map_scale` from the CRS, so that a run's copy holds the factor that its stakes were told."""
    if settings.crs is None or "map_scale" in settings.terrain.model_fields_set:
        return settings
    try:
        scale = survey_scale(settings.crs, stakes.xy[~np.isnan(stakes.x)], float(np.median(stakes.z)))
    except UserError as error:
        raise UserError(f"{path}: crs: {error}") from error
    if settings.readings is None and abs(scale - 1) <= TRUE_TO_SCALE:  # simulated ranges agree with either factor
        return settings
    return _with_terrain(settings, map_scale=scale)


def _with_terrain(settings: Settings, **keys: Any) -> Settings:
    return settings.model_copy(update={"terrain": settings.terrain.model_copy(update=keys)})


def _check_positions(stakes: Stakes, path: Path, has_readings: bool) -> None:
    unknown = np.isnan(stakes.x)
    if unknown.all():
        raise UserError(f"{path}: no stake has x and y, so the survey has no place")
    if unknown.any() and not has_readings:
        stake_id = stakes.ids[unknown.argmax()]
        raise UserError(f"{path}: stake {stake_id!r} has no x and y, which only a scenario with `readings` allows")


def _addresses(stakes: Stakes, path: Path) -> np.ndarray:
    owners: dict[int, str] = {}
    for stake_id in stakes.ids:
        owner = owners.setdefault(address(stake_id), stake_id)
        if owner != stake_id:
            raise UserError(f"{path}: the ids {owner!r} and {stake_id!r} give the same radio address; rename one")
    return np.fromiter(owners, np.int64)


def _field_readings(table: Readings, stakes: Stakes) -> FieldReadings:
    a, b = (np.array([stakes.index[stake_id] for stake_id in ids], np.int64) for ids in (table.a, table.b))
    rows = np.unique(np.column_stack([table.t_s, np.minimum(a, b), np.maximum(a, b), table.range_m]), axis=0)
    return FieldReadings(rows[:, 0].copy(), rows[:, 1].astype(np.int64), rows[:, 2].astype(np.int64), rows[:, 3].copy())


def _check_crevasses(scenario: Scenario, path: Path) -> None:
    x0, y0, x1, y1 = scenario.box
    for number, table in enumerate(scenario.crevasses):
        if scenario.readings is not None:
            raise UserError(f"{path}: crevasse[{number}] could change no range, since those come from `readings`")
        if not all(x0 <= x <= x1 and y0 <= y <= y1 for x, y in table.line):
            raise UserError(f"{path}: crevasse[{number}] has a tip {_outside(scenario)}")


def _outside(scenario: Scenario) -> str:
    x0, y0, x1, y1 = scenario.box
    return f"outside the survey, whose x runs from {x0:.0f} to {x1:.0f} and y from {y0:.0f} to {y1:.0f}"


def _check_speeds(scenario: Scenario, path: Path) -> None:
    bound = max(scenario.hardware.terrain.max_speed_m_per_day, scenario.sheet.terrain.max_speed_m_per_day)
    top_speeds = scenario.ice.top_speed_m_per_s() * DAY_S
    _check_climbs(scenario, bound, path)
    speeds = np.hypot(scenario.stakes.vx_m_per_day, scenario.stakes.vy_m_per_day)
    surging = speeds.max() <= bound * (1 + _SPEED_ROUNDING)
    speeds = top_speeds if surging else speeds
    row = int(speeds.argmax())
    if speeds[row] > bound * (1 + _SPEED_ROUNDING):
        surges = [f"fault[{n}]" for n, (f, rows) in enumerate(scenario.faults) if f.kind == "surge" and row in rows]
        during = f" in the surge of {', '.join(surges)}" if surging and surges else ""
        if surging and (partings := scenario.ice.partings) and partings.speeds_m_per_s()[row].any():
            during += f" beside crevasse[{partings.speeds_m_per_s()[row].argmax()}]"
        raise UserError(
            f"{path}: terrain.max_speed_m_per_day is {bound:g}, "
            f"but stake {scenario.stakes.ids[row]!r} moves at {speeds[row]:.5g} m/day{during}"
        )


def _check_climbs(scenario: Scenario, bound_m_per_day: float, path: Path) -> None:
    """Metres a year in place of metres a day would put a stake far under the ice."""
    climbs = scenario.stakes.vz_m_per_day
    if climbs is not None and abs(climbs[row := int(np.abs(climbs).argmax())]) > _MOST_CLIMB * max(bound_m_per_day, 1):
        raise UserError(
            f"{path}: stake {scenario.stakes.ids[row]!r} has a vz_m_per_day of {climbs[row]:g}, "
            f"which no slope gives at a terrain.max_speed_m_per_day of {bound_m_per_day:g}"
        )


def _check_handhelds(scenario: Scenario, path: Path) -> None:
    x0, y0, x1, y1 = scenario.box
    for table in scenario.handhelds:
        for x, y in (table.x, table.y), *table.route:
            if not (x0 <= x <= x1 and y0 <= y <= y1):
                raise UserError(f"{path}: handheld {table.id!r} at {x:.0f}, {y:.0f} is {_outside(scenario)}")
        if trip_of(table, scenario.map_scale).length_m > _LONGEST_TRIP_M:
            raise UserError(f"{path}: the route of handheld {table.id!r} is over {_LONGEST_TRIP_M / 1000:.0f} km long")


def _check_crowding(scenario: Scenario, path: Path) -> None:
    """Estimates the links from how many stakes share each square of side `range_m`, without listing them."""
    if scenario.readings is not None:
        return
    range_m, count = scenario.hardware.radio.range_m, len(scenario.stakes)
    column, row = (scenario.ice.xy // range_m).T
    crowds = np.unique(column + 1j * row, return_counts=True)[1]
    links = min(math.pi * (crowds * (crowds - 1)).sum(), count * (count - 1)) / 2
    if links > MAX_LINKS:
        raise UserError(
            f"{path}: radio.range_m of {range_m:g} gives about {links:,.0f} links, and the limit is {MAX_LINKS:,}; "
            "are x and y in metres?"
        )


def _copy(settings: Settings, tables: dict[str, Path]) -> dict[str, bytes]:
    document: dict[str, Any] = {"seed": settings.seed} | settings.model_dump(exclude_unset=True)
    files = {}
    for dotted_key, table in tables.items():
        section, _, key = dotted_key.rpartition(".")
        name = key + (table.suffix if section == "ground" else ".csv")
        (document[section] if section else document)[key] = name
        files[name] = read_bytes(table)
    return files | {SCENARIO_FILE: tomli_w.dumps(document).encode()}
