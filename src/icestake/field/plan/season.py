"""A plan for a number of days: its settings, and what will go wrong in that time."""

import math
from typing import Any, NamedTuple

import numpy as np
import shapely

from icestake.errors import UserError
from icestake.stake.ports import DAY_S, PowerSheet
from icestake.world.builtin.scenarios import ROUND_S
from icestake.world.tables import Stakes

MOST_DAYS = 1000
LONGEST_SERVED_ROUND_S = 300  # the longest at which a whole season's readings are known to have reached the office


class Season(NamedTuple):
    days: float
    round_s: float
    battery_wh: float

    @property
    def settings(self) -> dict[str, Any]:
        duration_s = math.ceil(self.days * DAY_S / self.round_s) * self.round_s
        return {"duration_s": duration_s, "round_s": self.round_s, "power": {"battery_wh": self.battery_wh}}

    def warnings(self, stakes: Stakes, gentle: shapely.Geometry) -> list[str]:
        """`gentle` is all the ice that routes may cross."""
        warnings = []
        ends = stakes.xy + self.days * np.column_stack([stakes.vx_m_per_day, stakes.vy_m_per_day])
        if carried := int((~shapely.intersects_xy(gentle, *ends.T)).sum()):
            warnings.append(
                f"in {self.days:g} days the ice carries {carried:,} stakes onto ground that routes keep off, "
                "where a crew could not fetch them."
            )
        if stakes.gateway is None:
            warnings.append("with no --gateways, the office learns nothing until a crew has visited the stakes.")
        elif self.round_s > LONGEST_SERVED_ROUND_S:
            warnings.append(
                f"with rounds of over {LONGEST_SERVED_ROUND_S} s, readings may reach the office days late, "
                "and its map may be mostly closed."
            )
        return warnings


def season_of(days: float | None, round_s: float | None, battery_wh: float | None) -> Season | None:
    if days is None:
        if round_s is not None or battery_wh is not None:
            raise UserError("--round-s and --battery-wh go with --days")
        return None
    if not 0 < days <= MOST_DAYS:
        raise UserError(f"--days must be over 0, and at most {MOST_DAYS:,}")
    for name, value in ("--round-s", round_s), ("--battery-wh", battery_wh):
        if value is not None and not 0 < value < math.inf:
            raise UserError(f"{name} must be a positive number, not {value:g}")
    return Season(days, round_s or ROUND_S, battery_wh or PowerSheet.battery_wh)
