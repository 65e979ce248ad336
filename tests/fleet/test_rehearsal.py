"""Real `air`, `stake` and `handheld` commands, on a shared clock."""

import json
import shlex
import shutil
from functools import partial

import numpy as np
import pytest
import shapely
from click.testing import CliRunner

from icestake.cli import main
from icestake.field.handheld_map import read_handheld_map
from icestake.world.scenario import load_scenario
from tests.engines.device.shared_clock import PROGRAM, shared_clock
from tests.world import support

X, Y = 425e3, 5150e3
TEAM = X + 66, Y + 44


def survey(folder, trip=None, **keys):
    jitter = np.random.default_rng(1).uniform(-8, 8, (12, 2)).tolist()
    stakes = [
        {"x": X + n % 4 * 44 + dx, "y": Y + n // 4 * 44 + dy, "z": 2900, "gps": int(n in (0, 3, 5, 8, 11))}
        | {"gateway": int(n == 1 and trip is not None)}
        for n, (dx, dy) in enumerate(jitter)
    ]
    team = {"id": "team", "x": TEAM[0], "y": TEAM[1]} | (trip or {})
    return support.write(folder, stakes, {}, crs="EPSG:32632", duration_s=30_000, handheld=[team], **keys)


@pytest.fixture
def clock():
    with shared_clock() as shared:
        yield shared


@pytest.fixture
def launch(tmp_path, clock):
    def start(log, *arguments):
        with (tmp_path / log).open("ab") as file:
            return clock.launch(*arguments, stdout=file, stderr=file)

    return start


def wait(clock, folder, running, condition):
    """`air` ends with its scenario, and so ends a wait that is in vain."""
    clock.settle()
    while not condition():
        assert all(each.poll() is None for each in running), [log.read_text()[-900:] for log in folder.glob("*.log")]
        clock.wait(0.5)


def test_real_stakes_give_a_real_handheld_its_map_which_goes_blank_while_the_air_is_gone(tmp_path, clock, launch):
    """The team waits for its handheld's word, and is then moved along its route by hand."""
    trip = {"route": [[X + 20, Y + 44]], "leave_s": 30_000}
    path, out = survey(tmp_path, trip, terrain={"altimeter": "live"}), tmp_path / "air"
    running = [launch("air.log", "air", path, "--out", out, "--speedup", 60)]
    await_ = partial(wait, clock, tmp_path, running)

    def clear():
        file = out / "team" / "map.json"
        return read_handheld_map(file).ground().clear if file.exists() else shapely.Polygon()

    await_((out / "air.json").exists)
    running += [launch("stakes.log", "stake", file) for file in sorted(out.glob("*/stake.toml"))]
    running.append(launch("team.log", "handheld", out / "team" / "handheld.toml"))
    await_(lambda: shapely.contains_xy(clear(), *TEAM))
    await_(lambda: ": GO: the way is clear" in (tmp_path / "team.log").read_text())
    assert (out / "team" / "map.html").exists() and ": WAIT" in (tmp_path / "team.log").read_text()

    def office_rules_out_gaps():
        office, ground = tmp_path / "office", out / "ground.json"
        importing = "import", out / "s1" / "uplink", "--scenario", out / "scenario.toml", "--out", office
        said = [
            CliRunner().invoke(main, [*map(str, each)])
            for each in (importing, ("handheld", office, "--ground", ground))
        ]
        return "It rules out a gap" in said[1].output

    await_(office_rules_out_gaps)
    status = launch("status.log", "stake", out / "s6" / "stake.toml", "--status", "--json")
    await_(lambda: status.returncode is not None)
    estimate, (x, y) = json.loads((tmp_path / "status.log").read_text())["estimate"], load_scenario(path).stakes.xy[6]
    assert np.hypot(estimate["x"] - x, estimate["y"] - y) < estimate["reach_m"] < 10
    assert "another `icestake air`" in CliRunner().invoke(main, ["air", str(path), "--out", str(out)]).output

    running.pop(0).kill()
    await_(lambda: clear().is_empty)
    running.append(launch("air.log", "air", path, "--out", out))
    clock.settle()
    (out / "team" / "at.txt").write_text(f"{X + 20},{Y + 30}")
    await_(lambda: np.allclose(read_handheld_map(out / "team" / "map.json").at, (X + 20, Y + 30), 0, 0.01))
    await_(lambda: not clear().is_empty)
    await_(lambda: "reached the end of its route" in (tmp_path / "team.log").read_text())
    said = (tmp_path / "team.log").read_text()
    assert "WARNING: you are on or beside uncertain ground" in said
    assert "office's bars" not in said


def test_a_survey_that_is_too_large_to_rehearse_is_refused_at_once(tmp_path):
    result = CliRunner().invoke(main, ["air", "demo", "--out", str(tmp_path / "air")])
    assert "at most 300 radios" in result.output and not (tmp_path / "air").exists()


def test_a_change_of_settings_and_release_reaches_every_stake_and_one_that_was_away(tmp_path, clock, launch):
    out = tmp_path / "air"
    running = {"air": launch("air.log", "air", survey(tmp_path), "--out", out, "--speedup", 60)}
    await_ = partial(wait, clock, tmp_path, running.values())
    await_((out / "air.json").exists)
    install_release(tmp_path / "releases" / "9.9")
    names = [file.parent.name for file in sorted(out.glob("*/stake.toml"))]

    def boot(name):
        running[name] = launch(f"{name}.log", "stake", out / name / "stake.toml", "--json")

    def reports(name):
        lines = (tmp_path / f"{name}.log").read_text().split("\n")[:-1]
        return [json.loads(line) for line in lines if line.startswith("{")]

    def are_usable(names, release=None):
        newest = [each for name in names for each in reports(name)[-1:] if release in (None, each["release"])]
        return sum(each["estimate"]["reach_m"] <= 5 for each in newest) == len(names)

    for name in names:
        file = out / name / "stake.toml"
        file.write_text(file.read_text().replace("[devices]", '[devices]\nreleases = "../../releases"'))
        boot(name)
    await_(lambda: are_usable(names))
    running.pop("s6").kill()
    change = ["settings", str(out), "terrain.max_speed_m_per_day=6", "--release", "9.9", "--at", "+15m"]
    assert CliRunner().invoke(main, change).exit_code == 0
    shutil.copy(out / "settings-0001.notice", out / "s0" / "data")
    await_(lambda: are_usable(set(names) - {"s6"}, "9.9"))
    first = (next(each for each in reports(name) if each["release"] == "9.9") for name in set(names) - {"s6"})
    assert all(each["estimate"]["reach_m"] > 5 for each in first)  # a new life knows of no doubt about the old place
    boot("s6")
    await_(lambda: are_usable(names, "9.9") and not any(reports(name)[-1]["settings"]["differing"] for name in names))
    assert all(reports(name)[-1]["settings"]["changes"] == {"terrain.max_speed_m_per_day": 6} for name in names)


def install_release(folder):
    """This code, under that version."""
    (info := folder / "icestake-9.9.dist-info").mkdir(parents=True)
    (info / "METADATA").write_text("Metadata-Version: 2.1\nName: icestake\nVersion: 9.9\n")
    (program := folder / "bin" / "icestake").parent.mkdir()
    program.write_text(f'#!/bin/sh\nPYTHONPATH="{folder}" exec {shlex.join(PROGRAM)} "$@"\n')
    program.chmod(0o755)
