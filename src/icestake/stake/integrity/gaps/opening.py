"""Finds the neighbours that lie across a widening crack, from the rates of one stake's own links.

Even strain, shear included, stretches a link as much as the one opposite. A crack stretches only those that cross it.
So the links' rates are fitted with an even strain, plus a jump across one straight line, and the jump must lead
apart, not only along the line. A slow one must also fit better than a band of stretching ice.
"""

import math
from typing import NamedTuple

import numpy as np

from icestake.stake.ports import DAY_S

RANGE_CELLS = 4.0  # offsets are in quarters of the radio's range
SIGMAS, LINK_SIGMAS = 5.0, 3.0
STRAINS = 1.5  # the jump must be so many times what the even strain does to a long link
SLIP_SHARE = 0.45  # and this share of its slip, which a line that is a little askew takes for opening
FEWEST_ACROSS, FEWEST_LINKS = 2, 4
HELD_SHARE, SHRUNK_SHARE = (
    0.15,
    0.6,
)  # of the fastest rate: a link holds within the first, and shear shrinks one by more
RIGID_SHARE, UNEVEN_SHARE = 0.25, 0.3  # the same: a bank's own links hold within it; no even strain fits within it
SURE_SIGMAS, FEWEST_ROUND = 8.0, 4  # it takes so many links, of which the fastest rate is so many errors
_UNKNOWNS = 5  # three of the strain, and two of the jump
_NORMALS = np.repeat(np.exp(2j * np.pi * np.arange(18) / 18), 5)  # of the lines that are tried, and their distances
_DISTANCES = np.tile(np.linspace(0.05, 0.65, 5) * RANGE_CELLS, 18)
# Sound ice that stretches in a band; see journal/crevasses/false-openings-on-rough-ice.md.
BENT_M_PER_S, FEWEST_BENT = 0.15 / DAY_S, 8
_FEET, _RAMP = np.tile(np.linspace(0.0, 0.55, 5) * RANGE_CELLS, 18), 1.3  # where it begins, and its motion a range away
BEHIND_SHARE = 0.3  # of the fastest rate: the strain on the far side from a crack does less to a long link


def _even_strains(offsets: np.ndarray) -> np.ndarray:
    """What each of the three does to each link."""
    lengths = np.abs(offsets)
    return np.column_stack([lengths, (offsets**2).real / lengths, (offsets**2).imag / lengths])


def uneven(
    offsets: np.ndarray, lengths_m: np.ndarray, changes_m: np.ndarray, spans_s: np.ndarray, least_m: float
) -> np.ndarray:
    """Which links have changed by `least_m`, in a way that a gap across them could explain.

    Only an even strain that gains little room rules that out, since gaps side by side stretch the ice evenly. It asks
    for no line, which rough ice or slip would hide. See journal/handhelds/slow-gaps-were-clear-by-radio.md.
    """
    rest_m = changes_m * (1 - changes_m / (2 * lengths_m))  # from the squares, which follow an even strain of any size
    gained_m = 0.0
    if len(offsets) > FEWEST_LINKS:
        strains = _even_strains(offsets) * (lengths_m / np.abs(offsets) * spans_s / spans_s.max())[:, None]
        mean, *skew = fit = np.linalg.lstsq(strains, rest_m)[0]
        rest_m = rest_m - strains @ fit
        shrunk = math.sqrt(max((1 - 2 * mean) ** 2 - 4 * math.hypot(*skew) ** 2, 0.0))  # its first area, over this
        gained_m = (1 - shrunk) * float(np.mean(lengths_m / np.abs(offsets))) * RANGE_CELLS / 2  # in a lane
    is_uneven = (np.abs(changes_m) >= least_m) & (np.abs(rest_m) >= least_m / 2)
    return is_uneven | (changes_m >= least_m) & (gained_m >= 2 * least_m)


class _Fits(NamedTuple):
    """Of an even strain, and a motion beyond each of the lines."""

    motions: np.ndarray  # apart and along
    variances: np.ndarray  # of the first
    misfits: np.ndarray  # in the rates' variances
    strains: np.ndarray


def _fits(offsets: np.ndarray, rates: np.ndarray, sigmas: np.ndarray, least: float, shares: np.ndarray) -> _Fits:
    """`shares` says, by link and line, how much of that motion the far end has."""
    turns, fastest = offsets / np.abs(offsets), max(np.abs(rates).max(), least)
    strain = _even_strains(offsets) / sigmas[:, None]
    # Few links leave the strain open, so three more rows say that it is no more than the fastest link's.
    strain = np.vstack([strain, np.eye(3) * RANGE_CELLS / fastest])
    solver = np.linalg.pinv(strain)[:, : len(turns)]
    unexplained = np.eye(len(strain), len(turns)) - strain @ solver
    bearings = turns[:, None] / _NORMALS  # by link and line: the cosine and sine from its normal
    jumps = np.stack([bearings.real, bearings.imag]) * shares / sigmas[:, None]
    left, rest = unexplained @ jumps, unexplained @ (rates / sigmas)
    normal = np.einsum("ikl,jkl->lij", left, left) + np.eye(2) * (1e-9 / sigmas.min() ** 2 + 0.1 / fastest**2)
    covariance, pulls = np.linalg.inv(normal), np.einsum("ikl,k->li", left, rest)
    motions = np.einsum("lij,lj->li", covariance, pulls)
    strains = (rates / sigmas - np.einsum("li,ikl->lk", motions, jumps)) @ solver.T
    return _Fits(motions, np.abs(covariance[:, 0, 0]), rest @ rest - (motions * pulls).sum(axis=1), strains)


def _crosses(offsets: np.ndarray) -> np.ndarray:
    return (offsets[:, None] / _NORMALS).real > _DISTANCES


def _may_bend(rates: np.ndarray) -> bool:
    """Whether sound ice could give such rates, and there are links enough to show that it did."""
    return len(rates) >= FEWEST_BENT and float(np.abs(rates).max()) < BENT_M_PER_S


def is_sharp(offsets: np.ndarray, rates: np.ndarray, sigmas: np.ndarray, least: float, by: float) -> bool:
    """Whether a jump fits better, `by` so many variances, than ice that stretches evenly from some line on."""
    if not _may_bend(rates):
        return True
    ramps = _RAMP * np.maximum((offsets[:, None] / _NORMALS).real - _FEET, 0) / (RANGE_CELLS - _FEET)
    jump, ramp = (_fits(offsets, rates, sigmas, least, shares).misfits.min() for shares in (_crosses(offsets), ramps))
    return bool(ramp - jump > by * max(jump / (len(rates) - _UNKNOWNS), 1.0))


def crack(offsets: np.ndarray, rates: np.ndarray, sigmas: np.ndarray, least: float) -> np.ndarray:
    """Which links cross a crack that opens at `least` or more. `offsets` lead to their far ends, in cells."""
    crosses = _crosses(offsets)
    fits, across = _fits(offsets, rates, sigmas, least, crosses), crosses.sum(axis=0)
    most = max(len(rates) - 4, min(len(rates) - FEWEST_ACROSS, 3))
    best = np.where((across >= FEWEST_ACROSS) & (across <= most), fits.misfits, np.inf).argmin()
    (apart, along), variance, misfit, (mean, *skew) = (column[best] for column in fits)
    roughness = max(misfit / max(len(rates) - _UNKNOWNS, 1), 1.0)
    strained = (abs(mean) + math.hypot(*skew)) * RANGE_CELLS
    asked = max(least, SLIP_SHARE * abs(along), STRAINS * strained, SIGMAS * math.sqrt(roughness * variance))
    stretched = crosses[:, best] & (rates > apart / 4)
    return stretched & (apart >= asked) & ((rates > LINK_SIGMAS * sigmas)[stretched].sum() >= FEWEST_ACROSS)


def one_sided(offsets: np.ndarray, rates: np.ndarray, sigmas: np.ndarray, least: float) -> np.ndarray:
    """Which links stretch at `least` or more, if about half of all hold, and less is shrunk than stretched.

    Beside a known crack that is enough, since it must go on somewhere, and a few links often cannot show its line.
    """
    stretched = rates > np.maximum(max(least, HELD_SHARE * rates.max()), SIGMAS * sigmas)
    held = np.abs(rates) < np.maximum(HELD_SHARE * rates.max(), 2 * sigmas)
    is_torn = 2 * held.sum() >= len(rates) - 1 and -rates[~held].min(initial=0) < SHRUNK_SHARE * rates.max()
    if not (is_torn and stretched.any() and _may_bend(rates)):
        return stretched & is_torn
    cosines = np.cos(np.angle(offsets) - np.angle((offsets / np.abs(offsets) * rates)[stretched].sum()))
    behind = np.abs(offsets) * np.minimum(cosines, 0) ** 2 / sigmas
    strained = RANGE_CELLS * abs(behind @ (rates / sigmas))
    return stretched & (cosines > 0) & (strained <= BEHIND_SHARE * rates.max() * (behind @ behind))


def beyond_the_bank(offsets: np.ndarray, rates: np.ndarray, sigmas: np.ndarray, least: float) -> tuple[np.ndarray, int]:
    """Which links stretch at `least` or more, if only those to one side change at all; and how many change.

    One stake cannot tell that from the edge of a shear margin. But if the far end finds the same, all the strain
    lies between the two: the ice has broken there, whether it opens or slips.
    """
    fastest, none = np.abs(rates).max(), (np.zeros(len(rates), bool), 0)
    sure = SURE_SIGMAS * sigmas < fastest
    changed = sure & (np.abs(rates) > RIGID_SHARE * fastest)
    if sure.sum() < FEWEST_ROUND or not 0 < changed.sum() <= sure.sum() - 2:
        return none
    angles, strains = np.sort(np.angle(offsets[changed])), _even_strains(offsets[sure])
    misfits = rates[sure] - strains @ np.linalg.lstsq(strains, rates[sure])[0]
    if np.diff(angles, append=angles[0] + 2 * np.pi).max() <= np.pi or np.abs(misfits).max() < UNEVEN_SHARE * fastest:
        return none
    return changed & (rates > np.maximum(least, SIGMAS * sigmas)), int(changed.sum())
