"""What share of a plan's stakes will call themselves usable, and what design would do better."""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import shapely
from scipy.special import expit

from icestake.record.central import Central
from icestake.record.network import Network

WANTED_SHARE = 0.95
# The log-odds of being usable after two hours, fitted to simulated plans. See journal/planning/a-plan-that-predicts.md.
_BASE, _BY_LOG_REACH, _BY_LINK = 2.74, -8.16, 0.85
_WIDEST_M, _MOST_LINKS = 10.0, 12  # the fit's ranges
_UNLUCKY, _LUCKY = 1.3, 0.8  # factors on all of a survey's reaches, between which 84 of 90 simulated plans lay
_SAMPLE_STAKES = 1500  # a larger design is tried on a part of the ice
_STAKES_IN_RANGE = (11.5, 13.0, 17.0, 23.0)  # on a disc of one radio range; the grid's second ring is in from 10.9
FEWEST_RECEIVERS, _STAKES_A_RECEIVER = 5, (300, 150)
# A crevasse that opens from the first day. See journal/crevasses/young-crevasses.md.
CREVASSE_M, CREVASSE_DAYS = 150, 10
_LISTED_AT_SIGMAS, _RESULTS_A_DAY = 9.5, 10.8
_MEAN_SQUARE_EFFECT = 0.4  # on a link across it, which lies askew, and may be near a tip


class Design(NamedTuple):
    stakes: int
    gps: int


def slowest_listed_m_per_day(network: Network, area_m2: float) -> float:
    """On smooth flow."""
    a, b = network.xy[network.links.T]
    lengths_m = np.hypot(*(b - a).T)
    across = 2 / math.pi * CREVASSE_M * lengths_m.sum() / area_m2  # Buffon's needle
    link_sigma = network.ranging.sigma_m * math.sqrt(12 / (_RESULTS_A_DAY * CREVASSE_DAYS**3))
    return _LISTED_AT_SIGMAS * link_sigma / math.sqrt(_MEAN_SQUARE_EFFECT * across)


def usable_range(central: Central) -> tuple[float, float]:
    """A survey's stakes share their luck, since the same few blocked links and receivers place them all."""
    return usable_share(central, _UNLUCKY), usable_share(central, _LUCKY)


def usable_share(central: Central, widening: float = 1.0) -> float:
    links = np.bincount(central.network.links.ravel(), minlength=len(central.xy))
    reach_m = widening * np.fmin(central.reach_m, _WIDEST_M)
    odds = _BASE + _BY_LOG_REACH * np.log(reach_m) + _BY_LINK * np.fmin(links, _MOST_LINKS)
    return float((expit(odds) * ~central.ambiguous).mean())


def design_for_wanted_share(
    ice: shapely.Geometry, now: Central, lay: Callable[[shapely.Geometry, Design], Central]
) -> Design | None:
    """The first of some ever denser designs that would do. `lay` gives the central bound of one on a piece of ice."""
    xy, range_m, has = now.xy, now.network.radio_range_m, Design(len(now.xy), len(now.network.gps))
    typical = shapely.Point(xy[np.argsort(now.reach_m)[len(xy) // 2]])
    tried = {has}
    for in_range in _STAKES_IN_RANGE:
        stakes = max(_rounded_up(in_range * ice.area / (math.pi * range_m**2)), has.stakes)
        piece = _piece(ice, typical, _SAMPLE_STAKES / stakes)
        for each in _STAKES_A_RECEIVER:
            design = Design(stakes, max(_rounded_up(stakes / each), FEWEST_RECEIVERS, has.gps))
            if design not in tried and design.gps <= stakes:
                tried.add(design)
                sample = Design(*(math.ceil(count * piece.area / ice.area) for count in design))
                if usable_share(lay(piece, sample)) >= WANTED_SHARE:
                    return design
    return None


def _piece(ice: shapely.Geometry, around: shapely.Point, share: float) -> shapely.Geometry:
    radius_m = math.sqrt(share * ice.area / math.pi)
    while share < 0.9:
        if (piece := ice & around.buffer(radius_m)).area >= share * ice.area:
            return piece
        radius_m *= 1.1
    return ice


def _rounded_up(count: float) -> int:
    """To two digits."""
    step = 10 ** max(len(str(int(count))) - 2, 0)
    return int(math.ceil(count / step) * step)
