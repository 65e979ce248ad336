"""The office judges a whole season by its scenario, so that must allow for all that stakes ever ran on."""

import tomllib
from collections.abc import Sequence
from operator import attrgetter
from pathlib import Path

import tomli_w

from icestake.files import write_whole
from icestake.fleet.provision import PROVISIONED
from icestake.stake.ports import DataSheet
from icestake.world.document import read_bytes
from icestake.world.scenario import load_scenario

_WORST = (
    ("terrain", "max_speed_m_per_day", max, attrgetter("terrain.max_speed_m_per_day")),
    ("radio", "range_m", max, attrgetter("radio.range_m")),
    ("ranging", "sigma_m", max, attrgetter("ranging.sigma_m")),
    ("ranging", "range_m", min, attrgetter("link_range_m")),
)


def tell_office(path: Path, told: Sequence[DataSheet], called_off: Sequence[DataSheet]) -> None:
    """The file's own value counts too, since old notices may be gone, unless one that was called off put it there."""
    held, document = load_scenario(path, as_run=True).sheet, tomllib.loads(read_bytes(path).decode("utf-8-sig"))
    values = {}
    for table, key, worst, value_of in _WORST:
        stands = value_of(held) not in map(value_of, called_off)
        value = worst(map(value_of, [*told, held] if stands else told))
        if value != value_of(held) or (worst is min and ("radio", "range_m") in values):  # its default is the radio's
            values[table, key] = value
    for (table, key), value in values.items():
        document.setdefault("datasheet", {}).setdefault(table, {})[key] = float(value)
    if values:
        write_whole(path, PROVISIONED + tomli_w.dumps(document).encode())
