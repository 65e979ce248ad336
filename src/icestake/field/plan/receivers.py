"""Chooses the stakes that carry GPS: each next one is the stake whose fix shrinks the others' errors most.

The linearised network is stood for by an ensemble of error fields drawn from its posterior. A fix at one stake removes
from every other stake the part of its error that is correlated with that stake's, and the ensemble measures that for
all candidates in one matrix product. The ensemble is conditioned on each pick, and drawn afresh after a batch of them.
"""

import numpy as np
from scipy.sparse import coo_array, csr_array, diags_array, vstack
from scipy.sparse.csgraph import connected_components
from tqdm import tqdm

from icestake.record.inverse import factorise
from icestake.stake.ports import DataSheet
from icestake.world.builtin import sites

ENSEMBLE = 128
DRAWS = 4
CANDIDATES = 4000
MOST_WEIGHED = 300  # further receivers only fill the widest gaps
STAKE_DRAWS = 120_000  # a large survey gets fewer draws, to keep stakes times draws near this
LEAST_PIECE = 0.1  # of the stakes per receiver; a smaller separate piece gets none
RECEIVER_LINKS = 4  # on fewer, a receiver can hide a blocked path or a faulty radio, and move its district
TETHER_M = 1000.0  # what a stake that nothing holds counts as
_BLOCK = 16  # members solved at a time, which bounds memory
_SHEET = DataSheet()
RANGE_SIGMA_M = float(np.hypot(_SHEET.ranging.sigma_m, _SHEET.ranging.link_bias_sigma_m))
FIX_SIGMA_M = float(np.hypot(_SHEET.gps.sigma_m, _SHEET.gps.bias_sigma_m))


def least_variance(xy: np.ndarray, links: np.ndarray, count: int, rng: np.random.Generator) -> np.ndarray:
    """Indices of `count` stakes, each with `RECEIVER_LINKS` if so many have them."""
    piece, is_linked = pieces(len(xy), links), np.bincount(links.ravel(), minlength=len(xy)) >= RECEIVER_LINKS
    is_linked |= is_linked.sum() < count
    picks, linked = _triangles(xy, links, piece, is_linked, count), np.flatnonzero(is_linked)
    held = linked[np.isin(piece[linked], piece[picks])]
    ranges = _range_jacobian(xy, links)
    weighed = max(len(picks), min(count, MOST_WEIGHED, len(held)))
    draws = int(np.clip(STAKE_DRAWS / len(xy), 2, DRAWS))
    batches = np.unique(np.linspace(len(picks), weighed, draws + 1).round().astype(int))[1:]
    for done in tqdm(batches, desc="placing GPS", unit="batch", delay=2, leave=False, disable=None):
        some = rng.permutation(np.setdiff1d(held, picks))[:CANDIDATES]
        picks += some[_best(_draw_errors(ranges, picks, some, rng), done - len(picks))].tolist()
    return np.r_[picks, linked[sites.farthest(xy[linked], count - weighed, xy[picks])]].astype(int)


def further_receivers(
    xy: np.ndarray, links: np.ndarray, picks: list[int], count: int, rng: np.random.Generator
) -> list[int]:
    """Where the next ones would go, in order."""
    counts = np.bincount(links.ravel(), minlength=len(xy))
    linked = np.flatnonzero(counts >= min(RECEIVER_LINKS, counts.max()))
    some = rng.permutation(np.setdiff1d(linked, picks))[:CANDIDATES]
    if not len(some):
        return []
    return some[_best(_draw_errors(_range_jacobian(xy, links), picks, some, rng), min(count, len(some)))].tolist()


def error_ensemble(xy: np.ndarray, links: np.ndarray, picks: list[int], rng: np.random.Generator) -> np.ndarray:
    """Of all the stakes, with receivers at the `picks`, as `_draw_errors` gives it."""
    return _draw_errors(_range_jacobian(xy, links), picks, np.arange(len(xy)), rng)


def pieces(count: int, links: np.ndarray) -> np.ndarray:
    """A label for each stake, shared by those that links join."""
    return connected_components(coo_array((np.ones(len(links)), links.T), (count, count)), directed=False)[1]


def _triangles(xy: np.ndarray, links: np.ndarray, piece: np.ndarray, is_linked: np.ndarray, count: int) -> list[int]:
    """A wide triangle on each piece that is worth three receivers. A linearised network cannot see mirrors."""
    sizes, neighbours = np.bincount(piece[is_linked]), np.bincount(links.ravel(), minlength=len(xy))
    picks: list[int] = []
    for label in np.argsort(-sizes, kind="stable")[: min(count // 3, 1 + count // 6) or 1]:
        if picks and sizes[label] < max(4, LEAST_PIECE * len(xy) / count):
            break
        members = np.flatnonzero((piece == label) & is_linked)
        firm = members[neighbours[members] >= np.quantile(neighbours[members], 0.25)]
        ends = firm[sites.farthest(xy[firm], 1, xy[firm[:1]])]
        ends = np.r_[ends, firm[sites.farthest(xy[firm], 1, xy[ends])]]
        dx, dy = xy[ends[1]] - xy[ends[0]]
        apex = firm[np.abs((xy[firm] - xy[ends[0]]) @ (-dy, dx)).argmax()]
        picks += list(dict.fromkeys([*ends.tolist(), int(apex)]))[:count]
    return picks


def _range_jacobian(xy: np.ndarray, links: np.ndarray) -> csr_array:
    """How each range, in its own sigmas, changes as the stakes move."""
    a, b = links.T
    along = xy[a] - xy[b]
    along /= np.hypot(*along.T)[:, None] * RANGE_SIGMA_M
    columns = np.column_stack([2 * a, 2 * a + 1, 2 * b, 2 * b + 1])
    return csr_array(
        (np.hstack([along, -along]).ravel(), columns.ravel(), 4 * np.arange(len(a) + 1)), (len(a), xy.size)
    )


def _draw_errors(ranges: csr_array, picks: list[int], stakes: np.ndarray, rng: np.random.Generator) -> np.ndarray:
    """(stakes, 2, ENSEMBLE), scaled so that products over the last axis are covariances."""
    pull = np.full((ranges.shape[1] // 2, 2), 1 / TETHER_M)
    pull[picks] = 1 / FIX_SIGMA_M
    pull = pull.ravel()
    factors = factorise(ranges.T @ ranges + diags_array(pull**2))
    causes = vstack([ranges, diags_array(pull)]).T.tocsr()
    blocks = []
    for _ in range(ENSEMBLE // _BLOCK):
        signs = rng.integers(2, size=(causes.shape[1], _BLOCK), dtype=np.int8) * 2 - 1
        blocks.append(factors.solve(causes @ signs).reshape(-1, 2, _BLOCK)[stakes])
    return np.concatenate(blocks, axis=2) / np.sqrt(ENSEMBLE)


def _best(errors: np.ndarray, count: int) -> list[int]:
    picks: list[int] = []
    for _ in range(count):
        covariance = errors @ errors.transpose(0, 2, 1)
        weight = 1 / np.trace(covariance, axis1=1, axis2=2)  # in shares, so one loose stake cannot outweigh a hundred
        flat = errors.reshape(-1, ENSEMBLE)
        moments = (flat.T * np.repeat(weight, 2)) @ flat
        innovation = covariance + FIX_SIGMA_M**2 * np.eye(2)
        removed = (flat @ moments).reshape(errors.shape) @ errors.transpose(0, 2, 1)
        removed -= covariance * np.trace(moments) / ENSEMBLE  # what chance correlations in the ensemble add
        gain = np.trace(np.linalg.solve(innovation, removed), axis1=1, axis2=2)
        gain[picks] = -1
        picks.append(int(gain.argmax()))
        # Square-root update of the ensemble, one axis of the fix at a time.
        for axis in range(2):
            seen = errors[picks[-1], axis]
            total = seen @ seen + FIX_SIGMA_M**2
            errors = errors - (errors @ seen)[..., None] * seen / (total + FIX_SIGMA_M * np.sqrt(total))
    return picks
