"""The one way from WGS84 to a survey's metres."""

import pyproj


def from_degrees(crs: str, box: tuple[float, float, float, float]) -> pyproj.Transformer:
    """Longitude and latitude to x and y, by the datum transformation that is best in the middle of the box.

    PROJ would choose one for each point, and where one's area ends the next may differ by many metres.
    """
    x0, y0, x1, y1 = box
    each = pyproj.Transformer.from_crs("EPSG:4326", crs, always_xy=True)
    each.transform(*each.transform((x0 + x1) / 2, (y0 + y1) / 2, direction="INVERSE"))
    return each.get_last_used_operation()
