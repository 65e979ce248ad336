"""A fleet's rounds must be long enough for its stakes to take readings."""

import math
from dataclasses import replace

import numpy as np
from scipy.spatial import cKDTree

from icestake.engines.device.refill import means_for
from icestake.errors import UserError
from icestake.stake.ledger.backlog import obstacle_of
from icestake.stake.ports import StakeConfig

LONGEST_NAMED_S = 2400


def refuse_short_rounds(told: StakeConfig, xy: np.ndarray, source: object) -> None:
    """Judges by the stake with the most others in earshot, as if they all came before it on the air."""
    placed = xy[np.isfinite(xy[:, 0])]
    counts = cKDTree(placed).query_ball_point(placed, told.sheet.radio.range_m, return_length=True)
    others = int(counts.max(initial=1)) - 1

    def obstacle(round_s: float) -> str:
        return obstacle_of(means_for(replace(told, round_s=round_s)), others, range(others), round_s)

    if why := obstacle(told.round_s):
        longer = range(5 * math.ceil(told.round_s / 5), LONGEST_NAMED_S + 1, 5)
        cure = next((f"round_s = {each} would do" for each in longer if not obstacle(each)), None)
        raise UserError(
            f"{source}: a stake with {others} others in earshot {why}. "
            + (cure or f"No round of up to {LONGEST_NAMED_S} s would do on this budget and bandwidth")
        )
