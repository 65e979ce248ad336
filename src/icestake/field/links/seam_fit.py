"""Fits smooth flow and one straight gap to the growth of the links round each of many places."""

from typing import NamedTuple

import numpy as np

from icestake.kernel_cache import cached_kernel

_NORMALS = np.exp(1j * np.pi * np.arange(18) / 18)
_POWERS = [(x, degree - x) for degree in (1, 2, 3) for x in range(degree + 1)]  # of the flow's terms in x and y
_LINKS_A_TERM = 2.5  # fewer links get a flow of a lower degree
_FEWEST_ACROSS = 3
_HARMLESS_M = 0.3  # the line that is sought is the one whose banks have most surely parted by more
_TURN = 0.05  # of the links' growth: what the errors of their directions make of a smooth flow
_MOST_TURNED_M = 0.15  # of a jump's error is put down to that. More would excuse a gap of a metre
# A gap of 2 m is ruled out where no line's jump, with one error more, reaches this: among others it is fitted as half.
_UNSURE_M = 1.0
_NOISE_SIGMAS = 6.0  # nor is a line held in doubt for less than so many errors from the noise alone
_LONE = 0.7  # a gap that explains this share of what the flow leaves has no other beside it
_CENTRAL = 0.5  # in spacings: a window judges the lines that pass so near its place
_PERIODS = np.geomspace(0.5, 1.6, 16, dtype=np.float32)  # in spacings: between the gaps of the fields that are tried


class Windows(NamedTuple):
    """A row for each place, and a column for each link near it. Ends are complex, in stake spacings from the place."""

    a: np.ndarray
    b: np.ndarray
    growth_m: np.ndarray
    weight: np.ndarray  # the reciprocal of its error, or 0


class Fits(NamedTuple):
    """For each window. Each error is from what its fit leaves unexplained, and no less than the weights say."""

    jump_m: np.ndarray  # by which the banks of its line have parted, beyond the flow
    jump_error_m: np.ndarray
    is_across: np.ndarray  # that line, for each link
    is_unsure: np.ndarray  # for each link: whether it crosses any line along which a gap of 2 m cannot be ruled out
    strain_m: np.ndarray  # of an even flow, in a spacing: along x, along y, and twice the shear
    strain_error_m: np.ndarray  # of the first two together
    grain: np.ndarray  # in noise variances: what the flow alone leaves unexplained, beyond the noise


def fit_windows(windows: Windows) -> Fits:
    a, b, growth_m, weight = windows
    unit = weight * (b - a) / np.abs(b - a)
    terms, count = _terms(b) - _terms(a), np.count_nonzero(weight, axis=1)
    flow = np.stack([terms * unit.real[..., None], terms * unit.imag[..., None]], axis=-1).reshape(*a.shape, -1)
    flow = flow[..., [2, 1, *range(3, flow.shape[-1])]]  # a turn changes no link
    sizes = np.repeat([3, 9, 17], [3, 6, 8])
    flow *= (is_used := (sizes == 3) | (_LINKS_A_TERM * sizes <= count[:, None]))[:, None]
    normal = flow.mT @ flow
    normal += 1e-5 * (weight**2).sum(axis=1)[:, None, None] * np.eye(len(sizes))
    root = np.linalg.inv(np.linalg.cholesky(normal))
    basis, data = flow @ root.mT, growth_m * weight
    left = data - (basis @ (parts := basis.mT @ data[..., None]))[..., 0]

    lines, (is_across, is_unsure) = np.zeros((len(a), 4)), np.zeros((2, *a.shape), bool)
    unexplained, spare = (left**2).sum(axis=1), count - is_used.sum(axis=1)
    turning = 1 + _TURN**2 * (data**2).sum(axis=1) / count
    _best_lines(a, b, unit, basis, left, np.maximum(spare - 2, 1), turning, _NORMALS, lines, is_across, is_unsure)
    gain, jump_m, variance, _ = lines.T
    misfit = np.maximum((unexplained - gain) / np.maximum(spare - 2, 1), 1)
    turned = np.minimum(variance * turning, _MOST_TURNED_M**2)
    jump_error_m = np.sqrt(np.maximum(variance * misfit, turned))
    is_unsure &= is_across | (gain < _LONE * unexplained)[:, None]
    even, unevenness = root[:, :3, :3], ((data**2).sum(axis=1) - (parts[:, :3, 0] ** 2).sum(axis=1)) / (count - 3)
    strain_error_m = np.linalg.norm(even[..., 0] + even[..., 1], axis=1) * np.sqrt(np.maximum(unevenness, 1))
    strain_m = (even.mT @ parts[:, :3])[..., 0]
    return Fits(jump_m, jump_error_m, is_across, is_unsure, strain_m, strain_error_m, unexplained - spare)


def least_grain(windows: Windows) -> np.ndarray:
    """That any field of gaps of a metre would leave. A link crosses a whole number of them, which no smooth flow gives.

    It is small where stakes stand in rows, since one gap may then lie in each lane.
    """
    span = (windows.b - windows.a)[:, None]
    ahead = (span * _NORMALS.conj()[:, None]).real.astype(np.float32)
    effect = (ahead * windows.weight[:, None] / np.abs(span)).astype(np.float32)
    crossed = (ahead / period for period in _PERIODS)
    return np.min([((effect * (gaps - gaps.round())) ** 2).sum(axis=2) for gaps in crossed], axis=(0, 2))


def _terms(at: np.ndarray) -> np.ndarray:
    x, y = ([np.ones(at.shape), each, each * each, each * each * each] for each in (at.real, at.imag))
    return np.stack([x[of_x] * y[of_y] for of_x, of_y in _POWERS], axis=-1)


@cached_kernel(nogil=True, error_model="numpy")
def _best_lines(
    a: np.ndarray,
    b: np.ndarray,
    unit: np.ndarray,
    basis: np.ndarray,
    left: np.ndarray,
    spare: np.ndarray,
    turning: np.ndarray,
    normals: np.ndarray,
    lines: np.ndarray,
    is_across: np.ndarray,
    is_unsure: np.ndarray,
) -> None:
    """Sweeps a line along each normal. Its sums change by one link whenever it passes a link's end."""
    count, terms = basis.shape[1:]
    ahead, smooth = np.empty(2 * count), np.empty((2, terms))
    for window in range(len(a)):
        order, unexplained = np.arange(2 * count), (left[window] ** 2).sum()
        for normal in normals:
            back = normal.conjugate()
            for link in range(count):
                ahead[link], ahead[count + link] = (a[window, link] * back).real, (b[window, link] * back).real
            for rank in range(1, 2 * count):  # an insertion sort, since the last normal's order is nearly right
                end = order[rank]
                while rank and ahead[order[rank - 1]] > ahead[end]:
                    order[rank], rank = order[rank - 1], rank - 1
                order[rank] = end
            smooth[:] = 0.0
            across = opens = both = slips = on_open = on_slip = 0.0
            for rank in range(2 * count - 1):
                end = order[rank]
                link, sign = end % count, 1.0 if end < count else -1.0
                effect = sign * unit[window, link] * back
                enters = np.sign(ahead[(end + count) % (2 * count)] - ahead[end]) * (effect != 0)
                across, both = across + enters, both + enters * effect.real * effect.imag
                opens, slips = opens + enters * effect.real**2, slips + enters * effect.imag**2
                on_open += effect.real * left[window, link]
                on_slip += effect.imag * left[window, link]
                for term in range(terms):
                    smooth[0, term] += effect.real * basis[window, link, term]
                    smooth[1, term] += effect.imag * basis[window, link, term]
                if across < 1 or ahead[order[rank + 1]] == ahead[end]:
                    continue
                own_opens, own_both, own_slips = opens + 1e-3 * (opens + slips), both, slips + 1e-3 * (opens + slips)
                for term in range(terms):
                    own_opens -= smooth[0, term] ** 2
                    own_both -= smooth[0, term] * smooth[1, term]
                    own_slips -= smooth[1, term] ** 2
                determinant = own_opens * own_slips - own_both**2
                jump = (own_slips * on_open - own_both * on_slip) / determinant
                slip = (own_opens * on_slip - own_both * on_open) / determinant
                gain, variance = jump * on_open + slip * on_slip, own_slips / determinant
                noise = max(variance, min(variance * turning[window], _MOST_TURNED_M**2))
                most_m = jump + np.sqrt(variance * max((unexplained - gain) / spare[window], 1.0))
                is_central = ahead[end] <= _CENTRAL and ahead[order[rank + 1]] >= -_CENTRAL
                if is_central and most_m > max(_UNSURE_M, _NOISE_SIGMAS * np.sqrt(noise)):
                    for link in range(count):
                        is_unsure[window, link] |= (ahead[count + link] > ahead[end]) != (ahead[link] > ahead[end])
                sigmas = (jump - _HARMLESS_M) / np.sqrt(variance)
                if across >= _FEWEST_ACROSS and sigmas > lines[window, 3]:
                    lines[window, 0], lines[window, 1] = gain, jump
                    lines[window, 2], lines[window, 3] = variance, sigmas
                    for link in range(count):
                        is_across[window, link] = (ahead[count + link] > ahead[end]) != (ahead[link] > ahead[end])
