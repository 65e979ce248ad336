"""Adds stakes to a fleet that has been provisioned: their rows, their files, and their places in the manifest."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pyarrow as pa

from icestake.engines.device.config import load_config
from icestake.errors import UserError
from icestake.files import make_folder, write_whole
from icestake.fleet.folder_names import folder_name
from icestake.fleet.provision import PROVISIONED, STAKE_FILE, mode_of, write_waypoints
from icestake.fleet.replacement import add_notice, note_first_install, stake_text
from icestake.world.document import read_bytes
from icestake.world.scenario import SCENARIO_FILE, Scenario, load_scenario
from icestake.world.tables import Stakes, stakes_csv


def refuse_other_fleet(fleet: Path, known: Scenario) -> None:
    """`known` is the office's copy of its scenario."""
    if not ((path := fleet / SCENARIO_FILE).is_file() and PROVISIONED.strip() in read_bytes(path)):
        raise UserError(f"{fleet} is not a folder that `icestake provision` wrote")
    if (scenario := load_scenario(path)).designation != known.designation:
        raise UserError(f"{fleet} is of the survey {scenario.designation!r}, and the record of {known.designation!r}")
    if differing := sorted(scenario.stakes.index.keys() ^ known.stakes.index.keys()):
        raise UserError(f"{fleet} and the record differ in the stake {differing[0]!r}; import with {path} first")


def add_stakes(fleet: Path, rows: pa.Table) -> list[Path]:
    """Returns their files. The former table of stakes is kept beside the new one, and put back if they are refused."""
    scenario = load_scenario(source := fleet / SCENARIO_FILE)
    table = scenario.sources["stakes"]
    former = read_bytes(table)
    note_first_install(fleet, scenario)
    try:
        write_waypoints(scenario, fleet)  # they come last, so learn now whether they can be replaced
    except UserError as error:
        raise UserError(f"no stake was added; move this file out of the fleet, and try again: {error}") from error
    try:
        write_whole(table.with_stem(f"{table.stem}.first-{len(scenario.stakes)}"), former)
        write_whole(table, stakes_csv(_with(scenario.stakes, rows)))
        try:
            scenario = load_scenario(source)
            texts = {name: stake_text(str(source), name, {}) for name in rows["id"].to_pylist()}
        except UserError:
            write_whole(table, former)
            raise
        paths = [fleet / folder_name(name, scenario) / STAKE_FILE for name in texts]
        for path, text in zip(paths, texts.values(), strict=True):
            make_folder(path.parent)
            write_whole(path, text.encode(), mode_of(text))
            add_notice(str(source), load_config(path), path)
        write_waypoints(scenario, fleet)
    except OSError as error:
        raise UserError(f"cannot write in {fleet}: {error.strerror}") from error
    return paths


def _with(stakes: Stakes, rows: pa.Table) -> Stakes:
    """A new stake's waypoint is where it is planted, so it is given no velocity."""
    zeros = np.zeros(len(rows))
    columns = {name: np.append(getattr(stakes, name), rows[name]) for name in ("x", "y", "z", "gps", "planted_s")}
    columns |= {name: np.append(getattr(stakes, name), zeros) for name in ("vx_m_per_day", "vy_m_per_day")}
    columns["gateway"] = np.append([*map(stakes.is_gateway, range(len(stakes)))], rows["gateway"])
    columns["sweep_number"] = np.append(stakes.numbers, zeros + np.nan)
    climbs = None if stakes.vz_m_per_day is None else np.append(stakes.vz_m_per_day, zeros)
    more = {"ids": stakes.ids + rows["id"].to_pylist(), "groups": stakes.groups + [()] * len(rows)}
    return replace(stakes, vz_m_per_day=climbs, **more, **columns)  # type: ignore[arg-type]
