import sqlite3
from contextlib import closing

import numpy as np
import pyarrow as pa
import pyogrio
import pytest
import shapely
from click.testing import CliRunner

import icestake
from icestake.cli import main
from icestake.errors import UserError
from icestake.field.gis.formats import SUFFIXES, Layer, write_layers

CRS, BOX = "EPSG:32632", (430_000, 5_150_000, 430_300, 5_150_200)


def export(path, name="new"):
    table = pa.table({"id": [name], "t_s": [0.0], "x": [1.0], "y": [2.0], "gps": [True]})
    write_layers(path, [Layer("stakes", "Point", shapely.points([BOX[:2]]), table)], CRS, BOX)


def draw(path, layer, **options):
    shapes = np.array([shapely.box(*BOX).wkb], object)
    pyogrio.raw.write(path, shapes, [], [], geometry_type="Polygon", crs=CRS, layer=layer, **options)


@pytest.mark.parametrize("suffix", SUFFIXES)
def test_an_export_replaces_an_earlier_one_through_a_link(tmp_path, suffix):
    export(card := tmp_path / f"card{suffix}", "old-stake")
    (link := tmp_path / f"link{suffix}").symlink_to(card)
    export(link, "new-stake")
    assert link.is_symlink() and b"new-stake" in card.read_bytes() and b"old-stake" not in card.read_bytes()


def test_an_export_replaces_nobodys_own_work(tmp_path):
    export(tmp_path / "added.gpkg")
    draw(tmp_path / "added.gpkg", "boreholes")
    export(noted := tmp_path / "noted.geojson")
    noted.write_text(noted.read_text().replace('"gps":', '"note": "probed", "gps":'))
    draw(tmp_path / "namesake.gpkg", "stakes")
    draw(tmp_path / "glacier.geojson", "glacier")
    (tmp_path / "stakes.csv").write_text("id,x,y,gps,z,gateway\nS1,1,2,1,2500,1\n")
    (tmp_path / "moulins.gpx").write_text('<gpx version="1.1" creator="eTrex"><wpt lat="46" lon="8"/></gpx>')
    for path in sorted(tmp_path.iterdir()):
        before = path.read_bytes()
        with pytest.raises(UserError, match="choose another --out"):
            export(path)
        assert path.read_bytes() == before


def alter(path, *statements):
    with closing(sqlite3.connect(path)) as file, file:
        for statement in statements:
            file.execute(statement)


METADATA = "CREATE TABLE gpkg_metadata (md_standard_uri TEXT, metadata TEXT)"


@pytest.mark.parametrize(
    ("table", "statements"),
    [
        ("qgis_projects", ["CREATE TABLE qgis_projects (name TEXT, content BLOB)"]),
        ("fast", ["CREATE VIEW fast AS SELECT id FROM stakes"]),
        ("gpkg_metadata", [METADATA, "INSERT INTO gpkg_metadata VALUES ('http://mrcc.com/qgis.dtd', 'Probed')"]),
    ],
)
def test_what_another_program_keeps_in_a_geopackage_unlisted_is_not_lost(tmp_path, table, statements):
    export(path := tmp_path / "survey.gpkg")
    alter(path, *statements)
    before = path.read_bytes()
    with pytest.raises(UserError, match=table):
        export(path)
    assert path.read_bytes() == before


def test_a_geopackage_that_another_program_has_only_opened_is_replaced(tmp_path):
    export(path := tmp_path / "survey.gpkg", "old-stake")
    alter(path, METADATA, "INSERT INTO gpkg_metadata VALUES ('http://gdal.org', '')", "ANALYZE")
    export(path)
    assert b"old-stake" not in path.read_bytes()


def test_a_plan_replaces_an_earlier_plan_but_not_its_input(tmp_path):
    draw(outline := tmp_path / "outline.gpkg", "glacier")
    plan, before = icestake.plan(outline, stakes=20, gps=5), outline.read_bytes()
    with pytest.raises(UserError, match="its own input"):
        plan.write(tmp_path)
    assert outline.read_bytes() == before
    assert plan.write(str(tmp_path / "plan")) == plan.write(tmp_path / "plan")
    (tmp_path / "plan" / "scenario.toml").write_text('stakes = "stakes.csv"')
    with pytest.raises(UserError, match="exists"):
        plan.write(tmp_path / "plan")
    assert "a plan for real stakes needs --velocity or --max-speed" in plan.summary()


def test_no_command_replaces_a_crews_own_table(tmp_path):
    draw(tmp_path / "ice.gpkg", "glacier")
    scenario = icestake.plan(tmp_path / "ice.gpkg", stakes=36, gps=6).write(tmp_path / "plan")
    run, own = str(icestake.simulate(scenario, tmp_path / "run", workers=1)), tmp_path / "own.csv"
    own.write_text("name,width_m\nthe big one,3\n")
    for command in (["crevasses"], ["route", "--from", "430130,5150100", "--to", "430170,5150100"]):
        result = CliRunner().invoke(main, [*command, run, "--out", str(own)])
        assert result.exit_code == 2 and "another kind of table" in result.output
    assert "the big one" in own.read_text()
