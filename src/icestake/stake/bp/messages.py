"""The neighbours' messages, as the belief uses them: multiplied by sampling, linearised, or as witnesses."""

import math

import numpy as np

from icestake.stake.bp.aggregate import follow
from icestake.stake.bp.flip import blames_unplaced, flip_m2
from icestake.stake.bp.mode import MOMENTUM, NOW, STEP, TOLD, Mode
from icestake.stake.bp.product import keep_momentum, read_flags, relax, witnesses
from icestake.stake.bp.sampling import multiply
from icestake.stake.core import particles
from icestake.stake.core.gaussian import Gaussian, colour
from icestake.stake.core.mixture import reduce_mixture
from icestake.stake.core.particles import Cloud
from icestake.stake.model import Model
from icestake.stake.radio.neighbours import CORE, HEARSAY, MODES, RANGE, WIDTH, Neighbours

MAX_LOBES = 8
BASIN = 0.13  # of the radio's range: places this close are one mode
LENIENT = 0.03  # of the radio's range: a mode is ruled out by gross misses only, never by many small ones
PINNED, LEAST_ACROSS = 4.0, 0.25  # a link's deviations; and two links that meet at 41 degrees
SHARP_PEERS, SHARP = 3, 0.55  # a peer is heeded less once it is a tenth wider than so many others
MAX_HEARSAY = 2  # hops over which modes may rest on the neighbours' word alone


class Messages:
    def __init__(self, neighbours: Neighbours, model: Model, own_draws: Cloud) -> None:
        self._neighbours, self._model = neighbours, model
        self.flags = 0  # the stake's own, as sent
        self.basin_m, self._lenient_m = BASIN * model.range_m, LENIENT * model.range_m
        self._nlos = model.nlos_share, model.nlos_mean_m
        self._own_draws = own_draws
        self._sampled: tuple[int, list[Gaussian]] | None = None  # in this wake: how many peers, and their peaks
        scale = model.scale_sigma * particles.draws(particles.SCALE, 0)
        self._links = neighbours.table, neighbours.clouds, neighbours.noise, scale, *self._nlos

    def read(self, core_peers: int, momentum: Cloud, rounds: float) -> None:
        """See `aggregate.follow` and `product.read_flags`."""
        n, model = self._neighbours, self._model
        follow(n.table, n.raw, n.clouds, model.origin, model.position_unit_m, rounds, momentum)
        self.flags, self._sampled = read_flags(n.table, *self._nlos, core_peers), None

    def keep_momentum(self, momentum: Cloud, rounds: float, stepped: bool) -> None:
        """See `product.keep_momentum`."""
        keep_momentum(self._neighbours.table, self._neighbours.clouds, momentum, rounds, stepped)

    def relax(
        self, mode: Mode, many_modes: bool, twin: Mode, is_young: bool = False
    ) -> tuple[int, float, float, float, float]:
        """See `product.relax`. Where frames collide, steps are few, so one that `is_young` leans on its sharp peers.

        The anchors' precision then spreads outwards, and need not diffuse. The particles follow any weights.
        """
        core, rows = bool(self.flags & CORE), mode.rows
        other = twin.rows[TOLD][0]
        width_m = mode.width_m
        if is_young and self._model.sheet.radio.collisions:
            widths_m = sorted(self._neighbours.table[self.placed(1), WIDTH].tolist())
            width_m = min(width_m, SHARP * widths_m[SHARP_PEERS - 1]) if len(widths_m) > SHARP_PEERS else width_m
        return relax(rows[TOLD], width_m, core, many_modes, other, *self._links, rows[MOMENTUM], rows[STEP])

    def witnesses(self, cloud: Cloud) -> tuple[int, int]:
        """The confirmed peers whose range fits a cloud, and those whose range cannot."""
        return witnesses(cloud, *self._links, self._lenient_m)

    def flip_m2(self, mode: Mode) -> float:
        """See `flip.flip_m2`."""
        n = self._neighbours
        return flip_m2(mode.rows[TOLD][0], n.table, n.clouds, *self._nlos, self._model.range_m)

    def blames_unplaced(self) -> bool:
        """See `flip.blames_unplaced`."""
        return blames_unplaced(self._neighbours.table)

    def pin(self, place: complex) -> bool:
        """Whether most peers with one mode are at their range from a place, and in directions that fix it."""
        placed, n = self.placed(1), self._neighbours
        arms = n.clouds[placed, 0, 0] - place
        arms = arms[np.abs(np.abs(arms) - n.table[placed, RANGE]) < PINNED * self._model.link_sigma_m]
        across = 0.5 * (len(arms) - abs(np.exp(2j * np.angle(arms)).sum()))  # links' worth in the weakest direction
        return bool(across > LEAST_ACROSS and 3 * len(arms) > 2 * np.count_nonzero(placed))

    def count(self, modes: int | None = None) -> int:
        """The ranged peers with this many modes, or with any."""
        return int(np.count_nonzero(self.placed(modes)))

    def all_placed(self) -> bool:
        """Whether every ranged peer has one mode."""
        return self.count(1) == int(np.count_nonzero(self._neighbours.table[:, RANGE]))

    def placed(self, modes: int | None = None) -> np.ndarray:
        table = self._neighbours.table
        return (table[:, MODES] > 0 if modes is None else table[:, MODES] == modes) & (table[:, RANGE] > 0)

    def shared_variance(self) -> float:
        """The error that the peers have, which their product cannot see."""
        return float((self._neighbours.table[self.placed(), WIDTH] ** 2).mean())

    def hearsay(self, modes: int) -> int:
        """Hops to a stake whose own anchors vouch for its modes, up to MAX_HEARSAY + 1. Two cannot vouch for one."""
        vouching = self.placed(1 if modes == 1 else None)
        return 1 + int(self._neighbours.table[vouching, HEARSAY].min(initial=MAX_HEARSAY))

    def peaks(self) -> list[Gaussian]:
        """The modes of the messages' product, best first. Within a wake, only muting a peer can change them."""
        count = self.count()
        if self._sampled is None or self._sampled[0] != count:
            self._sampled = count, self._sample()
        return list(self._sampled[1])

    def _sample(self) -> list[Gaussian]:
        n = self._neighbours
        rows = multiply(n.table, n.clouds, *self._nlos, self._lenient_m, self.basin_m).tolist()
        peaks = [(math.exp(max(w, -30.0)), Gaussian(complex(x, y), v, complex(bx, by))) for x, y, v, bx, by, w in rows]
        return [peak for _, peak in reduce_mixture(peaks, MAX_LOBES)]

    def widest_pair(self) -> tuple[complex, complex]:
        """The two modes, of any one peer, that lie furthest apart."""
        pairs = self._neighbours.clouds[self.placed(2), :, 0].tolist()
        one, other = max(pairs, key=lambda pair: abs(pair[0] - pair[1]), default=[0j, 0j])
        return one, other

    def with_mirror_image(self, peaks: list[Gaussian]) -> list[Gaussian]:
        """Where peers have two modes, the best peak and its image in their mirror; nothing if other peaks remain.

        The image is made and never weighed, so no peer's confidence, and no run of luck, can lose a side.
        """
        one, other = self.widest_pair()
        if not peaks or abs(one - other) < self.basin_m:
            return peaks
        best, middle, turn = peaks[0], (one + other) / 2, -(((one - other) / abs(one - other)) ** 2)
        image = Gaussian(middle + turn * (best.mean - middle).conjugate(), best.v, turn**2 * best.b.conjugate())
        seen = [peak for peak in peaks[1:] if abs(peak.mean - image.mean) < self.basin_m]
        return [best, *(seen or [image])][:2] if len(seen) == len(peaks) - 1 else []

    def cloud_at(self, peak: Gaussian) -> Cloud:
        """A cloud that starts with the peers' errors, each from the mode at the right range, and the peak's own."""
        placed = self.placed()
        table, clouds = self._neighbours.table[placed], self._neighbours.clouds[placed]
        misses = np.abs(np.abs(clouds[:, :, 0] - peak.mean) - table[:, RANGE, None])
        fitting = ((misses[:, 1] < misses[:, 0]) & (table[:, MODES] > 1)).astype(int)
        cloud = clouds[np.arange(len(table)), fitting].mean(axis=0)
        cloud += [colour(peak.v, peak.b, draw) for draw in self._own_draws.tolist()]
        cloud[0] = peak.mean
        return cloud

    def modes_at(self, peaks: list[Gaussian], held: list[Mode]) -> list[Mode]:
        """For each peak, the held mode that is already there, or a new one."""
        modes: list[Mode] = []
        for peak in peaks:
            away_m = {mode: abs(mode.rows[NOW][0] - peak.mean) for mode in held if mode not in modes}
            near = [mode for mode in sorted(away_m, key=away_m.__getitem__) if away_m[mode] < 2 + 3 * peak.major_m]
            modes.append(near[0] if near else self._new_mode(peak))
        return modes

    def _new_mode(self, peak: Gaussian) -> Mode:
        mode = Mode(self.cloud_at(peak))
        for _ in range(3):
            self.relax(mode, many_modes=True, twin=mode)
            mode.clouds[TOLD] += mode.clouds[STEP]
        mode.clouds[NOW] = mode.clouds[TOLD]
        return mode
