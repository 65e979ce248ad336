"""Writes every stake's file, the handhelds' file, a manifest and the planting waypoints."""

import os
import secrets
import tempfile
import tomllib
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import replace
from datetime import datetime
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import shapely
import tomli_w
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from scipy.spatial import cKDTree
from tqdm import tqdm

from icestake.engines.device.config import config_text, load_config, shared_settings
from icestake.engines.device.mark import MarkTable
from icestake.engines.device.vetting import is_remote
from icestake.errors import UserError
from icestake.field.fitness import refuse_to_plant
from icestake.field.gis.coordinates import to_degrees
from icestake.field.gis.formats import Layer, write_layers, write_table
from icestake.field.ground import Ground
from icestake.field.handheld_map import blank_map, planned_bars
from icestake.field.plan.folder import NO_SPEED
from icestake.field.plan.terrain import read_terrain
from icestake.files import write_whole
from icestake.fleet.folder_names import folder_name
from icestake.fleet.marks import newer_marks, read_marks, write_marks
from icestake.fleet.rounds import refuse_short_rounds
from icestake.office.authority import KEY_FILE
from icestake.stake.gnss.mark_check import can_prove
from icestake.stake.ports import address
from icestake.stake.uplink.seals import stake_key
from icestake.world.document import read_bytes
from icestake.world.scenario import SCENARIO_FILE, Scenario, load_scenario
from icestake.world.tables import stakes_csv

STAKE_FILE, HANDHELD_FILE, GROUND_FILE = "stake.toml", "handheld.toml", "ground.json"
MANIFEST_FILE, WAYPOINTS_FILE = "manifest.csv", "planting.gpx"
PROVISIONED = b"# The scenario of a provisioned fleet. Its stakes' files hold the fleet's keys too.\n"

Devices = Mapping[str, object]


def provision(
    scenario: Scenario,
    out: Path,
    start: datetime | None = None,
    devices: Devices | None = None,
    is_signed: bool = True,
    head_start: bool = False,
    marks: Path | None = None,
    needs_marks: bool = True,
) -> None:
    """`devices` holds keys of `[devices]` for all stakes, but `gps` and `uplink` go only to those that have one.

    It draws a name for a survey that has none, and a secret unless `devices` names a file with one.
    """
    if scenario.sheet.terrain.altimeter == "fixed" and not scenario.stakes.z.any():
        raise UserError(
            f"{scenario.name} has no altitudes, and a stake that is told a wrong one misplaces itself. Plan again with "
            '--elevation, fill in the column z, or set terrain.altimeter = "live"'
        )
    if not (start or scenario.start):
        raise UserError(f"{scenario.name} has no start; give the day of planting, as in --start 2027-07-03")
    if (source := Path(scenario.name)).is_file() and NO_SPEED in read_bytes(source):
        raise UserError(
            f"{source} was planned without the ice's speed, on which every region rests. Plan again with --velocity "
            "or --max-speed, or set terrain.max_speed_m_per_day and delete the file's first line"
        )
    refuse_to_plant(scenario)
    if needs_marks and not can_prove(scenario.sheet.gps):
        raise UserError(
            f"{scenario.name}: marks that are good to only {scenario.sheet.gps.mark_sigma_m:g} m cannot prove a "
            "receiver. Take them with a better one and lower gps.mark_sigma_m, or add --unmarked"
        )
    given = dict(devices or {})
    if is_remote(radio := str(given.get("radio", ""))) and not given.get("private_link"):
        raise UserError(f"anyone on its network could speak for {radio}; add --private-link if nobody else is on it")

    def devices_of(row: int) -> Devices:
        has = {"gps": scenario.stakes.gps[row], "uplink": scenario.stakes.is_gateway(row)}
        return {key: value for key, value in given.items() if has.get(key, True)}

    name = scenario.survey or f"survey-{secrets.token_hex(6)}"
    secret = secrets.token_hex(32) if is_signed and "secret" not in given else None
    with new_fleet(scenario, out, start, name, secret) as fleet:
        fleet.write_stakes(devices_of, head_start, needs_marks)
        sample = load_config(fleet.folder / folder_name(scenario.stakes.ids[0], fleet.scenario) / STAKE_FILE)
        refuse_short_rounds(sample.told, scenario.stakes.xy, scenario.name)
        if marks:
            mark_fleet(fleet.folder, read_marks(marks), marks)
        write_waypoints(fleet.scenario, fleet.folder)
        ports = {"radio": "/dev/ttyUSB0", "gps": "/dev/ttyACM0"}
        fleet.write_handheld(
            "handheld", ports | {key: given[key] for key in (*ports, "secret", "private_link") if key in given}
        )


def mark_fleet(folder: Path, marks: Mapping[str, MarkTable], source: object) -> tuple[int, list[str]]:
    """Writes marks into the files of a fleet's GPS stakes. Returns how many, and why each of the others was not."""
    scenario = load_scenario(folder / SCENARIO_FILE, as_run=True)
    stakes = scenario.stakes
    if strays := [name for name in marks if name not in stakes.index or not stakes.gps[stakes.index[name]]]:
        raise UserError(f"{source}: the fleet has no GPS stake {strays[0]!r}; remove or rename that mark")
    offered = {folder / folder_name(name, scenario) / STAKE_FILE: mark for name, mark in marks.items()}
    kept = newer_marks(offered)
    return len(write_marks({path: mark for path, mark in offered.items() if path not in kept})), [*kept.values()]


@contextmanager
def new_fleet(
    scenario: Scenario, out: Path, start: datetime | None, survey: str | None = None, secret: str | None = None
) -> Iterator["Fleet"]:
    """The folder appears only once it is whole."""
    try:
        if out.exists() and any(out.iterdir()):
            raise UserError(f"{out} is not empty; choose another --out")
        out.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(prefix=".icestake-", dir=out.resolve().parent) as scratch:
            (folder := Path(scratch) / out.resolve().name).mkdir(0o700 if secret else 0o777)
            yield Fleet(scenario, folder, start, survey, secret)
            os.sync()
            folder.replace(out.resolve())
    except OSError as error:
        raise UserError(f"cannot write {out}: {error.strerror}") from error


def mode_of(text: str) -> int:
    """For a device's file. One that holds the secret is its owner's alone, also when it is copied out of its fleet."""
    return 0o600 if "secret" in tomllib.loads(text) else 0o666


def receipt_setting(key: Ed25519PrivateKey, stake_id: str) -> dict[str, Any]:
    own = address(stake_id)
    return {"receipt_key": f"{own:012x}-{stake_key(key.private_bytes_raw(), own).hex()}"}


def _write_device(path: Path, text: str) -> None:
    path.touch(mode_of(text))
    path.write_text(text, encoding="utf-8")


class Fleet:
    """A folder that begins with a copy of the scenario, which has the start that the stakes are told."""

    def __init__(
        self, scenario: Scenario, folder: Path, start: datetime | None, survey: str | None, secret: str | None
    ) -> None:
        document = tomllib.loads(scenario.files[SCENARIO_FILE].decode()) | ({"start": start} if start else {})
        document |= {"survey": survey} if survey else {}
        files = scenario.files | scenario.sidecars | {SCENARIO_FILE: PROVISIONED + tomli_w.dumps(document).encode()}
        files["stakes.csv"] = stakes_csv(scenario.stakes.with_fixed_numbers())
        for name, content in files.items():
            (folder / name).write_bytes(content)
        self.folder = folder
        self.scenario = replace(load_scenario(folder / SCENARIO_FILE, as_run=True), name=scenario.name)
        self._key = key = Ed25519PrivateKey.generate()
        write_whole(folder / KEY_FILE, f"{key.private_bytes_raw().hex()}\n".encode(), 0o600)
        self._shared = shared_settings(self.scenario) | {"office_key": key.public_key().public_bytes_raw().hex()}
        self._shared |= {"secret": secret} if secret else {"unsigned": True}

    def write_stakes(
        self, devices_of: Callable[[int], Devices], head_start: bool = False, needs_marks: bool = True
    ) -> None:
        stakes = self.scenario.stakes
        switches = {"head_start": head_start, "needs_mark": needs_marks and can_prove(self.scenario.sheet.gps)}
        checked = {int(each.argmax()) for each in (stakes.gps, stakes.z, -stakes.z)}  # no other can be wrong alone
        for row, name in enumerate(tqdm(stakes.ids, "writing stakes' files", delay=2, leave=False)):
            path = self.folder / folder_name(name, self.scenario) / STAKE_FILE
            path.parent.mkdir()
            settings = receipt_setting(self._key, name) | self._shared | {key: on for key, on in switches.items() if on}
            _write_device(path, config_text(self.scenario, name, devices_of(row), settings))
            if row in checked:
                try:
                    load_config(path)
                except UserError as error:
                    raise UserError(str(error).replace(str(path), f"the file of stake {name!r}")) from error

    def write_handheld(self, name: str, devices: Devices, subfolder: str = "", speed_kmh: float = 30.0) -> None:
        if not (ground := self.folder / GROUND_FILE).exists():
            blank = blank_map(self.scenario.survey or self.folder.name, self._ground())
            bars = planned_bars(self.scenario.stakes.xy, self.scenario.stakes.gps, self.scenario.sheet)
            blank.model_copy(update={"start": self.scenario.start, "hazards": [*bars, *blank.hazards]}).save(ground)
        (folder := self.folder / subfolder).mkdir(exist_ok=True)
        own: dict[str, Any] = {"id": name, "devices": {**devices, "data": "."}}
        own["map"] = {"ground": os.path.relpath(ground, folder), "file": "map.json", "page": "map.html"}
        own["map"] |= {"route": "route.gpx", "speed_kmh": speed_kmh}
        _write_device(folder / HANDHELD_FILE, tomli_w.dumps(own | self._shared))

    def _ground(self) -> Ground:
        scenario, files, xy = self.scenario, self.scenario.ground, self.scenario.stakes.xy
        outline, elevation = (self.folder / name if name else None for name in (files.outline, files.elevation))
        terrain = read_terrain(outline, elevation, scenario.crs, lambda: xy[np.isfinite(xy[:, 0])])
        hazards, nothing = terrain.hazards(scenario.box, files.max_slope_deg), shapely.Polygon()
        return Ground(0.0, scenario.crs, scenario.box, nothing, hazards, terrain.ice, map_scale=scenario.map_scale)


def write_waypoints(scenario: Scenario, folder: Path) -> None:
    stakes, crs = scenario.stakes, shared_settings(scenario)["crs"]
    order = planting_order(stakes.xy, stakes.gps)
    xy = planting_places(scenario)[order]
    points, is_placed = shapely.points(xy), np.isfinite(xy[:, 0])
    degrees = np.full((len(order), 2), np.nan)
    degrees[is_placed] = shapely.get_coordinates(to_degrees(points[is_placed], crs, scenario.box)).round(8)
    ids = [stakes.ids[row] for row in order]
    numbers = {"x": xy[:, 0], "y": xy[:, 1], "latitude": degrees[:, 1], "longitude": degrees[:, 0]}
    brief = {"id": ids, "order": np.arange(len(ids)) + 1, "gps": stakes.gps[order].astype(int)}
    whole = brief | {name: pa.array(column, from_pandas=True) for name, column in numbers.items()}
    whole["altitude_m"] = scenario.ice.altitudes(stakes.planted_s)[order]
    whole["address"] = [f"0x{each:012x}" for each in scenario.addresses[order].tolist()]
    whole["file"] = [f"{folder_name(name, scenario)}/{STAKE_FILE}" for name in ids]
    write_table(folder / MANIFEST_FILE, pa.table(whole))
    layer = Layer("stake", "Point", points[is_placed], pa.table(brief).filter(is_placed))
    write_layers(folder / WAYPOINTS_FILE, [layer], crs, scenario.box)


def planting_places(scenario: Scenario) -> np.ndarray:
    """Where the ice has carried each stake's `x, y` by the time of its planting, for which it is told its altitude."""
    stakes = scenario.stakes
    return np.where(np.isnan(stakes.xy), np.nan, scenario.ice.positions(stakes.planted_s))


def planting_order(xy: np.ndarray, has_gps: np.ndarray) -> np.ndarray:
    """Receivers first, since no stake has a place until three are in. Then each one's district, from it outwards."""
    distance_m, district = np.full((2, len(xy)), np.inf)
    if has_gps.any():
        is_placed = np.isfinite(xy[:, 0])
        distance_m[is_placed], district[is_placed] = cKDTree(xy[has_gps]).query(xy[is_placed])
    return np.lexsort((distance_m, district, ~has_gps))
