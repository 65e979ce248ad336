"""What makes a folder a run: a copy of its scenario, and `run.json`, which is written last."""

import json
from pathlib import Path
from typing import Any

from icestake.errors import UserError
from icestake.files import write_whole
from icestake.world.document import read_bytes
from icestake.world.scenario import SCENARIO_FILE, Scenario, load_scenario

VERSION = 1
RUN_FILE = "run.json"
SCENARIO_FOLDER = "scenario"
_PARTS = (RUN_FILE, SCENARIO_FOLDER, "estimates", "traffic", "acks", "faults")


def start_run(scenario: Scenario, out: Path, details: dict[str, Any], rejoin: bool = False) -> None:
    """Claims `out` for a run. With `rejoin`, it may already hold this same run: same scenario, same `details`."""
    description = {"version": VERSION, "scenario": scenario.name, "digest": scenario.digest, **details}
    if rejoin and (out / RUN_FILE).exists():
        held = read_run(out)
        differing = [key for key in ("digest", *details) if held.get(key) != description[key]]
        if not differing:
            return
        what = "scenario" if "digest" in differing else differing[0]
        raise UserError(f"{out} holds another run, with a different {what}; choose another --out or remove it")
    if not rejoin and (taken := [part for part in _PARTS if (out / part).exists()]):
        raise UserError(f"{out} already holds a run ({taken[0]} is there); choose another --out or remove it")
    try:
        (out / SCENARIO_FOLDER).mkdir(parents=True, exist_ok=True)
        for name, content in (scenario.files | scenario.sidecars).items():
            write_whole(out / SCENARIO_FOLDER / name, content)
        write_whole(out / RUN_FILE, json.dumps(description, indent=2).encode() + b"\n")
    except OSError as error:
        raise UserError(f"cannot write the run to {out}: {error.strerror}") from error


def read_run(run: Path) -> dict[str, Any]:
    """The contents of `run.json`."""
    path = run / RUN_FILE
    if not path.is_file():
        raise UserError(f"{run} is not a run folder: it has no {RUN_FILE}")
    try:
        description = json.loads(read_bytes(path))
        newer = description["version"] > VERSION
    except (ValueError, KeyError, TypeError) as error:
        raise UserError(f"{path} is damaged: {error}") from error
    if newer:
        raise UserError(f"{run} was written by a newer icestake (record version {description['version']}); upgrade")
    return description


def load_run_scenario(run: Path) -> Scenario:
    read_run(run)
    return load_scenario(run / SCENARIO_FOLDER / SCENARIO_FILE, as_run=True)
