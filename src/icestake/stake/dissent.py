"""What a stake that few links hold must make of a link that grossly disagrees with them."""

from icestake.stake.gaussian import length
from icestake.stake.kernel import kernel
from icestake.stake.linalg import Floats
from icestake.stake.mesh import nearest_mode
from icestake.stake.neighbours import MODES, RANGE, VARIANCE
from icestake.stake.particles import Cloud

FEW_LINKS = 4  # among this many, a blocked path can pass for clear and put the blame on another
AGREES = 3.3  # of a link's standard deviation
SHARE = 0.35  # of the miss, as a standard deviation


@kernel
def dissent_m2(place: complex, peers: Floats, clouds: Cloud, many_modes: bool) -> float:
    """The variance to add, lest the link that misses be the right one. Each link that agrees excuses a larger miss.

    If the stake leans on peers with `many_modes`, one dissents when none of its modes fits. It never excuses a miss.
    """
    agreeing, excused_m, worst_m = 0, 0.0, 0.0
    for slot in range(len(peers)):
        row, modes = peers[slot], int(peers[slot, MODES])
        if (modes == 1 or (modes and many_modes)) and row[RANGE] > 0:
            theirs = clouds[slot, nearest_mode(place, clouds[slot], row), 0]
            miss_m, band_m = abs(row[RANGE] - length(place - theirs)), AGREES * row[VARIANCE] ** 0.5
            if miss_m >= band_m:
                worst_m = max(worst_m, miss_m)
            elif modes == 1:
                agreeing, excused_m = agreeing + 1, excused_m + band_m
    return (SHARE * worst_m) ** 2 if agreeing <= FEW_LINKS and worst_m > excused_m else 0.0
