"""What routes know of the ground, read as a run keeps it."""

import json
import sqlite3
from contextlib import closing

import numpy as np
import pyogrio
import pyproj
import pytest
import rasterio
import shapely
from rasterio.transform import from_origin

from icestake.errors import UserError
from icestake.field.plan import read_outline
from icestake.field.plan.surface import velocity
from icestake.field.plan.terrain import read_terrain, write_terrain
from icestake.world.run_folder import start_run
from tests.world import support

CRS, EAST, NORTH = "EPSG:32632", 425_000, 5_150_000
STAKES = np.array([[EAST + 200.0, NORTH + 200.0], [EAST + 400.0, NORTH + 400.0]])
SMALL, HUGE = (shapely.box(EAST, NORTH, EAST + side, NORTH + side) for side in (600, 40_000))
ROCK = shapely.box(EAST + 250, NORTH + 250, EAST + 350, NORTH + 350)


def save(path, *shapes, crs=CRS, **fields):
    values = [np.array(each, object) for each in fields.values()]
    pyogrio.raw.write(path, shapely.to_wkb(np.array(shapes)), values, list(fields), geometry_type="Polygon", crs=crs)
    return path


def raster(path, z_of, cell_m, mask=None, **layout):
    """It covers the stakes and little more."""
    x, y = np.meshgrid(np.arange(-90, 690, cell_m) + cell_m / 2, np.arange(690, -90, -cell_m) - cell_m / 2)
    layout |= {"width": x.shape[1], "height": x.shape[0], "count": 1, "dtype": "float32", "crs": CRS}
    place = from_origin(EAST - 90, NORTH + 690, cell_m, cell_m)
    with rasterio.Env(GDAL_TIFF_INTERNAL_MASK=False), rasterio.open(path, "w", transform=place, **layout) as file:
        file.write(z_of(x, y).astype("float32"), 1)
        if mask:
            file.write_mask(mask(x, y))
    return path


def steep(outline, elevation):
    return read_terrain(outline, elevation, CRS, lambda: STAKES).steep(25.0)


@pytest.mark.parametrize("ice", [SMALL, HUGE], ids=["small", "huge"])
@pytest.mark.parametrize(("from_m", "turn"), [(300, 0.0), (304, 0.0), (307, 0.4), (411, 0.8)])
@pytest.mark.parametrize(("degrees", "is_barred"), [(28, True), (22, False)])
def test_a_slope_of_20_m_is_judged_on_any_outline(tmp_path, ice, from_m, turn, degrees, is_barred):
    def z_of(x, y):
        return 2000 + np.clip(x * np.cos(turn) + y * np.sin(turn) - from_m, 0, 20) * np.tan(np.radians(degrees))

    barred = steep(save(tmp_path / "ice.gpkg", ice), raster(tmp_path / "z.tif", z_of, 2))
    ways = shapely.linestrings([[(EAST + 30, NORTH + y), (EAST + 570, NORTH + y)] for y in range(200, 400, 7)])
    assert (shapely.intersects(barred, ways) == is_barred).all()


@pytest.mark.parametrize(("cell_m", "cells"), [(2, 10), (10, 1), (10, 4), (30, 1), (30, 4), (90, 2)])
def test_a_declared_gap_is_not_clear_and_a_plan_keeps_it_so(tmp_path, cell_m, cells):
    low = 270, 690 - cell_m * (400 // cell_m)
    void = shapely.box(*low, low[0] + cells * cell_m, low[1] + cells * cell_m)
    path = raster(
        tmp_path / "z.tif", lambda x, y: np.where(shapely.contains_xy(void, x, y), -9999, 2000), cell_m, nodata=-9999
    )
    terrain = read_terrain(save(tmp_path / "ice.gpkg", SMALL), path, CRS, lambda: STAKES)
    barred = terrain.steep(25.0)
    assert (
        barred.contains(shapely.transform(void, lambda xy: xy + np.array([EAST, NORTH])))
        and barred.area < SMALL.area / 4
    )
    names = write_terrain(tmp_path, terrain, pyproj.CRS(CRS))
    assert (steep(tmp_path / names["outline"], tmp_path / names["elevation"]) ^ barred).area < 1


@pytest.mark.parametrize(("cell_m", "width_m", "turn"), [(1, 4, 0), (2, 4, 0), (2, 5, 0.7), (1, 4, 0.1), (3, 3, 0)])
def test_a_long_slit_in_fine_elevations_is_not_clear(tmp_path, cell_m, width_m, turn):
    line = shapely.LineString([(300, 200), (300 + 200 * np.sin(turn), 200 + 200 * np.cos(turn))])
    slit = line.buffer(width_m / 2)

    def z_of(x, y):
        return np.where(shapely.intersects_xy(slit, x, y), -9999, 2000)

    barred = steep(save(tmp_path / "ice.gpkg", SMALL), raster(tmp_path / "z.tif", z_of, cell_m, nodata=-9999))
    assert barred.contains(shapely.transform(line, lambda xy: xy + np.array([EAST, NORTH])))
    assert barred.area < SMALL.area / 10


@pytest.mark.parametrize("cell_m", [0.3, 1, 2.5, 7])
@pytest.mark.parametrize(("fill", "layout"), [(-9999, {"nodata": -9999}), (-9999, {}), (np.nan, {}), (0, {})])
def test_every_empty_cell_is_barred_however_it_is_marked_and_a_plan_says_so(tmp_path, cell_m, fill, layout):
    specks = np.random.default_rng(3).uniform(20, 580, (12, 2))

    def z_of(x, y):
        z = 2000 + 0.1 * x
        z[((690 - specks[:, 1]) // cell_m).astype(int), ((specks[:, 0] + 90) // cell_m).astype(int)] = fill
        return z

    path = raster(tmp_path / "z.tif", z_of, cell_m, **layout)
    terrain = read_terrain(save(tmp_path / "ice.gpkg", SMALL), path, CRS, lambda: STAKES)
    barred = terrain.steep(25.0)
    assert shapely.contains_xy(barred, *(specks + np.array([EAST, NORTH])).T).all() and barred.area < SMALL.area / 10
    assert "Any void may be a hole" in terrain.warnings()[0]


def test_a_small_hole_in_fine_elevations_is_not_clear(tmp_path):
    def z_of(x, y):
        return np.where(np.hypot(x - 300, y - 300) < 4, -9999, 2000)

    barred = steep(save(tmp_path / "ice.gpkg", SMALL), raster(tmp_path / "z.tif", z_of, 2, nodata=-9999))
    assert shapely.contains_xy(barred, EAST + 300, NORTH + 300)


def test_a_hairline_void_in_fine_elevations_is_not_clear(tmp_path):
    def z_of(x, y):
        return np.where(np.isin(x, slits) & (abs(y - 300) < 100), -9999, 2000)

    slits = 100.25 + 100.5 * np.arange(4)
    barred = steep(save(tmp_path / "ice.gpkg", SMALL), raster(tmp_path / "z.tif", z_of, 0.5, nodata=-9999))
    assert shapely.contains_xy(barred, EAST + slits, NORTH + 300).all()


def test_ice_beyond_the_elevations_is_not_clear(tmp_path):
    barred = steep(save(tmp_path / "ice.gpkg", HUGE), raster(tmp_path / "z.tif", lambda x, _: 0 * x + 2000, 30))
    assert shapely.intersects_xy(barred, EAST + np.array([660, 692, 9000]), NORTH + 300).tolist() == [False, True, True]


def kept(folder, **ground):
    stakes = [{"x": x, "y": y, "gps": 1} for x, y in STAKES.tolist()]
    start_run(support.make(folder, stakes, {}, crs=CRS, ground=ground), folder / "run", {})
    return folder / "run" / "scenario"


def test_a_run_keeps_a_rasters_mask(tmp_path):
    save(tmp_path / "ice.gpkg", SMALL)
    raster(
        tmp_path / "z.tif", lambda x, _: 0 * x + 2000, 10, lambda x, y: ~shapely.contains_xy(ROCK, x + EAST, y + NORTH)
    )
    copy = kept(tmp_path, outline="ice.gpkg", elevation="z.tif")
    assert (tmp_path / "z.tif.msk").exists() and steep(copy / "outline.gpkg", copy / "elevation.tif").contains(ROCK)


def test_a_run_keeps_what_an_open_editor_has_committed(tmp_path):
    path = save(tmp_path / "ice.gpkg", SMALL, ROCK, kind=["ice", "debris"])
    with closing(sqlite3.connect(path, isolation_level=None)) as editor:
        editor.execute("PRAGMA journal_mode=WAL")
        for (trigger,) in editor.execute("SELECT name FROM sqlite_master WHERE type = 'trigger'").fetchall():
            editor.execute(f'DROP TRIGGER "{trigger}"')  # they need GDAL's functions
        editor.execute("UPDATE ice SET kind = 'rock' WHERE kind = 'debris'")
        copy = kept(tmp_path, outline="ice.gpkg")
    assert read_outline(copy / "outline.gpkg").ice.equals(SMALL - ROCK)


@pytest.mark.parametrize(
    "name",
    ["proglacial lake", "Lake 1", "ice-dammed lake", "rock wall", "Rock glacier", "pond", "lake of Rhone Glacier"],
)
def test_a_polygon_that_may_not_be_ice_is_refused_by_its_name(tmp_path, name):
    beside = shapely.box(EAST + 600, NORTH, EAST + 900, NORTH + 600)
    with pytest.raises(UserError, match=f"feature 2 is called '{name.lower()}'"):
        read_outline(save(tmp_path / "ice.gpkg", SMALL, beside, name=["Lake Glacier", name]))
    marked = save(tmp_path / "marked.gpkg", SMALL, beside, name=["Blakeley Glacier", name], kind=["ice", "ice"])
    assert read_outline(marked).ice.area == 900 * 600


def test_basins_that_touch_leave_no_hairline(tmp_path):
    basins = [
        shapely.box(8.0, 46.5, 8.02, 46.51),
        shapely.box(8.0, 46.49, 8.01, 46.5),
        shapely.box(8.01, 46.49, 8.02, 46.5),
    ]
    (path := tmp_path / "ice.geojson").write_text(json.dumps(shapely.GeometryCollection(basins).__geo_interface__))
    ice = read_terrain(path, None, CRS, list).ice
    assert ice.geom_type == "Polygon" and ice.length < 1.001 * ice.convex_hull.length


def test_slow_ice_with_no_unit_is_refused_until_it_has_one(tmp_path):
    rows = [f"{EAST + x},{NORTH + y},4,0" for x in range(0, 601, 100) for y in range(0, 601, 100)]
    (path := tmp_path / "flow.csv").write_text("\n".join(["x,y,vx,vy", *rows]))
    outline = read_outline(save(tmp_path / "ice.gpkg", SMALL))
    with pytest.raises(UserError, match="metres a year or a day"):
        velocity([path], outline, STAKES)
    assert velocity([path], outline, STAKES, 1.0)[0][0] == pytest.approx([4, 0], abs=1e-6)


def test_an_outlet_that_flows_30_metres_a_day_is_not_read_as_metres_a_year(tmp_path):
    rows = [f"{EAST + x},{NORTH + y},30,0" for x in range(0, 601, 100) for y in range(0, 601, 100)]
    (path := tmp_path / "flow.csv").write_text("\n".join(["x,y,vx,vy", *rows]))
    with pytest.raises(UserError, match="metres a year or a day"):
        velocity([path], read_outline(save(tmp_path / "ice.gpkg", SMALL)), STAKES)


def test_one_spike_does_not_settle_the_unit(tmp_path):
    grid = [(x, y) for x in range(0, 601, 50) for y in range(0, 601, 50)]
    rows = [f"{EAST + x},{NORTH + y},{400 if x == y == 300 else 30},0" for x, y in grid]
    (path := tmp_path / "flow.csv").write_text("\n".join(["x,y,vx,vy", *rows]))
    with pytest.raises(UserError, match="metres a year or a day"):
        velocity([path], read_outline(save(tmp_path / "ice.gpkg", SMALL)), np.add(grid, (EAST, NORTH)))


def test_a_position_mistyped_by_a_few_kilometres_is_refused(tmp_path):
    stakes = [
        {"x": EAST + 45 * (n % 6) + 3000 * (n == 7), "y": NORTH + 45 * (n // 6), "gps": int(n < 3)} for n in range(36)
    ]
    with pytest.raises(UserError, match="check its x and y"):
        support.make(tmp_path, stakes, {}, crs=CRS)
    stakes[7]["group"] = "lone"
    assert len(support.make(tmp_path, stakes, {}, crs=CRS).stakes) == 36


def test_rock_that_is_drawn_as_a_line_is_refused_and_a_glacier_may_end_in_a_lake(tmp_path):
    def outline(*features):
        shapes = [
            {"type": "Feature", "geometry": shape.__geo_interface__, "properties": about} for shape, about in features
        ]
        (tmp_path / "ice.geojson").write_text(json.dumps({"type": "FeatureCollection", "features": shapes}))
        return read_outline(tmp_path / "ice.geojson", CRS).ice

    with pytest.raises(UserError, match="feature 2 is marked 'rock', but is no polygon"):
        outline((SMALL, {}), (shapely.LineString(ROCK.exterior), {"kind": "rock"}))
    assert outline((SMALL, {"terminus": "lake"})).equals(SMALL)


@pytest.mark.parametrize("names", [("speed", "direction"), ("v_north", "v_east"), ("v", "u")])
def test_bands_whose_names_are_not_vx_then_vy_are_refused(tmp_path, names):
    layout = {"width": 9, "height": 9, "count": 2, "dtype": "float32", "crs": CRS}
    with rasterio.open(tmp_path / "v.tif", "w", transform=from_origin(EAST, NORTH + 600, 70, 70), **layout) as file:
        file.write(np.full((2, 9, 9), 90, "float32"))
        file.descriptions = names
    with pytest.raises(UserError, match="cannot tell what to take"):
        velocity([tmp_path / "v.tif"], read_outline(save(tmp_path / "ice.gpkg", SMALL)), STAKES)


@pytest.mark.parametrize(
    "fields", [{"class": ["", "ProglacialLake"]}, {"name": ["", "dammed lake"], "dam_type": ["", "ice"]}]
)
def test_a_lake_in_other_words_is_refused_too(tmp_path, fields):
    with pytest.raises(UserError, match="may not be ice"):
        read_outline(
            save(tmp_path / "ice.gpkg", SMALL, shapely.box(EAST + 600, NORTH, EAST + 900, NORTH + 600), **fields)
        )


@pytest.mark.parametrize("rows_m", [30, 90])
def test_rows_that_a_grid_of_points_leaves_out_are_a_gap(tmp_path, rows_m):
    void = shapely.box(255, 225, 375, 405)
    points = [
        (x, y) for x in range(-90, 700, 30) for y in range(-90, 730, rows_m) if not shapely.contains_xy(void, x, y)
    ]
    (path := tmp_path / "z.csv").write_text("\n".join(["x,y,z", *(f"{EAST + x},{NORTH + y},2000" for x, y in points)]))
    barred = steep(save(tmp_path / "ice.gpkg", SMALL), path)
    assert shapely.contains_xy(barred, EAST + 315, NORTH + 315) and barred.area < 3 * void.area


def test_a_tile_of_undeclared_zeros_is_no_level_ice(tmp_path):
    ice = save(tmp_path / "ice.gpkg", shapely.box(EAST - 80, NORTH + 100, EAST + 600, NORTH + 500))
    barred = steep(ice, raster(tmp_path / "z.tif", lambda x, _: 2500.0 * (x > 150), 10))
    assert shapely.contains_xy(barred, EAST + np.array([-50, 100, 300]), NORTH + 300).tolist() == [True, True, False]


@pytest.mark.parametrize("fields", [{"type": ["rock"]}, {"name": ["Nunatak 1"]}, {}], ids=["type", "name", "layer"])
def test_rock_as_a_line_in_another_layer_is_refused_and_a_centre_line_is_not(tmp_path, fields):
    def add(layer, **fields):
        line, values = np.array([shapely.LineString(ROCK.exterior).wkb], object), map(np.array, fields.values())
        pyogrio.raw.write(path, line, [*values], [*fields], layer=layer, geometry_type="LineString", crs=CRS)

    path = save(tmp_path / "ice.gpkg", SMALL)
    add("flow", name=["centre line"])
    assert read_outline(path).ice.equals(SMALL)
    add("lines" if fields else "rock", **fields)
    with pytest.raises(UserError, match=r"feature 1 of the layer .* is no polygon"):
        read_outline(path)


def test_a_base_on_bedrock_and_a_radar_line_are_no_rock(tmp_path):
    path = save(tmp_path / "ice.gpkg", SMALL)
    for shape, name in ((ROCK.centroid, "bedrock"), (shapely.LineString(STAKES), "Rocky Glacier GPR line 3")):
        wkb, kind = np.array([shape.wkb], object), shape.geom_type
        pyogrio.raw.write(path, wkb, [np.array([name])], ["name"], layer=kind, geometry_type=kind, crs=CRS)
    assert read_outline(path).ice.equals(SMALL)


def test_rock_that_gdal_would_skip_is_refused(tmp_path):
    ice, rock = ({"type": "Feature", "geometry": each.__geo_interface__, "properties": {}} for each in (SMALL, ROCK))
    pasted = {"type": "FeatureCollection", "features": [ice, {"type": "FeatureCollection", "features": [rock]}]}
    (path := tmp_path / "ice.geojson").write_text(json.dumps(pasted))
    with pytest.raises(UserError, match="not a well-formed feature"):
        read_outline(path, CRS)


@pytest.mark.parametrize("latitude", [70, 78, 82, 87])
@pytest.mark.parametrize(("slope_deg", "barred"), [(20, 0), (35, 1)])
def test_a_polar_grid_of_degrees_keeps_its_slope(tmp_path, latitude, slope_deg, barred):
    to_degrees, cell = pyproj.Transformer.from_crs(CRS, 4326, always_xy=True), 3 / 3600
    middle = shapely.Point(to_degrees.transform(9, latitude, direction="INVERSE"))
    ice = middle.buffer(200, cap_style="square")
    west, south, east, north = to_degrees.transform_bounds(*ice.buffer(400).bounds)
    _, y = to_degrees.transform(
        *np.meshgrid(np.arange(west, east, cell), np.arange(north, south, -cell)), direction="INVERSE"
    )
    place = {"crs": "EPSG:4326", "transform": from_origin(west, north, cell, cell), "dtype": "float32"}
    with rasterio.open(tmp_path / "z.tif", "w", "GTiff", *y.shape[::-1], 1, **place) as file:
        file.write(800 + np.tan(np.radians(slope_deg)) * (y - middle.y), 1)
    terrain = read_terrain(save(tmp_path / "ice.gpkg", ice), tmp_path / "z.tif", CRS, lambda: np.array(middle.coords))
    assert terrain.steep(25).area / ice.area == pytest.approx(barred, abs=1e-3)


@pytest.mark.parametrize(("slope_deg", "barred"), [(24.5, 0), (25.5, 1)])
def test_a_slope_is_judged_on_the_ground_and_not_on_a_stretched_map(tmp_path, slope_deg, barred):
    crs = "EPSG:3413"
    middle = shapely.Point(pyproj.Transformer.from_crs(4326, crs, always_xy=True).transform(-45, 60.5))
    ice, scale = middle.buffer(200, cap_style="square"), pyproj.Proj(crs).get_factors(-45, 60.5).meridional_scale
    place = {"crs": crs, "transform": from_origin(middle.x - 500, middle.y + 500, 10, 10), "dtype": "float32"}
    with rasterio.open(tmp_path / "z.tif", "w", "GTiff", 100, 100, 1, **place) as file:
        file.write(800 + np.tan(np.radians(slope_deg)) * np.tile(np.arange(100) * 10 / scale, (100, 1)), 1)
    outline = save(tmp_path / "ice.gpkg", ice, crs=crs)
    terrain = read_terrain(outline, tmp_path / "z.tif", crs, lambda: np.array(middle.coords))
    assert terrain.steep(25).area / ice.area == pytest.approx(barred, abs=1e-3)
