"""`icestake report`: its GeoPackage as GDAL reads it, its page in a browser, and its figures against the truth."""

import base64
import sqlite3
from contextlib import closing
from datetime import UTC, datetime, timedelta
from xml.etree import ElementTree

import numpy as np
import pyogrio
import pytest
import shapely

from icestake import UserError, open_run
from icestake.stake.ports import DAY_S
from tests.field.browser import CHROMIUM, browser
from tests.field.conftest import stage
from tests.field.support import write
from tests.field.test_commands import icestake, read
from tests.field.zones.test_inspections import NOTE, ORIGIN, XY, gap_run

TITLE = "<script>alert(1)</script> & Co"


@pytest.fixture(scope="module")
def reported(tmp_path_factory):
    """Its crevasse is 300 m long, and opens by 10 cm a day."""
    glacier = stage(folder := tmp_path_factory.mktemp("report"), crs="EPSG:32632", start="2027-06-01T06:00+02:00")
    icestake("hazard", glacier.run, "--point", "425200,5150500", "--note", NOTE, "--at", "2d")
    icestake("report", glacier.run, "--out", folder / "for" / "client", "--title", TITLE)
    return glacier, folder / "for" / "client"


def ends(rows, name):
    """`name` has {} where `low_` and `high_` go."""
    return (np.array([row[name.format(end)] for row in rows], float) for end in ("", "low_", "high_"))


def test_each_day_has_a_dated_row_whose_width_and_rate_hold(reported):
    glacier, out = reported
    rows, lines = read(out / "survey.gpkg", "crevasse_history")
    midnight = datetime(2027, 6, 1, 22, tzinfo=UTC)
    assert [row["date"] for row in rows[:-1]] == [midnight + timedelta(days=day) for day in range(10)]
    assert "datetime64[ms]" in pyogrio.read_info(out / "survey.gpkg", "crevasse_history")["dtypes"]
    true_m, (_, low_m, high_m) = 0.1 * np.array([row["t_s"] for row in rows]) / DAY_S, ends(rows, "opening_{}m")
    assert ((low_m <= true_m) & (true_m <= high_m)).mean() >= 0.9 and np.median(high_m - low_m) < 0.5
    assert np.mean([row["low_m_per_day"] <= 0.1 <= row["high_m_per_day"] for row in rows]) >= 0.9
    (listed,), (line,) = read(out / "survey.gpkg", "crevasses")
    assert (rows[-1]["id"], rows[-1]["opening_m"], lines[-1]) == (listed["id"], listed["opening_m"], line)
    assert 200 < listed["whole_length_low_m"] < 300 < listed["whole_length_high_m"] < 400
    assert 0.06 < listed["ten_day_low_m_per_day"] < 0.1 < listed["ten_day_high_m_per_day"] < 0.14
    tables = open_run(glacier.run).figures().tables
    assert tables["crevasse_history"]["opening_m"].to_pylist() == [row["opening_m"] for row in rows]
    assert shapely.from_wkb(tables["crevasses"]["geometry"][0].as_py()) == line


def test_every_layer_has_a_style_that_names_only_its_own_fields(reported):
    path = reported[1] / "survey.gpkg"
    styles = {row["f_table_name"]: row for row in pyogrio.read_arrow(path, "layer_styles")[1].to_pylist()}
    assert set(styles) == {name for name, kind in pyogrio.list_layers(path) if kind}
    assert set(styles) >= {"stakes", "zones", "hazards", "crevasse_history", "strain", "velocities"}
    with closing(sqlite3.connect(path)) as file:
        for name, row in styles.items():
            for rule in ElementTree.fromstring(row["styleQML"]).iter("rule"):
                file.execute(f"SELECT * FROM {name} WHERE {rule.get('filter').replace('ELSE', '') or 1}")
            assert row["useAsDefault"] and pyogrio.read_info(path, name)["crs"] == "EPSG:32632"


@pytest.mark.skipif(CHROMIUM is None, reason="no Chromium on PATH")
def test_the_page_prints_with_its_maps_and_charts_and_users_text_stays_text(reported, tmp_path):
    with browser(tmp_path) as page:
        page.resize(390, 720)
        page.load(reported[1] / "report.html")
        text = page.run("document.body.innerText")
        assert text.startswith(TITLE) and NOTE in text and not page.run("document.querySelector('script, b')")
        assert "From 2027-06-01 06:00+02:00 to 2027-06-11 06:00+02:00" in text and "Open crevasses: 1." in text
        assert page.run("[...document.images].map((each) => each.naturalWidth > 500)") == [True] * 4
        assert page.run("document.documentElement.scrollWidth <= innerWidth")
        assert 2 <= base64.b64decode(page.call("Page.printToPDF")["data"]).count(b"/Type /Page\n") <= 4
        assert not page.errors and all(url.startswith(("file:", "data:")) for url in page.requests)


def test_strain_and_velocity_hold_through_a_speed_up_and_a_replanting(tmp_path):
    """The ice stretches by 0.2 a year towards the bearing 60°, and shortens by 0.1 across that."""
    along, across = np.array([[3**0.5, 1], [-1, 3**0.5]]) / 2
    m_per_day = (0.5, 0) + (0.2 * np.outer(XY @ along, along) - 0.1 * np.outer(XY @ across, across)) / 365.25
    is_moved = np.arange(len(XY)) % 20 == 10

    def track(hour):
        days = hour / 24 + np.clip(hour / 24 - 15, 0, 4) / 2  # so the mean pace is 1.1
        return ORIGIN + XY + m_per_day * days + np.outer(is_moved * (hour > 200), (0, 3))

    tables = open_run(write(tmp_path, track, 480, 2)).figures().tables
    strain, stakes = tables["strain"].to_pylist(), tables["velocities"].to_pylist()
    for name, true in ("e1_{}per_year", 0.22), ("e2_{}per_year", -0.11):
        _, low, high = ends(strain, name)
        assert len(strain) > 20 and ((low <= true) & (true <= high)).mean() >= 0.9 and np.median(high - low) < 0.08
    assert np.mean([abs(row["e1_bearing_deg"] - 60) <= row["bearing_error_deg"] for row in strain]) >= 0.9
    (_, low, high), true = ends(stakes, "vx_{}m_per_day"), 1.1 * m_per_day[:, 0]
    assert ((low <= true) & (true <= high)).mean() >= 0.9 and strain[0]["date"] is None


def test_a_velocity_is_not_widened_by_errors_that_stay(tmp_path):
    rng = np.random.default_rng(1)
    stays_m = rng.normal(0, 0.7, XY.shape)

    def track(hour):
        return ORIGIN + XY + (hour / 48, 0)

    def errors_m(hour):
        return stays_m + rng.normal(0, 0.1, XY.shape)

    run = write(tmp_path, track, 480, 6, errors_m=errors_m)
    _, low, high = ends(open_run(run).figures("5d").tables["velocities"].to_pylist(), "vx_{}m_per_day")
    assert ((low <= 0.5) & (high >= 0.5)).mean() >= 0.9 and np.median(high - low) < 0.1


@pytest.mark.parametrize("at", ["1", "2h", "7h", "1d"])
def test_a_survey_of_any_age_with_a_sudden_gap_has_a_report(tmp_path, at):
    icestake("report", gap_run(tmp_path, lambda hour: 8 * (hour > 6)), "--out", tmp_path / "out", "--at", at)
    rows, _ = read(tmp_path / "out" / "survey.gpkg", "crevasse_history")
    assert at != "1d" or (rows and all(row["opening_low_m"] < 8 < row["opening_high_m"] for row in rows))


def test_it_is_written_again_with_a_user_s_styles_and_replaces_nobody_s_work(tmp_path):
    run, out = open_run(gap_run(tmp_path, lambda hour: 0, 8)), tmp_path / "out"
    page = run.report(out)
    with closing(sqlite3.connect(out / "survey.gpkg")) as file, file:
        file.execute("UPDATE layer_styles SET styleQML = '<qgis/>' WHERE f_table_name = 'strain'")
    run.report(out)
    styles = pyogrio.read_arrow(out / "survey.gpkg", "layer_styles")[1].to_pylist()
    defaults = [(row["f_table_name"], row["styleQML"]) for row in styles if row["useAsDefault"]]
    assert len(dict(defaults)) == len(defaults) == len(styles) - 1 and dict(defaults)["strain"] == "<qgis/>"
    page.write_text("my own")
    for where, start, cause in (
        (out, 0, "another page"),
        (run.survey.runs[0] / "acks", 0, "own files"),
        (out, "9h", "span"),
    ):
        with pytest.raises(UserError, match=cause):
            run.report(where, start)
    assert page.read_text() == "my own"
