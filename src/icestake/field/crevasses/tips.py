"""How long a crevasse is. Its line is only the stretch that stood out, and the gap narrows unseen towards its tips."""

from collections.abc import Sequence

import numpy as np
import shapely

from icestake.field.crevasses.opening_rate import Banks, Flow, Links

_BEYOND = 2.0  # in long links: the banks hold no stake further past the line's ends
_STEPS = 8  # a long link, between the tips that are tried
_MOST_TIPS = 60
_SHORTEST = 0.6  # in long links: any shorter gap is the motion of one stake
_SHAPE_ERROR = 0.1  # of the length: the gap is not quite an ellipse


def length_m(banks: Banks, links: Links, others: Sequence[shapely.LineString]) -> tuple[float, float, float]:
    """From how much these links have grown, with a 95% interval. Its top is infinite if a tip may lie past the stakes.

    Every pair of tips along the line and its continuation counts by how well an elliptical gap between them fits.
    """
    line, scale_m = banks.line, banks.scale_m
    along_m, off_m, normal = _placed(line, banks.xy, scale_m)
    side = np.sign((banks.opening * normal).sum(axis=1))  # the fit has put some near the line on the other bank
    side = np.where(side == 0, np.sign(off_m), side)
    count = min(round(_STEPS * (line.length / scale_m + 2 * _BEYOND)), _MOST_TIPS)
    tips_m = np.linspace(-_BEYOND * scale_m, line.length + _BEYOND * scale_m, count)
    first, last = np.nonzero(tips_m - tips_m[:, None] >= _SHORTEST * scale_m)
    middle_m, half_m = (tips_m[last] + tips_m[first])[:, None] / 2, (tips_m[last] - tips_m[first])[:, None] / 2
    parting = side * np.sqrt(np.maximum(1 - ((along_m - middle_m) / half_m) ** 2, 0)) / (2 + (off_m / half_m) ** 2 / 2)
    motions = np.stack([np.hstack([parting * x, parting * y]) for x, y in (normal.T, normal.T[::-1] * [[-1], [1]])], 1)
    flow, opening = Flow(banks, links, others), banks.opening
    for _ in range(2):  # a gap of the wrong length passes for rough flow
        precision, pull = flow.precision(flow.fit(opening)[2])
        normals, pulls = motions @ precision @ motions.swapaxes(1, 2), motions @ pull
        normals += 1e-6 * (np.abs(normals).max() + 1e-9) * np.eye(2)
        sizes = np.linalg.solve(normals, pulls[..., None])[..., 0]
        gains = (sizes * pulls).sum(axis=1) * (sizes[:, 0] > 0)
        opening = motions[gains.argmax(), 0].reshape(2, -1).T
    weights = np.exp((gains - gains.max()) / 2 / (1 + gains.max() * _SHAPE_ERROR**2))  # a clear gap shows its shape
    low_m, value_m, high_m = np.quantile(2 * half_m[:, 0], [0.025, 0.5, 0.975], weights=weights, method="inverted_cdf")
    slack_m = np.hypot(_SHAPE_ERROR * value_m, scale_m / 4)
    is_open = np.average((tips_m[first] < along_m.min()) | (tips_m[last] > along_m.max()), weights=weights) > 0.025
    low_m, high_m = value_m - np.hypot(value_m - low_m, slack_m), value_m + np.hypot(high_m - value_m, slack_m)
    return float(value_m), max(float(low_m), 0.0), np.inf if is_open else float(high_m)


def _placed(line: shapely.LineString, xy: np.ndarray, scale_m: float) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """How far each point is along the line or its continuation, and to its left; and the way to the left there."""
    at_m = shapely.line_locate_point(line, shapely.points(xy))
    behind, foot, ahead = (
        shapely.get_coordinates(shapely.line_interpolate_point(line, np.maximum(at_m + step * scale_m, 0)))
        for step in (-0.5, 0, 0.5)
    )
    along = (ahead - behind) / np.maximum(np.hypot(*(ahead - behind).T), 1e-9)[:, None]
    normal = along[:, ::-1] * (-1, 1)
    return at_m + ((xy - foot) * along).sum(axis=1), ((xy - foot) * normal).sum(axis=1), normal
