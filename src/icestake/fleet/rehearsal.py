"""A fleet's folder whose devices are emulated, so that real stakes and handhelds can run without hardware."""

import json
import math
import time
from collections.abc import Callable
from contextlib import ExitStack, closing
from datetime import UTC, datetime, timedelta
from pathlib import Path

import numpy as np
import pyarrow as pa
import shapely

from icestake.engines.air.ports import LOOPBACK, RadioPort, SensorPort
from icestake.engines.air.server import AirServer, Kit, Team
from icestake.engines.device.config import load_config
from icestake.engines.device.mark import MarkTable
from icestake.engines.device.planting import give_word
from icestake.errors import UserError
from icestake.field.gis.formats import Layer, write_layers
from icestake.field.survey import time_text
from icestake.fleet.folder_names import folder_name
from icestake.fleet.provision import HANDHELD_FILE, STAKE_FILE, Devices, mark_fleet, new_fleet
from icestake.world.datum import from_degrees
from icestake.world.instruments import marks
from icestake.world.scenario import SCENARIO_FILE, Scenario, load_scenario
from icestake.world.settings import HandheldTable

AIR_FILE, PLACE_FILE = "air.json", "at.txt"
MOST_RADIOS = 300  # each takes three open files here, of the usual 1,024, and its stake takes 200 MB
LEAD_S = 20  # of the wall clock, in which to start the stakes
REPORT_ROUNDS = 10


def rehearse(scenario: Scenario, out: Path, speedup: float | None, say: Callable[[str], None]) -> None:
    """Serves until the scenario ends. On a folder that it wrote before, it takes up that rehearsal."""
    names = _folder_names(scenario)
    with ExitStack() as stack:
        if (out / AIR_FILE).exists():
            speedup, radios = _take_up(scenario, out, speedup, stack)
        else:
            speedup, radios = speedup or 1.0, [stack.enter_context(closing(RadioPort())) for _ in names]
            _write(scenario, out, speedup, radios)
        scenario, count = load_scenario(out / SCENARIO_FILE, as_run=True), len(scenario.stakes)
        kits = []
        for row, (name, radio) in enumerate(zip(names, radios, strict=True)):
            ports = {key: stack.enter_context(closing(SensorPort(out / name / key))) for key in _sensors(scenario, row)}
            kits.append(Kit(radio, ports.get("gps"), ports.get("altimeter")))
        teams = [
            Team(table.id, kit, out / name / PLACE_FILE, (table.x, table.y))
            for table, name, kit in zip(scenario.handhelds, names[count:], kits[count:], strict=True)
        ]
        server = AirServer(scenario, speedup, kits[:count], teams)
        if (early_s := -server.clock.now_s() / speedup) > 0:
            say(f"The survey starts in {early_s:.0f} s.")
        say(f"Run `icestake stake` on each of the {count} files {out}/*/{STAKE_FILE}.")
        for team in teams:
            say(f"Run `icestake handheld {team.place_file.with_name(HANDHELD_FILE)}`. Edit {PLACE_FILE} to move it.")
        while (now_s := server.clock.now_s()) < scenario.duration_s:
            every_s = REPORT_ROUNDS * scenario.round_s
            server.serve(until_s := min((max(now_s, 0) // every_s + 1) * every_s, scenario.duration_s))
            late = "; this machine is too slow for that --speedup" * (server.lag_s > scenario.round_s / 2)
            say(f"{time_text(until_s)}: {sum(map(server.is_on, kits[:count]))} of {count} stakes are on the air{late}")


def _folder_names(scenario: Scenario) -> list[str]:
    """Of the stakes, and then of the handhelds."""
    names = [folder_name(each, scenario) for each in (*scenario.stakes.ids, *(each.id for each in scenario.handhelds))]
    if len(names) > MOST_RADIOS:
        raise UserError(f"a rehearsal takes at most {MOST_RADIOS} radios, not {len(names):,}; use `icestake run`")
    if len(set(names)) < len(names):
        raise UserError("a handheld has the id of a stake, and each needs a folder of its own")
    if scenario.readings is not None:
        raise UserError("real stakes cannot replay a field log; use `icestake run`")
    return names


def _sensors(scenario: Scenario, row: int) -> list[str]:
    if row >= len(scenario.stakes):
        return ["gps"]
    return ["gps"] * bool(scenario.stakes.gps[row]) + ["altimeter"] * (scenario.sheet.terrain.altimeter == "live")


def _write(scenario: Scenario, out: Path, speedup: float, radios: list[RadioPort]) -> None:
    from icestake.engines.firmware import warm_up

    def devices_of(row: int) -> Devices:
        ports = {key: key for key in (*_sensors(scenario, row), "data")}
        ports |= {"uplink": "uplink"} if row < len(scenario.stakes) and scenario.stakes.is_gateway(row) else {}
        return {"radio": f"udp://{LOOPBACK}:{radios[row].number}", **ports, "speedup": speedup}

    if scenario.crs and not (out.is_dir() and any(out.iterdir())):  # or it is about to be refused
        warm_up()  # once, and before the survey's time begins to run
    start = datetime.fromtimestamp(math.ceil(time.time()) + LEAD_S, UTC)
    with new_fleet(scenario, out, start) as fleet:
        fleet.write_stakes(devices_of)
        for name in scenario.stakes.ids:  # as a crew would, since a slow machine starts them late
            give_word(load_config(fleet.folder / folder_name(name, scenario) / STAKE_FILE))
        mark_fleet(fleet.folder, _marks(fleet.scenario, start), scenario.name)
        for row, table in enumerate(scenario.handhelds, len(scenario.stakes)):
            fleet.write_handheld(table.id, devices_of(row), name := folder_name(table.id, scenario), table.speed_kmh)
            (fleet.folder / name / PLACE_FILE).write_text(f"{table.x},{table.y}\n")
            if table.route:
                _write_route(fleet.folder / name, table, fleet.scenario)
        state = {"scenario": scenario.essence, "speedup": speedup, "ports": [radio.number for radio in radios]}
        (fleet.folder / AIR_FILE).write_text(json.dumps(state) + "\n")


def _write_route(folder: Path, table: HandheldTable, scenario: Scenario) -> None:
    """The team drives it from its `leave_s` on, whatever its handheld says."""
    way = shapely.LineString([(table.x, table.y), *table.route])
    layer = Layer("route", "LineString", np.array([way]), pa.table({"name": [table.id]}))
    write_layers(folder / "route.gpx", [layer], scenario.crs, scenario.box)


def _marks(scenario: Scenario, start: datetime) -> dict[str, MarkTable]:
    """The emulated crew's."""
    project, tables = from_degrees(str(scenario.crs), scenario.box).transform, {}
    for name, mark in zip(scenario.stakes.ids, marks(scenario, np.arange(len(scenario.stakes))), strict=True):
        if mark:
            longitude, latitude = project(mark.x, mark.y, direction="INVERSE")
            tables[name] = MarkTable(latitude=latitude, longitude=longitude, time=start + timedelta(seconds=mark.t_s))
    return tables


def _take_up(scenario: Scenario, out: Path, speedup: float | None, stack: ExitStack) -> tuple[float, list[RadioPort]]:
    try:
        state = json.loads((out / AIR_FILE).read_bytes())
        own = state["scenario"], load_scenario(out / SCENARIO_FILE, as_run=True).essence
        if scenario.essence not in own or speedup not in (None, state["speedup"]):
            raise UserError(f"{out} holds a rehearsal with another scenario or speed; choose another --out")
        return state["speedup"], [stack.enter_context(closing(RadioPort(number))) for number in state["ports"]]
    except (ValueError, KeyError, TypeError) as error:
        raise UserError(f"{out / AIR_FILE} is damaged; choose another --out") from error
    except OSError as error:
        raise UserError(f"cannot take up {out}, which another `icestake air` may serve: {error.strerror}") from error
