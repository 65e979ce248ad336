"""Ranges that a crew took with a tape, from a plain table of `t_s, a, b, range_m`."""

import hashlib
import re
from pathlib import Path

from icestake.errors import UserError
from icestake.files import readable_bytes
from icestake.stake.ports import Reading, address
from icestake.world.scenario import Scenario
from icestake.world.sheet import HEADER_SEARCH_LINES
from icestake.world.tables import UNIX_FROM_S, read_readings

_OF_A_LIST = re.compile(rb'\breading\W{1,3}a\W{1,3}b\b|\bfirst_s\b|,"?c[0-9a-f]{8}\b')
_HEADER = re.compile(rb"(?im)^(?=.*\brange|.*\ba\b.*\bb\b)(?=.*\bt_s\b|.*\ba\b.*\brange)")


def is_tape_table(path: Path) -> bool:
    """Whether it has most of that header, and no sign of being a list that icestake wrote."""
    head = b"\n".join(readable_bytes(path).splitlines()[:HEADER_SEARCH_LINES])
    return bool(_HEADER.search(head.replace(b"\0", b""))) and not _OF_A_LIST.search(head)


def read_tapes(path: Path, scenario: Scenario, latest_s: float) -> list[Reading]:
    """All or none, so that a mended table can be given again. A key is made of the values, so no repeat adds a row."""
    table, readings = read_readings(path, scenario.stakes.ids, scenario.start), []
    for line, t_s, *ends, range_m in zip(
        table.lines, (table.t_s // 1).tolist(), table.a, table.b, table.range_m.tolist(), strict=True
    ):
        if not 0 <= t_s <= min(latest_s, UNIX_FROM_S):
            raise UserError(f"{path}, line {line}: t_s is {'before the survey' if t_s < 0 else 'in the future'}")
        if not 0 < range_m <= 10 * scenario.hardware.radio.range_m:
            raise UserError(f"{path}, line {line}: range_m is {range_m:g}; give the metres between the two stakes")
        a, b = sorted(ends)
        key = hashlib.sha256(repr((a, b, t_s, range_m)).encode()).hexdigest()[:16]
        readings.append(Reading(address(a), address(b), t_s, range_m, f"tape-{key}"))
    return list(dict.fromkeys(readings))
