"""A fleet's rounds must be long enough for its stakes to take readings, and to learn of a partition in time."""

import math
from dataclasses import replace

import numpy as np
from scipy.spatial import cKDTree

from icestake.engines.device.refill import means_for
from icestake.errors import UserError
from icestake.stake.ledger.backlog import obstacle_of
from icestake.stake.ports import BEACON_FRAME_BYTES, StakeConfig

LONGEST_NAMED_S = 2400


def obstacle(told: StakeConfig, xy: np.ndarray) -> str:
    """Why some stake could take no readings, or could not keep `widening` in a partition, if so."""
    return _obstacle(told, _most_in_earshot(told, xy))


def refuse_short_rounds(told: StakeConfig, xy: np.ndarray, source: object) -> None:
    if why := _obstacle(told, others := _most_in_earshot(told, xy)):
        longer = range(5 * math.ceil(told.round_s / 5), LONGEST_NAMED_S + 1, 5)
        enough = next((each for each in longer if not _obstacle(replace(told, round_s=each), others)), None)
        cure = f"round_s = {enough}" if enough else f"No round of up to {LONGEST_NAMED_S} s"
        raise UserError(f"{source}: {why}. {cure} would do")


def _most_in_earshot(told: StakeConfig, xy: np.ndarray) -> int:
    placed = xy[np.isfinite(xy[:, 0])]
    counts = cKDTree(placed).query_ball_point(placed, told.sheet.radio.range_m, return_length=True)
    return int(counts.max(initial=1)) - 1


def _obstacle(told: StakeConfig, others: int) -> str:
    """As if they all came before it on the air."""
    if why := obstacle_of(means_for(told), others, range(others), told.round_s):
        return f"a stake with {others} others in earshot {why}"
    if (round_bytes := told.sheet.radio.budget_bytes_per_hour * told.round_s / 3600) < BEACON_FRAME_BYTES:
        return (
            f"a round pays for {math.floor(round_bytes)} bytes, and a beacon takes {BEACON_FRAME_BYTES}, so regions "
            "could go on tightening in a partition"
        )
    return ""
