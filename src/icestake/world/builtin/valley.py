"""A made-up valley glacier: winding, sloping, with rock islands, an icefall and shear at its margins.

It runs downhill along the x axis. Shapes are held in units of its mean width, so one valley can take any size.
"""

from dataclasses import dataclass

import numpy as np
import shapely

FULL_SHEAR_WIDTH_M = 2400.0
SLOPE = 0.06
ICEFALL_SLOPE = 0.12  # on top of SLOPE
SNOUT_Z_M = 300.0


@dataclass(frozen=True)
class Valley:
    length: float
    phases: tuple[float, ...]
    icefall: float  # where along the valley the ice is steepest and fastest
    islands: tuple[tuple[float, float, float], ...]  # along, across (-1 to 1), radius

    @classmethod
    def draw(cls, length: float, rng: np.random.Generator) -> "Valley":
        count = max(1, round(length / 2))
        along = length * (np.arange(count) + rng.uniform(0.25, 0.75, count)) / count
        islands = zip(along, rng.uniform(-0.3, 0.3, count), rng.uniform(0.07, 0.13, count), strict=True)
        return cls(length, tuple(rng.uniform(0, 2 * np.pi, 5)), length * rng.uniform(0.55, 0.8), tuple(islands))

    def point(self, along: np.ndarray | float, across: np.ndarray | float) -> np.ndarray:
        """Position on the flow line `across`, which is -1 and 1 at the margins."""
        a, b, c = self.phases[:3]
        centre = 0.5 * np.sin(0.9 * along + a) + 0.08 * np.sin(2.1 * along + b)
        half_width = 0.5 + 0.07 * np.sin(1.3 * along + c)
        return np.stack(np.broadcast_arrays(along, centre + across * half_width), axis=-1)

    def outline(self) -> shapely.Geometry:
        along = np.linspace(0, self.length, int(30 * self.length) + 2)
        ice = shapely.Polygon(np.vstack([self.point(along, -1), self.point(along[::-1], 1)]))
        rocks = [shapely.Point(self.point(x, across)).buffer(radius) for x, across, radius in self.islands]
        return ice.difference(shapely.union_all(rocks))

    def across(self, points: np.ndarray) -> np.ndarray:
        centre, margin = self.point(points[:, 0], 0)[:, 1], self.point(points[:, 0], 1)[:, 1]
        return np.clip((points[:, 1] - centre) / (margin - centre), -1, 1)

    def surface_m(self, points_m: np.ndarray, width_m: float) -> np.ndarray:
        points = points_m / width_m
        along = points[:, 0]
        drop = SLOPE * (self.length - along) + ICEFALL_SLOPE * 0.4 * (1 + np.tanh((self.icefall - along) / 0.4))
        crown = 0.015 * (1 - self.across(points) ** 2)
        waves_m = 5 * np.sin(points_m[:, 0] / 110 + self.phases[3]) * np.sin(points_m[:, 1] / 150 + self.phases[4])
        return SNOUT_Z_M + (drop + crown) * width_m + waves_m

    def flow(self, points_m: np.ndarray, width_m: float) -> np.ndarray:
        """Velocities, in units of the greatest speed among the points."""
        points = points_m / width_m
        along, across = points[:, 0], self.across(points)
        profile = 0.05 + 0.95 * (1 - across**4)  # a channel under Glen's flow law with exponent 3, and a little sliding
        profile *= 0.25 + 0.75 * np.exp(-(((along - self.icefall) / (0.2 * self.length)) ** 2))
        for x, side, radius in self.islands:
            shore = np.hypot(*(points - self.point(x, side)).T) - radius
            profile *= 1 - 0.7 * np.exp(-np.maximum(shore, 0) / 0.12)
        # A small survey stands for the core of a wide stream. Its strain rates then match those of a large one.
        speed = 1 - min(1.0, width_m / FULL_SHEAR_WIDTH_M) * (1 - profile / profile.max())
        heading = self.point(along + 1e-4, across) - self.point(along, across)
        return heading * (speed / np.hypot(*heading.T))[:, None]
