import csv
import os
from functools import partial
from xml.etree import ElementTree

import pyproj
import pytest
from click.testing import CliRunner

from icestake.cli import main
from icestake.engines.device.config import config_of, load_config
from icestake.errors import UserError
from icestake.field.plan.folder import refuse_to_replace
from icestake.fleet.handheld import HandheldFile
from icestake.world.document import read_document
from icestake.world.scenario import load_scenario
from tests.world import support

IDS = ["S1", "../up", "manifest.csv", ".", "Pflöckli 氷", "x" * 300, "=1+1", "stakes.csv"]


def provision(folder, *options, z=2900.0, **keys):
    stakes = [
        {"id": name, "x": 425e3 + 50 * n, "y": 5150e3 + 40 * (n % 2), "z": z, "gps": int(n in (2, 7))}
        for n, name in enumerate(IDS)
    ]
    path = support.write(folder, stakes, {}, **{"crs": "EPSG:32632", "survey": "trial"} | keys)
    return CliRunner().invoke(main, ["provision", str(path), "--out", str(folder / "fleet"), *options])


def test_every_stake_gets_a_file_of_one_survey_whatever_its_id(tmp_path):
    assert provision(tmp_path, "--start", "2027-07-03", "--gps", "/dev/gps", "--secret", "/etc/key").exit_code == 0
    fleet = tmp_path / "fleet"
    rows = list(csv.DictReader((fleet / "manifest.csv").read_text(encoding="utf-8-sig").splitlines()))
    configs = {(each := load_config(path)).told.id: each for path in tmp_path.glob("fleet/*/stake.toml")}
    assert sorted(configs) == sorted(IDS) and len(rows) == len(IDS)
    assert load_config(fleet / "S1" / "stake.toml").told.id == "S1"
    assert load_config(fleet / rows[0]["file"]).told.id == rows[0]["id"] == IDS[2]
    assert [name for name in IDS if configs[name].devices.gps == "/dev/gps"] == [IDS[2], IDS[7]]
    handheld = config_of(read_document(fleet / "handheld.toml", HandheldFile), fleet / "handheld.toml")
    (told,) = {(each.told.survey, each.told.sheet, each.told.box) for each in (*configs.values(), handheld)}
    assert told[0] == load_scenario(fleet / "scenario.toml").designation


def test_the_waypoints_begin_with_the_receivers(tmp_path):
    provision(tmp_path, "--start", "2027-07-03T06:00+02:00")
    points = list(ElementTree.parse(tmp_path / "fleet" / "planting.gpx").getroot())
    assert [point[0].text for point in points[:2]] == [IDS[2], IDS[7]] and len(points) == len(IDS)
    to_metres = pyproj.Transformer.from_crs(4326, 32632, always_xy=True).transform
    assert to_metres(float(points[0].get("lon")), float(points[0].get("lat"))) == pytest.approx(
        (425_100, 5150e3), abs=0.01
    )


@pytest.mark.parametrize(
    ("options", "z", "cause"),
    [
        (["--start", "2027-07-03"], 0.0, "has no altitudes"),
        ([], 2900.0, "--start"),
        (["--start", "July"], 2900.0, "not a time"),
        (["--start", "2027-07-03", "--radio", "tcp://radio"], 2900.0, "udp://HOST:PORT"),
    ],
)
def test_a_refusal_names_its_cause_and_leaves_no_file(tmp_path, options, z, cause):
    result = provision(tmp_path, *options, z=z, terrain={"altimeter": "fixed"})
    assert result.exit_code == 2 and cause in result.output
    assert not list(tmp_path.rglob("stake.toml"))


def test_live_altimeters_need_no_altitudes_and_no_fleet_is_written_over(tmp_path):
    assert provision(tmp_path, "--start", "2027-07-03", z=0.0).exit_code == 0
    assert read_document(tmp_path / "fleet" / "handheld.toml", HandheldFile).devices.altimeter is None
    assert "is not empty" in provision(tmp_path, "--start", "2027-07-04").output


def test_each_fleet_has_a_secret_and_a_name_of_its_own(tmp_path):
    drawn = []
    for out in tmp_path / "a", tmp_path / "b":
        stakes = [{"x": 425e3 + 50 * n, "y": 5150e3, "z": 2900.0, "gps": 1} for n in range(3)]
        plan = support.write(tmp_path, stakes, {}, crs="EPSG:32632", start="2027-07-03")
        assert CliRunner().invoke(main, ["provision", str(plan), "--out", str(out)]).exit_code == 0
        configs = [*map(load_config, out.glob("*/stake.toml")), load_config(out / "handheld.toml", model=HandheldFile)]
        ((secret, survey),) = {(each.read_secret(), each.survey) for each in configs}
        assert survey == load_scenario(out / "scenario.toml").survey and not out.stat().st_mode & 0o077
        assert secret not in (out / "scenario.toml").read_bytes()
        drawn += [secret, survey]
    assert len(set(drawn)) == 4


def test_only_its_owner_can_read_a_file_with_the_secret_or_the_offices_key(tmp_path, request):
    request.addfinalizer(partial(os.umask, os.umask(0o022)))
    assert provision(tmp_path, "--start", "2027-07-03").exit_code == 0
    fleet, spare = tmp_path / "fleet", tmp_path / "spare.toml"
    CliRunner().invoke(main, ["stake", str(spare), "--write", "S1", "--scenario", str(fleet / "scenario.toml")])
    keys = load_config(spare).read_secret(), (fleet / "office.key").read_bytes().strip()
    holders = [path for path in tmp_path.rglob("*") if path.is_file() and any(key in path.read_bytes() for key in keys)]
    assert len(holders) == len(IDS) + 3
    assert {path.stat().st_mode & 0o777 for path in holders} == {0o600}


def test_frames_go_unsigned_only_if_that_is_asked_for(tmp_path):
    assert provision(tmp_path, "--start", "2027-07-03", "--no-secret").exit_code == 0
    assert load_config(tmp_path / "fleet" / "S1" / "stake.toml").read_secret() == b""


def test_stakes_on_batteries_can_be_told_how_to_suspend(tmp_path):
    provision(tmp_path, "--start", "2027-07-03", "--suspend", "/bin/doze -s", power={})
    assert load_config(tmp_path / "fleet" / "S1" / "stake.toml").devices.suspend == ["/bin/doze", "-s"]


def test_a_late_stakes_waypoint_is_where_its_altitude_is(tmp_path):
    stakes = [
        {"x": 425e3, "y": 5150e3 + 50 * n, "z": 2900, "vx_m_per_day": 1, "planted_s": n * 30 * 86400} for n in (0, 1)
    ]
    path = support.write(tmp_path, stakes, {}, crs="EPSG:32632", start="2027-07-03", duration_s=40 * 86400)
    assert CliRunner().invoke(main, ["provision", str(path), "--out", str(tmp_path / "fleet")]).exit_code == 0
    with (tmp_path / "fleet" / "manifest.csv").open(encoding="utf-8-sig") as file:
        assert sorted(float(row["x"]) for row in csv.DictReader(file)) == pytest.approx([425_000, 425_030], abs=0.01)


@pytest.mark.parametrize(("more", "code"), [([], 2), (["--private-link"], 0)])
def test_a_radio_beyond_loopback_must_be_on_a_private_link(tmp_path, more, code):
    assert provision(tmp_path, "--start", "2027-07-03", "--radio", "udp://192.0.2.1:7000", *more).exit_code == code


def fleet_of(folder, ids, *options):
    """The first stake has a receiver."""
    stakes = [
        {"id": name, "x": 425e3 + 50 * n, "y": 5150e3, "z": 2900, "gps": int(not n)} for n, name in enumerate(ids)
    ]
    path, out = support.write(folder, stakes, {}, crs="EPSG:32632"), folder / "fleet"
    result = CliRunner().invoke(main, ["provision", str(path), "--out", str(out), "--start", "2027-07-03", *options])
    assert result.exit_code == 0, result.output
    return out


def written_for(fleet, name):
    path = fleet.parent / "spare.toml"
    CliRunner().invoke(main, ["stake", str(path), "--write", name, "--scenario", str(fleet / "scenario.toml")])
    return load_config(path)


def test_a_fat_card_can_hold_every_folder(tmp_path):
    ids = ["plain", "a1", "A1", "N:3", "why?", "a\\b", "end.", "aux", "COM1.x", "Manifest.CSV"]
    fleet = fleet_of(tmp_path, ids)
    names = {load_config(path).told.id: path.parent.name for path in fleet.glob("*/stake.toml")}
    assert len({name.lower() for name in names.values()}) == len(ids)
    assert [each for each in ids if names[each] == each] == ["plain"]
    assert all(name.replace("-", "_").isidentifier() for name in names.values())


def test_a_replacement_finds_its_file_under_the_name_that_an_earlier_release_gave_it(tmp_path):
    fleet = fleet_of(tmp_path, ["a", "N:3", "z"])
    own = next(fleet.glob("N*")).rename(fleet / "N:3") / "stake.toml"
    own.write_text(own.read_text().replace("ttyUSB0", "ttyS7"))
    assert written_for(fleet, "N:3").devices.radio == "/dev/ttyS7"


def test_an_added_receiver_gets_the_fleets_port(tmp_path):
    fleet = fleet_of(tmp_path, ["a", "b"], "--gps", "/dev/gps")
    (fleet / "stakes.csv").write_text("id,x,y,z,gps\na,425000,5150000,2900,1\nnew,425040,5150030,2900,1\n")
    assert written_for(fleet, "new").devices.gps == "/dev/gps"


def test_the_handhelds_link_is_as_private_as_the_stakes(tmp_path):
    path = fleet_of(tmp_path, ["a", "b"], "--radio", "udp://127.0.0.1:22001", "--private-link") / "handheld.toml"
    assert read_document(path, HandheldFile).devices.private_link


def test_no_plan_replaces_a_fleets_scenario(tmp_path):
    with pytest.raises(UserError, match="belongs to a fleet"):
        refuse_to_replace(fleet_of(tmp_path, ["a", "b"]), [], overwrite=True)


def test_a_new_fleet_needs_marks_unless_the_crew_can_take_none(tmp_path):
    start, vague = ("--start", "2027-07-03"), {"mark_sigma_m": 3.0}
    refused = provision(tmp_path, *start, gps=vague)
    assert refused.exit_code == 2 and "--unmarked" in refused.output
    for name, options, gps in ("marked", (), {}), ("unmarked", ("--unmarked",), vague):
        (folder := tmp_path / name).mkdir()
        output = provision(folder, *start, *options, gps=gps).output
        assert load_config(folder / "fleet" / "S1" / "stake.toml").told.needs_mark == (not options)
        assert ("no place until a mark" in output) == (not options)
