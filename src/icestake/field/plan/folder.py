"""The files of a plan's folder, and when they may be replaced."""

import re
import tomllib
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from icestake.errors import UserError
from icestake.field.plan.raster import variable_of
from icestake.field.plan.terrain import ELEVATION_FILE, OUTLINE_FILE
from icestake.files import identity
from icestake.office.authority import KEY_FILE
from icestake.world.run_folder import RUN_FILE, SCENARIO_FOLDER
from icestake.world.scenario import SCENARIO_FILE

FILES = (SCENARIO_FILE, "stakes.csv", "plan.png", OUTLINE_FILE, ELEVATION_FILE)
NO_SPEED = b"# Planned without the ice's speed. To provision, set terrain.max_speed_m_per_day and delete this line."


def holds_a_plan(folder: Path) -> bool:
    """Its scenario names the outline that a plan writes, and has a survey's name that a plan drew."""
    with suppress(OSError, ValueError, KeyError, TypeError):
        settings = tomllib.loads((folder / SCENARIO_FILE).read_text(encoding="utf-8"))
        is_drawn = re.fullmatch("survey-[0-9a-f]{12}", settings["survey"])
        return settings["ground"]["outline"] == OUTLINE_FILE and bool(is_drawn)
    return False


def refuse_to_replace(folder: Path, inputs: Iterable[Path], overwrite: bool) -> None:
    given = {identity(path) or identity(variable_of(path)[0]) for path in inputs}
    taken = [folder / name for name in FILES if (folder / name).exists()]
    for path in (each for each in taken if identity(each) in given):
        raise UserError(f"the plan would write over its own input, {path}; choose another folder")
    is_a_fleet = (folder / KEY_FILE).exists() or (
        (folder / "manifest.csv").exists() and any(folder.glob("*/stake.toml"))
    )
    is_a_runs = folder.resolve().name == SCENARIO_FOLDER and folder.resolve().with_name(RUN_FILE).exists()
    if taken and (is_a_fleet or is_a_runs):
        raise UserError(f"{taken[0]} belongs to a {'fleet' if is_a_fleet else 'run'}; choose another folder")
    if taken and not overwrite:
        raise UserError(f"{taken[0]} exists; choose another folder, or pass --overwrite")
