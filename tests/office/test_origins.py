"""An office knows where its rows are from and when, and keeps its recorded hazards through any mishap."""

import json
import os
import random
import shutil
import time
from contextlib import suppress

import pytest
import shapely

from icestake import UserError, open_run
from icestake.engines.sim import run_sim
from icestake.field.handheld_map import read_handheld_map
from icestake.field.zones.hazard_files import read_hazards, withdraw_hazard
from icestake.stake.ports import DAY_S
from icestake.world.scenario import load_scenario
from icestake.world.tables import stakes_csv
from tests.office.desk import START
from tests.office.surveys import SPACING_M, X, Y, gap, grid, icestake, rows_of
from tests.office.test_spoilt_maps import with_history

END_S = 7200
MOULIN = shapely.Point(X + 1.5 * SPACING_M, Y + SPACING_M)


@pytest.fixture(scope="module")
def season(tmp_path_factory):
    """`spool` is what real stakes would have sent, and `forecast` a simulation of their scenario."""
    root = tmp_path_factory.mktemp("season")
    (fleet := root / "fleet").mkdir()
    path = grid(fleet, 4, 3, (0, 3, 5, 8, 11), [4], survey="ours", start=START, round_s=120, duration_s=END_S)
    run_sim(load_scenario(path), root / "forecast", 1, make_stake=with_history(root / "spool"))
    return root, path.name


class Desk:
    def __init__(self, season, folder, monkeypatch):
        self.spool, self.forecast, self.root = season[0] / "spool", season[0] / "forecast" / "office", folder
        self.scenario = shutil.copytree(season[0] / "fleet", folder / "fleet") / season[1]
        self.office, self.now_s = folder / "office", START.timestamp() + END_S
        monkeypatch.setattr(time, "time", lambda: self.now_s)

    def take(self, *words, out="office"):
        return icestake("import", *words, "--scenario", self.scenario, "--out", self.root / out)

    def record(self, point=MOULIN):
        return open_run(self.office).record_hazard(point, "Moulin", "now")

    def shows(self, out="office"):
        """The moulin's ground: "clear" or "closed", or else why the map is refused."""
        try:
            return "clear" if open_run(self.root / out).at().ground.clear.intersects(MOULIN) else "closed"
        except UserError as error:
            return str(error)


@pytest.fixture
def desk(season, tmp_path, monkeypatch):
    return Desk(season, tmp_path, monkeypatch)


@pytest.fixture(params=[["--take-over"], []], ids=["the fleet's office", "any other"])
def flags(request):
    return request.param


def test_a_copy_without_its_hazards_is_refused_until_it_is_whole(desk):
    desk.take(desk.spool, "--take-over")
    laptop = shutil.copytree(desk.office, desk.root / "laptop")
    assert desk.shows("laptop") == "clear"
    name = desk.record()
    shutil.copytree(desk.office, laptop, dirs_exist_ok=True, ignore=shutil.ignore_patterns("hazards", "register"))
    assert f"--withdraw {name}" in desk.shows("laptop")
    shutil.copytree(desk.office, laptop, dirs_exist_ok=True)
    assert desk.shows("laptop") == "closed"


@pytest.mark.parametrize("out", ["office", "mended"])
def test_an_office_that_is_lost_whole_is_rebuilt_with_its_hazards_and_withdrawals(desk, out):
    desk.take(desk.spool, "--take-over")
    name, other = desk.record(), desk.record(shapely.Point(X, Y))
    withdraw_hazard([desk.office], other)
    shutil.rmtree(desk.office)
    assert desk.take(desk.spool, out=out).exit_code == 0 and desk.shows(out) == "closed"
    assert [each.name for each in read_hazards([desk.root / out]).standing] == [name]


def test_a_restored_office_has_its_later_hazards_and_a_copy_withdraws_none_of_them(desk):
    desk.take(desk.spool, "--take-over")
    backup = shutil.copytree(desk.office, desk.root / "backup")
    name = desk.record()
    withdraw_hazard([shutil.copytree(desk.office, desk.root / "trial")], name)
    shutil.rmtree(desk.office)
    backup.rename(desk.office)
    assert desk.shows() == "closed"


def test_the_hazards_of_an_office_of_0_11_0_go_to_the_folder_that_takes_over(desk):
    desk.take(desk.spool, "--take-over")
    (desk.office / "store.txt").unlink()
    desk.record()
    assert desk.take(desk.spool, "--take-over", out="mended").exit_code == 0 and desk.shows("mended") == "closed"


def test_an_import_that_is_killed_at_any_write_opens_no_hazard(desk, monkeypatch):
    desk.take(desk.spool)
    desk.record()
    replace, shown = os.replace, []

    def looking(*paths):
        """What a kill would leave."""
        replace(*paths)
        if (new := desk.root / "new") in paths[1].parents:
            shutil.copytree(new, desk.root / f"killed{len(shown)}")
            shown.append(f"killed{len(shown)}")

    with monkeypatch.context() as patch:
        patch.setattr(os, "replace", looking)
        assert desk.take(desk.office, out="new").exit_code == 0
    assert "clear" not in map(desk.shows, shown) and desk.shows(shown[-1]) == "closed"
    maps = [desk.root / each for each in shown if (desk.root / each / "estimates").exists()]
    assert all(json.loads((each / "run.json").read_text())["is_real"] for each in maps)


def test_no_mishap_to_a_file_opens_a_hazard_nor_does_the_remedy(desk, flags):
    desk.take(desk.spool, *flags)
    older = shutil.copytree(desk.office, desk.root / "older")
    desk.record()
    sound, dice = shutil.copytree(desk.office, desk.root / "sound"), random.Random(1)
    files = sorted(each.relative_to(sound) for each in sound.rglob("[!.]*") if each.is_file())
    for number, file in enumerate(files):
        harm, path = dice.choice(["lose", "cut", "put back"]), desk.office / file
        if harm == "cut":
            path.write_bytes(path.read_bytes()[: dice.randrange(path.stat().st_size + 1) // 2])
        else:
            path.unlink()
            with suppress(FileNotFoundError):
                shutil.copy(older / file, path) if harm == "put back" else None
        assert desk.shows() != "clear", (harm, file)
        desk.take(desk.office, desk.spool, out=f"new{number}")
        assert desk.shows(f"new{number}") == "closed", (harm, file)
        shutil.rmtree(desk.office)
        shutil.copytree(sound, desk.office)


def test_the_advice_to_rebuild_names_the_folder_that_has_the_hazards(desk):
    desk.take(desk.spool)
    next(desk.office.glob("estimates/*.parquet")).unlink()
    assert "import this folder and every source into a new one" in desk.shows()


@pytest.mark.parametrize("is_of_0_11_0", [False, True])
def test_a_simulated_office_never_joins_a_real_one(desk, is_of_0_11_0):
    forecast = shutil.copytree(desk.forecast, desk.root / "forecast")
    if is_of_0_11_0:
        about = json.loads((forecast / "run.json").read_text())
        (forecast / "run.json").write_text(json.dumps({k: v for k, v in about.items() if k != "is_simulated"}))
    desk.take(planted := desk.spool / "s0")
    rows = rows_of(desk.office, "estimates")
    for sources, out in ((forecast,), "office"), ((forecast, planted), "new"):
        said = desk.take(*sources, out=out)
        assert said.exit_code == 1 and "is simulated" in said.output and rows_of(desk.root / out, "estimates") == rows
    assert desk.take(forecast, out="trial").exit_code == 0
    assert "holds a simulated survey" in desk.take(planted, out="trial").output


def test_a_simulated_list_joins_no_real_office_unless_the_user_vouches_for_it(desk):
    icestake("readings", desk.forecast.parent, "--out", listed := desk.root / "forecast.csv")
    desk.take(desk.spool / "s0")
    said = desk.take(listed)
    assert said.exit_code == 1 and "is simulated" in said.output and not rows_of(desk.office, "collected")
    assert desk.take(listed, "--of-this-survey", listed).exit_code == 0 and rows_of(desk.office, "collected")


@pytest.mark.parametrize("slow_s", [3600, 27 * 365 * DAY_S])
def test_every_tool_refuses_a_clock_that_is_behind_the_office(desk, slow_s):
    desk.take(desk.spool)
    desk.now_s -= slow_s
    assert "set the clock" in desk.shows() and "set the clock" in desk.take(desk.office, out="new").output
    for command, *more in ["status"], ["handheld", "--ground", desk.root / "ground.json"]:
        said = icestake(command, desk.office, *more)
        assert said.exit_code == 2 and "set the clock" in said.output
    desk.now_s += slow_s - 300
    assert desk.shows() == "clear"


def test_the_handhelds_file_is_one_that_their_first_releases_take_after_a_stake_was_added(desk):
    box, table = load_scenario(desk.scenario).box, desk.scenario.with_name("stakes.csv")
    header, *_, last = (line.split(",") for line in table.read_text().splitlines())
    row = dict(zip(header, last, strict=True)) | {"id": "far", "x": str(X + 1500), "group": "lone"}
    table.write_text(table.read_text() + "\n" + ",".join(row.values()))
    assert desk.take(desk.spool).exit_code == 0 and load_scenario(desk.scenario).box != box
    name, gone = desk.record(), desk.record(shapely.Point(X, Y))
    withdraw_hazard([desk.office], gone)
    icestake("handheld", desk.office, "--ground", path := desk.root / "ground.json")
    file, read = json.loads(path.read_text()), read_handheld_map(path)
    assert tuple(file["box"]) == box and file["version"] == 1
    assert {each["kind"] for each in file["hazards"]} <= {"crevasse", "vanished", "avoid", "off_ice", "steep"}
    assert (read.recorded, read.withdrawn, read.is_simulated) == ({name}, [gone], False)
    assert read.ground().of_kind("hazard")[0].area.contains(MOULIN)


def test_an_office_with_rounds_of_an_hour_bars_a_gap(tmp_path):
    keys = {"round_s": 3600, "duration_s": 2 * DAY_S, "fault": [gap(30 * 3600, 1)]}
    path = grid(tmp_path, 4, 3, (0, 3, 4, 7, 8, 11), [5], terrain={"max_speed_m_per_day": 0.5}, **keys)
    run_sim(load_scenario(path), tmp_path / "run", 1)
    office = open_run(tmp_path / "run" / "office")
    assert all(office.at(f"{hour}h").ground.gaping.contains(MOULIN) for hour in (44, 48))


def test_a_simulated_list_takes_over_no_fleet_and_joins_no_crews_list_of_the_same_import(desk):
    icestake("readings", desk.forecast.parent, "--out", listed := desk.root / "forecast.csv")
    desk.take(desk.spool, "--take-over")
    assert desk.take(listed, "--take-over", out="practice").exit_code == 0
    assert "--take-over" not in desk.take(desk.spool).output
    crews = shutil.copy(listed, desk.root / "crews.csv")
    said = desk.take(listed, crews, "--of-this-survey", crews, out="new")
    assert said.exit_code == 1 and "forecast.csv is simulated" in said.output
    assert "holds a simulated survey" not in desk.take(desk.spool, out="new").output


def test_a_simulated_office_that_takes_over_touches_neither_the_fleets_office_nor_its_hazards(desk):
    desk.take(desk.spool, "--take-over")
    name = desk.record()
    assert desk.take(desk.forecast, "--take-over", out="practice").exit_code == 0
    withdraw_hazard([practice := desk.root / "practice"], name)
    open_run(practice).record_hazard(shapely.Point(X, Y), "Made up", "now")
    assert "--take-over" not in desk.take(desk.spool).output
    assert [each.name for each in read_hazards([desk.office]).standing] == [name]


def test_an_office_that_has_only_a_crews_readings_takes_no_simulated_ones(desk):
    icestake("readings", desk.forecast.parent, "--out", listed := desk.root / "forecast.csv")
    assert desk.take(listed, "--of-this-survey", listed).exit_code == 0 and (rows := rows_of(desk.office, "collected"))
    for source in listed, desk.forecast:
        assert "is simulated" in desk.take(source).output and rows_of(desk.office, "collected") == rows
    assert desk.take(desk.spool).exit_code == 0


def test_an_idle_offices_file_still_bars_a_stake_that_was_never_heard(desk):
    table = desk.scenario.with_name("stakes.csv")
    table.write_bytes(stakes_csv(load_scenario(desk.scenario).stakes.with_fixed_numbers()))
    table.write_text(table.read_text() + f"mute,{X + 1.5 * SPACING_M},{Y + 0.5 * SPACING_M},0,2900\n")
    assert desk.take(desk.spool).exit_code == 0
    for idle_s in 0, 3 * 3600:
        desk.now_s += idle_s
        icestake("handheld", desk.office, "--ground", path := desk.root / "ground.json")
        assert "never heard" in [each.name for each in read_handheld_map(path).hazards]


def test_no_stakes_file_is_written_by_changing_an_offices_copy_of_the_scenario(desk):
    desk.take(desk.spool)
    said = icestake(
        "stake", desk.root / "s1.toml", "--write", "s1", "--scenario", desk.office / "scenario" / "scenario.toml"
    )
    assert said.exit_code == 2 and "name the scenario that" in said.output and desk.shows() == "clear"
