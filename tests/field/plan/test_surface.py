import numpy as np
import pytest
import rasterio
import shapely
from pyproj import CRS, Geod, Transformer
from scipy.io import netcdf_file

from icestake.errors import UserError
from icestake.field.plan import Outline
from icestake.field.plan.surface import elevation_m, measured_elevation_m, velocity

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
        assert np.abs(velocity(paths, OUTLINE, XY, days=1)[0] - 50 * heading / np.hypot(*heading)).max() < 0.05


@pytest.mark.parametrize(("fill", "nodata"), [(-9999, -9999), (-9999, None), (0, None), (-3.4e38, -9999), (32767, 0)])
def test_missing_cells_are_gaps_whether_declared_or_not(tmp_path, fill, nodata):
    def holed(x, y):
        return np.where(x > X0 + 700, fill, slope(x, y))

    z, in_gap = elevation_m(raster(tmp_path / "z.tif", UTM, holed, nodata=nodata), OUTLINE, XY)
    assert z.min() > 830 and in_gap[XY[:, 0] > X0 + 800].all() and not in_gap[XY[:, 0] < X0 + 700].any()


def test_heights_that_no_glacier_has_are_refused(tmp_path):
    with pytest.raises(UserError, match="elevations run from -5000"):
        elevation_m(raster(tmp_path / "z.tif", UTM, lambda x, y: np.where(x > X0 + 700, -5000, 900)), OUTLINE, XY)


@pytest.mark.parametrize("fill", [-9999, -32767, -999, 9.96921e36])
def test_undeclared_fill_does_not_pass_for_fast_ice(tmp_path, fill):
    bands = [lambda x, y, speed=speed: np.where(x > X0 + 700, fill, speed) for speed in (292.2, -36.525)]
    flow, in_gap = velocity([raster(tmp_path / "v.tif", UTM, *bands)], OUTLINE, XY)
    assert np.allclose(flow, (0.8, -0.1)) and in_gap[XY[:, 0] > X0 + 800].all()


def stating(path, **facts):
    with rasterio.open(path, "r+") as file:
        file.update_tags(**facts.pop("tags", {}))
        for name, value in facts.items():
            setattr(file, name, value if isinstance(value, tuple) else (value,) * file.count)
    return path


@pytest.mark.parametrize(
    ("stored", "facts"),
    [
        (14, {"units": "m/day"}),
        (14, {"tags": {"UNITS": "m d-1"}}),
        (14 * 365.25, {}),
        (14 * 365.25, {"units": "meter/year"}),
        (14 * 0.36525, {"units": "km a^-1"}),
        (14 / 86400, {"units": "m s-1"}),
        (14 / 0.3048, {"units": "feet per day"}),
        (400, {"units": "m/d", "scales": 0.01, "offsets": 10}),
    ],
)
def test_velocity_is_read_in_the_rasters_own_unit(tmp_path, stored, facts):
    path = stating(raster(tmp_path / "v.tif", UTM, lambda *_: stored, lambda *_: stored), **facts)
    assert np.allclose(velocity([str(path)], OUTLINE, XY)[0], 14)


@pytest.mark.parametrize(("crs", "facts"), [(UTM, {"units": "ft"}), ("EPSG:32622+6360", {})])
def test_heights_in_feet(tmp_path, crs, facts):
    path = stating(raster(tmp_path / "z.tif", crs, lambda x, y: slope(x, y) / 0.3048), **facts)
    assert np.abs(elevation_m(path, OUTLINE, XY)[0] - slope(*XY.T)).max() < 0.15


def test_units_in_doubt_are_refused(tmp_path):
    flow = stating(raster(tmp_path / "v.tif", UTM, slope, slope), units="m/day")
    with pytest.raises(UserError, match="'m/day', but --velocity-unit says otherwise"):
        velocity([flow], OUTLINE, XY, days=365.25)
    with pytest.raises(UserError, match="'pixels', which is not a known unit of speed"):
        velocity([stating(flow, units="pixels")], OUTLINE, XY)
    with pytest.raises(UserError, match="'m/yr', which is not a known unit of height"):
        elevation_m(stating(raster(tmp_path / "z.tif", UTM, slope), units="m/yr"), OUTLINE, XY)
    with pytest.raises(UserError, match="foot, and that of the heights is not stated"):
        elevation_m(raster(tmp_path / "z.tif", "+proj=utm +zone=22 +datum=WGS84 +units=ft", slope), OUTLINE, XY)


def test_components_go_by_their_names_before_their_order(tmp_path):
    both = stating(raster(tmp_path / "v.tif", UTM, lambda *_: 4, lambda *_: 3), descriptions=("vy", "vx"))
    apart = [raster(tmp_path / "a_vy.tif", UTM, lambda *_: 4), raster(tmp_path / "a_vx.tif", UTM, lambda *_: 3)]
    for paths in ([both], apart):
        assert np.allclose(velocity(paths, OUTLINE, XY, days=1)[0], (3, 4))


@pytest.mark.parametrize(("west", "cells"), [(179.9, 20), (-180.1, 20), (-180, 36_000), (0, 36_000)])
def test_a_raster_across_180_degrees(tmp_path, west, cells):
    utm = CRS.from_epsg(32760)
    x, y = Transformer.from_crs(4326, utm, always_xy=True).transform(180, -78)
    xy = XY - (X0 + 500, Y0 + 300) + (x, y)
    grid = rasterio.Affine(0.01, 0, west, 0, -0.01, -77.9)
    with rasterio.open(tmp_path / "z.tif", "w", "GTiff", cells, 20, 1, "EPSG:4326", grid, "float32") as file:
        file.write(np.tile(500 + 1000 * ((west + 0.01 * (np.arange(cells) + 0.5)) % 360 - 180), (1, 20, 1)))
    z, in_gap = elevation_m(tmp_path / "z.tif", Outline(shapely.MultiPoint(xy).envelope, utm, utm), xy)
    lon = Transformer.from_crs(utm, 4326, always_xy=True).transform(*xy.T)[0]
    assert np.abs(z - 500 - 1000 * (lon % 360 - 180)).max() < 0.05 and not in_gap.any()


def netcdf(path, crs, layers=1, **variables):
    """As velocity mosaics come: packed integers with a fill value, rows from the north, and a `mapping` variable."""
    there = Transformer.from_crs(UTM, crs, always_xy=True)
    x0, y0, x1, y1 = there.transform_bounds(*OUTLINE.ice.buffer(300).bounds)
    axes = {"x": np.linspace(x0, x1, 30), "y": np.linspace(y1, y0, 30)}
    x, y = there.transform(*np.meshgrid(*axes.values()), direction="INVERSE")
    with netcdf_file(path, "w") as file:
        file.createDimension("time", layers)
        for (name, values), facts in zip(axes.items(), CRS(crs).cs_to_cf()[:: -1 if crs == 4326 else 1], strict=True):
            file.createDimension(name, 30)
            file.createVariable(name, "d", (name,))[:] = values
            file.variables[name]._attributes.update(facts)
        file.createVariable("mapping", "c", ()).spatial_ref = CRS(crs).to_wkt("WKT1_GDAL")
        for name, (unit, value) in variables.items():
            variable = file.createVariable(name, "h", ("time", "y", "x"))
            variable[:] = np.where(np.hypot(x - X0, y - Y0 + 200) < 99, -32767, np.round(10 * value(x, y) + 0 * x))
            variable.units, variable.scale_factor, variable._FillValue = unit, 0.1, np.int16(-32767)
            if crs != 4326:
                variable.grid_mapping = "mapping"
    return path


@pytest.mark.parametrize("crs", [3413, 4326])
def test_netcdf_gives_what_a_geotiff_gives(tmp_path, crs):
    flow = {"v": ("m/y", lambda *_: 500), "vy": ("m/y", lambda *_: 400), "vx": ("meter/year", lambda *_: 300)}
    path = netcdf(tmp_path / "a.nc", crs, **flow, vx_error=("m/y", slope), bed=("m", lambda *_: 7), dem=("m", slope))
    expected = velocity([raster(tmp_path / "v.tif", f"EPSG:{crs}", lambda *_: 300, lambda *_: 400)], OUTLINE, XY)[0]
    for paths in ([path], [f"{path}:vx", f"netcdf:{path}:vy"]):
        assert np.allclose(velocity(paths, OUTLINE, XY)[0], expected)
    assert np.abs(elevation_m(path, OUTLINE, XY)[0] - slope(*XY.T)).max() < 0.3
    assert np.allclose(elevation_m(f"{path}:bed", OUTLINE, XY)[0], 7)


def test_netcdf_that_leaves_a_choice_is_refused_with_its_variables(tmp_path):
    path = netcdf(tmp_path / "a.nc", 3413, top=("m", slope), bed=("m", slope))
    with pytest.raises(UserError, match=r"it has (top, bed|bed, top)\. Name one as .*a\.nc:NAME"):
        elevation_m(path, OUTLINE, XY)
    with pytest.raises(UserError, match="vx has 2 times or layers"):
        velocity([netcdf(tmp_path / "b.nc", 3413, layers=2, vx=("m/y", slope))], OUTLINE, XY)
    with pytest.raises(UserError, match=r"there is no file .*c\.nc$"):
        elevation_m(tmp_path / "c.nc:z", OUTLINE, XY)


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


def test_tags_of_an_earlier_packing_do_not_scale_a_raster_again(tmp_path):
    path = stating(raster(tmp_path / "z.tif", UTM, slope), tags={"scale_factor": "0.1"})
    assert np.abs(elevation_m(path, OUTLINE, XY)[0] - slope(*XY.T)).max() < 0.15
    with (
        rasterio.open(path) as floats,
        rasterio.open(tmp_path / "i.tif", "w", **floats.meta | {"dtype": "int16"}) as file,
    ):
        file.write(floats.read().astype("int16"))
    with pytest.raises(UserError, match="whole numbers are packed"):
        elevation_m(stating(tmp_path / "i.tif", tags={"scale_factor": "0.1"}), OUTLINE, XY)


@pytest.mark.parametrize("names", [("v", "v_error"), ("count", "dt"), ("VN", "VE")])
def test_bands_with_other_names_are_velocities_only_if_the_user_names_them(tmp_path, names):
    path = stating(raster(tmp_path / "v.tif", UTM, lambda *_: 4, lambda *_: 3), descriptions=names)
    with pytest.raises(UserError, match="cannot tell what to take"):
        velocity([path], OUTLINE, XY, days=1)
    assert np.allclose(velocity([f"{path}:{name}" for name in names[::-1]], OUTLINE, XY, days=1)[0], (3, 4))


@pytest.mark.parametrize(("order", "skipped", "cause"), [("xy", [], "stored as"), ("yx", [24, 25], "x has a gap")])
def test_netcdf_axes_that_gdal_would_misread_are_refused(tmp_path, order, skipped, cause):
    axes = {"x": np.delete(X0 - 95.0 + 10 * np.arange(150), skipped), "y": Y0 - 95.0 + 10 * np.arange(90)}
    with netcdf_file(tmp_path / "z.nc", "w") as file:
        for name, values in axes.items():
            file.createDimension(name, len(values))
            axis = file.createVariable(name, "d", (name,))
            axis[:], axis.standard_name = values, f"projection_{name}_coordinate"
        file.createVariable("z", "f", tuple(order))[:] = 900
    with pytest.raises(UserError, match=cause):
        elevation_m(tmp_path / "z.nc", OUTLINE, XY)


def test_bands_that_are_named_eastward_and_northward_do_not_follow_the_grid(tmp_path):
    names = tuple(f"land_ice_surface_{way}ward_velocity" for way in ("east", "north"))
    polar = stating(raster(tmp_path / "a.tif", "EPSG:3413", lambda *_: 30, lambda *_: 40), descriptions=names)
    in_degrees = raster(tmp_path / "b.tif", "EPSG:4326", lambda *_: 30, lambda *_: 40)
    assert np.allclose(*(velocity([each], OUTLINE, XY, days=1)[0] for each in (polar, in_degrees)), atol=0.05)


def test_the_pyramids_of_an_older_raster_of_that_name_are_not_read(tmp_path):
    old = raster(tmp_path / "old.tif", UTM, lambda *_: 100, cells=2400)
    with rasterio.Env(TIFF_USE_OVR=True), rasterio.open(old, "r+") as file:
        file.build_overviews([2])
    new = raster(tmp_path / "z.tif", UTM, slope, cells=2400)
    (tmp_path / "old.tif.ovr").rename(tmp_path / "z.tif.ovr")
    assert np.nanmax(np.abs(measured_elevation_m(new, OUTLINE, XY, 10.0, 300) - slope(*XY.T))) < 0.15
