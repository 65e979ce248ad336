"""The file of one stake that is set up by itself. If its scenario is a fleet's, it gets just what that fleet has."""

import os
import tomllib
from contextlib import suppress
from itertools import compress, takewhile
from pathlib import Path
from typing import Any

import tomli_w

from icestake.engines.device.config import Config, StakeFile, config_text, read_device_file, shared_settings
from icestake.engines.device.later_keys import SINCE_0_10, hidden, shown
from icestake.engines.device.notice import SUFFIX
from icestake.engines.device.updates import SPARE_FOLDER
from icestake.errors import UserError
from icestake.files import make_folder, write_whole
from icestake.fleet.folder_names import coded_name
from icestake.fleet.numbers import store_numbers
from icestake.fleet.provision import PROVISIONED, STAKE_FILE, Devices, planting_places, receipt_setting
from icestake.fleet.settings import newest_notice
from icestake.office.authority import KEY_FILE, NotTheOfficeError, private_key
from icestake.stake.gnss.mark_check import can_prove
from icestake.world.document import read_bytes
from icestake.world.scenario import SCENARIO_FILE, Scenario, load_scenario

EARLIER_FILE, _NUMBERED_FILE = "first-install.txt", "was-numbered"
_EARLIER = b"Release 0.10.0 or an earlier one provisioned this fleet, so its stakes' files must suit that release.\n"


def stake_text(source: str, stake_id: str, devices: Devices) -> str:
    """Its number is first stored in the table of stakes, if an office will go by it."""
    path = Path(source) / SCENARIO_FILE if Path(source).is_dir() else Path(source)
    scenario, fleet = load_scenario(source), path.parent
    own = _file_of(fleet, stake_id)
    sample = own or next(fleet.glob(f"*/{STAKE_FILE}"), None)
    if path.name == SCENARIO_FILE and sample and "office_key" in _document(sample):
        shared = _shared_of(sample, own, scenario, stake_id, devices)
        unknown = _unknown_to_first_install(fleet, sample, scenario)
        if unknown and can_prove(scenario.sheet.gps):
            shared.setdefault("needs_mark", True)
        devices = shared.pop("devices")
    elif path.is_file() and PROVISIONED.strip() in read_bytes(path):
        raise UserError(
            f"{source} is a fleet's, and the fleet's keys are in its stakes' files. "
            f"Name the {SCENARIO_FILE} in the folder that `provision` wrote, or copy that folder's ID/{STAKE_FILE}"
        )
    else:
        switches = {"needs_mark": True} if can_prove(scenario.sheet.gps) else {}
        sample, unknown, shared = None, (), switches | shared_settings(scenario)
    has_office = sample or ("stakes" in scenario.sources and scenario.stakes.gateway is not None)
    if has_office and stake_id in scenario.stakes.index:
        held = _held_numbers(fleet, scenario) if sample and scenario.stakes.sweep_number is None else {}
        scenario = load_scenario(source) if store_numbers(scenario, held) else scenario
    document = tomllib.loads(config_text(scenario, stake_id, devices, shared))
    later = {key: document.pop(key) for key in unknown if key in document}
    return hidden(later) + tomli_w.dumps(document)


def _held_numbers(fleet: Path, scenario: Scenario) -> dict[str, int]:
    """Release 0.11.0 handed out the ranks of whatever rows it found. They are today's, unless a row came later."""
    places = {name: _places_of(fleet, name) for name in scenario.stakes.ids}
    filed = {name: path for name, paths in places.items() for path in paths if os.path.isfile(path)}
    numbers = (_document(path).get("number") for path in filed.values())
    held: dict[str, Any] = dict(zip(filed, takewhile(lambda number: number is not None, numbers), strict=False))
    if len({*held.values()}) == len(filed):
        return held
    for name, (path, *_) in places.items():
        if name not in filed and not (sign := path.with_name(_NUMBERED_FILE)).exists():
            raise UserError(
                f"{scenario.sources['stakes']} has no numbers yet, and running stakes' numbers depend on when {name!r} "
                f"was added. If that was before their files were last written, make the empty file {sign}. "
                "If it was after, take its row out, write any other stake's file once, and put the row back"
            )
    return {}


def _shared_of(sample: Path, own: Path | None, scenario: Scenario, stake_id: str, devices: Devices) -> dict[str, Any]:
    """What the fleet gives this stake, with its `devices`."""
    shared, stakes, fleet = _document(sample), scenario.stakes, sample.parent.parent
    usual = {key: value for key, value in shared["devices"].items() if own or key not in ("gps", "uplink")}
    if (row := stakes.index.get(stake_id)) is not None:
        x, y = planting_places(scenario)[row]
        _refuse_outside(shared["box"], x, y, stake_id)
        for device, has_it in ("gps", stakes.gps), ("uplink", stakes.gateway):
            if not own and has_it is not None and has_it[row]:
                usual |= _keys_of(device, fleet, list(compress(stakes.ids, has_it)))
    for key in "id", "altitude_m", "number", "mark":  # a mark is of another hole
        shared.pop(key, None)
    if not (own and "receipt_key" in shared):
        shared.pop("receipt_key", None)
        with suppress(NotTheOfficeError):
            shared = receipt_setting(private_key(fleet / KEY_FILE, shared["office_key"]), stake_id) | shared
    return shared | {"devices": usual | dict(devices)}


def note_first_install(fleet: Path, scenario: Scenario) -> None:
    """A table without numbers shows that its fleet is older than they are, but only until it is given them."""
    if scenario.stakes.sweep_number is None:
        try:
            write_whole(fleet / EARLIER_FILE, _EARLIER)
        except OSError as error:
            raise UserError(f"cannot write in {fleet}: {error.strerror}") from error


def _unknown_to_first_install(fleet: Path, sample: Path, scenario: Scenario) -> tuple[str, ...]:
    """The keys that the release which provisioned the fleet lacks."""
    known = tomllib.loads(read_bytes(sample).decode("utf-8-sig"))
    note_first_install(fleet, scenario)
    if "number" in known and not (fleet / EARLIER_FILE).exists():
        return ()
    return SINCE_0_10 + ("receipt_key",) * ("receipt_key" not in known)


def add_notice(source: str, config: Config, path: Path) -> Path | None:
    """Puts the fleet's newest notice beside a stake's new file, since all its neighbours may be new too."""
    fleet = Path(source) if Path(source).is_dir() else Path(source).parent
    if not (config.office_key and (notice := newest_notice(fleet, config.office_key)).number):
        return None
    make_folder(folder := path.parent / SPARE_FOLDER)
    write_whole(copy := folder / config.disk.with_suffix(SUFFIX).name, notice.signed)
    return copy


def _file_of(fleet: Path, stake_id: str) -> Path | None:
    paths = filter(os.path.isfile, _places_of(fleet, stake_id))
    return next((path for path in paths if _document(path).get("id") == stake_id), None)


def _places_of(fleet: Path, stake_id: str) -> list[Path]:
    """Its folder's name depends on the ids that the fleet had when it was provisioned."""
    return [fleet / name / STAKE_FILE for name in (coded_name(stake_id), stake_id) if "/" not in name]


def _keys_of(device: str, fleet: Path, ids: list[str]) -> dict[str, Any]:
    """As the first of these stakes has them."""
    path = next(filter(None, (_file_of(fleet, each) for each in ids)), None)
    return {key: value for key, value in _document(path)["devices"].items() if key.startswith(device)} if path else {}


def _document(path: Path) -> dict[str, Any]:
    read_device_file(path, StakeFile)  # which names any flaw
    return tomllib.loads(shown(read_bytes(path).decode("utf-8-sig")))


def _refuse_outside(box: list[float], x: float, y: float, stake_id: str) -> None:
    x0, y0, x1, y1 = box
    if x < x0 or x > x1 or y < y0 or y > y1:
        raise UserError(
            f"stake {stake_id!r} is at {x:.0f}, {y:.0f}, outside the fleet's box, which cannot change: "
            f"x from {x0:.0f} to {x1:.0f}, and y from {y0:.0f} to {y1:.0f}. Provision that district as a new fleet"
        )
