"""The name of each device's folder. A fleet's folder is copied to cards and to other systems, which must hold it."""

import re
import unicodedata
from collections import Counter
from functools import lru_cache
from pathlib import Path

from icestake.storage.sqlite import disk_path
from icestake.world.scenario import Scenario

_LONGEST_BYTES = 200
_OWN_SUFFIXES = (".toml", ".json", ".csv", ".gpx", ".key", ".notice")
_UNFIT = re.compile(r'[/\\<>:"|?*]|^[. ]|[. ]$|~\d|^(con|prn|aux|nul|com\d|lpt\d) *(\.|$)', re.IGNORECASE)


def folder_name(device_id: str, scenario: Scenario) -> str:
    """The id, unless FAT or Windows would refuse that, or take it for another folder or file of the fleet."""
    is_plain = device_id.isprintable() and not _UNFIT.search(device_id) and len(device_id.encode()) <= _LONGEST_BYTES
    is_taken = _folded(device_id).endswith(_OWN_SUFFIXES) or _names(scenario)[_folded(device_id)] > 1
    return device_id if is_plain and not is_taken else coded_name(device_id)


def coded_name(device_id: str) -> str:
    return disk_path(Path(), device_id).stem


@lru_cache(1)
def _names(scenario: Scenario) -> Counter[str]:
    ids = {*scenario.stakes.ids, *(each.id for each in scenario.handhelds)}
    return Counter(map(_folded, (*ids, *scenario.files, *scenario.sidecars)))


def _folded(name: str) -> str:
    return unicodedata.normalize("NFC", name).casefold()
