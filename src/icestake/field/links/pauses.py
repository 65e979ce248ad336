"""Links that changed, while nobody read them, unlike the links around them.

Over a long pause, sound ice may change a link by metres, so its own readings cannot show a gap. But sound ice strains
evenly over a few spacings. A gap that opened meanwhile does not, and nor does a stake in a new hole.
"""

import numpy as np
from scipy.spatial import cKDTree

from icestake.field.links.histories import Histories
from icestake.field.links.steps import Steps

# journal/handhelds/a-gap-that-opened-in-a-pause.md has the measurements behind these.
_AROUND, _FEWEST_AROUND = 40, 8  # links that are fitted; and how many of them must span the same pause
_UNEVEN = 0.75  # of the most that the fitted strain does to a link so long: how far sound ice may depart from it
_ALIKE = 1.5  # pauses are the same if their lengths are within this factor
_REFITS = 8


def uneven_steps(links: Histories, xy: np.ndarray, least_s: float, least_m: float) -> tuple[Steps, np.ndarray]:
    """The changes over pauses of `least_s` or more that strain leaves `least_m` unexplained; and what it leaves.

    With too few links around for a fit, it explains nothing.
    """
    change_m, pause_s = np.diff(links.range_m), np.diff(links.t_s)
    last = np.flatnonzero((np.abs(change_m) > least_m) & (pause_s >= least_s))
    last = last[~np.isin(last + 1, links.offsets)]
    vectors, link = xy[links.b] - xy[links.a], links.link_of(last)
    is_placed = np.hypot(*vectors.T) > 0
    last, link = last[is_placed[link]], link[is_placed[link]]
    left_m = np.empty(0)
    if len(last):
        middles, placed = xy[links.a] + vectors / 2, np.flatnonzero(is_placed)
        around = placed[cKDTree(middles[placed]).query(middles[link], range(1, min(_AROUND, len(placed)) + 1))[1]]
        strain = _strain(_stretches(vectors[around]), _changes_m(links, around, last), least_m / 2)
        most = np.abs(strain[:, 0]) + np.hypot(*strain[:, 1:].T)
        explained_m = (_stretches(vectors[link]) * strain).sum(axis=1)
        left_m = np.abs(change_m[last] - explained_m) - _UNEVEN * most * np.hypot(*vectors[link].T)
    rows = np.clip(last[:, None] + np.arange(-1, 3), links.offsets[link, None], links.offsets[link + 1, None] - 1)
    times_s = links.t_s[last], links.t_s[last + 1], links.known_s[last + 1]
    earlier_m, before_m, after_m, later_m = links.range_m[rows].T
    steps = Steps(link, *times_s, before_m, after_m, rows[:, 3] - rows[:, 0] == 3, rows)
    is_kept = (left_m > least_m) & (np.sign(after_m - before_m) * (later_m - earlier_m) > least_m)
    return steps.take(is_kept), left_m[is_kept]


def _changes_m(links: Histories, around: np.ndarray, last: np.ndarray) -> np.ndarray:
    """What the links `around` did over the pause that follows each reading `last`. NaN if one had no such pause."""
    pause_s = (links.t_s[last + 1] - links.t_s[last])[:, None]
    middle_s = np.broadcast_to(links.t_s[last, None] + pause_s / 2, around.shape)
    rows = links.last_by(around.ravel(), middle_s.ravel()).reshape(around.shape)
    is_spanned = (links.offsets[around] <= rows) & (rows + 1 < links.offsets[around + 1])
    rows = np.where(is_spanned, rows, last[:, None])
    ratio = (links.t_s[rows + 1] - links.t_s[rows]) / pause_s
    is_spanned &= (ratio > 1 / _ALIKE) & (ratio < _ALIKE)
    return (links.range_m[rows + 1] - links.range_m[rows]) / np.where(is_spanned, ratio, np.nan)


def _stretches(vectors: np.ndarray) -> np.ndarray:
    """What a unit of dilation, and of each of the two shears, does to each link."""
    x, y = np.moveaxis(vectors, -1, 0)
    return np.stack([x * x + y * y, x * x - y * y, 2 * x * y], axis=-1) / np.hypot(x, y)[..., None]


def _strain(stretches: np.ndarray, changes_m: np.ndarray, scale_m: float) -> np.ndarray:
    """Fitted to each row of links by reweighted least squares, with Cauchy weights."""
    is_known = np.isfinite(changes_m)
    is_known &= is_known.sum(axis=1, keepdims=True) >= _FEWEST_AROUND
    changes_m, weights = np.nan_to_num(changes_m), is_known.astype(float)
    for _ in range(_REFITS):
        weighted = np.swapaxes(stretches * weights[..., None], 1, 2)
        strain = np.linalg.solve(weighted @ stretches + np.eye(3), weighted @ changes_m[..., None])
        weights = is_known / (1 + ((changes_m - (stretches @ strain)[..., 0]) / scale_m) ** 2)
    return strain[..., 0]
