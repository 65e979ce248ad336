"""`export`, `route` and `crevasses`, with their files read back by other libraries."""

import csv
import json
import shutil

import numpy as np
import pyogrio
import pyproj
import pytest
import shapely
from click.testing import CliRunner

from icestake.cli import main
from icestake.record.writer import RecordWriter
from icestake.stake.ports import Ellipse, Estimate

TO_METRES = pyproj.Transformer.from_crs(4326, 32632, always_xy=True)


def icestake(*words, status=0):
    result = CliRunner().invoke(main, list(map(str, words)), catch_exceptions=False)
    assert result.exit_code == status, result.output
    return result.stderr if status == 2 else result.stdout


def read(path, layer=None, degrees=False):
    about, table = pyogrio.read_arrow(path, layer=layer)
    shapes = shapely.from_wkb(table[about["geometry_name"] or "wkb_geometry"].to_pylist())
    return table.to_pylist(), shapely.transform(shapes, TO_METRES.transform, interleaved=False) if degrees else shapes


def rows_of(path):
    with path.open(encoding="utf-8", newline="") as file:
        return list(csv.DictReader(file))


def across(glacier):
    """Two points with the crevasse between them."""
    x, y = glacier.flow.xy.mean(axis=0).round()
    return ["--from", f"{x - 150},{y}", "--to", f"{x + 150},{y}"]


def test_geopackage_has_its_layers_in_the_surveys_crs(glacier, tmp_path):
    out = tmp_path / "all.gpkg"
    out.write_text("an older file")
    icestake("export", glacier.run, "--out", out)
    layers = pyogrio.list_layers(out)[:, 0].tolist()
    assert layers == ["stakes", "regions", "zones", "crevasses", "links", "alarms"]
    assert {pyogrio.read_info(out, layer)["crs"] for layer in layers} == {"EPSG:32632"}
    (stakes, _), (_, regions), (kinds, zones), (crevasses, lines) = (read(out, layer) for layer in layers[:4])
    truth = shapely.points(glacier.flow(glacier.end_s))
    assert [stake["id"] for stake in stakes] == glacier.ids
    assert [stakes[row]["state"] for row in (0, glacier.lost, glacier.mirrored, -1)] == [
        "usable",
        "lost",
        "ambiguous",
        "vanished",
    ]
    assert shapely.is_valid([*regions, *zones]).all() and shapely.contains(regions, truth).mean() > 0.95
    assert len(regions[glacier.mirrored].geoms) == 2
    closed, usable = shapely.union_all(zones), np.array([stake["usable"] for stake in stakes])
    uncertain = shapely.union_all(zones[[kind["state"] == "uncertain" for kind in kinds]])
    assert closed.contains(truth)[~usable].all() and uncertain.contains(truth)[usable].mean() < 0.05
    assert closed.covers(lines[0])
    assert crevasses[0]["rate_m_per_day"] == pytest.approx(0.09, abs=0.03)
    assert lines[0].hausdorff_distance(glacier.flow.line_at(glacier.end_s)) < 60


def test_geojson_and_gpx_are_in_wgs84(glacier, tmp_path):
    for name in ("all.geojson", "all.GPX"):
        icestake("export", glacier.run, "--out", tmp_path / name)
    truth = shapely.Point(glacier.flow(glacier.end_s)[0])
    features, shapes = read(tmp_path / "all.geojson", degrees=True)
    assert {feature["layer"] for feature in features} == {"stakes", "regions", "zones", "crevasses"}
    assert shapes[0].distance(truth) < 3
    waypoints, points = read(tmp_path / "all.GPX", "waypoints", degrees=True)
    assert [point["name"] for point in waypoints] == np.delete(glacier.ids, glacier.lost).tolist()
    assert points[0].distance(truth) < 3
    tracks, lines = read(tmp_path / "all.GPX", "tracks")
    assert [line.is_closed for line in lines] == [track["type"] == "zones" for track in tracks]


def test_csv_keeps_ids_as_text_and_widens_to_the_time_asked(glacier, tmp_path):
    icestake("export", glacier.run, "--out", tmp_path / "now.csv")
    said = icestake("export", glacier.run, "--out", tmp_path / "later.csv", "--at", "12d")
    now, later = rows_of(tmp_path / "now.csv"), rows_of(tmp_path / "later.csv")
    assert [row["id"] for row in now] == ["'=1+1", *glacier.ids[1:]]
    assert float(later[0]["reach_m"]) - float(now[0]["reach_m"]) == pytest.approx(6, abs=0.01)
    assert float(later[0]["age_s"]) - float(now[0]["age_s"]) == 2 * 86400
    assert "0 of 280 stakes usable" in said and "carried forward" in said


def test_without_a_crs_only_degrees_are_refused(without_crs, tmp_path):
    icestake("export", without_crs.run, "--out", tmp_path / "all.gpkg")
    icestake("route", without_crs.run, *across(without_crs), "--out", tmp_path / "way.csv")
    assert list(rows_of(tmp_path / "way.csv")[0]) == ["x", "y", "walked_m"]
    for words in (["export", "--out", tmp_path / "all.geojson"], ["route", "--from", "46.5N,8E", "--to", "1,1"]):
        assert "has no `crs`" in icestake(words[0], without_crs.run, *words[1:], status=2)


def test_the_fix_that_a_missing_crs_names_works(without_crs, tmp_path):
    run = shutil.copytree(without_crs.run, tmp_path / "run")
    path = run / "scenario" / "scenario.toml"
    path.write_text('crs = "EPSG:32632"\n' + path.read_text())
    icestake("export", run, "--out", tmp_path / "all.gpx")
    assert read(tmp_path / "all.gpx", "waypoints")[1][0].y == pytest.approx(46.5, abs=0.01)


def test_a_route_goes_round_the_crevasse_from_metres_or_degrees(glacier, tmp_path):
    words = across(glacier)
    icestake("route", glacier.run, *words, "--out", tmp_path / "way.gpx")
    (way,) = read(tmp_path / "way.gpx", "routes", degrees=True)[1]
    assert way.distance(glacier.flow.line_at(glacier.end_s)) > 5 and 400 < way.length < 650
    longitude, latitude = TO_METRES.transform(*way.coords[0], direction="INVERSE")
    for start in (f"{latitude},{longitude}", f"{latitude}°N, {longitude}°E"):
        assert f"Route: {way.length:.0f} m" in icestake("route", glacier.run, *words, "--from", start)
    swapped = icestake("route", glacier.run, *words, "--from", f"{longitude},{latitude}", status=2)
    assert "latitude comes first" in swapped


def test_no_route_is_said_plainly_and_writes_nothing(glacier, tmp_path):
    x, y = glacier.flow(glacier.end_s)[glacier.lost]
    said = icestake("route", glacier.run, *across(glacier), "--to", f"{x},{y}", "--out", tmp_path / "way.gpx", status=1)
    assert "No route: the destination is on uncertain ground" in said
    assert not list(tmp_path.iterdir())


def test_crevasses_gives_every_link_and_states_its_false_alarms(glacier, tmp_path):
    said = icestake("crevasses", glacier.run, "--out", tmp_path / "links.csv")
    found = json.loads(icestake("crevasses", glacier.run, "--json"))
    assert "Open crevasses: 1" in said and "False alarms" in said and "from about 2 cm/day" in said
    assert len(rows_of(tmp_path / "links.csv")) == len(found["links"]) > 1300
    assert all(link["low_m_per_day"] < link["rate_m_per_day"] < link["high_m_per_day"] for link in found["links"])
    assert sum(link["crevasse"] == "crevasse 1" for link in found["links"]) == found["crevasses"][0]["links"]
    assert "No link has two readings yet" in icestake("crevasses", glacier.run, "--at", "0")


def test_the_inventory_is_in_the_exports(glacier, tmp_path):
    icestake("export", glacier.run, "--out", tmp_path / "all.gpkg")
    (row,), _ = read(tmp_path / "all.gpkg", "crevasses")
    (listed,) = json.loads(icestake("crevasses", glacier.run, "--json"))["crevasses"]
    assert (row["id"], row["state"]) == ("crevasse 1", "opening") and 86400 < row["first_seen_s"] < 7 * 86400
    assert 0.7 < row["opening_low_m"] < 0.975 < row["opening_high_m"] < 1.3
    assert json.loads(row["history"]) == listed["history"]
    assert all(low <= 0.1 * min(t_s / 86400, 9.75) <= high for t_s, _, low, high in listed["history"])


def test_too_few_readings_are_not_reported_as_no_crevasse(glacier, tmp_path):
    early = glacier.run, "--at", "1d"
    for words in (["crevasses"], ["route", *across(glacier)], ["export", "--out", tmp_path / "all.gpkg"]):
        assert "Open crevasses: too few readings to tell" in icestake(words[0], *early, *words[1:])
    assert json.loads(icestake("crevasses", *early, "--json"))["enough_readings"] is False


def test_the_truth_changes_nothing(glacier, tmp_path):
    run = shutil.copytree(glacier.run, tmp_path / "run")
    rows = rows_of(run / "scenario" / "stakes.csv")
    with (run / "scenario" / "stakes.csv").open("w", encoding="utf-8", newline="") as file:
        writer = csv.DictWriter(file, ["id", "x", "y", "gps"], extrasaction="ignore")
        writer.writeheader()
        writer.writerows({**row, "x": other["x"], "y": other["y"]} for row, other in zip(rows, rows[::-1], strict=True))
    for name, folder in (("true.geojson", glacier.run), ("false.geojson", run)):
        icestake("export", folder, "--out", tmp_path / name)
    assert (tmp_path / "true.geojson").read_bytes() == (tmp_path / "false.geojson").read_bytes()


def test_a_second_machine_that_is_still_running_is_read_too(glacier, tmp_path):
    other = shutil.copytree(glacier.run, tmp_path / "other", ignore=shutil.ignore_patterns("*.parquet"))
    assert "no estimates yet" in icestake("crevasses", other, status=2)
    x, y = glacier.flow(glacier.end_s)[-1]
    with RecordWriter(other, "live") as writer:
        writer.estimate(glacier.end_s - 1, glacier.ids[-1], Estimate(5000, 0, x, y, 0, 0, 0, (Ellipse(x, y, 1, 1, 0),)))
        writer.commit()
        icestake("export", glacier.run, other, "--out", tmp_path / "both.csv")
        assert "279 planted stakes have no estimate" in icestake("export", other, "--out", tmp_path / "one.gpkg")
    assert [row["state"] for row in rows_of(tmp_path / "both.csv")[-2:]] == ["vanished", "usable"]


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        (["export", "--out", "all.shp"], "must end in .gpkg"),
        (["export", "--out", "no/such/all.csv"], "there is no folder"),
        (["export", "--out", "all.csv", "--at", "noon"], "not a time"),
        (["map", "--out", "map.pdf"], "must end in .html"),
        (["route", "--from", "here", "--to", "1,2"], "--from takes X,Y"),
        (["route", "--from", "1,2", "--to", "1,2", "--margin", "nan"], "--margin must be"),
    ],
)
def test_bad_options_are_refused_with_the_cause(glacier, words, cause):
    assert cause in icestake(words[0], glacier.run, *words[1:], status=2)


def test_a_time_far_past_the_record_is_refused(glacier, tmp_path):
    words = "--out", tmp_path / "all.geojson", "--at"
    assert "at most 3,650 days past" in icestake("export", glacier.run, *words, "9999999999d", status=2)
    icestake("export", glacier.run, *words, "3650d")
