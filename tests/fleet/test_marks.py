"""Marks as a crew enters them."""

import pytest
from click.testing import CliRunner

from icestake.cli import main
from icestake.engines.device.config import load_config
from icestake.errors import UserError
from icestake.fleet.marks import parse_mark
from tests.fleet.test_provision import IDS, provision

LATITUDE, LONGITUDE = "46.4994044", "8.0238821"  # of the first receiver, at 425,100 and 5,150,000
TIME = "2027-07-03T01:00Z"
GPX = f"""<gpx xmlns="http://www.topografix.com/GPX/1/1">
<wpt lat="{LATITUDE}" lon="{LONGITUDE}"><time>{TIME}</time><name>{IDS[2]}</name></wpt>
<wpt lat="46.499495" lon="{LONGITUDE}"><time>2027-07-03T00:30Z</time><name>{IDS[2]}</name></wpt></gpx>"""
CSV = f"id;latitude;longitude;time\n{IDS[2]};{LATITUDE.replace('.', ',')};{LONGITUDE};{TIME}\n"


def run(*arguments):
    return CliRunner().invoke(main, list(map(str, arguments)))


def files_of(folder):
    return {load_config(path).told.id: path for path in folder.glob("fleet/*/stake.toml")}


def is_marked(path):
    return load_config(path).told.mark == pytest.approx((3600, 425_100, 5_150_000), abs=0.1)


@pytest.fixture
def files(tmp_path):
    assert provision(tmp_path, "--start", "2027-07-03").exit_code == 0
    return files_of(tmp_path)


@pytest.mark.parametrize(
    ("latitude", "longitude"),
    [
        ("-46.501234", "-73.031234"),
        ("46.501234s", "W73.031234°"),
        ("S 46 30.0740", "W 073°01.8740'"),
        ("46°30'04.44\"S", "73 1 52.44 W"),
    ],
)
def test_a_mark_is_read_as_receivers_show_it(latitude, longitude):
    mark = parse_mark(latitude, longitude, TIME)
    assert (mark.latitude, mark.longitude) == pytest.approx((-46.501234, -73.031234), abs=1e-6)


@pytest.mark.parametrize("latitude", ["E 46.501234", "-46.501234 N", "46 61.0000", "46.5 30.0000", "4630.0740", ""])
def test_what_is_no_latitude_is_refused(latitude):
    with pytest.raises(UserError, match="latitude"):
        parse_mark(latitude, LONGITUDE, TIME)


def test_a_new_mark_replaces_the_old_and_leaves_the_rest_of_the_file(files):
    path = files[IDS[2]]
    path.write_text(before := "# by the hut\n" + path.read_text())
    path.chmod(0o640)
    for latitude in "46.499495", LATITUDE:
        assert "next start" in run("mark", path, latitude, LONGITUDE, "--time", TIME).output
    assert is_marked(path) and path.read_text().startswith(before) and path.stat().st_mode & 0o777 == 0o640


@pytest.mark.parametrize(
    ("stake", "arguments", "cause"),
    [
        (2, [LONGITUDE, LATITUDE, "--time", TIME], "Latitude comes first"),
        (2, [LATITUDE, f"-{LONGITUDE}", "--time", TIME], "outside the survey's box"),
        (2, ["N 46 29.964", "E 8 01.433", "--time", TIME], "rounded to 1.9 m"),
        (2, [LATITUDE, LONGITUDE], "give --time"),
        (2, [LATITUDE, LONGITUDE, "--time", "2127-07-03T01:00Z"], "has not come yet"),
        (2, [LATITUDE], "LATITUDE and LONGITUDE"),
        (0, [LATITUDE, LONGITUDE, "--time", TIME], "only a GPS stake"),
    ],
)
def test_a_mark_that_cannot_be_right_is_refused_and_changes_nothing(files, stake, arguments, cause):
    before = (path := files[IDS[stake]]).read_bytes()
    result = run("mark", path, *arguments)
    assert result.exit_code and cause in result.output and path.read_bytes() == before


@pytest.mark.parametrize(("name", "text"), [("marks.gpx", GPX), ("marks.csv", CSV)], ids=["gpx", "csv"])
@pytest.mark.parametrize("way", ["provision", "fleet", "stake"])
def test_marks_come_from_the_crews_file(tmp_path, name, text, way):
    (marks := tmp_path / name).write_text(text)
    assert provision(tmp_path, "--start", "2027-07-03", *["--marks", str(marks)] * (way == "provision")).exit_code == 0
    files = files_of(tmp_path)
    if way != "provision":
        assert run("mark", tmp_path / "fleet" if way == "fleet" else files[IDS[2]], "--from", marks).exit_code == 0
    assert is_marked(files[IDS[2]]) and load_config(files[IDS[7]]).told.mark is None


@pytest.mark.parametrize(
    ("row", "cause"),
    [
        (f"S1;{LATITUDE};{LONGITUDE};{TIME}", "no GPS stake 'S1'"),
        (f"{IDS[7]};{LATITUDE};{LONGITUDE};noon", "line 3: the mark's time"),
        (f"{IDS[7]};47.499395;{LONGITUDE};{TIME}", "outside the survey's box"),
    ],
)
def test_one_bad_row_writes_no_mark(tmp_path, files, row, cause):
    (marks := tmp_path / "marks.csv").write_text(CSV + row)
    result = run("mark", tmp_path / "fleet", "--from", marks)
    assert result.exit_code and cause in result.output and load_config(files[IDS[2]]).told.mark is None


def test_a_replacement_does_not_inherit_the_mark(tmp_path, files):
    run("mark", files[IDS[2]], LATITUDE, LONGITUDE, "--time", TIME)
    new = tmp_path / "new.toml"
    assert run("stake", new, "--write", IDS[2], "--scenario", tmp_path / "fleet" / "scenario.toml").exit_code == 0
    assert is_marked(files[IDS[2]]) and load_config(new).told.mark is None


def test_an_older_mark_never_replaces_a_newer_one(files, tmp_path):
    path, fleet = files[IDS[2]], tmp_path / "fleet"
    (newer := tmp_path / "newer.csv").write_text(CSV)
    (older := tmp_path / "older.csv").write_text(CSV.replace("01:00", "00:30").replace("4994044", "4994944"))
    assert run("mark", fleet, "--from", newer).exit_code == 0
    said = run("mark", fleet, "--from", older)
    assert said.exit_code == 0 and "keeps its mark of 2027-07-03 01:00" in said.output and "Wrote 0" in said.output
    for given in ("--from", older), ("46.4994944", LONGITUDE, "--time", "2027-07-03T00:30"):
        said = run("mark", path, *given)
        assert said.exit_code == 2 and "01:00" in said.output and "00:30" in said.output
    assert is_marked(path)
    assert run("mark", path, "46.4994944", LONGITUDE, "--time", TIME).exit_code == 0 and not is_marked(path)
