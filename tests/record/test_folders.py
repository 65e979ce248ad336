"""Which folders are one run, and what a damaged journal does."""

import json
import shutil

import numpy as np
import pytest
import rasterio

from icestake.errors import UserError
from icestake.record.folders import refuse_other_runs
from icestake.record.reader import Record
from icestake.record.writer import RecordWriter
from icestake.world import scenario as scenarios
from icestake.world.run_folder import load_to_rejoin, start_run
from icestake.world.scenario import load_scenario
from tests.record.planted import Planted, disc
from tests.record.test_check import run_check

HOST = {"engine": "processes", "start_at": 5.0, "hosts": 2}
TABLE = "id,x,y,gps\na,300000,-1100000,1\nb,300040,-1100000,0\n"


def load(folder, table=TABLE):
    (folder / "stakes.csv").write_bytes(table.encode())
    (folder / "survey.toml").write_text('stakes = "stakes.csv"\ncrs = "EPSG:3413"')
    return load_scenario(folder / "survey.toml")


def test_two_runs_of_one_scenario_are_refused_and_a_copy_is_not(tmp_path):
    for name in ("monday", "tuesday"):
        start_run(load(tmp_path), tmp_path / name, {"engine": "processes"})
        with RecordWriter(tmp_path / name, "host0-0") as writer:
            writer.estimate(1.0, "a", disc(0))
    refuse_other_runs([tmp_path / "monday", tmp_path / "monday"])
    with pytest.raises(UserError, match="two runs of one scenario"):
        refuse_other_runs([tmp_path / "monday", tmp_path / "tuesday"])


def test_hosts_agree_however_their_tables_were_saved(tmp_path):
    plain, saved = load(tmp_path), load(tmp_path, "\ufeff" + TABLE.replace("\n", "\r\n").replace(",", ";"))
    assert plain.key == saved.key != load(tmp_path, TABLE.replace("300040", "300041")).key
    start_run(plain, tmp_path / "0", HOST)
    start_run(saved, tmp_path / "1", HOST)
    start_run(saved, tmp_path / "0", HOST, rejoin=True)
    refuse_other_runs([tmp_path / "0", tmp_path / "1"])


@pytest.mark.parametrize(
    "table",
    ["id,x,y,gps,altitude\na,300000,-1100000,1,2904\nb,300040,-1100000,0,2904\n", TABLE.replace("\na,", '\n"a ",')],
)
def test_a_run_goes_on_with_a_table_that_an_earlier_release_took_as_it_stood(tmp_path, table):
    load(tmp_path)
    (tmp_path / "stakes.csv").write_text(table)
    begun = start_run(load_scenario(path := tmp_path / "survey.toml", as_run=True), tmp_path / "run", HOST)
    shutil.copytree(tmp_path / "run" / "scenario", tmp_path / "replacement" / "scenario")
    for out in (tmp_path / "run", tmp_path / "replacement"):
        assert start_run(load_to_rejoin(str(path), None, out), out, HOST, rejoin=True).key == begun.key


@pytest.mark.parametrize("is_dated", [False, True])
@pytest.mark.parametrize("is_host", [False, True])
def test_an_outline_that_was_saved_again_makes_no_other_run_and_is_taken_up(tmp_path, is_host, is_dated):
    def save(indent):
        ring = [[-29.8, 79.4], [-29.7, 79.4], [-29.7, 79.6], [-29.8, 79.4]]
        (tmp_path / "ice.geojson").write_text(json.dumps({"type": "Polygon", "coordinates": [ring]}, indent=indent))
        return load_scenario(path)

    load(tmp_path)
    (path := tmp_path / "survey.toml").write_text(path.read_text() + '\n[ground]\noutline = "ice.geojson"')
    begun = start_run(save(None), tmp_path / "run", HOST)
    assert save(2).key == begun.key
    (stale := tmp_path / "run/scenario/outline.geojson.aux.xml").touch()
    copy = tmp_path / "run/scenario/scenario.toml"
    copy.write_text("start = 2027-07-03T00:00:00Z\n" * is_dated + copy.read_text())

    def go_on():
        given = load_to_rejoin(str(path), None, tmp_path / "run") if is_host else load_scenario(path)
        return start_run(given, tmp_path / "run", HOST, True)

    running = go_on()
    assert running.key == begun.key and running.files["outline.geojson"] == (tmp_path / "ice.geojson").read_bytes()
    assert (tmp_path / "run/scenario/outline.geojson").read_text() == (tmp_path / "ice.geojson").read_text()
    assert not stale.exists()
    assert next(copy.parent.glob("former-*/outline.geojson")).read_bytes() == begun.files["outline.geojson"]
    (tmp_path / "ice.geojson").write_text("")
    assert go_on().files == running.files
    assert (tmp_path / "run/scenario/outline.geojson").read_bytes() == running.files["outline.geojson"]


def test_a_host_that_rejoins_keeps_the_mask_of_its_elevations(tmp_path):
    load(tmp_path)
    (tmp_path / "ice.geojson").write_text("{}")
    layout = {"transform": rasterio.Affine(9, 0, 0, 0, -9, 0), "dtype": "float32"}
    with (
        rasterio.Env(GDAL_TIFF_INTERNAL_MASK=False),
        rasterio.open(tmp_path / "z.tif", "w", "GTiff", 2, 2, 1, **layout) as file,
    ):
        file.write_mask(np.eye(2, dtype=bool))
    ground = '\n[ground]\noutline = "ice.geojson"\nelevation = "z.tif"'
    (path := tmp_path / "survey.toml").write_text(path.read_text() + ground)
    for _ in range(2):
        start_run(load_to_rejoin(str(path), None, tmp_path / "run"), tmp_path / "run", HOST, True)
        assert (tmp_path / "run/scenario/elevation.tif.msk").exists()


def test_a_run_from_before_the_maps_scale_was_derived_goes_on_as_it_began(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(scenarios, "_with_map_scale", lambda settings, *_: settings)
        start_run(load(tmp_path), tmp_path / "run", HOST)
    now = load(tmp_path)
    assert start_run(now, tmp_path / "run", HOST, rejoin=True).map_scale == 1 != now.map_scale
    with pytest.raises(UserError, match="different start_at") as refusal:
        start_run(now, tmp_path / "run", HOST | {"start_at": 6.0}, rejoin=True)
    assert (
        "remove" not in str(refusal.value) and json.loads((tmp_path / "run" / "run.json").read_text())["start_at"] == 5
    )


@pytest.mark.parametrize("entry", [0, 2, 4])
@pytest.mark.parametrize("offset", [5, 14])
def test_one_bad_bit_costs_one_entry_and_check_names_the_journal(tmp_path, entry, offset):
    (run,) = Planted(tmp_path, mute=range(40)).write()
    writer = RecordWriter(tmp_path / "live", "w")
    for number in range(5):
        writer.traffic(1.0, "s0", -1 - number)  # so that no entry ends in zeros
        writer.commit()
    (live,) = (tmp_path / "live" / "journal").glob("*.wal")
    data = bytearray(live.read_bytes())
    at = 512
    for _ in range(entry):
        at += 8 + int.from_bytes(data[at : at + 4], "little")
    data[at + offset] ^= 1
    (run / "journal").mkdir(exist_ok=True)
    (run / "journal" / live.name).write_bytes(data)
    for _ in range(2):
        result = run_check(run)
        assert (result.exit_code, live.name in result.output) == (2, True)
    assert len(Record(run).table("traffic")) == 4 and (run / "journal" / f"{live.name}.damaged").exists()
