"""The keys of a scenario file and their limits. The hardware's defaults are those of the stake's data sheet."""

import dataclasses
from collections import Counter
from datetime import UTC, date, datetime
from typing import TYPE_CHECKING, Annotated, Any, Self

from pydantic import (
    AfterValidator,
    BeforeValidator,
    Field,
    ValidationError,
    create_model,
    field_validator,
    model_validator,
)

from icestake.stake.ports import DataSheet, GpsSheet, PowerSheet, RadioSheet, RangingSheet, TerrainSheet
from icestake.times import iso_date
from icestake.world.crevasses import CrevasseTable
from icestake.world.document import Table
from icestake.world.faults import Fault
from icestake.world.visits import Collection

MIN_FRAME_BYTES = 64
MIN_PAYLOAD_BYTES = 48
MAX_FRAME_BYTES = 65535
MAX_ROUNDS = 10_000_000
MAX_FIXES_PER_ROUND = 100_000
ALTITUDES_M = (-500.0, 9000.0)
STEEPEST_ICE_DEG = 30.0  # that a stake may ride onto and stay standing: a little over the 25 that routes keep off

# What hardware does on ice, where a scenario's defaults are kinder. Plans and real stakes start from these.
REALISTIC: dict[str, dict[str, Any]] = {
    "radio": {"clock_drift_ppm": 20.0, "collisions": True},  # a watch crystal, and one half-duplex channel
    "gps": {"wander_sigma_m": 0.5, "shared_sigma_m": 0.3},  # as a good glacier station's log: 0.77 m in all
    "terrain": {"max_slope_deg": STEEPEST_ICE_DEG},
}

_LARGEST = 10**15
_MOST = {"exchange_bytes": MAX_FRAME_BYTES, "clock_drift_ppm": 10_000, "map_scale": 1.1, "max_slope_deg": 60}
_LEAST = {"map_scale": 0.9, "correlation_s": 1}
_POSITIVE = {"range_m", "bandwidth_bps", "outage_mean_s", "interval_s", "battery_wh"}
_SHARES = {"loss", "edge_loss", "duplicate", "outage_share", "one_way_share", "glitch_share", "nlos_share"}


def _table_of(sheet: type) -> type[Table]:
    """A table with the keys and defaults of one part of the data sheet."""
    keys: dict[str, Any] = {}
    for key in dataclasses.fields(sheet):
        limits: dict[str, Any] = {}
        if key.type in (int, float, float | None):
            limits["gt" if key.name in _POSITIVE else "ge"] = _LEAST.get(key.name, 0)
            limits["le"] = 1 if key.name in _SHARES else _MOST.get(key.name, _LARGEST)
        keys[key.name] = (key.type, Field(key.default, **limits))
    return create_model(sheet.__name__, __base__=Table, **keys)


if TYPE_CHECKING:
    _Radio = Any
    _Ranging = Any
    GpsTable = Any
    TerrainTable = Any
    PowerTable = Any
else:
    _Radio, _Ranging, GpsTable, TerrainTable = map(_table_of, (RadioSheet, RangingSheet, GpsSheet, TerrainSheet))
    PowerTable = _table_of(PowerSheet)


class RadioTable(_Radio):
    @model_validator(mode="after")
    def _check_frames(self) -> Self:
        if not MIN_FRAME_BYTES <= self.max_frame_bytes <= MAX_FRAME_BYTES:
            raise ValueError(
                f"max_frame_bytes is {self.max_frame_bytes}; stakes work with {MIN_FRAME_BYTES} to {MAX_FRAME_BYTES}"
            )
        if self.max_frame_bytes - self.frame_overhead_bytes < MIN_PAYLOAD_BYTES:
            raise ValueError(f"frame_overhead_bytes must leave at least {MIN_PAYLOAD_BYTES} of max_frame_bytes")
        return self


class RangingTable(_Ranging):
    @model_validator(mode="after")
    def _check_answers(self) -> Self:
        if self.answer_bytes > self.exchange_bytes:
            raise ValueError(f"answer_bytes is a part of exchange_bytes, which is only {self.exchange_bytes}")
        return self


class _TrueRanging(RangingTable):
    errors: str | None = None


def sheet_of(radio: Table, ranging: Table, gps: Table, terrain: Table, power: Table | None = None) -> DataSheet:
    return DataSheet(
        RadioSheet(**radio.model_dump()),
        RangingSheet(**ranging.model_dump(exclude={"errors"})),
        GpsSheet(**gps.model_dump()),
        TerrainSheet(**terrain.model_dump()),
        PowerSheet(**power.model_dump()) if power else None,
    )


def _read_start(value: Any) -> datetime:
    try:
        start = iso_date(value.isoformat() if isinstance(value, date) else value)
    except (TypeError, ValueError):
        raise ValueError(f"{value!r} is not a date such as 2024-07-03 or 2024-07-03T09:30:00Z") from None
    return start if start.tzinfo else start.replace(tzinfo=UTC)


def _check_crs(name: str) -> str:
    import pyproj  # slow to load, and many scenarios have no CRS

    try:
        crs = pyproj.CRS.from_user_input(name)
    except pyproj.exceptions.CRSError as error:
        raise ValueError(f"{name!r} is not a known coordinate system") from error
    if not crs.is_projected or crs.axis_info[0].unit_conversion_factor != 1:
        raise ValueError(f"{name!r} is not a projected coordinate system in metres")
    return name


StartTime = Annotated[datetime, BeforeValidator(_read_start)]
ProjectedCrs = Annotated[str, AfterValidator(_check_crs)]
SurveyName = Annotated[str, Field(pattern=r"^[^|]+$")]


def designation_of(survey: str | None, start: datetime | None, crs: str | None) -> str:
    """What tells one survey from another on the air. It is the same however the start and the CRS are spelled."""
    if crs:
        import pyproj

        crs = pyproj.CRS.from_user_input(crs).to_string()
    return "|".join([survey or "", start.astimezone(UTC).isoformat() if start else "", crs or ""]).rstrip("|")


class _Overrides(Table):
    radio: _Radio = _Radio()
    ranging: _Ranging = _Ranging()
    gps: GpsTable = GpsTable()
    terrain: TerrainTable = TerrainTable()


class GroundFiles(Table):
    """What routes and maps know of the ground besides the stakes' word. No stake is told of it."""

    outline: str | None = Field(
        default=None, pattern=r"\.(geojson|json|gpkg|kml)$"
    )  # one file each, to go with the run
    elevation: str | None = Field(default=None, pattern=r"\.(tif|tiff|nc|csv)$")
    max_slope_deg: float = Field(default=25.0, gt=0, le=90)


class HandheldTable(Table):
    id: str = Field(min_length=1)
    at_s: float = Field(default=0.0, ge=0)
    x: float
    y: float
    route: list[Annotated[list[float], Field(min_length=2, max_length=2)]] = Field(default=[], max_length=10_000)
    leave_s: float | None = None  # None: as it is switched on
    speed_kmh: float = Field(default=30.0, gt=0, le=200)

    @model_validator(mode="after")
    def _check_trip(self) -> Self:
        if not self.route and (idle := sorted({"leave_s", "speed_kmh"} & self.model_fields_set)):
            raise ValueError(f"{idle[0]} needs a route")
        if self.leave_s is not None and self.leave_s < self.at_s:
            raise ValueError("leave_s is before at_s, when the handheld is switched on")
        return self


class Settings(Table):
    stakes: str
    seed: int = 1
    duration_s: float = Field(21600.0, gt=0)
    round_s: float = Field(60.0, gt=0)
    survey: SurveyName | None = None
    crs: ProjectedCrs | None = None
    readings: str | None = None
    start: StartTime | None = None
    radio: RadioTable = RadioTable()
    ranging: _TrueRanging = _TrueRanging()
    gps: GpsTable = GpsTable()
    terrain: TerrainTable = TerrainTable()
    power: PowerTable | None = None
    datasheet: _Overrides = _Overrides()
    ground: GroundFiles = GroundFiles()
    collection: list[Collection] = Field(default_factory=list)
    handheld: list[HandheldTable] = Field(default_factory=list)
    crevasse: list[CrevasseTable] = Field(default_factory=list)
    fault: list[Fault] = Field(default_factory=list)

    @field_validator("handheld")
    @classmethod
    def _check_handhelds(cls, tables: list[HandheldTable]) -> list[HandheldTable]:
        if repeated := [name for name, count in Counter(table.id for table in tables).items() if count > 1]:
            raise ValueError(f"two handhelds have the id {repeated[0]!r}")
        return tables

    @model_validator(mode="after")
    def _check_rounds(self) -> Self:
        if not 1 <= self.duration_s / self.round_s <= MAX_ROUNDS:
            raise ValueError(f"duration_s must be from 1 to {MAX_ROUNDS:,} times round_s ({self.round_s:g})")
        if self.round_s / self.gps.interval_s > MAX_FIXES_PER_ROUND:
            raise ValueError(f"gps.interval_s gives more than {MAX_FIXES_PER_ROUND:,} fixes in each round_s")
        return self

    @model_validator(mode="after")
    def _check_ground(self) -> Self:
        if self.ground.outline and not self.crs:
            raise ValueError("ground.outline needs the survey's `crs`")
        if self.ground.elevation and not self.ground.outline:
            raise ValueError("ground.elevation needs ground.outline")
        return self

    @model_validator(mode="after")
    def _check_data_sheet(self) -> Self:
        told = self.sheet()
        for name, table in ("radio", RadioTable), ("ranging", RangingTable):
            try:
                table.model_validate(dataclasses.asdict(getattr(told, name)))
            except ValidationError as error:
                raise ValueError(f"datasheet.{name}: {error.errors()[0]['ctx']['error']}") from None
        if (
            told.radio.max_frame_bytes - told.radio.frame_overhead_bytes
            > self.radio.max_frame_bytes - self.radio.frame_overhead_bytes
        ):
            raise ValueError("datasheet.radio: stakes would send longer frames than radio.max_frame_bytes allows")
        return self

    def hardware(self, has_relief: bool = False) -> DataSheet:
        """What the world really does. Ice with relief has slopes, unless the scenario says how steep they are."""
        terrain = self.terrain
        if has_relief and "max_slope_deg" not in terrain.model_fields_set:
            terrain = terrain.model_copy(update={"max_slope_deg": STEEPEST_ICE_DEG})
        return sheet_of(self.radio, self.ranging, self.gps, terrain, self.power)

    def sheet(self, has_relief: bool = False) -> DataSheet:
        """What stakes are told."""
        true = self.hardware(has_relief)
        overrides = self.datasheet.model_dump(exclude_unset=True)
        told = {part: dataclasses.replace(getattr(true, part), **keys) for part, keys in overrides.items()}
        return dataclasses.replace(true, **told)
