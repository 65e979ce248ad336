"""The file of one stake that is set up by itself. If its scenario is a fleet's, it gets just what that fleet has."""

import os
import tomllib
from contextlib import suppress
from itertools import compress
from pathlib import Path
from typing import Any

from icestake.engines.device.config import Config, StakeFile, config_text, shared_settings
from icestake.engines.device.notice import SUFFIX
from icestake.engines.device.updates import SPARE_FOLDER
from icestake.errors import UserError
from icestake.files import make_folder, write_whole
from icestake.fleet.folder_names import coded_name
from icestake.fleet.provision import PROVISIONED, STAKE_FILE, Devices, planting_places, receipt_setting
from icestake.fleet.settings import newest_notice
from icestake.office.authority import KEY_FILE, NotTheOfficeError, private_key
from icestake.stake.gnss.mark_check import can_prove
from icestake.world.document import read_bytes, read_document
from icestake.world.scenario import SCENARIO_FILE, load_scenario


def stake_text(source: str, stake_id: str, devices: Devices) -> str:
    path = Path(source) / SCENARIO_FILE if Path(source).is_dir() else Path(source)
    scenario, fleet = load_scenario(source), path.parent
    own, stakes = _file_of(fleet, stake_id), scenario.stakes
    sample = own or next(fleet.glob(f"*/{STAKE_FILE}"), None)
    if not (path.name == SCENARIO_FILE and sample and read_document(sample, StakeFile).office_key):
        if path.is_file() and PROVISIONED.strip() in read_bytes(path):
            raise UserError(
                f"{source} is a fleet's, and the fleet's keys are in its stakes' files. "
                f"Name the {SCENARIO_FILE} in the folder that `provision` wrote, or copy that folder's ID/{STAKE_FILE}"
            )
        switches = {"needs_mark": True} if can_prove(scenario.sheet.gps) else {}
        return config_text(scenario, stake_id, devices, switches | shared_settings(scenario))
    shared = _document(sample)
    usual = {key: value for key, value in shared["devices"].items() if own or key not in ("gps", "uplink")}
    if (row := stakes.index.get(stake_id)) is not None:
        x, y = planting_places(scenario)[row]
        _refuse_outside(shared["box"], x, y, stake_id)
        for device, has_it in ("gps", stakes.gps), ("uplink", stakes.gateway):
            if not own and has_it is not None and has_it[row]:
                usual |= _keys_of(device, fleet, list(compress(stakes.ids, has_it)))
    for key in "id", "altitude_m", "devices":
        del shared[key]
    shared.pop("number", None)
    shared.pop("mark", None)  # it is of another hole
    if sample != own and shared.pop("receipt_key", None):
        with suppress(NotTheOfficeError):
            shared = receipt_setting(private_key(fleet / KEY_FILE, shared["office_key"]), stake_id) | shared
    return config_text(scenario, stake_id, usual | dict(devices), shared)


def add_notice(source: str, config: Config, path: Path) -> Path | None:
    """Puts the fleet's newest notice beside a stake's new file, since all its neighbours may be new too."""
    fleet = Path(source) if Path(source).is_dir() else Path(source).parent
    if not (config.office_key and (notice := newest_notice(fleet, config.office_key)).number):
        return None
    make_folder(folder := path.parent / SPARE_FOLDER)
    write_whole(copy := folder / config.disk.with_suffix(SUFFIX).name, notice.signed)
    return copy


def _file_of(fleet: Path, stake_id: str) -> Path | None:
    """Its folder's name depends on the ids that the fleet had when it was provisioned."""
    paths = (fleet / name / STAKE_FILE for name in (coded_name(stake_id), stake_id) if "/" not in name)
    return next((path for path in paths if os.path.isfile(path) and _document(path).get("id") == stake_id), None)


def _keys_of(device: str, fleet: Path, ids: list[str]) -> dict[str, Any]:
    """As the first of these stakes has them."""
    path = next(filter(None, (_file_of(fleet, each) for each in ids)), None)
    return {key: value for key, value in _document(path)["devices"].items() if key.startswith(device)} if path else {}


def _document(path: Path) -> dict[str, Any]:
    read_document(path, StakeFile)  # which names any flaw
    return tomllib.loads(read_bytes(path).decode("utf-8-sig"))


def _refuse_outside(box: list[float], x: float, y: float, stake_id: str) -> None:
    x0, y0, x1, y1 = box
    if x < x0 or x > x1 or y < y0 or y > y1:
        raise UserError(
            f"stake {stake_id!r} is at {x:.0f}, {y:.0f}, outside the fleet's box, which cannot change: "
            f"x from {x0:.0f} to {x1:.0f}, and y from {y0:.0f} to {y1:.0f}. Provision that district as a new fleet"
        )
