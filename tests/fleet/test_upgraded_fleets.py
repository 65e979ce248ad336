"""Stakes' files are written again, and stakes are added, in a fleet that an earlier release provisioned."""

import csv
import tomllib
from pathlib import Path

import pyarrow as pa
import pytest
import tomli_w

from icestake.engines.device.config import load_config
from icestake.errors import UserError
from icestake.fleet.additions import add_stakes
from icestake.world.scenario import load_scenario
from tests.fleet.test_marks import TIME, run
from tests.world import support

# All that `StakeFile` took in release 0.10.0, which refuses any other key before it can hand over.
KEYS_OF_0_10 = {"id", "altitude_m", "box", "round_s", "survey", "crs", "start", "office_key", "receipt_key", "secret"}
KEYS_OF_0_10 |= {"unsigned", "devices", "radio", "ranging", "gps", "terrain", "power"}
IDS = [f"s{number}" for number in range(9)]
PLACE = "46.4994044", "8.0238821"
NEW_ROW = pa.Table.from_pylist(
    [{"id": "new", "x": 425_110.0, "y": 5_150_020.0, "z": 2900.0, "gps": False, "gateway": False, "planted_s": 0.0}]
)


@pytest.fixture
def fleet(tmp_path):
    stakes = [
        {"id": name, "x": 425_100 + 45 * (n % 3), "y": 5150e3 + 45 * (n // 3), "z": 2900, "gps": int(n in (0, 2, 7))}
        for n, name in enumerate(IDS)
    ]
    plan = support.write(tmp_path, stakes, {}, crs="EPSG:32632", survey="trial")
    assert run("provision", plan, "--start", "2027-07-03", "--out", tmp_path / "fleet").exit_code == 0
    return tmp_path / "fleet"


def make_earlier(fleet, keys=KEYS_OF_0_10):
    for path in fleet.glob("*/stake.toml"):
        path.write_text(tomli_w.dumps({k: v for k, v in tomllib.loads(path.read_text()).items() if k in keys}))
    lines = (fleet / "stakes.csv").read_text().splitlines()
    assert lines[0].endswith(",sweep_number")
    (fleet / "stakes.csv").write_text("".join(line.rpartition(",")[0] + "\n" for line in lines))


def written(fleet, name):
    (path := fleet.parent / f"{name}.toml").unlink(missing_ok=True)
    said = run("stake", path, "--write", name, "--scenario", fleet / "scenario.toml")
    assert said.exit_code == 0, said.output
    return path


def numbers(fleet):
    stakes = load_scenario(fleet / "scenario.toml").stakes
    return dict(zip(stakes.ids, stakes.numbers.tolist(), strict=True))


def add_row(fleet, name, x, line=None):
    lines = (fleet / "stakes.csv").read_text().splitlines()
    lines.insert(line or len(lines), f"{name},{x},5150020,0,2900")
    (fleet / "stakes.csv").write_text("\n".join(lines) + "\n")


@pytest.mark.parametrize("keys", [KEYS_OF_0_10, KEYS_OF_0_10 - {"receipt_key"}], ids=["0.10.0", "0.9.0"])
def test_the_first_install_can_still_read_a_file_that_was_written_again_and_marked(fleet, keys):
    make_earlier(fleet, keys)
    for _ in range(2):  # the second time, from a table that has numbers and a file of this release
        path = written(fleet, "s0")
        for time in "2027-07-03T00:30Z", TIME:
            assert run("mark", path, *PLACE, "--time", time).exit_code == 0
        told = load_config(path).told
        assert told.number == numbers(fleet)["s0"] and told.needs_mark and told.receipt_key and told.mark.t_s == 3600
        assert tomllib.loads(path.read_text()).keys() <= keys
        path.replace(fleet / "s0" / "stake.toml")


def test_the_first_install_can_still_read_its_own_file_once_it_is_marked(fleet):
    make_earlier(fleet)
    assert run("mark", path := fleet / "s0" / "stake.toml", *PLACE, "--time", TIME).exit_code == 0
    assert load_config(path).told.mark and tomllib.loads(path.read_text()).keys() <= KEYS_OF_0_10


def test_files_that_release_0_11_left_unreadable_are_mended_by_writing_them_again(fleet):
    make_earlier(fleet, KEYS_OF_0_10 | {"number"})
    assert all(tomllib.loads(written(fleet, name).read_text()).keys() <= KEYS_OF_0_10 for name in IDS[:2])


def test_a_fleet_of_release_0_11_keeps_files_which_that_release_reads_whole(fleet):
    assert run("mark", path := written(fleet, "s0"), *PLACE, "--time", TIME).exit_code == 0
    assert tomllib.loads(path.read_text()).keys() >= {"number", "needs_mark", "mark"}


def test_a_key_of_a_later_release_is_passed_over_and_a_slip_in_one_of_this_release_is_not(fleet):
    text = (path := fleet / "s1" / "stake.toml").read_text()
    path.write_text("#0.13+ unheard_of = 1\n" + text)
    assert load_config(path).told.id == "s1"
    path.write_text("#0.12+ scarce_raido = true\n" + text)
    with pytest.raises(UserError, match="scarce_radio"):
        load_config(path)


@pytest.mark.parametrize("name", ["added", "s4"])
def test_a_row_that_may_have_come_before_the_numbers_or_after_is_not_guessed_at(fleet, name):
    make_earlier(fleet)
    add_row(fleet, "added", 425_110)
    given = numbers(fleet)
    said = run("stake", fleet.parent / "new.toml", "--write", name, "--scenario", fleet / "scenario.toml")
    assert said.exit_code == 2 and "sweep_number" not in (fleet / "stakes.csv").read_text()
    (sign := Path(said.output.partition("make the empty file ")[2].partition(". If")[0])).parent.mkdir()
    assert (
        run("stake", fleet.parent / "new.toml", "--write", name, "--scenario", fleet / "scenario.toml").exit_code == 2
    )
    sign.touch()
    assert load_config(written(fleet, name)).told.number == given[name] and numbers(fleet) == given


@pytest.mark.parametrize("is_written_since", [True, False], ids=["numbered by this release", "in place by 0.11.0"])
def test_an_added_row_renumbers_no_stake_of_an_upgraded_fleet(fleet, is_written_since):
    make_earlier(fleet, KEYS_OF_0_10 | (set() if is_written_since else {"number"}))
    given = numbers(fleet)
    if is_written_since:
        assert load_config(written(fleet, "s4")).told.number == given["s4"]
    add_row(fleet, "new", 425_110)
    (fleet / "new").mkdir()
    assert load_config(written(fleet, "new")).told.number == len(IDS)
    assert numbers(fleet) == given | {"new": len(IDS)}


def test_a_row_keeps_its_number_when_another_is_added_above_it(fleet):
    add_row(fleet, "second", 425_110)
    given = load_config(written(fleet, "second")).told.number
    add_row(fleet, "first", 425_160, line=1)
    assert load_config(written(fleet, "first")).told.number == given + 1 and numbers(fleet)["second"] == given


def test_storing_numbers_keeps_a_spreadsheets_table_with_its_notes(fleet):
    make_earlier(fleet)
    given, (header, *rows) = numbers(fleet), csv.reader((table := fleet / "stakes.csv").read_text().splitlines())
    rows = [[*(cell.replace(".", ",") for cell in row), "by the hut; =1+1"] for row in rows]
    with table.open("w", newline="", encoding="utf-8-sig") as file:
        csv.writer(file, delimiter=";").writerows([["Stakes"], [], [*header, "Remark"], *rows, [""] * 3])
    before = table.read_bytes().splitlines()
    written(fleet, "s4")
    after = table.read_bytes().splitlines()
    assert all(now.startswith(then) for then, now in zip(before, after, strict=True))
    assert after[2].endswith(b";sweep_number") and numbers(fleet) == given


def test_upkeep_gives_an_added_stake_a_readable_file_and_the_fleets_notice(fleet):
    make_earlier(fleet, KEYS_OF_0_10 | {"number"})
    assert run("settings", fleet, "terrain.max_speed_m_per_day=20").exit_code == 0
    (path,) = add_stakes(fleet, NEW_ROW)
    assert tomllib.loads(path.read_text()).keys() <= KEYS_OF_0_10 and load_config(path).told.number == len(IDS)
    assert [each.read_bytes() for each in path.parent.glob("notices/*")] == [next(fleet.glob("*.notice")).read_bytes()]


def test_upkeep_adds_nothing_if_it_cannot_replace_the_manifest_and_can_be_repeated(fleet):
    (manifest := fleet / "manifest.csv").write_text(manifest.read_text().replace(",", ";"))
    with pytest.raises(UserError, match="no stake was added"):
        add_stakes(fleet, NEW_ROW)
    assert list(numbers(fleet)) == IDS and not (fleet / "new").exists()
    manifest.rename(fleet.parent / manifest.name)
    add_stakes(fleet, NEW_ROW)
    assert all("new" in (fleet / name).read_text() for name in ("stakes.csv", "manifest.csv", "planting.gpx"))
