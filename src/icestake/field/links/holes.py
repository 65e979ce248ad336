"""When a stake was put in a new hole or given a new radio, by the leaps of its links.

A stake's own move shortens the links ahead and lengthens those behind, and a new radio changes all alike. A gap changes
only the links to one side. Each account is fitted, and the one that explains most is taken.
"""

from typing import NamedTuple

import numpy as np
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components

from icestake.field.links.histories import Histories
from icestake.field.links.leaps import Leaps
from icestake.stake.ports import DAY_S

_LEAP_SIGMAS = 3.0  # a stake is looked at when two of its links leap by this much together
_LEAST_GAIN = 40.0  # in noise variances: noise alone explains as much once in 500 million tries
_CLEARER = 0.1  # of all that leapt: by how much its own move must beat the best gap
_WELL = 0.7  # of all that leapt: an account that explains so much fits well
_READ_SHARE = 0.75  # of a stake's links: with so many read again, no gap's own side is still to come
_NEARLY_ALL = 0.95  # of its links leap with a new radio. A stake between two gaps keeps those along its row
_FEWEST_LINKS = 3
_VISIT_S = (-2 * DAY_S, 2 * DAY_S)  # a crew's working day, and the daily readings on each side of it
FEWEST_IN_A_ROW = 3  # stakes that moved alike and kept their links to each other may be a slab
_NORMALS = np.exp(2j * np.pi * np.arange(16) / 16)  # of the gaps that are tried ...
_ASIDE = (0.0, 0.4)  # ... and the least cosine from the normal of a link that crosses one


class Cuts(NamedTuple):
    """Times at which links changed by something other than the ice. Their histories fall into parts there."""

    link: np.ndarray
    t_s: np.ndarray

    @staticmethod
    def joined(*cuts: "Cuts") -> "Cuts":
        return Cuts(*map(np.concatenate, zip(*cuts, strict=True)))

    def take(self, rows: np.ndarray) -> "Cuts":
        return Cuts(self.link[rows], self.t_s[rows])

    def count_before(self, link: np.ndarray, t_s: np.ndarray) -> np.ndarray:
        """A number for each link and time that grows by one at each cut of that link."""
        return np.searchsorted(np.sort(in_order(self.link, self.t_s)), in_order(link, t_s))


def in_order(owner: np.ndarray, t_s: np.ndarray) -> np.ndarray:
    """Keys that sort by owner and then by time, as complex numbers do."""
    keys = owner.astype(complex)
    keys.imag = t_s
    return keys


class _Poll(NamedTuple):
    """A row for each link of each candidate, which is a stake at a time."""

    candidate: np.ndarray
    link: np.ndarray
    peer: np.ndarray
    turn: np.ndarray  # towards the far end, as a complex unit
    reading: np.ndarray  # the last before that time


def find_holes(leaps: Leaps, xy: np.ndarray) -> Cuts:
    """Every link of such a stake is cut. One without a place in `xy` is not judged."""
    links = leaps.links
    stakes, times_s = _candidates(leaps, xy)
    poll = _poll(links, stakes, times_s, xy)
    is_live = (poll.reading >= links.offsets[poll.link]) & np.isfinite(poll.turn)
    own = _Poll(*(column[is_live] for column in poll))
    sigmas = leaps.size_m[own.reading] / leaps.sigma_m[own.reading]
    scale = 1 / leaps.sigma_m[own.reading].astype(float)

    def total(terms: np.ndarray) -> np.ndarray:
        return np.bincount(own.candidate, terms, len(stakes))

    def gain_of_a_move(is_changed: np.ndarray | bool) -> np.ndarray:
        x, y = own.turn.real * scale * is_changed, own.turn.imag * scale * is_changed
        xx, xy, yy, on_x, on_y = map(total, (x * x, x * y, y * y, x * sigmas, y * sigmas))
        xx, yy = (each + 1e-3 * (xx + yy) + 1e-9 for each in (xx, yy))
        return (yy * on_x**2 - 2 * xy * on_x * on_y + xx * on_y**2) / (xx * yy - xy**2)

    leapt, read = total(sigmas**2), total(scale > 0)
    all_leapt = total(np.abs(sigmas) > _LEAP_SIGMAS) >= _NEARLY_ALL * read
    alone = np.maximum(gain_of_a_move(True), all_leapt * total(sigmas * scale) ** 2 / (total(scale**2) + 1e-9))
    gap = np.max([gain_of_a_move((own.turn / normal).real > aside) for normal in _NORMALS for aside in _ASIDE], axis=0)
    fits = alone >= _WELL * (leapt - read)
    # At the survey's edge all of a stake's links lie to one side, so both accounts do as well.
    is_at_the_edge = fits & (alone > gap - _CLEARER * leapt) & (read >= _READ_SHARE * total(np.ones(len(scale))))
    is_new = (alone >= _LEAST_GAIN) & (read >= _FEWEST_LINKS) & ((alone > gap + _CLEARER * leapt) | is_at_the_edge)
    length_m = links.range_m[own.reading] * (scale > 0)
    is_short = length_m * read[own.candidate] <= total(length_m)[own.candidate]  # a longer link passes other stakes
    is_kept = (is_new & fits)[own.candidate] & is_short & (scale > 0) & (np.abs(sigmas) < _LEAP_SIGMAS)
    is_new &= ~_in_rows(stakes, own.candidate[is_kept], own.reading[is_kept])
    # Where a crew has been to most of its peers, their moves hide its own.
    found = np.sort(in_order(stakes, times_s)[is_new])
    first, stop = (np.searchsorted(found, in_order(own.peer, times_s[own.candidate] + by_s)) for by_s in _VISIT_S)
    is_new |= (leapt - read >= _LEAST_GAIN) & (2 * total((stop > first) & (scale > 0)) >= read)
    return Cuts(poll.link, times_s[poll.candidate]).take(is_new[poll.candidate])


def _candidates(leaps: Leaps, xy: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Stakes and times: just before the first reading after two of its links leapt together."""
    links, rows = leaps.links, leaps.beyond(_LEAP_SIGMAS)
    stake, rows = np.append(links.a[links.link_of(rows)], links.b[links.link_of(rows)]), np.tile(rows, 2)
    order = np.lexsort((links.t_s[rows + 1], stake))
    stake, from_s, to_s = stake[order], links.t_s[rows[order]], links.t_s[rows[order] + 1]
    is_paired = (stake[:-1] == stake[1:]) & (from_s[1:] < to_s[:-1]) & np.isfinite(xy[stake[:-1], 0])
    keys = np.unique(in_order(stake[:-1], to_s[:-1] - 0.5)[is_paired])
    return keys.real.astype(np.int64), keys.imag


def _poll(links: Histories, stakes: np.ndarray, times_s: np.ndarray, xy: np.ndarray) -> _Poll:
    near, far = np.append(links.a, links.b), np.append(links.b, links.a)
    order = np.argsort(near, kind="stable")
    first, stop = (np.searchsorted(near[order], stakes, side) for side in ("left", "right"))
    candidate = np.repeat(np.arange(len(stakes)), stop - first)
    ends = order[first[candidate] + np.arange(len(candidate)) - np.searchsorted(candidate, candidate)]
    link, span = ends % max(len(links), 1), (xy[far[ends]] - xy[near[ends]]) @ (1, 1j)
    return _Poll(candidate, link, far[ends], np.exp(1j * np.angle(span)), links.last_by(link, times_s[candidate]))


def _in_rows(stakes: np.ndarray, candidate: np.ndarray, reading: np.ndarray) -> np.ndarray:
    """Candidates are joined by each `reading` after which their link held."""
    node = len(stakes) + np.unique(reading, return_inverse=True)[1]
    size = int(node.max(initial=len(stakes))) + 1
    group = connected_components(coo_array((np.ones(len(node)), (candidate, node)), (size, size)), directed=False)[1]
    members = np.unique(np.column_stack([group[: len(stakes)], stakes]), axis=0)[:, 0]
    return np.bincount(members, minlength=size)[group[: len(stakes)]] >= FEWEST_IN_A_ROW
