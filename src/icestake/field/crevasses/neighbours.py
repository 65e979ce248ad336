"""How wide a gap may be if the ice beside it does not stretch, but has gaps of its own that are not listed."""

import numpy as np
import shapely

from icestake.field.crevasses.opening_rate import Banks, Links

_STRETCH_LINKS = 7  # side by side. A faint line may be drawn far past the tips of its gap
_SQUARE = 0.6  # the least cosine between a link and the line's normal
_WIDEST = 0.75  # the quantile of the links that stands for the widest part
_FEWEST_LINKS = 6


def whole_parting(banks: Banks, links: Links) -> tuple[float, float]:
    """By how much its links across have grown, beyond any shear or shrinking of the banks. 0 if they are too few.

    First by its short links, which hold little ice and no other gap; then by the most that all links allow.
    """
    a, b = (np.searchsorted(banks.stakes, end) for end in (links.a, links.b))
    normal = np.exp(1j * np.angle((banks.opening[b] - banks.opening[a]) @ (1, 1j)))
    unit, length_m = links.unit @ (1, 1j), np.hypot(*(banks.xy[b] - banks.xy[a]).T)
    cosine, is_across = (unit / normal).real, banks.crossed_by(links.a, links.b)
    if min((is_square := is_across & (cosine > _SQUARE)).sum(), (~is_across).sum()) < _FEWEST_LINKS:
        return 0.0, 0.0
    terms = length_m[:, None] * np.column_stack([np.full(len(a), 0.5), (unit**2).real, (unit**2).imag])
    weight = ~is_across / links.sigma
    strain = np.linalg.lstsq(terms * weight[:, None], links.change * weight)[0]
    left = links.change - terms @ strain + max(strain[0], 0) * length_m * cosine**2
    parted, deep_m = left[is_square] / cosine[is_square], (length_m * cosine)[is_square]
    along_m = shapely.line_locate_point(banks.line, shapely.points((banks.xy[a] + banks.xy[b])[is_square] / 2))
    short = parted[is_short := deep_m <= np.median(deep_m)][np.argsort(along_m[is_short])]
    stretches = np.lib.stride_tricks.sliding_window_view(short, min(_STRETCH_LINKS, len(short)))
    return float(np.median(stretches, axis=1).max()), float(np.quantile(parted, _WIDEST))
