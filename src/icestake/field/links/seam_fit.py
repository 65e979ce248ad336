"""Fits smooth flow and one straight gap to the growth of the links round each of many places.

It is generalised least squares. See journal/crevasses/smooth-flow-passed-for-gaps.md.
"""

from typing import NamedTuple

import numpy as np

from icestake.kernel_cache import cached_kernel

_NORMALS = np.exp(1j * np.pi * np.arange(18) / 18)
_FLOW_TERMS = np.repeat([3, 9, 17], [3, 6, 8])  # for each, how many a flow of its degree has
_LINKS_A_TERM = 2.5  # fewer links get a flow of a lower degree
_NEWTON_STEPS = 4
_PLACE_M = 0.4  # the error of a stake's place among its neighbours, in each axis
_FEWEST_ACROSS = 3
_HARMLESS_M = 0.3  # the line that is sought is the one whose banks have most surely parted by more
# A gap of 2 m is ruled out where no line's jump, with one error more, reaches this. Among others it is fitted as
# half its width, and the rest of the margin catches most gaps of 1 m.
_UNSURE_M = 0.8
_NOISE_SIGMAS = 6.0  # nor is a line held in doubt for less than so many errors from the noise alone
_LONE = 0.7  # a gap that explains this share of what the flow leaves, less the noise if it is sure, has no other by it
_CENTRAL = 0.5  # in spacings: a window judges the lines that pass so near its place
_PERIODS = np.geomspace(0.5, 1.6, 16, dtype=np.float32)  # in spacings: between the gaps of the fields that are tried


class Windows(NamedTuple):
    """A row for each place, and a column for each link near it. Ends are complex, in stake spacings from the place."""

    a: np.ndarray
    b: np.ndarray
    span_m: np.ndarray  # from a to b
    growth_m: np.ndarray
    weight: np.ndarray  # the reciprocal of its error, or 0


class Fits(NamedTuple):
    """For each window. Each error is from what its fit leaves unexplained, and no less than the weights say."""

    jump_m: np.ndarray  # by which the banks of its line have parted, beyond the flow
    jump_error_m: np.ndarray
    is_across: np.ndarray  # that line, for each link
    is_unsure: np.ndarray  # for each link: whether it crosses any line along which a gap of 2 m cannot be ruled out
    strain_m: np.ndarray  # of an even flow, in a spacing: x's change along x, y's along y, and y's along x
    strain_error_m: np.ndarray  # of the first two together
    grain: np.ndarray  # in noise variances: what the flow and that line leave unexplained, beyond the noise
    precision: np.ndarray  # the inverse covariance of the links' weighted growths


class _Flow(NamedTuple):
    """The cubic flow that fits best, and the problem as it is linear about that."""

    effects: np.ndarray  # of each term on each link's weighted growth
    data: np.ndarray
    was: np.ndarray  # each link's direction before it, as a complex unit


def fit_windows(windows: Windows) -> Fits:
    a, b, span_m, _, weight = windows
    count, flow = np.count_nonzero(weight, axis=1), _cubic_flow(windows)
    precision, data = np.linalg.inv(_covariance(windows, flow)), flow.data[..., None]
    root = np.linalg.inv(np.linalg.cholesky(flow.effects.mT @ precision @ flow.effects + _ridge(weight)))
    parts = (basis := precision @ flow.effects @ root.mT).mT @ data
    beyond_flow = precision - basis @ basis.mT
    left = (beyond_flow @ data)[..., 0]
    unexplained, spare = (left * flow.data).sum(axis=1), count - _are_fitted(weight).sum(axis=1)

    lines, (is_across, is_unsure) = np.zeros((len(a), 4)), np.zeros((2, *a.shape), bool)
    unit, freedom = weight * span_m / np.abs(span_m), np.maximum(spare - 2, 1)
    _best_lines(a, b, unit, beyond_flow, left, unexplained, freedom, _NORMALS, lines, is_across, is_unsure)
    gain, jump_m, variance, _ = lines.T
    jump_error_m = np.sqrt(variance * np.maximum((unexplained - gain) / freedom, 1))
    is_lone = gain > _LONE * (unexplained - spare * (jump_m > _NOISE_SIGMAS * jump_error_m))
    is_unsure &= is_across | ~is_lone[:, None]
    even, unevenness = root[:, :3, :3], (unexplained + (parts[:, 3:, 0] ** 2).sum(axis=1)) / (count - 3)
    strain_error_m = np.linalg.norm(even[..., 0] + even[..., 1], axis=1) * np.sqrt(np.maximum(unevenness, 1))
    strain_m, grain = (even.mT @ parts[:, :3])[..., 0], unexplained - gain - spare
    return Fits(jump_m, jump_error_m, is_across, is_unsure, strain_m, strain_error_m, grain, precision)


def least_grain(windows: Windows, precision: np.ndarray) -> np.ndarray:
    """That any field of gaps of a metre would leave. A link crosses a whole number of them, which no smooth flow gives.

    It is small where stakes stand in rows, since one gap may then lie in each lane.
    """
    span, precision = (windows.b - windows.a)[:, None], precision.astype(np.float32)
    ahead = (span * _NORMALS.conj()[:, None]).real.astype(np.float32)
    effect = (ahead * windows.weight[:, None] / np.abs(span)).astype(np.float32)
    grains = (effect * (gaps - gaps.round()) for gaps in (ahead / period for period in _PERIODS))
    return np.min([(each @ precision * each).sum(axis=2) for each in grains], axis=(0, 2))


def _cubic_flow(windows: Windows) -> _Flow:
    """By Gauss-Newton steps, since a season's shear turns links by tens of degrees."""
    _, _, span_m, growth_m, weight = windows
    motions = _motions(windows)
    motions = motions[..., [2, 1, *range(3, motions.shape[-1])]] * _are_fitted(weight)[:, None]  # but for a turn
    moved_m = np.zeros_like(span_m)
    for _ in range(_NEWTON_STEPS):
        was = np.exp(1j * np.angle(span_m - moved_m))
        effects = (motions * (weight / was)[..., None]).real
        data = weight * (growth_m - np.abs(span_m) + (span_m / was).real)
        terms_m = np.linalg.solve(effects.mT @ effects + _ridge(weight), effects.mT @ data[..., None])
        moved_m = (motions @ terms_m)[..., 0]
    return _Flow(effects, data, was)


def _covariance(windows: Windows, flow: _Flow) -> np.ndarray:
    """Of the weighted growths: their noise, and the errors of their stakes' places.

    A wrong place gives a link a wrong direction, which matters as far as the flow has turned that link.
    """
    a, b, span_m, _, weight = windows
    turned = _PLACE_M * weight * (span_m / np.abs(span_m) - flow.was)
    _share_errors(a, b, turned, covariance := np.zeros((*a.shape, a.shape[1])))
    return covariance


@cached_kernel(nogil=True)
def _share_errors(a: np.ndarray, b: np.ndarray, turned: np.ndarray, covariance: np.ndarray) -> None:
    for window in range(len(a)):
        own_a, own_b, own = a[window], b[window], turned[window]
        for one in range(len(own)):
            for other in range(one + 1):
                shared = int(own_a[one] == own_a[other]) + int(own_b[one] == own_b[other])
                shared -= int(own_a[one] == own_b[other]) + int(own_b[one] == own_a[other])
                if shared != 0:
                    both = shared * (own[one] * own[other].conjugate()).real
                    covariance[window, one, other] = covariance[window, other, one] = both
            covariance[window, one, one] += 1


def _motions(windows: Windows) -> np.ndarray:
    """Of each link's end b from its end a, by each term of a cubic: in x, and then in y."""
    powers = [(of_x, degree - of_x) for degree in (1, 2, 3) for of_x in range(degree + 1)]
    ends = np.stack([windows.a, windows.b])
    x, y = (np.cumprod([np.ones(ends.shape), *[each] * 3], axis=0) for each in (ends.real, ends.imag))
    terms = [np.diff(x[of_x] * y[of_y], axis=0)[0] for of_x, of_y in powers]
    return np.stack([term * way for term in terms for way in (1, 1j)], axis=-1)


def _are_fitted(weight: np.ndarray) -> np.ndarray:
    return (_FLOW_TERMS == 3) | (np.count_nonzero(weight, axis=1)[:, None] >= _LINKS_A_TERM * _FLOW_TERMS)


def _ridge(weight: np.ndarray) -> np.ndarray:
    return 1e-5 * (weight**2).sum(axis=1)[:, None, None] * np.eye(len(_FLOW_TERMS))


@cached_kernel(nogil=True, error_model="numpy")
def _best_lines(
    a: np.ndarray,
    b: np.ndarray,
    unit: np.ndarray,
    beyond_flow: np.ndarray,
    left: np.ndarray,
    misfits: np.ndarray,
    spare: np.ndarray,
    normals: np.ndarray,
    lines: np.ndarray,
    is_across: np.ndarray,
    is_unsure: np.ndarray,
) -> None:
    """Sweeps a line along each normal. Its sums change by one link whenever it passes a link's end."""
    count = a.shape[1]
    ahead, seen = np.empty(2 * count), np.empty((2, count))
    for window in range(len(a)):
        order, unexplained = np.arange(2 * count), misfits[window]
        for normal in normals:
            back = normal.conjugate()
            for link in range(count):
                ahead[link], ahead[count + link] = (a[window, link] * back).real, (b[window, link] * back).real
            for rank in range(1, 2 * count):  # an insertion sort, since the last normal's order is nearly right
                end = order[rank]
                while rank and ahead[order[rank - 1]] > ahead[end]:
                    order[rank], rank = order[rank - 1], rank - 1
                order[rank] = end
            seen[:] = 0.0
            across = whole = opens = both = slips = on_open = on_slip = 0.0
            for rank in range(2 * count - 1):
                end = order[rank]
                link, sign = end % count, 1.0 if end < count else -1.0
                effect = sign * unit[window, link] * back
                enters = np.sign(ahead[(end + count) % (2 * count)] - ahead[end]) * (effect != 0)
                x, y, own = effect.real, effect.imag, beyond_flow[window, link, link]
                across, whole = across + enters, whole + enters * (x * x + y * y)
                opens, slips = opens + x * (2 * seen[0, link] + x * own), slips + y * (2 * seen[1, link] + y * own)
                both += x * seen[1, link] + y * seen[0, link] + x * y * own
                on_open, on_slip = on_open + x * left[window, link], on_slip + y * left[window, link]
                for other in range(count):
                    seen[0, other] += x * beyond_flow[window, link, other]
                    seen[1, other] += y * beyond_flow[window, link, other]
                if across < 1 or ahead[order[rank + 1]] == ahead[end]:
                    continue
                own_opens, own_slips = opens + 1e-3 * whole, slips + 1e-3 * whole
                determinant = own_opens * own_slips - both**2
                jump = (own_slips * on_open - both * on_slip) / determinant
                slip = (own_opens * on_slip - both * on_open) / determinant
                gain, variance = jump * on_open + slip * on_slip, own_slips / determinant
                most_m = jump + np.sqrt(variance * max((unexplained - gain) / spare[window], 1.0))
                is_central = ahead[end] <= _CENTRAL and ahead[order[rank + 1]] >= -_CENTRAL
                if is_central and most_m > max(_UNSURE_M, _NOISE_SIGMAS * np.sqrt(variance)):
                    for link in range(count):
                        is_unsure[window, link] |= (ahead[count + link] > ahead[end]) != (ahead[link] > ahead[end])
                sigmas = (jump - _HARMLESS_M) / np.sqrt(variance)
                if across >= _FEWEST_ACROSS and sigmas > lines[window, 3]:
                    lines[window, 0], lines[window, 1] = gain, jump
                    lines[window, 2], lines[window, 3] = variance, sigmas
                    for link in range(count):
                        is_across[window, link] = (ahead[count + link] > ahead[end]) != (ahead[link] > ahead[end])
