"""How fast the two banks of a line part, told apart from shear and from rough flow.

Real ice stretches unevenly over a hundred metres or so, which a polynomial takes for a crack. Here the flow is a
Gaussian process, as rough as the links around the line show it to be, and the crack is a jump on top of it.
See journal/crevasses/shear-or-opening.md.
"""

import copy
from collections.abc import Iterator, Sequence
from functools import lru_cache
from itertools import product
from typing import NamedTuple

import numpy as np
import shapely
from scipy.sparse import csr_array
from scipy.spatial.distance import cdist

from icestake.kernel_cache import cached_kernel

# Lengths, in long links:
_BAND = 2.0  # to each side of the line
_ROUGH_OVER, _SMOOTH_OVER = (1.15, 4.0), 2.5
_SMOOTH = slice(1, 3)  # the kernels of the two greater lengths
_TIPS = (0.4, 1.2, 1e4)  # how far the crack may run on past the line
_UNSURE = 0.3  # a stake this near the line may be on either bank
_ASIDE = 0.3  # the standard error of one end of a line against the other: each may lie anywhere between two stakes
_SHIFTS = np.linspace(-_UNSURE, _UNSURE, 13)
_CARRIED = 0.5  # a slab that slid further has taken its crack to another place
_STEP, _HALVES = 0.25, (0.6, 1.1, 1.8)  # between the short cracks that are tried, and from their middles to their tips
_TURN = np.pi / 12
_NONE, _ONE, _TWO = np.arange(3, dtype=np.float32)  # plain numbers would double a kernel's precision, and its time
_MOST_STAKES = 300
_SWAP_GAIN = 4.0  # in noise variances: what moving a stake to the other bank must explain
_MODEL_ERROR = 0.002  # metres, or metres a day: no link is surer than this
_ROUGHNESS = np.geomspace(1e-2, 1e3, 26)  # tried, in link errors


class Banks(NamedTuple):
    """The stakes beside a line, and how each would move if it opened by one unit at its widest."""

    stakes: np.ndarray  # rising places in the record's names
    xy: np.ndarray
    opening: np.ndarray  # (stakes, 2)
    scale_m: float
    line: shapely.LineString
    tip: float = _TIPS[0]
    rivals: tuple[np.ndarray, ...] = ()  # what else `opening` may be, since stakes were put in new holes
    unsure: tuple[int, ...] = ()  # the rows of those that are near the line

    @property
    def sides(self) -> np.ndarray:
        """Which bank each stake is on."""
        return self.opening @ self.opening[np.hypot(*self.opening.T).argmax()] > 0

    def holds(self, a: np.ndarray, b: np.ndarray) -> np.ndarray:
        is_own = np.zeros(self.stakes.max(initial=0) + 2, bool)
        is_own[self.stakes] = True
        return is_own.take(a, mode="clip") & is_own.take(b, mode="clip")

    def across(self, a: np.ndarray, b: np.ndarray) -> np.ndarray:
        """The rows of those of any links that span the opening."""
        held = np.flatnonzero(self.holds(a, b))
        return held[self.crossed_by(a[held], b[held])]

    def crossed_by(self, a: np.ndarray, b: np.ndarray) -> np.ndarray:
        """Which of these links, all held here, span the opening."""
        first, second = (self.opening[np.searchsorted(self.stakes, end)] for end in (a, b))
        return (first * second).sum(axis=1) < -0.02


class Links(NamedTuple):
    """Changes of length, or their rates, between stakes that the banks hold."""

    a: np.ndarray
    b: np.ndarray
    unit: np.ndarray  # (links, 2), from a to b
    change: np.ndarray
    sigma: np.ndarray


class Gape(NamedTuple):
    """In the unit of the links' changes."""

    opening: float
    sigma: float
    rough: float  # the part of sigma that is due to rough flow
    slip: float = 0.0
    grain: float = 0.0  # in noise variances: by how much a smooth flow fits its banks worse than a rough one
    more: float = 0.0  # that it may have besides, if the stretching round it is other gaps
    likely: float = 0.0  # the part of that which its shortest links show

    def askew(self, length: float) -> "Gape":
        """Allowing for the angle of a line of this `length` in long links: a wrong one takes slip for opening."""
        return self._replace(sigma=float(np.hypot(self.sigma, self.slip * _ASIDE / max(length, 2 * _ASIDE))))


def stretching(a: np.ndarray, b: np.ndarray, unit: np.ndarray, count: int) -> csr_array:
    """What the motions of so many stakes, in x and then in y, do to the links from `a` to `b`."""
    columns = np.column_stack([a, a + count, b, b + count]).ravel()
    return csr_array((np.hstack([-unit, unit]).ravel(), columns, 4 * np.arange(len(a) + 1)), (len(a), 2 * count))


class Flow:
    """What the links say of the stakes' motion, once flow of each roughness is allowed for."""

    def __init__(self, banks: Banks, links: Links, others: Sequence[shapely.LineString]) -> None:
        count = len(banks.stakes)
        a, b = (np.searchsorted(banks.stakes, end) for end in (links.a, links.b))
        effect = stretching(a, b, links.unit / links.sigma[:, None], count)
        self.normal, self.pull = (effect.T @ effect).tocsr(), effect.T @ (links.change / links.sigma)
        (x, y), zeros = ((banks.xy - banks.xy.mean(axis=0)) / banks.scale_m).T, np.zeros(count)
        free = [np.append(x, zeros), np.append(zeros, y), np.append(y, x)]  # uniform strain, and other cracks
        free += [_motions(_opening(line, banks.xy, banks.scale_m, _TIPS[1])[0]) for line in others]
        self.free = np.column_stack(free)
        self.variances = (np.median(links.sigma) * _ROUGHNESS) ** 2
        self.modes = []
        for root in _roots((banks.xy / banks.scale_m).tobytes()):
            half = np.hstack([self.normal[:, :count] @ root, self.normal[:, count:] @ root])
            seen, turn = np.linalg.eigh(np.vstack(root.T @ half.reshape(2, count, -1)))
            self.modes.append((np.maximum(seen, 0), np.vstack(root @ turn.reshape(2, root.shape[1], -1))))

    def alone(self) -> "Flow":
        """Without the other cracks."""
        flow = copy.copy(self)
        flow.free = self.free[:, :3]
        return flow

    def products(self, motions: np.ndarray, only: int | None = None) -> tuple[np.ndarray, np.ndarray]:
        """For each roughness, the products of these motions and then the data with each other, and its own cost."""
        motions, free = np.column_stack([self.free, motions]), self.free.shape[1]
        pulls = np.column_stack([self.normal @ motions, self.pull])
        plain = np.vstack([motions.T @ pulls, np.append(motions.T @ self.pull, 0)])
        products, costs = [], []
        kernels, variances = self.modes, self.variances[:, None]
        if only is not None:
            kernels, variances = [kernels[only // len(variances)]], variances[[only % len(variances)]]
        for seen, modes in kernels:
            parts, growth = modes.T @ pulls, 1 + variances * seen
            products.append(plain - (parts.T * (variances / growth)[:, None]) @ parts)
            costs.append(np.log(growth).sum(axis=1))
        every = np.concatenate(products)
        held = every[:, :free, :free] + 1e-9 * (np.trace(plain[:free, :free]) + 1) * np.eye(free)
        left = every[:, free:, free:] - every[:, free:, :free] @ np.linalg.solve(held, every[:, :free, free:])
        return left, np.concatenate(costs) + np.linalg.slogdet(held)[1]

    def precision(self, roughness: int) -> tuple[np.ndarray, np.ndarray]:
        """The normal matrix and the pull on the stakes' motion that are left under the roughness of this number."""
        length, amount = divmod(roughness, len(self.variances))
        (seen, modes), variance = self.modes[length], self.variances[amount]
        left = np.column_stack([self.normal.toarray(), self.pull])
        parts = modes.T @ left
        left -= (parts[:, :-1].T * (variance / (1 + variance * seen))) @ parts
        held = self.free.T @ left
        left -= held[:, :-1].T @ np.linalg.lstsq(held[:, :-1] @ self.free, held, 1e-9)[0]
        return left[:, :-1], left[:, -1]

    def fit(self, opening: np.ndarray, only: int | None = None) -> tuple[float, Gape, int]:
        """The misfit under the roughness that does best, or `only` one; how far the banks part; and its number."""
        left, costs = self.products(_motions(opening), only)
        spread = np.linalg.inv(left[:, :2, :2] + 1e-9 * (np.trace(left[0, :2, :2]) + 1e-6) * np.eye(2))
        jumps = (spread @ left[:, :2, 2:])[..., 0]
        misfits = left[:, 2, 2] - (jumps * left[:, :2, 2]).sum(axis=1) + costs
        best = int(misfits.argmin())
        variance, least = abs(spread[best, 0, 0]), abs(spread[0, 0, 0])
        opening, slip = jumps[best].tolist()
        grain = misfits.reshape(-1, len(self.variances))[_SMOOTH].min() - misfits[best] if only is None else 0.0
        return misfits[best], Gape(opening, variance**0.5, max(variance - least, 0) ** 0.5, slip, grain), best


@lru_cache(2)
def _roots(places: bytes) -> list[np.ndarray]:
    """A square root of each kernel, on the stakes at these x and y in long links."""
    xy = np.frombuffer(places).reshape(-1, 2)
    sizes_and_shapes = map(np.linalg.eigh, _kernels(cdist(xy, xy)))
    return [(shape * np.sqrt(np.abs(size)))[:, size > 1e-7 * size[-1]] for size, shape in sizes_and_shapes]


def _kernels(gaps: np.ndarray) -> Iterator[np.ndarray]:
    """Matérn 5/2 for rough ice. Ice that only bends smoothly would pass for rough without the Gaussian one.

    In the last each stake moves by itself, as in new holes that are too near the old to be found one by one.
    """
    for length in _ROUGH_OVER:
        apart = np.sqrt(5) * gaps / length
        yield (1 + apart + apart**2 / 3) * np.exp(-apart) * length**2
    yield np.exp(-((gaps / _SMOOTH_OVER) ** 2) / 2) * _SMOOTH_OVER**2
    yield np.eye(len(gaps))


def banks_of(line: shapely.LineString, xy: np.ndarray, scale_m: float) -> Banks:
    """`xy` has a row for every stake, NaN if it is not placed."""
    middle = np.reshape(line.bounds, (2, 2)).mean(axis=0)
    boxed = np.flatnonzero((np.abs(xy - middle) < line.length + _BAND * scale_m).all(axis=1))
    gap_m = shapely.distance(line, shapely.points(xy[boxed]))
    stakes = np.sort(boxed[np.argsort(gap_m)[: min((gap_m <= _BAND * scale_m).sum(), _MOST_STAKES)]])
    return Banks(stakes, xy[stakes], _opening(line, xy[stakes], scale_m, _TIPS[0])[0], scale_m, line)


def band_bounds(banks: Banks) -> np.ndarray:
    """The least and the greatest x and y of a point that is beside them."""
    return np.reshape(banks.line.bounds, (2, 2)) + _BAND * banks.scale_m * np.array([[-1], [1]])


def is_beside(banks: Banks, xy: np.ndarray, held: int) -> np.ndarray:
    """Which of these points could join banks that hold so many already. The nearest are taken.

    None past the line's ends is: the crack may run on there, and would then pass for rough flow.
    """
    points = shapely.points(xy)
    is_abreast = np.abs(shapely.line_locate_point(banks.line, points, normalized=True) - 0.5) < 0.5
    gap_m = np.where(is_abreast, shapely.distance(banks.line, points), np.inf)
    return (gap_m <= _BAND * banks.scale_m) & (np.argsort(np.argsort(gap_m)) < 2 * _MOST_STAKES - held)


def banks_with(banks: Banks, stakes: np.ndarray, xy: np.ndarray) -> Banks:
    """With these stakes added in later holes, and all numbered by their rows.

    The line may lie a little to either side, which puts some on the other bank. And stakes that moved a short way may
    have taken their ice along, as on a slab.
    """
    count = len(banks.stakes)
    opening, off_m = _opening(banks.line, xy, banks.scale_m, banks.tip)
    sides = np.unique(np.sign(off_m - _SHIFTS[:, None] * banks.scale_m) == np.sign(off_m), axis=0)
    rivals = [np.where(is_kept[:, None], opening, -opening) for is_kept in sides if not is_kept.all()]
    before = np.minimum(np.searchsorted(banks.stakes, stakes), count - 1)
    is_near = np.isin(stakes, banks.stakes) & (np.hypot(*(xy - banks.xy[before]).T) < _CARRIED * banks.scale_m)
    rivals += [np.where(is_near[:, None], banks.opening[before], opening)] * bool(is_near.any())
    return banks._replace(
        stakes=np.arange(count + len(xy)),
        xy=np.vstack([banks.xy, xy]),
        opening=np.vstack([banks.opening, opening]),
        rivals=tuple(np.vstack([banks.opening, each]) for each in rivals),
        unsure=tuple(count + _unsure(off_m, banks.scale_m)),
    )


def links_on(
    banks: Banks, xy: np.ndarray, a: np.ndarray, b: np.ndarray, change: np.ndarray, sigma: np.ndarray
) -> Links:
    """Those of these links that the banks hold and that have a change. They lie as their ends do in `xy`."""
    rows = np.flatnonzero(np.isfinite(change) & banks.holds(a, b))
    span = xy[b[rows]] - xy[a[rows]]
    unit = span / np.maximum(np.hypot(*span.T), 1e-9)[:, None]
    return Links(a[rows], b[rows], unit, change[rows], np.hypot(sigma[rows], _MODEL_ERROR))


def settle(banks: Banks, flow: Flow) -> tuple[Banks, Gape]:
    """Finds how far the crack runs, and which bank the stakes nearest to it are on."""
    shapes = {tip: _opening(banks.line, banks.xy, banks.scale_m, tip) for tip in _TIPS}
    tip = min(shapes, key=lambda tip: flow.fit(shapes[tip][0])[0])
    opening, off_m = shapes[tip]
    opening, _, gape = _sided(flow, opening, _unsure(off_m, banks.scale_m))
    return banks._replace(opening=opening, tip=tip), gape


def _unsure(off_m: np.ndarray, scale_m: float) -> np.ndarray:
    return np.argsort(np.abs(off_m))[: (np.abs(off_m) < _UNSURE * scale_m).sum()]


def _sided(flow: Flow, opening: np.ndarray, rows: np.ndarray) -> tuple[np.ndarray, float, Gape]:
    """Moves each of these rows to the other bank if that pays. The misfit includes the price."""
    (misfit, gape, roughness), price = flow.fit(opening), 0.0
    for row in rows:
        swapped = opening * np.where(np.arange(len(opening)) == row, -1, 1)[:, None]
        if flow.fit(swapped, roughness)[0] < misfit and (fit := flow.fit(swapped))[0] < misfit - _SWAP_GAIN:
            opening, (misfit, gape, roughness), price = swapped, fit, price + _SWAP_GAIN
    return opening, misfit + price, gape


def without_one_stake(banks: Banks, flow: Flow) -> float:
    """The opening if the stake whose own motion explains most may have moved by itself."""
    precision, pull = flow.precision(flow.fit(banks.opening)[2])
    own = np.arange(len(pull)).reshape(2, -1).T  # each stake's x and y
    blocks = precision[own[:, :, None], own[:, None]] + 1e-6 * precision.diagonal().max() * np.eye(2)
    gains = (np.linalg.solve(blocks, pull[own, None])[..., 0] * pull[own]).sum(axis=1)
    motions = np.column_stack([_motions(banks.opening), np.eye(len(pull))[:, own[gains.argmax()]]])
    return float(_fitted(motions, precision, pull)[0])


def without_a_sliding_edge(banks: Banks, flow: Flow) -> float:
    """The opening beside the straight edge, along which the ice only slides, that explains most.

    It is infinite if no edge explains more than the crack does.
    """
    precision, pull = flow.precision(flow.fit(banks.opening)[2])
    crack, best, gain = _motions(banks.opening), None, 0.0
    for turn in np.exp(1j * np.arange(0, np.pi, _TURN / 2)):
        off_m = (banks.xy @ (1, 1j) / turn).imag
        order, along = np.argsort(off_m), np.array([turn.real, turn.imag])
        among = np.einsum("i,iajb,j->ab", along, precision.reshape(2, len(order), 2, -1), along)[order][:, order]
        own = among.cumsum(axis=0).cumsum(axis=1).diagonal()  # of the stakes up to each, sliding as one
        gains = (along @ pull.reshape(2, -1))[order].cumsum() ** 2 / (np.abs(own) + 1e-4 * own.max() + 1e-12)
        if gains.max() > gain:
            best, gain = np.outer(along, off_m <= off_m[order[gains.argmax()]]).ravel(), gains.max()
    if best is None or gain <= crack.T @ pull @ _fitted(crack, precision, pull):
        return np.inf
    return float(_fitted(np.column_stack([crack, best]), precision, pull)[0])


def _fitted(motions: np.ndarray, precision: np.ndarray, pull: np.ndarray) -> np.ndarray:
    return np.linalg.lstsq(motions.T @ precision @ motions, motions.T @ pull)[0]


def relocate(banks: Banks, flow: Flow) -> shapely.LineString:
    """The short, straight crack near this line that explains most. The windows often draw a short one askew."""
    line, scale_m = banks.line, banks.scale_m
    west, south, east, north = line.buffer(scale_m).bounds
    x, y = np.mgrid[west : east : _STEP * scale_m, south : north : _STEP * scale_m].reshape(2, -1)
    centres = np.column_stack([x, y])[shapely.dwithin(line, shapely.points(x, y), scale_m)]
    shapes = list(product(np.arange(0, np.pi, _TURN), np.multiply(_HALVES, scale_m)))
    cracks = np.column_stack([np.repeat(centres, len(shapes), axis=0), np.tile(shapes, (len(centres), 1))])
    nudges = np.array(list(product((-1, -0.5, 0, 0.5, 1), repeat=4))) * (
        _STEP * scale_m,
        _STEP * scale_m,
        _TURN,
        _STEP * scale_m,
    )
    opening = banks.opening
    for shrink in (1, 1, 0.5):
        precision, pull = (part.astype(np.float32) for part in flow.precision(flow.fit(opening)[2]))
        motions = np.ascontiguousarray(straight_motions(cracks, banks.xy).T)
        own = ((motions @ precision) * motions).sum(axis=1)
        best = (motions @ pull / np.sqrt(np.abs(own) + 1e-4 * own.max() + 1e-12)).argmax()
        crack, opening = cracks[best], motions[best].reshape(2, -1).T.astype(float)
        cracks = crack + shrink * nudges
        cracks = cracks[cracks[:, 3] >= _HALVES[0] * scale_m]
    along = np.array([np.cos(crack[2]), np.sin(crack[2])]) * (crack[3] - _TIPS[0] * scale_m)
    return shapely.LineString([crack[:2] - along, crack[:2] + along])


def straight_motions(cracks: np.ndarray, xy: np.ndarray) -> np.ndarray:
    """A column for each row of x, y, angle and half-length: how the points move in x, and then in y."""
    x, y, angle, half_m = np.array((cracks - (*xy[0], 0, 0)).T, np.float32, order="C")
    motions = np.empty((2 * len(xy), len(cracks)), np.float32)
    _move(np.array(xy - xy[0], np.float32, order="C"), x, y, np.cos(angle), np.sin(angle), half_m, motions)
    return motions


@cached_kernel(nogil=True, error_model="numpy")
def _move(
    xy: np.ndarray, x: np.ndarray, y: np.ndarray, cos: np.ndarray, sin: np.ndarray, half_m: np.ndarray, out: np.ndarray
) -> None:
    for point in range(len(xy)):
        own_x, own_y, in_x, in_y = xy[point, 0], xy[point, 1], out[point], out[len(xy) + point]
        for at in range(len(x)):
            dx, dy = own_x - x[at], own_y - y[at]
            parting = _parting(dx * cos[at] + dy * sin[at], dy * cos[at] - dx * sin[at], half_m[at])
            in_x[at], in_y[at] = -sin[at] * parting, cos[at] * parting


def measure(banks: Banks, links: Links, others: Sequence[shapely.LineString]) -> Gape:
    """Each of the rivals counts by how well it fits, and their disagreement adds to the error."""
    flow = Flow(banks, links, others)
    shapes = banks.opening, *banks.rivals
    misfits, gapes, _ = map(list, zip(*map(flow.fit, shapes), strict=True))
    best, unsure = int(np.argmin(misfits)), np.array(banks.unsure, int)
    if len(unsure := unsure[np.isin(banks.stakes[unsure], [links.a, links.b])]):
        _, misfits[best], gapes[best] = _sided(flow, shapes[best], np.tile(unsure, 2))
    weights, (openings, sigmas, roughs, slips, *_) = np.exp((min(misfits) - np.array(misfits)) / 2), np.array(gapes).T
    opening, rough, slip = np.average([openings, roughs, slips], 1, weights).tolist()
    sigma = float(np.average(sigmas**2 + (openings - opening) ** 2, 0, weights)) ** 0.5
    return Gape(opening, sigma, rough, slip, gapes[best].grain).askew(banks.line.length / banks.scale_m)


def _opening(line: shapely.LineString, xy: np.ndarray, scale_m: float, tip: float) -> tuple[np.ndarray, np.ndarray]:
    """How these points move, and how far each is to the left of the line."""
    at_m = shapely.line_locate_point(line, shapely.points(xy))
    behind, foot, ahead = (
        shapely.get_coordinates(shapely.line_interpolate_point(line, np.maximum(at_m + step * scale_m, 0)))
        for step in (-0.25, 0, 0.25)
    )
    along = (ahead - behind) / np.maximum(np.hypot(*(ahead - behind).T), 1e-9)[:, None]
    normal = along[:, ::-1] * (-1, 1)
    off_m, at_m = ((xy - foot) * normal).sum(axis=1), at_m + ((xy - foot) * along).sum(axis=1)
    return normal * _parting(at_m - line.length / 2, off_m, line.length / 2 + tip * scale_m)[:, None], off_m


@cached_kernel(nogil=True, error_model="numpy")
def _parting(along_m: np.ndarray, off_m: np.ndarray, half_m: np.ndarray | float) -> np.ndarray:
    """As in an elastic crack, the gap is an ellipse, and the motion fades with distance."""
    along, off = along_m / half_m, off_m / half_m
    return np.copysign(np.sqrt(np.maximum(_ONE - along * along, _NONE)), off_m) / (_TWO + off * off / _TWO)


def _motions(opening: np.ndarray) -> np.ndarray:
    """Opening, and the sliding that goes with it, as columns of all x and then all y."""
    return np.column_stack([opening.T.ravel(), (opening[:, ::-1] * (-1, 1)).T.ravel()])
