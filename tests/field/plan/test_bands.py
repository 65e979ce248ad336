"""Rasters with an alpha band, and in tiles."""

import numpy as np
import pytest
import rasterio
from rasterio.enums import ColorInterp
from rasterio.transform import from_origin

import icestake
from tests.cli.test_plan import plan
from tests.field.plan.test_terrain import CRS, EAST, NORTH, SMALL, raster, save


def clipped(path, value):
    """As `gdalwarp -dstalpha` leaves it. The east is transparent, and holds zeros."""
    is_kept = np.tile(np.arange(80) < 55, (80, 1))
    layout = {"width": 80, "height": 80, "count": 2, "dtype": "float32", "crs": CRS}
    with rasterio.open(path, "w", transform=from_origin(EAST - 100, NORTH + 700, 10, 10), **layout) as file:
        file.colorinterp = ColorInterp.gray, ColorInterp.alpha
        file.write(np.array([value * is_kept, 255 * is_kept], "float32"))
    return path


def test_an_alpha_band_is_no_velocity(tmp_path):
    with pytest.raises(icestake.UserError, match="expected a band for vx and for vy, but there are 1"):
        icestake.plan(save(tmp_path / "ice.gpkg", SMALL), stakes=150, gps=5, velocity=clipped(tmp_path / "v.tif", 2))


def test_an_alpha_band_marks_the_voids_of_elevations(tmp_path):
    made = icestake.plan(
        save(tmp_path / "ice.gpkg", SMALL), stakes=150, gps=5, elevation=clipped(tmp_path / "z.tif", 90)
    )
    assert (made.survey.stakes.z == 90).all() and made.survey.stakes.x.max() < EAST + 450


def test_a_second_file_of_elevations_is_refused(tmp_path):
    west, east = (raster(tmp_path / name, lambda x, y: 2000 + 0 * x, 10) for name in ("west.tif", "east.tif"))
    sizes = "--stakes", 150, "--gps", 5, "--out", tmp_path / "plan"
    result = plan(save(tmp_path / "ice.gpkg", SMALL), *sizes, "--elevation", west, "--elevation", east)
    assert result.exit_code == 2 and "join tiles first" in result.output
