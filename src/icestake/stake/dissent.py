"""What a stake that few links hold must make of a link that grossly disagrees with them."""

from icestake.stake.gaussian import length
from icestake.stake.kernel import kernel
from icestake.stake.linalg import Floats
from icestake.stake.neighbours import MODES, RANGE, VARIANCE
from icestake.stake.particles import Cloud

FEW_LINKS = 4  # among this many, a blocked path can pass for clear and put the blame on another
AGREES = 3.3  # of a link's standard deviation
SHARE = 0.35  # of the miss, as a standard deviation


@kernel
def dissent_m2(place: complex, peers: Floats, clouds: Cloud) -> float:
    """The variance to add, lest the link that misses be the right one. Each link that agrees excuses a larger miss."""
    agreeing, excused_m, worst_m = 0, 0.0, 0.0
    for slot in range(len(peers)):
        if peers[slot, MODES] == 1 and peers[slot, RANGE] > 0:
            miss_m = abs(peers[slot, RANGE] - length(place - clouds[slot, 0, 0]))
            band_m = AGREES * peers[slot, VARIANCE] ** 0.5
            if miss_m < band_m:
                agreeing, excused_m = agreeing + 1, excused_m + band_m
            else:
                worst_m = max(worst_m, miss_m)
    return (SHARE * worst_m) ** 2 if agreeing <= FEW_LINKS and worst_m > excused_m else 0.0
