"""Refuses a change of settings that a stake's file allows, but that can only be a slip of a unit or a digit."""

from operator import attrgetter

import numpy as np
from scipy.spatial import cKDTree

from icestake.errors import UserError
from icestake.stake.ports import DataSheet
from icestake.stake.radio.range_list import MAX_LINKS

_PLAUSIBLE = {
    "radio.range_m": (1, 20_000),
    "radio.loss": (0, 0.9),
    "radio.delay_s": (0, 60),
    "radio.jitter_s": (0, 120),
    "radio.outage_share": (0, 0.9),
    "radio.one_way_share": (0, 0.9),
    "radio.clock_error_s": (0, 600),
    "radio.clock_drift_ppm": (0, 1000),
    "ranging.exchange_bytes": (1, 510),
    "ranging.sigma_m": (0.001, 10),
    "ranging.link_bias_sigma_m": (0, 10),
    "ranging.offset_sigma_m": (0, 10),
    "ranging.scale_sigma": (0, 0.02),
    "ranging.glitch_share": (0, 0.5),
    "ranging.nlos_share": (0, 0.9),
    "ranging.nlos_mean_m": (0, 100),
    "gps.sigma_m": (0.001, 30),
    "gps.bias_sigma_m": (0, 10),
    "gps.wander_sigma_m": (0, 10),
    "gps.shared_sigma_m": (0, 10),
    "gps.interval_s": (0.1, 86_400),
    "terrain.altimeter_sigma_m": (0, 50),
    "terrain.max_speed_m_per_day": (0, 200),
}
_FEWEST_LINKS = 3  # that place a stake
_MOST_UNLINKED = 0.25  # of the stakes
_MOST_RANGING = 0.25  # of the budget, to range each link once an hour


def refuse_slips(first: DataSheet, changed: DataSheet, xy: np.ndarray) -> None:
    """What the fleet was provisioned with is always allowed."""
    for name, limits in _PLAUSIBLE.items():
        least, *_, most = sorted((*limits, attrgetter(name)(first)))
        if not least <= (value := attrgetter(name)(changed)) <= most:
            raise UserError(f"{name} is {value:g}, and a fleet can work with {least:g} to {most:g}; check its unit")
    if _ranging_share(changed) > max(_MOST_RANGING, _ranging_share(first)):
        raise UserError(
            f"to range its links once an hour would take {_ranging_share(changed):.0%} of a stake's bytes. "
            "Check ranging.exchange_bytes and radio.budget_bytes_per_hour"
        )
    had, has = (_links(each, xy[np.isfinite(xy[:, 0])]) for each in (first, changed))
    if (is_unlinked := has < np.minimum(had, _FEWEST_LINKS)).mean() > _MOST_UNLINKED:
        raise UserError(
            f"with links of up to {changed.link_range_m:g} m, {is_unlinked.sum():,} of the plan's {len(has):,} stakes "
            "would have too few to place themselves. Check radio.range_m and ranging.range_m"
        )


def _ranging_share(sheet: DataSheet) -> float:
    return MAX_LINKS * sheet.ranging.exchange_bytes / max(sheet.radio.budget_bytes_per_hour, 1)


def _links(sheet: DataSheet, xy: np.ndarray) -> np.ndarray:
    return cKDTree(xy).query_ball_point(xy, sheet.link_range_m * sheet.terrain.map_scale, return_length=True) - 1
