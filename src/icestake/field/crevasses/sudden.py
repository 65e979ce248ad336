"""Gaps that opened wide at once. They tear most links across them, so the few that are left must show them."""

from collections.abc import Iterator, Sequence
from itertools import compress

import numpy as np
import shapely
from scipy.optimize import least_squares
from scipy.sparse import coo_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial import cKDTree

from icestake.field.crevasses.detect import Sighting, strip_along
from icestake.field.crevasses.opening import Interval, Jump
from icestake.field.crevasses.opening_rate import Gape, banks_of
from icestake.field.links.histories import Histories
from icestake.field.links.holes import FEWEST_IN_A_ROW
from icestake.field.links.rates import Ranging
from icestake.field.links.steps import Steps

_TOGETHER = 2.0  # in radio ranges: steps this near each other, at one time, have one cause
_MOSTLY = 0.75  # of a gap's steps lengthen their links; a slide shortens as many
# Of a block's steps, at least so many go against any one gap, with this share of all the change. Its sides and the
# survey's edge keep that under a half. See journal/crevasses/widths-are-summed-between-moves.md.
_FEWEST_CRUSHED, _CRUSHED = 3, 0.12
_BEHIND = 0.6  # of its move: links that grew by less lie along a block's sides
_OWN_STEPS = 4
_ONE_SIDED = 0.4  # the least length of the mean direction of a bank stake's steps, from three on
_LISTED_WEIGHT = 4
_FEWEST_ASLANT = 4
_PLACE_ERROR_M, _STEP_ERROR_M = 3.0, 0.5
_DIRECTIONS = np.exp(1j * np.pi * np.arange(180) / 180)
_STRENGTH = 1000.0


def breaks(ranging: Ranging, t_s: float, xy: np.ndarray, range_m: float) -> Iterator[Steps]:
    """The steps known by `t_s` that parted the ice at one place and time, but for those of a stake that was moved."""
    links = ranging.links
    for _, own in events(ranging, t_s, xy, range_m):
        grew = own.after_m > own.before_m
        if not grew.all() and grew.any() and Interval.around(_aslant(own, links, xy, range_m)).low > 0:
            yield own
        elif grew.any() and (grew.mean() >= _MOSTLY or is_block(own, links, xy)):
            yield own.take(grew)


def blocks(ranging: Ranging, t_s: float, xy: np.ndarray, range_m: float) -> list[Steps]:
    """The steps round each group of stakes that moved as one among the others. A slab slid, or a crew replanted it."""
    # A mean of several results may lie partway through the move, so steps that follow each other belong together.
    links, found, rims = ranging.links, [], []
    for every, own in events(ranging, t_s, xy, range_m, slack_s=1.0):
        if is_block(own, links, xy):
            found.append(every)
        elif len(own.link) >= _FEWEST_ASLANT:
            rims.append((every, own))
    # Links along a block's sides hardly change, so a large one's front and back are separate events.
    fronts = [row for row, (_, own) in enumerate(rims) if (own.after_m < own.before_m).mean() >= _MOSTLY]
    faces = np.zeros((len(rims),) * 2, bool)
    for front in fronts:
        faces[front] = [_are_one_move(rims[front][1], own, links, xy) for _, own in rims]
    group = connected_components(faces, directed=False)[1]
    for label in np.unique(group[fronts]):
        every, own = (Steps.joined(*steps) for steps in zip(*compress(rims, group == label), strict=True))
        found += [every] * is_block(own, links, xy)
    return found


def _are_one_move(one: Steps, other: Steps, links: Histories, xy: np.ndarray) -> bool:
    """Whether two rims stepped at one time, by as much, and no further apart than the longer is long."""
    middles = [(xy[links.a[each.link]] + xy[links.b[each.link]]) / 2 for each in (one, other)]
    less_m, more_m = sorted(
        np.quantile(np.abs(each.after_m - each.before_m), 0.9) for each in map(Steps.by_link, (one, other))
    )
    return bool(
        max(one.from_s.min(), other.from_s.min()) < min(one.to_s.max(), other.to_s.max())
        and less_m >= _BEHIND * more_m
        and cKDTree(middles[0]).query(middles[1])[0].min() <= max(np.hypot(*np.ptp(each, axis=0)) for each in middles)
    )


def events(
    ranging: Ranging, t_s: float, xy: np.ndarray, range_m: float, slack_s: float = 0.0
) -> Iterator[tuple[Steps, Steps]]:
    """All the steps of one place and time, and those of them that no lone stake explains."""
    links, steps = ranging.links, ranging.steps
    middles = (xy[links.a[steps.link]] + xy[links.b[steps.link]]) / 2
    known = (steps.known_s <= t_s) & np.isfinite(middles[:, 0])
    steps, middles = steps.take(known), middles[known]
    if not known.any():
        return
    i, j = cKDTree(middles).query_pairs(_TOGETHER * range_m, output_type="ndarray").T
    at_once = (steps.from_s[i] < steps.to_s[j] + slack_s) & (steps.from_s[j] < steps.to_s[i] + slack_s)
    count, group = connected_components(coo_array((at_once[at_once], (i[at_once], j[at_once])), (len(middles),) * 2))
    newest_s = links.newest_s(t_s)
    for label in range(count):
        every = steps.take(group == label)
        yield every, _between_banks(every, links, newest_s, xy)


def is_block(steps: Steps, links: Histories, xy: np.ndarray) -> bool:
    """Whether no one gap could have made these steps, however its banks slid.

    All links across a gap that run one way change alike, so those that it shortens lie in one fan of directions. The
    links behind a block grow, while those before it run the same way and shrink.
    """
    if len(steps.link) < 2 * _FEWEST_CRUSHED:
        return False
    steps = steps.by_link()
    turns = np.angle((xy[links.b[steps.link]] - xy[links.a[steps.link]]) @ (1, 1j)) % np.pi
    change_m = (steps.after_m - steps.before_m)[np.argsort(turns)]
    sums_m, least_m, fewest = np.append(0, np.cumsum(change_m)), np.inf, 0
    for sign in 1, -1:  # the links of one run of directions grew and the rest shrank, or the other way round
        stop = int((sign * sums_m - np.minimum.accumulate(sign * sums_m)).argmax())
        start, expected = int((sign * sums_m[: stop + 1]).argmin()), np.full(len(change_m), -sign)
        expected[start:stop] = sign
        if (against_m := np.abs(change_m[expected * change_m < 0])).sum() < least_m:
            least_m, fewest = against_m.sum(), len(against_m)
    return bool(fewest >= _FEWEST_CRUSHED and least_m >= _CRUSHED * np.abs(change_m).sum())


def _between_banks(steps: Steps, links: Histories, newest_s: np.ndarray, xy: np.ndarray) -> Steps:
    """A stake on a bank steps to one side, and keeps its other links. Not so if it was moved, or began to read long."""
    if len(steps.link) <= 2:
        return steps
    kept = newest_s >= steps.to_s.min()
    kept[steps.link] = False
    a, b = links.a[steps.link], links.b[steps.link]
    ends = np.append(a, b)
    stepped, others = (np.bincount(own, minlength=len(xy)) for own in (ends, np.append(links.a[kept], links.b[kept])))
    is_alone = (stepped >= _OWN_STEPS * np.maximum(others, 1)) | _step_all_round(a, b, xy)
    if is_alone.sum() >= FEWEST_IN_A_ROW:
        is_alone &= ~_in_rows(is_alone, links, kept)
    return steps.take(~is_alone[a] & ~is_alone[b])


def _step_all_round(a: np.ndarray, b: np.ndarray, xy: np.ndarray) -> np.ndarray:
    """The stakes whose links, among these, lie on no one side."""
    ends, turn = np.append(a, b), np.exp(1j * np.angle((xy[b] - xy[a]) @ (1, 1j)))
    stepped, pull = np.bincount(ends, minlength=len(xy)), np.zeros(len(xy), complex)
    np.add.at(pull, ends, np.append(turn, -turn))
    return np.abs(pull) < _ONE_SIDED * stepped * (stepped > 2)


def _in_rows(is_parted: np.ndarray, links: Histories, kept: np.ndarray) -> np.ndarray:
    """Stakes that have parted from all sides, but keep their links to each other, are a slab, or between two gaps."""
    rows = kept & is_parted[links.a] & is_parted[links.b]
    _, row = connected_components(coo_array((rows[rows], (links.a[rows], links.b[rows])), (len(is_parted),) * 2))
    return np.bincount(row)[row] >= FEWEST_IN_A_ROW


def find_gaps(
    ranging: Ranging, since_s: float, t_s: float, xy: np.ndarray, range_m: float, sighted: Sequence[Sighting] = ()
) -> list[Sighting]:
    """Those with news since `since_s`. Too few steps to be a gap by themselves are one if the rates show it too."""
    found = []
    for steps in breaks(ranging, t_s, xy, range_m):
        a, b = ranging.links.a[steps.link], ranging.links.b[steps.link]
        has_two_banks = np.bincount(np.append(a, b)).max() < len(a)
        is_news = steps.known_s.max() > since_s and steps.weight >= _LISTED_WEIGHT and has_two_banks
        alike = [sighting.links for sighting in sighted if np.isin(steps.link, sighting.links).any()]
        if not (is_news or (alike and steps.weight > 1)):
            continue
        whole, others = steps.in_all(), np.setdiff1d(np.concatenate([steps.link, *alike]), steps.link)
        placed = np.isfinite(xy[ranging.links.a[others], 0] + xy[ranging.links.b[others], 0])
        jump = _jump(whole, whole.with_changes_of(others[placed], ranging.links, t_s), ranging.links, xy, range_m)
        found.append(_sighted(steps, jump, ranging.links, xy, range_m))
    return found


def behind(block: Steps, links: Histories, xy: np.ndarray, range_m: float) -> Sighting:
    """The gap that a block has left, if it was the ice that moved. If it was only the stakes, there is none."""
    block = block.by_link()
    change_m = block.after_m - block.before_m
    steps = block.take(change_m >= min(_BEHIND * np.quantile(np.abs(change_m), 0.9), change_m.max()))
    jump = _jump(steps, steps, links, xy, range_m)
    return _sighted(steps, jump._replace(width_m=jump.width_m._replace(low=0.0), is_sure=False), links, xy, range_m)


def _sighted(steps: Steps, jump: Jump, links: Histories, xy: np.ndarray, range_m: float) -> Sighting:
    a, b = links.a[steps.link], links.b[steps.link]
    line = _line((xy[a] + xy[b]) @ (0.5, 0.5j), (xy[b] - xy[a]) @ (1, 1j), range_m)
    across = shapely.multilinestrings(np.stack([xy[a], xy[b]], axis=1))
    hazard = strip_along(line, range_m).union(across.buffer(_PLACE_ERROR_M, quad_segs=2))
    if _step_all_round(a, b, xy).sum() >= FEWEST_IN_A_ROW:  # two gaps, with the line between them
        hazard = hazard.union(across.buffer(range_m / 2).buffer(_PLACE_ERROR_M - range_m / 2))
    return Sighting(line, hazard, steps.link, banks_of(line, xy, range_m), jump.width_m, _STRENGTH, jump)


def _jump(steps: Steps, across: Steps, links: Histories, xy: np.ndarray, range_m: float) -> Jump:
    """The steps alone show how far one bank moved. It takes more of the links `across` to tell how much was slip."""
    spans = (xy[links.b[steps.link]] - xy[links.a[steps.link]]) @ (1, 1j)
    is_square = (steps.after_m > steps.before_m).all()
    middles = (xy[links.a[across.link]] + xy[links.b[across.link]]) / 2
    length_m = float(np.hypot(*np.ptp(middles, axis=0)))
    width_m = aslant_m = Interval.around(_aslant(across, links, xy, range_m).askew(length_m / range_m))
    if is_square:
        width_m = _width_m(steps, spans)
        if 0 < aslant_m.value < width_m.low:  # the banks slid too, though no link was shortened by a whole step
            width_m = Interval(aslant_m.value, max(aslant_m.low, 0.0), width_m.high)
        width_m = width_m._replace(low=min(width_m.low, max(aslant_m.low, 0.0)))
    return Jump(float(steps.to_s.min()), width_m, steps)


def _line(middles: np.ndarray, spans: np.ndarray, range_m: float) -> shapely.LineString:
    """Through the links' middles; or, if those lie close together, square to the links."""
    centre = middles.mean()
    spread = ((middles - centre) ** 2).mean() - (range_m / 4) ** 2 * ((spans / (np.abs(spans) + 1e-9)) ** 2).mean()
    along = np.exp(0.5j * np.angle(spread))
    local = (middles - centre) / along
    stretch = np.unique((local.real - local.real.min()) // (2 * range_m), return_inverse=True)[1]
    corners = [local[stretch == each].mean() for each in range(stretch.max() + 1)]
    tips = local.real.min() - range_m / 4 + 1j * corners[0].imag, local.real.max() + range_m / 4 + 1j * corners[-1].imag
    points = centre + along * np.array([tips[0], *corners, tips[1]])
    return shapely.LineString(np.column_stack([points.real, points.imag]))


def _aslant(steps: Steps, links: Histories, xy: np.ndarray, range_m: float) -> Gape:
    """How far banks that also slid have parted, square to their line. Too few steps show nothing."""
    if len(steps.link) < _FEWEST_ASLANT:
        return Gape(0.0, range_m / 2, 0.0)
    a, b = (xy[end[steps.link]] @ (1, 1j) for end in (links.a, links.b))
    middles = (a + b) / 2 - (a + b).mean() / 2
    normal = 1j * np.exp(0.5j * np.angle((middles**2).mean()))
    spans, middles = (b - a) / normal, middles / normal
    spans *= np.where(spans.real < 0, -1, 1)
    is_new = np.abs(np.abs(spans) - steps.after_m) < np.abs(np.abs(spans) - steps.before_m)

    def misfit_m(moved: np.ndarray) -> np.ndarray:
        old = spans - is_new * complex(*moved)
        return np.abs(old + complex(*moved)) - np.abs(old) - (steps.after_m - steps.before_m)

    tries = (least_squares(misfit_m, (0, slide_m), loss="soft_l1") for slide_m in (-range_m / 4, range_m / 4))
    fit = min(tries, key=lambda fit: fit.cost)
    noise = max(2 * fit.cost / (len(spans) - 2), _STEP_ERROR_M**2)
    variance = noise * np.linalg.inv(fit.jac.T @ fit.jac + 1e-9 * np.eye(2))[0, 0]
    askew = (middles.real**2).sum() / (len(spans) - 2) / ((middles.imag**2).sum() + 1e-9)  # the line's angle's variance
    return Gape(float(fit.x[0]), float(variance + askew * fit.x[1] ** 2) ** 0.5, 0.0, float(fit.x[1]))


def _width_m(steps: Steps, spans: np.ndarray) -> Interval:
    """How far one bank has moved, by every direction that fits.

    Only a link's extent square to that direction is taken from the map: it is the same in the old places and the new.
    """
    aside_m = np.abs((spans / _DIRECTIONS[:, None]).imag)
    fitting_m = np.minimum(aside_m, 0.98 * steps.before_m)
    before_m, after_m = (np.sqrt(length_m**2 - fitting_m**2) for length_m in (steps.before_m, steps.after_m))
    widths_m = after_m - before_m
    weight = 1 / (_STEP_ERROR_M**2 + (_PLACE_ERROR_M * fitting_m * (1 / before_m - 1 / after_m)) ** 2)
    width_m, variance = np.average(widths_m, 1, weight), 1 / weight.sum(axis=1)
    misfit = (weight * (widths_m - width_m[:, None]) ** 2 + ((aside_m - fitting_m) / _PLACE_ERROR_M) ** 2).sum(axis=1)
    noise = max(misfit.min() / max(len(spans) - 2, 1), 1.0)
    fits = np.flatnonzero(misfit <= misfit.min() + 4 * noise)
    each = [Interval.around(Gape(float(width_m[at]), float(noise * variance[at]) ** 0.5, 0.0)) for at in fits]
    value, longest_m = float(width_m[misfit.argmin()]), float((steps.after_m - steps.before_m).max())
    return Interval(value, min(one.low for one in each), max(longest_m, *(one.high for one in each)))
