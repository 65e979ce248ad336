"""What a stake derives once from its data sheet: noise levels, units on air and the survey's extent."""

import math
from dataclasses import dataclass
from functools import lru_cache

from icestake.stake.ports import DAY_S, DataSheet

MIN_LINK_SIGMA_M = 0.15  # rounding on air and imperfect convergence leave this much, whatever the radios do
LIFE_S, MOST_DRIFT_M = 3650 * DAY_S, 50_000.0  # places on air have room for this long at the speed bound, or this far


@dataclass(frozen=True, slots=True)
class Model:
    sheet: DataSheet
    round_s: float
    range_m: float  # on the map, like every horizontal length in a stake
    link_sigma_m: float  # of one reading on a clear link
    nlos_share: float
    nlos_mean_m: float
    scale_sigma: float  # of the error that all links share, antenna delay included
    bound_m_per_s: float
    centre: complex
    box_radius_m: float
    room_m: float  # a place on air lies within this of the centre
    origin: complex  # positions on air count from here ...
    position_unit_m: float  # ... in 24 bits of this
    range_unit_m: float
    replayed: bool  # see `StakeConfig`


@lru_cache(maxsize=4)
def model_of(sheet: DataSheet, box: tuple[float, float, float, float], round_s: float, replayed: bool = False) -> Model:
    x0, y0, x1, y1 = box
    centre, radius_m = complex(x0 + x1, y0 + y1) / 2, math.hypot(x1 - x0, y1 - y0) / 2
    ranging, range_m = sheet.ranging, sheet.link_range_m * sheet.terrain.map_scale
    bound_m_per_s = max(sheet.terrain.max_speed_m_per_day, 0.01) / DAY_S
    room_m = radius_m + max(radius_m, min(bound_m_per_s * LIFE_S, MOST_DRIFT_M))
    return Model(
        sheet=sheet,
        round_s=round_s,
        range_m=range_m,
        link_sigma_m=max(math.hypot(ranging.sigma_m, ranging.link_bias_sigma_m), MIN_LINK_SIGMA_M),
        nlos_share=min(max(ranging.nlos_share, 0.02), 0.5),
        nlos_mean_m=max(ranging.nlos_mean_m, 1.0),
        scale_sigma=max(math.hypot(ranging.scale_sigma, ranging.offset_sigma_m / (0.65 * range_m)), 1e-4),
        bound_m_per_s=bound_m_per_s,
        centre=centre,
        box_radius_m=radius_m,
        room_m=room_m,
        origin=centre - complex(room_m, room_m),
        position_unit_m=2 * room_m / 2**24,
        range_unit_m=range_m / 2**13,
        replayed=replayed,
    )
