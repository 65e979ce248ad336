"""The file that tells a real stake what it may know, and where its devices are."""

import dataclasses
import tomllib
from collections.abc import Callable, Mapping
from datetime import datetime
from itertools import combinations
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple, Self, TypeVar
from urllib.parse import urlsplit

import numpy as np
import tomli_w
from pydantic import Field, field_validator, model_validator

from icestake.engines.device.later_keys import shown
from icestake.engines.device.mark import MarkTable
from icestake.engines.secret import LEAST_BYTES, SIGNATURE_BYTES, read_secret
from icestake.errors import UserError
from icestake.stake.ports import StakeConfig, address
from icestake.stake.sweep.runs import MOST_NUMBERS
from icestake.stake.uplink.frames import refuse_small_frames
from icestake.storage.sqlite import disk_path
from icestake.world.document import Table, read_document
from icestake.world.map_scale import survey_scale
from icestake.world.settings import (
    ALTITUDES_M,
    MIN_PAYLOAD_BYTES,
    REALISTIC,
    GpsTable,
    PowerTable,
    ProjectedCrs,
    RadioTable,
    RangingTable,
    StartTime,
    SurveyName,
    TerrainTable,
    designation_of,
    sheet_of,
)

if TYPE_CHECKING:
    from icestake.world.scenario import Scenario

UDP = "udp://"
DATA = "/var/lib/icestake"
_MOST_BOX_M = 1e6
_CHANGEABLE, _UNCHANGEABLE = ("radio", "ranging", "gps", "terrain"), ("terrain.altimeter", "terrain.map_scale")


class Devices(Table):
    radio: str = Field(min_length=1)
    radio_baud: int = Field(default=115_200, gt=0, le=10_000_000)
    private_link: bool = False  # nobody else can reach the network of a UDP radio
    gps: str | None = Field(default=None, min_length=1)
    gps_baud: int = Field(default=9600, gt=0, le=10_000_000)
    gps_max_hdop: float = Field(default=5.0, gt=0)
    altimeter: str | None = Field(default=None, min_length=1)
    altimeter_baud: int = Field(default=9600, gt=0, le=10_000_000)
    data: str = Field(default=DATA, min_length=1)
    secret: str | None = Field(default=None, min_length=1)
    uplink: str | None = Field(default=None, min_length=1)
    releases: str = Field(default="/opt/icestake/releases", min_length=1)
    suspend: list[str] | None = Field(default=None, min_length=1)  # a command, to which the seconds are added
    speedup: float = Field(default=1.0, ge=1, le=1000)  # only for emulated devices

    @field_validator("radio")
    @classmethod
    def _check_radio(cls, name: str) -> str:
        if "://" in name and not (name.startswith(UDP) and urlsplit(name).hostname and urlsplit(name).port):
            raise ValueError(f"{name!r} is neither the path of a serial port nor udp://HOST:PORT")
        return name

    @field_validator("gps", "altimeter")
    @classmethod
    def _check_serial(cls, name: str) -> str:
        if "://" in name:
            raise ValueError(f"{name!r} is not the path of a serial port")
        return name

    @model_validator(mode="after")
    def _check_ports(self) -> Self:
        for first, second in combinations(("radio", "gps", "altimeter"), 2):
            if getattr(self, first) and getattr(self, first) == getattr(self, second):
                raise ValueError(f"{first} and {second} name the same port")
        return self


class StakeFile(Table):
    id: str = Field(min_length=1)
    number: int | None = Field(default=None, ge=0, lt=MOST_NUMBERS)
    altitude_m: float = Field(ge=ALTITUDES_M[0], le=ALTITUDES_M[1])
    box: list[float]
    round_s: float = Field(default=60.0, ge=1, le=86400)
    survey: SurveyName | None = None
    crs: ProjectedCrs
    start: StartTime
    office_key: str | None = Field(default=None, pattern="^[0-9a-f]{64}$")  # public; it verifies notices
    receipt_key: str | None = Field(default=None, pattern="^[0-9a-f]{12}-[0-9a-f]{32}$")  # its address, and its own key
    secret: str | None = Field(default=None, min_length=LEAST_BYTES)  # signs frames, unless devices.secret names a file
    unsigned: bool = False  # it is meant to have no secret
    # Off, since a blank card that is not told of its planting must then repay one, at two thirds of its rate for 44
    # minutes. On, a first map takes about half as long: for fleets that are planted before their start, or whose crews
    # tell each stake. See journal/radio/the-head-start-rests-on-the-word-of-planting.md.
    head_start: bool = False
    # Off only in files from before marks, and where the crew can take none: receivers that share an error then go
    # unseen. `provision` and `--write` turn it on. See journal/receivers/a-new-fleet-uses-no-unmarked-receiver.md.
    needs_mark: bool = False
    scarce_radio: bool = False  # it is meant to run though a round cannot pay for a beacon
    devices: Devices
    mark: MarkTable | None = None
    radio: RadioTable = RadioTable()
    ranging: RangingTable = Field(default=RangingTable(), validate_default=True)
    gps: GpsTable = GpsTable()
    terrain: TerrainTable = TerrainTable()
    power: PowerTable | None = None

    @property
    def is_signed(self) -> bool:
        return bool(self.secret or self.devices.secret)

    @model_validator(mode="before")
    @classmethod
    def _start_from_realistic(cls, values: dict[str, Any]) -> dict[str, Any]:
        """A stake has a live altimeter if its file names a port for one."""
        has_port = isinstance(devices := values.get("devices"), dict) and "altimeter" in devices
        usual = REALISTIC | {"terrain": REALISTIC["terrain"] | {"altimeter": "live" if has_port else "fixed"}}
        tables = {name: values.get(name, {}) for name in usual}
        return values | {name: usual[name] | table for name, table in tables.items() if isinstance(table, dict)}

    @field_validator("ranging")
    @classmethod
    def _halve_exchanges(cls, ranging: RangingTable) -> RangingTable:
        """A real radio sends its answers, so they count unless the file says otherwise."""
        if "answer_bytes" in ranging.model_fields_set:
            return ranging
        return ranging.model_copy(update={"answer_bytes": ranging.exchange_bytes // 2})

    @field_validator("box")
    @classmethod
    def _check_box(cls, box: list[float]) -> list[float]:
        if len(box) != 4 or not (box[0] < box[2] and box[1] < box[3]):
            raise ValueError("must be [x0, y0, x1, y1], with x0 < x1 and y0 < y1")
        sides_m = box[2] - box[0], box[3] - box[1]
        if min(sides_m) < 1000 or max(sides_m) > _MOST_BOX_M:
            raise ValueError("must be in metres, with a margin of 1 km round the stakes, and under 1,000 km across")
        return box

    @model_validator(mode="after")
    def _check_altimeter(self) -> Self:
        if (self.terrain.altimeter == "live") != bool(self.devices.altimeter):
            raise ValueError('terrain.altimeter = "live" and a port in devices.altimeter go together')
        return self

    @model_validator(mode="after")
    def _check_suspend(self) -> Self:
        if self.devices.suspend and not self.power:
            raise ValueError("devices.suspend needs a [power] table: without one, the radio holds no frames")
        return self

    @model_validator(mode="after")
    def _check_room(self) -> Self:
        least_bytes = MIN_PAYLOAD_BYTES + SIGNATURE_BYTES
        if self.is_signed and self.radio.max_frame_bytes - self.radio.frame_overhead_bytes < least_bytes:
            raise ValueError(f"with a secret, frame_overhead_bytes must leave {least_bytes} of max_frame_bytes")
        return self


class Config(NamedTuple):
    told: StakeConfig
    crs: str
    start: datetime
    devices: Devices  # with whole paths
    survey: str | None = None
    office_key: str | None = None
    secret: str | None = None
    is_unsigned: bool = False  # on purpose
    states_collisions: bool = True  # or that is left to the default
    is_scarce: bool = False  # on purpose

    def read_secret(self) -> bytes:
        """Empty if frames are not signed."""
        return read_secret(Path(self.devices.secret)) if self.devices.secret else (self.secret or "").encode()

    @property
    def disk(self) -> Path:
        return disk_path(Path(self.devices.data), self.told.id)


_File = TypeVar("_File", bound=StakeFile)


def read_device_file(path: Path, model: type[_File], edit: Callable[[dict[str, Any]], dict[str, Any]] = dict) -> _File:
    """With the keys that earlier releases take for comments."""
    return read_document(path, model, edit, shown)


def load_config(path: Path, changes: Mapping[str, Any] = {}, model: type[StakeFile] = StakeFile) -> Config:
    """`changes` replace the file's values, by TABLE.KEY."""

    stated: list[bool] = []

    def changed(document: dict[str, Any]) -> dict[str, Any]:
        for name, value in changes.items():
            table, _, key = name.partition(".")
            if table not in _CHANGEABLE or name in _UNCHANGEABLE:
                raise UserError(f"{name} cannot change in a running fleet; most keys of {', '.join(_CHANGEABLE)} can")
            document.setdefault(table, {})[key] = value
        stated.append(isinstance(radio := document.get("radio"), dict) and "collisions" in radio)
        return document

    return config_of(read_device_file(path, model, changed), path)._replace(states_collisions=all(stated))


def config_of(file: StakeFile, path: Path) -> Config:
    x0, y0, x1, y1 = file.box
    try:
        scale = survey_scale(file.crs, np.array([[x0, y0], [x0, y1], [x1, y0], [x1, y1]]), file.altitude_m)
    except UserError as error:
        raise UserError(f"{path}: crs and box: {error}") from error
    sheet = sheet_of(file.radio, file.ranging, file.gps, file.terrain, file.power)
    if "map_scale" not in file.terrain.model_fields_set:
        sheet = dataclasses.replace(sheet, terrain=dataclasses.replace(sheet.terrain, map_scale=scale))
    if file.is_signed:  # the stake pays for each frame's signature as it does for the radio's own overhead
        overhead_bytes = sheet.radio.frame_overhead_bytes + SIGNATURE_BYTES
        sheet = dataclasses.replace(sheet, radio=dataclasses.replace(sheet.radio, frame_overhead_bytes=overhead_bytes))
    names = file.devices.model_dump(
        include={"radio", "gps", "altimeter", "data", "secret", "uplink", "releases"}, exclude_none=True
    )
    whole = {key: str(path.parent.absolute() / name) for key, name in names.items() if not name.startswith(UDP)}
    designation = designation_of(file.survey, file.start, file.crs)
    told = StakeConfig(file.id, file.altitude_m, (x0, y0, x1, y1), file.round_s, sheet, survey=designation)
    owner, _, key = (file.receipt_key or "").partition("-")
    is_own = owner == f"{address(file.id):012x}"  # a copy of another stake's file would believe no receipt
    told = dataclasses.replace(told, head_start=file.head_start, receipt_key=bytes.fromhex(key) if is_own else None)
    told = dataclasses.replace(told, number=file.number if is_own or not owner else None)  # a copy has another's
    if file.devices.uplink:
        refuse_small_frames(sheet.radio, path)
        told = dataclasses.replace(told, is_gateway=True)
    try:
        told = dataclasses.replace(told, mark=file.mark.told(file.crs, told.box, file.start) if file.mark else None)
    except UserError as error:
        raise UserError(f"{path}: {error}") from error
    told, devices = dataclasses.replace(told, needs_mark=file.needs_mark), file.devices.model_copy(update=whole)
    keys = file.office_key, file.secret, file.unsigned
    return Config(told, file.crs, file.start, devices, file.survey, *keys, is_scarce=file.scarce_radio)


def shared_settings(scenario: "Scenario") -> dict[str, Any]:
    """What every radio of a survey is told, which is no more than in a run.

    Where the scenario leaves a key to a default that is kinder than real hardware, it gets the realistic value.
    """
    from icestake.world.scenario import SCENARIO_FILE  # too large for a running stake to load

    if scenario.crs is None:
        raise UserError(f'{scenario.name} needs the CRS of its x and y, such as crs = "EPSG:32632", to use real GPS')
    if scenario.start is None:
        raise UserError(f"{scenario.name} needs the time that all stakes count from, such as start = 2027-07-03")
    sheet, given = dataclasses.asdict(scenario.sheet), tomllib.loads(scenario.files[SCENARIO_FILE].decode())
    sheet["ranging"] = {key: value for key, value in sheet["ranging"].items() if value is not None}
    halved = {"answer_bytes": scenario.sheet.ranging.exchange_bytes // 2}
    for name, keys in (REALISTIC | {"ranging": halved}).items():
        stated = given.get(name, {}) | given.get("datasheet", {}).get(name, {})
        sheet[name] |= {key: value for key, value in keys.items() if key not in stated}
    if scenario.map_scale == 1.0:  # a simulation may ignore a scale this close to 1, but real radios do not
        places = scenario.stakes.xy[~np.isnan(scenario.stakes.x)]
        sheet["terrain"]["map_scale"] = survey_scale(scenario.crs, places, float(np.median(scenario.stakes.z)))
    named = {"survey": scenario.survey} if scenario.survey else {}
    frame = {"box": scenario.box, **named, "round_s": scenario.round_s, "crs": scenario.crs, "start": scenario.start}
    return frame | {name: table for name, table in sheet.items() if table}


def config_text(
    scenario: "Scenario", stake_id: str, devices: Mapping[str, object], shared: dict[str, Any] | None = None
) -> str:
    """The config of one of a scenario's stakes. `shared` saves working out `shared_settings` again."""
    row = scenario.stakes.index.get(stake_id)
    if row is None:
        raise UserError(f"{scenario.name} has no stake {stake_id!r}; its first is {scenario.stakes.ids[0]!r}")
    usual = {"radio": "/dev/ttyUSB0", **({"gps": "/dev/ttyACM0"} if scenario.stakes.gps[row] else {}), "data": DATA}
    shared = shared or shared_settings(scenario)
    usual |= {"altimeter": "/dev/ttyUSB1"} if shared.get("terrain", {}).get("altimeter") == "live" else {}
    usual |= {"uplink": f"{devices.get('data', DATA)}/uplink"} if scenario.stakes.is_gateway(row) else {}
    altitude_m = float(scenario.ice.altitudes(scenario.stakes.planted_s[row], np.array([row]))[0])
    own = {"id": stake_id, "number": int(scenario.stakes.numbers[row]), "altitude_m": altitude_m}
    return tomli_w.dumps(own | {"devices": {**usual, **devices}} | shared)
