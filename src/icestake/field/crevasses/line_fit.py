"""Finds straight cracks in one window of link rates.

Shear stretches links far faster than a young crevasse does, and one link is too noisy to show 2 cm a day in ten days.
So rates are explained by a smooth velocity field, and a crack is a line across which a jump in velocity explains more.
"""

from typing import NamedTuple

import numpy as np

from icestake.field.crevasses.line_scan import add_crossings, add_gains

_DEGREE_COLUMNS = np.array([0, 3, 9, 17, 27])  # of a velocity field of degree 0 to 4, less its rigid motions
_COLUMN_COST = 2.0  # Akaike's
_WORTH_A_LOOK = 17.0
_MOST_CRACKS = 4
_ANGLES = 24
_OFFSET_STEP = 1 / 15
_ANGLE_ERROR = 0.15  # a line that is drawn this far askew takes so much of a slide for an opening
_TRIM_STEPS = 25
_BLUR = 0.08  # links this near a crack that was found are left out of the search for the next


class Window(NamedTuple):
    """Links in a unit circle. Their ends are `a` and `b`; `weight` is one over the error of `rate`."""

    a: np.ndarray
    b: np.ndarray
    rate: np.ndarray
    weight: np.ndarray

    def take(self, rows: np.ndarray) -> "Window":
        return Window(*(column[rows] for column in self))


class _Line(NamedTuple):
    angle: float  # of its normal
    offset: float
    first: float = -np.inf  # where it starts and ends, along itself
    last: float = np.inf

    @property
    def axes(self) -> np.ndarray:
        """Its normal and its direction, as columns."""
        return np.array([[np.cos(self.angle), -np.sin(self.angle)], [np.sin(self.angle), np.cos(self.angle)]])


class _Background(NamedTuple):
    """The smooth field's fit, with every size of basis."""

    series: np.ndarray  # the basis, then the weighted rates
    parts: np.ndarray  # the rates' share of each column of the basis
    sizes: np.ndarray
    handicap: np.ndarray  # how much worse each size does than the best


class Crack(NamedTuple):
    middle: np.ndarray  # the point of its line nearest the window's centre
    along: np.ndarray  # a unit vector
    links: np.ndarray  # rows of the window that cross it where it opens
    crossings: np.ndarray  # where each does, from `middle`
    rate: float  # of opening
    sigma: float


def find_cracks(window: Window) -> list[Crack]:
    """Lines along which ice may be opening. Closing and sliding lines are found too, and explained away."""
    smooth = smooth_columns(window)
    calm = np.ones(len(window.rate), bool)
    lines: list[_Line] = []
    while len(lines) < _MOST_CRACKS and calm.sum() >= 6 and (line := _best_line(window.take(calm), smooth[calm])):
        lines.append(line)
        calm &= ~_crosses(window, line, _BLUR)
    cracks = []
    for line in lines:
        others = np.any([_crosses(window, other) & (other is not line) for other in lines], axis=0)
        rows = np.flatnonzero(calm | (_crosses(window, line, _BLUR) & ~others))
        if crack := _fit(window.take(rows), smooth[rows], line, calm[rows]):
            cracks.append(crack._replace(links=rows[crack.links]))
    return cracks


def smooth_columns(window: Window) -> np.ndarray:
    """What each term of a polynomial velocity field adds to each link's weighted rate, lowest degree first."""
    span = window.b - window.a
    unit = span * (window.weight / np.hypot(*span.T))[:, None]
    (ax, ay), (bx, by) = (np.cumprod([np.ones_like(end.T), *[end.T] * 4], axis=0).swapaxes(0, 1) for end in window[:2])
    x_power, y_power = np.array([(degree - k, k) for degree in range(1, 5) for k in range(degree + 1)]).T
    change = (bx[x_power] * by[y_power] - ax[x_power] * ay[y_power]).T
    columns = (change[:, :, None] * unit[:, None, :]).reshape(len(unit), -1)
    return np.delete(columns, 1, axis=1)  # one of the two shears: their difference is a rotation


def orthonormal(columns: np.ndarray, links: int) -> tuple[np.ndarray, np.ndarray]:
    """A nested basis, and the sizes of it that so many links can afford. Terms that they cannot see shrink to 0."""
    sizes = _DEGREE_COLUMNS[links / 4 >= _DEGREE_COLUMNS]
    columns = columns[:, : sizes[-1]]
    gram = columns.T @ columns
    gram += 1e-10 * (gram.trace() + 1) * np.eye(len(gram))
    return columns @ np.linalg.inv(np.linalg.cholesky(gram)).T, sizes


def _best_line(window: Window, smooth: np.ndarray) -> _Line | None:
    """The stretch of line that explains most, if it is worth fitting."""
    basis, sizes = orthonormal(smooth, len(smooth))
    rate = window.rate * window.weight
    parts = rate @ basis
    explained = np.concatenate([[0], np.cumsum(parts**2)])[sizes]
    noise = max(1.0, (rate @ rate - explained[-1]) / (len(rate) - sizes[-1]))
    handicap = _COLUMN_COST * noise * sizes - explained
    background = _Background(np.column_stack([basis, rate]), parts, sizes, handicap - handicap.min())
    everywhere = np.pi / _ANGLES * np.arange(_ANGLES), _OFFSET_STEP * np.arange(-13.5, 14)
    gain, angle, offset = _scan(window, window.weight, background, *everywhere)
    if gain < min(_WORTH_A_LOOK * noise, _WORTH_A_LOOK + 0.3 * noise * (len(rate) - sizes[-1])):
        return None
    gain, line = _refine(window, window.weight, background, angle, offset)
    if line.last - line.first < 1:
        # A line across the whole window may meet a short crack at any angle, so try again with the links near it alone.
        centre = line.axes @ (line.offset, (line.first + line.last) / 2)
        near = np.hypot(*((window.a + window.b) / 2 - centre).T) < max((line.last - line.first) / 2, 0.25) + 0.1
        _, angle, offset = _scan(window, window.weight * near, background, *everywhere)
        _, line = max((gain, line), _refine(window, window.weight * near, background, angle, offset))
    return line


def _refine(
    window: Window, weight: np.ndarray, background: _Background, angle: float, offset: float
) -> tuple[float, _Line]:
    """Settles a rough line, and trims it to the run of crossing links that explains most."""
    angles, offsets = angle + np.pi / _ANGLES * np.linspace(-1, 1, 13), offset + _OFFSET_STEP * np.linspace(-2, 2, 25)
    line = _Line(*_scan(window, weight, background, angles, offsets)[1:])
    # Any line between the same stakes fits as well: take the middle one.
    side = np.vstack([window.a[weight > 0], window.b[weight > 0]]) @ line.axes[:, 0] - line.offset
    line = line._replace(offset=line.offset + (side[side > 0].min(initial=1) + side[side <= 0].max(initial=-1)) / 2)
    links, crossings = _crossings(window, line)
    if not len(links):
        return 0.0, line
    ends = np.unique(np.linspace(0, len(links), _TRIM_STEPS).astype(int))
    starts, stops = (ends[at] for at in np.triu_indices(len(ends), 1))
    gains = -np.tile(background.handicap, (len(starts), 1))
    for effect in _effects(window.take(links), line).T:
        sums = np.cumsum(effect[:, None] * np.column_stack([background.series[links], effect]), axis=0)
        sums = np.vstack([np.zeros(sums.shape[1]), sums])
        sums = sums[stops] - sums[starts]
        held = np.pad(sums[:, :-2], ((0, 0), (1, 0)))
        product = sums[:, -2:-1] - np.cumsum(held * np.append(0, background.parts), axis=1)[:, background.sizes]
        own = sums[:, -1:] - np.cumsum(held**2, axis=1)[:, background.sizes]
        gains += product**2 / (np.maximum(own, 0) + 1e-3 * sums[:, -1:] + 1e-3)
    best = gains.max(axis=1).argmax()
    return float(gains[best].max()), line._replace(first=crossings[starts[best]], last=crossings[stops[best] - 1])


def _scan(
    window: Window, weight: np.ndarray, background: _Background, angles: np.ndarray, offsets: np.ndarray
) -> tuple[float, float, float]:
    """The gain, angle and offset of the best of these lines, with any size of basis."""
    sums = np.zeros((len(angles), len(offsets) + 1, 2, background.series.shape[1] + 1))
    gains = np.tile(-background.handicap, (len(angles), len(offsets), 1))
    normals = np.column_stack([np.cos(angles), np.sin(angles)])
    add_crossings(window.a, window.b, weight, background.series, normals, offsets, sums)
    add_gains(sums, background.parts, background.sizes, gains)
    best = np.unravel_index(gains.argmax(), gains.shape)
    return float(gains[best]), float(angles[best[0]]), float(offsets[best[1]])


def _meetings(window: Window, line: _Line) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """How far each link's two ends lie from the line, and how far along the line the link meets it."""
    (a_out, a_along), (b_out, b_along) = ((end @ line.axes - (line.offset, 0)).T for end in window[:2])
    share = np.clip(a_out / np.where(a_out == b_out, 1e-9, a_out - b_out), 0, 1)
    return a_out, b_out, a_along + share * (b_along - a_along)


def _crosses(window: Window, line: _Line, blur: float = 0.0) -> np.ndarray:
    a_out, b_out, along = _meetings(window, line)
    beside = (line.first - 2 * blur - 1e-9 <= along) & (along <= line.last + 2 * blur + 1e-9)
    return beside & (np.minimum(a_out, b_out) <= blur) & (np.maximum(a_out, b_out) > -blur)


def _crossings(window: Window, line: _Line) -> tuple[np.ndarray, np.ndarray]:
    """The links that cross a line, in order along it, and where they do."""
    links = np.flatnonzero(_crosses(window, line))
    along = _meetings(window, line)[2][links]
    return links[np.argsort(along)], np.sort(along)


def _effects(window: Window, line: _Line) -> np.ndarray:
    """What opening and sliding at unit speed would add to each link's weighted rate, if it crossed the line."""
    span = (window.b - window.a) @ line.axes
    return span * (window.weight * np.sign(span[:, 0]) / np.hypot(*span.T))[:, None]


def _fit(window: Window, smooth: np.ndarray, line: _Line, calm: np.ndarray) -> Crack | None:
    """Measures a line's opening against the misfit of the calm links around it."""
    links, crossings = _crossings(window, line)
    if len(links) < 3:
        return None
    across = window.take(links)
    jump = np.zeros((len(window.rate), 2))
    jump[links] = _effects(across, line)
    (opening, sliding), gain, left = _explain(
        window.rate * window.weight, jump, *orthonormal(smooth, len(smooth)), calm
    )
    if opening <= _ANGLE_ERROR * abs(sliding) or gain <= 0:
        return None
    # One bad link, or one toppled stake, is no crevasse.
    each, say = opening + left[links] / jump[links, 0], jump[links, 0] ** 2
    upper = (_meetings(across, line)[0] > 0)[:, None]
    banks = np.where(upper, across.a, across.b), np.where(upper, across.b, across.a)
    lone_stake = any((bank == bank[0]).all() for bank in banks)
    if lone_stake or np.quantile(each, 0.5, weights=say, method="inverted_cdf") < 0.4 * opening:
        return None
    normal, along = line.axes.T
    return Crack(line.offset * normal, along, links, crossings, opening, opening / np.sqrt(gain))


def noise_scale(spread: float, links: int) -> float:
    """In noise variances. Misfit beyond the noise is rough ice, which links share through their stakes."""
    return max(1.0, spread) + 3 * max(0.0, spread - 1 - 2 * np.sqrt(2 / links))


def _explain(
    rate: np.ndarray, jump: np.ndarray, basis: np.ndarray, sizes: np.ndarray, calm: np.ndarray
) -> tuple[np.ndarray, float, np.ndarray]:
    """Opening and sliding, what the opening explains beyond the best account without it, and the residuals."""
    fits = []
    for size in sizes:
        series = np.column_stack([rate, jump])
        series -= basis[:, :size] @ (basis[:, :size].T @ series)
        gram = series.T @ series + 1e-6 * np.eye(3)
        jumps = np.linalg.solve(gram[1:, 1:], gram[1:, 0])
        left = series[:, 0] - series[:, 1:] @ jumps
        fits.append((left @ left, gram[0, 0] - gram[0, 2] ** 2 / gram[2, 2], jumps, left))
    rest = calm if calm.sum() > 10 else slice(None)
    spread = float(np.mean(fits[-1][3][rest] ** 2)) * len(rate) / max(len(rate) - sizes[-1] - 2, 1)
    noise = noise_scale(spread, len(rate))
    costs = np.array([fit[:2] for fit in fits]) / noise + _COLUMN_COST * sizes[:, None]
    best = fits[costs[:, 0].argmin()]
    return best[2], float(costs[:, 1].min() - costs[:, 0].min()), best[3]
