"""What a planner should know before planting: spacing that is too wide, and parts that cannot be placed well."""

import math

import numpy as np

from icestake.field.plan.receivers import pieces
from icestake.record.central import Central
from icestake.world.builtin.sites import range_for_neighbours
from icestake.world.tables import Stakes

WEAK_REACH_M = 2.5  # stakes need about twice the central reach to be honest, and 5 m to be usable
FEWEST_NEIGHBOURS = 8
GOOD_NEIGHBOURS = 10
PARTS_SHOWN = 3
_RISKS = {
    "cut_off": "have no radio path to a GPS stake and cannot be placed. Add GPS stakes or close the gaps",
    "ambiguous": "are mirror-ambiguous: they will publish two or more places. Add a stake or GPS off the mirror line",
    "weak": f"are weakly tied: even at best their 95% reach is over {WEAK_REACH_M} m. Add stakes or GPS there",
}


def risks(central: Central) -> dict[str, np.ndarray]:
    """A mask for each risk. A stake has at most one."""
    network = central.network
    piece = pieces(len(network.xy), network.links)
    cut_off = ~np.isin(piece, piece[network.gps])
    ambiguous = central.ambiguous & ~cut_off
    return {"cut_off": cut_off, "ambiguous": ambiguous, "weak": (central.reach_m > WEAK_REACH_M) & ~central.ambiguous}


def warnings(stakes: Stakes, central: Central, at_risk: dict[str, np.ndarray]) -> list[str]:
    found = spacing(stakes, central)
    if stakes.gps.sum() < min(3, len(stakes)):
        found.append("With fewer than three GPS stakes, the whole survey can turn or mirror unnoticed.")
    for name, members in at_risk.items():
        if members.any():
            where = _largest_parts(stakes, central.network.links, members)
            found.append(f"{members.sum():,} stakes (group {name}) {_RISKS[name]}.{where}")
    if 3 <= stakes.gps.sum() < min(5, len(stakes)):
        found.append("Three or four GPS stakes check each other so weakly that ground opens late or never. Use five.")
    return found


def spacing(stakes: Stakes, central: Central) -> list[str]:
    network = central.network
    neighbours = 2 * len(network.links) / len(stakes)
    if neighbours >= min(FEWEST_NEIGHBOURS, len(stakes) / 2 - 0.5):
        return []
    needed_m = range_for_neighbours(np.column_stack([stakes.xy, stakes.z]), GOOD_NEIGHBOURS)
    count = math.ceil(len(stakes) * (needed_m / network.radio_range_m) ** 2 / 10) * 10
    return [
        f"The spacing is too wide for a radio range of {network.radio_range_m:g} m: a stake has {neighbours:.1f} "
        f"neighbours, and should have {FEWEST_NEIGHBOURS} or more. About {count:,} stakes, or --range-m "
        f"{math.ceil(needed_m)}, would give it {GOOD_NEIGHBOURS}."
    ]


def parts_of(xy: np.ndarray, links: np.ndarray, members: np.ndarray, most: int) -> tuple[list[tuple[int, int]], int]:
    """The size and the middle stake of the largest linked parts of `members`, and how many parts there are."""
    piece = pieces(len(xy), links[members[links].all(axis=1)])
    sizes = np.bincount(piece[members])
    largest = []
    for part in np.argsort(-sizes, kind="stable")[: min(most, np.count_nonzero(sizes))]:
        rows = np.flatnonzero(piece == part)
        largest.append((len(rows), int(rows[np.hypot(*(xy[rows] - xy[rows].mean(axis=0)).T).argmin()])))
    return largest, int(np.count_nonzero(sizes))


def _largest_parts(stakes: Stakes, links: np.ndarray, members: np.ndarray) -> str:
    largest, count = parts_of(stakes.xy, links, members, PARTS_SHOWN)
    lines = [f"\n  {size:,} around {stakes.ids[at]} ({stakes.x[at]:.0f}, {stakes.y[at]:.0f})" for size, at in largest]
    if rest := count - len(lines):
        lines.append(f"\n  and {rest:,} more parts")
    return "".join(lines)
