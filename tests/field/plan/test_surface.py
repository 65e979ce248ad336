import numpy as np
import pytest
import rasterio
import shapely
from pyproj import CRS, Geod, Transformer

from icestake.errors import UserError
from icestake.field.plan import Outline
from icestake.field.plan.surface import elevation_m, velocity

UTM = CRS.from_epsg(32622)
X0, Y0 = 620_000, 7_670_000  # in West Greenland, where the polar grid is turned against UTM
OUTLINE = Outline(shapely.box(X0, Y0, X0 + 1000, Y0 + 600), UTM, UTM)
XY = np.random.default_rng(0).uniform((X0, Y0), (X0 + 1000, Y0 + 600), (200, 2))


def slope(x, y):
    return 900 + 0.2 * (x - X0) - 0.1 * (y - Y0)


def raster(path, crs, *bands, nodata=None, cells=40):
    """Each band is a function of UTM position."""
    x0, y0, x1, y1 = Transformer.from_crs(UTM, crs, always_xy=True).transform_bounds(*OUTLINE.ice.buffer(300).bounds)
    grid = rasterio.Affine((x1 - x0) / cells, 0, x0, 0, (y0 - y1) / cells, y1)
    row, column = np.mgrid[:cells, :cells] + 0.5
    x, y = Transformer.from_crs(crs, UTM, always_xy=True).transform(x0 + grid.a * column, y1 + grid.e * row)
    with rasterio.open(path, "w", "GTiff", cells, cells, len(bands), crs, grid, "float64", nodata) as file:
        file.write(np.array([band(x, y) + 0 * x for band in bands]))
    return path


@pytest.mark.parametrize(("crs", "cells"), [("EPSG:32622", 40), ("EPSG:4326", 40), ("EPSG:3413", 40), (UTM, 2000)])
def test_a_raster_in_any_crs_gives_the_slope(tmp_path, crs, cells):
    z, in_gap = elevation_m(raster(tmp_path / "z.tif", crs, slope, cells=cells), OUTLINE, XY)
    assert np.abs(z - slope(*XY.T)).max() < 0.15 and not in_gap.any()


def test_a_table_saved_by_a_spreadsheet_gives_the_slope(tmp_path):
    rows = [f"{x};{y};{slope(x, y):.1f}" for x in range(X0, X0 + 1001, 100) for y in range(Y0, Y0 + 601, 100)]
    (tmp_path / "z.csv").write_text("\n".join(["X;Y;Z", *rows, f"{X0 + 50};{Y0 + 50};"]).replace(".", ","))
    assert np.abs(elevation_m(tmp_path / "z.csv", OUTLINE, XY)[0] - slope(*XY.T)).max() < 0.01


@pytest.mark.parametrize("crs", ["EPSG:32622", "EPSG:4326", "EPSG:3413"])
def test_velocity_is_turned_into_the_survey_axes(tmp_path, crs):
    there, back = Transformer.from_crs(UTM, crs, always_xy=True), Transformer.from_crs(crs, UTM, always_xy=True)
    x, y = there.transform(X0, Y0)
    moved = Geod(ellps="WGS84").fwd(x, y, np.degrees(np.arctan2(3, 4)), 5)[:2] if crs == "EPSG:4326" else (x + 3, y + 4)
    heading = np.subtract(back.transform(*moved), (X0, Y0))
    both = raster(tmp_path / "v.tif", crs, lambda *_: 30, lambda *_: 40)
    apart = [raster(tmp_path / "vx.tif", crs, lambda *_: 30), raster(tmp_path / "vy.tif", crs, lambda *_: 40)]
    for paths in ([both], apart):
        assert np.abs(velocity(paths, OUTLINE, XY)[0] - 50 * heading / np.hypot(*heading)).max() < 0.05


def test_no_data_cells_are_gaps_and_undeclared_ones_are_refused(tmp_path):
    def holed(x, y):
        return np.where(x > X0 + 700, -9999, slope(x, y))

    z, in_gap = elevation_m(raster(tmp_path / "z.tif", UTM, holed, nodata=-9999), OUTLINE, XY)
    assert z.min() > 830 and in_gap[XY[:, 0] > X0 + 800].all() and not in_gap[XY[:, 0] < X0 + 700].any()
    with pytest.raises(UserError, match="elevations run from -9999"):
        elevation_m(raster(tmp_path / "z.tif", UTM, holed), OUTLINE, XY)


def test_data_for_another_place_or_purpose_are_refused(tmp_path):
    (tmp_path / "degrees.csv").write_text("x,y,z\n-48,69,900\n-48.1,69,901\n")
    with pytest.raises(UserError, match="near fewer than half of the stakes"):
        elevation_m(tmp_path / "degrees.csv", OUTLINE, XY)
    dem = raster(tmp_path / "z.tif", UTM, slope)
    with pytest.raises(UserError, match="does not overlap"):
        elevation_m(dem, Outline(shapely.box(X0, 7e6, X0 + 1, 7e6 + 1), UTM, UTM), XY)
    with pytest.raises(UserError, match="a band for vx and for vy, but there are 1"):
        velocity([dem], OUTLINE, XY)
    dem.write_text("not a raster")
    with pytest.raises(UserError, match="cannot be read as a raster"):
        elevation_m(dem, OUTLINE, XY)
