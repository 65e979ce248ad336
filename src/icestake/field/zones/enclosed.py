"""The ground round a vanished stake that its neighbours' links show to have held together when it went.

A gap that took the stake would have lengthened some of them. One that opens later gets its own bars.
See journal/crevasses/a-small-disc-for-a-dead-stake.md.
"""

import numpy as np
import shapely
from scipy.sparse import coo_array

from icestake.field.links.leaps import Leaps, find_leaps
from icestake.field.links.rates import Ranging
from icestake.field.zones.bars import PARTED
from icestake.field.zones.trail import Trail
from icestake.field.zones.vouched import APRON_M
from icestake.record.estimates import Estimates
from icestake.stake.ports import DAY_S

_EVE_S = DAY_S  # a gap may have taken so long to undermine a stake
_READ_AGAIN = 2  # readings after it went. The first may be a mean of results from before
_MOST_ERROR_M = 0.5  # a link that has a less certain change, as over a long pause, shows nothing
_GROWN_M, _GROWN_SIGMAS, _FEWEST_GROWN = 0.3, 3.5, 2
_BY_CHANCE = 0.02  # of a crowd's hundreds of links may seem to grow. A gap crosses a quarter
_SLIP_M, _UNSTEADY = 2.5, 0.25  # the errors of places, and the share by which the ice's speed may differ


def enclosed_ground(
    gone: Estimates, since_s: np.ndarray, ranging: Ranging, trail: Trail, xy: np.ndarray
) -> dict[int, shapely.Geometry]:
    """For each stake that has been `gone` since those times: what unchanged links between its peers go round.

    `xy` has each peer's place, or NaN. Peers that a crew may have moved no longer show where that ground is.
    """
    links, t_s, found = ranging.links, trail.times_s[-1], dict[int, shapely.Geometry]()
    if not len(gone):
        return found
    read = np.flatnonzero(links.counts_until(t_s))
    a, b = links.a[read], links.b[read]
    peers = coo_array((np.ones(2 * len(read), int), (np.append(a, b), np.append(b, a))), (len(xy),) * 2).tocsr()
    drawn = read[np.hypot(*(xy[a] - xy[b]).T) <= PARTED * trail.range_m]
    ends = np.append(links.a[drawn], links.b[drawn]), np.tile(drawn, 2)
    shared = (peers[gone.stake] @ coo_array((np.ones(2 * len(drawn), int), ends), (len(xy), len(links)))).tocsr()
    tracks, stops = np.array([each @ (1, 1j) for each in trail.places]), trail.stop_before(since_s)
    for row, (stake, stop) in enumerate(zip(gone.stake.tolist(), stops.tolist(), strict=True)):
        own = slice(*shared.indptr[row : row + 2])
        ring = links.take(np.sort(shared.indices[own][shared.data[own] == 2])).until(t_s)
        is_whole = _held_together(find_leaps(ranging._replace(links=ring)), since_s[row])
        a, b = ring.a[is_whole], ring.b[is_whole]
        flowed_m = complex(gone.vx[row], gone.vy[row]) * np.diff(trail.times_s[stop:])
        if len(a) and _kept_course(np.diff(tracks[stop:, np.union1d(a, b)], axis=0), flowed_m):
            faces = shapely.polygonize([shapely.union_all(shapely.linestrings(np.stack([xy[a], xy[b]], axis=1)))])
            found[stake] = shapely.union_all(shapely.get_parts(faces)).buffer(APRON_M, quad_segs=2)
    return found


def _kept_course(steps_m: np.ndarray, flowed_m: np.ndarray) -> bool:
    """Whether in each span the stakes went as the ice did, on the whole. Steps are complex, and NaN if unknown."""
    counts = np.isfinite(steps_m).sum(axis=1)
    off_m = np.nansum(steps_m, axis=1) / np.maximum(counts, 1) - flowed_m
    return bool(counts.all() and (np.abs(off_m) <= _SLIP_M + _UNSTEADY * np.abs(flowed_m)).all())


def _held_together(leaps: Leaps, since_s: float) -> np.ndarray:
    """A mask of the links that were read before and after that time. It is empty if a few of them grew."""
    links, every = leaps.links, np.arange(len(leaps.links))
    first, stop = links.offsets[:-1], links.offsets[1:]
    eve, last = (links.last_by(every, np.full(len(links), at_s)) for at_s in (since_s - _EVE_S, since_s))
    owner = np.repeat(every, stop - first)
    is_asked = (eve[owner] <= (rows := np.arange(len(owner)))) & (
        rows < np.minimum(last + _READ_AGAIN, stop - 1)[owner]
    )

    def any_of(is_so: np.ndarray) -> np.ndarray:
        return np.bincount(owner[is_asked & is_so], minlength=len(links)) > 0

    has_grown = any_of(leaps.size_m > np.maximum(_GROWN_M, _GROWN_SIGMAS * leaps.sigma_m))
    is_read = (first <= last) & (last + _READ_AGAIN < stop) & ~any_of(leaps.sigma_m > _MOST_ERROR_M)
    return is_read & ~has_grown & (has_grown.sum() < max(_FEWEST_GROWN, _BY_CHANCE * len(links)))
