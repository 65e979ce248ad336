"""Twelve commands on pseudo-terminals, and on a shared clock."""

import csv
import json
from contextlib import closing
from datetime import timedelta

import numpy as np
import pytest

from icestake.engines.device.config import load_config
from icestake.stake.ports import DAY_S, address
from icestake.storage.sqlite import read_disk
from tests.engines.device.bench import Bench
from tests.engines.device.shared_clock import START
from tests.office.surveys import icestake
from tests.world import support

UNPLUGGED, KILLED, VISITED = 0, 5, 6
PATIENCE_ROUNDS = 120
SPEEDUP = 60


def survey(folder, age_s):
    """In north Greenland, where a metre of the polar grid is 2% off a metre of ice."""
    jitter = np.random.default_rng(3).uniform(-8, 8, (12, 3))
    stakes = [
        {"x": 300e3 + n % 4 * 45 + dx, "y": -1100e3 + n // 4 * 45 + dy, "z": 800 + dz, "vx_m_per_day": 1.0}
        | {"gps": int(n in (0, 3, 8, 11))}
        for n, (dx, dy, dz) in enumerate(jitter.tolist())
    ]
    start = START - timedelta(seconds=age_s / SPEEDUP)
    keys = {"survey": "dozen", "crs": "EPSG:3413", "start": start, "terrain": {"altimeter": "fixed"}}
    return support.make(folder, stakes, {}, duration_s=2 * DAY_S, **keys)


def is_usable(computer):
    return bool(computer.reports) and computer.reports[-1]["estimate"]["reach_m"] <= 5


def miss(bench, row, report):
    """The error in metres, and whether the truth is in the region."""
    ((x, y),) = bench.scenario.ice.positions(np.array([report["t_s"]]), np.array([row]))
    now = report["estimate"]
    offsets = [(complex(x - each["x"], y - each["y"]) * np.exp(-1j * each["theta"]), each) for each in now["region"]]
    is_inside = any(np.hypot(at.real / each["a"], at.imag / each["b"]) <= 1 for at, each in offsets)
    return np.hypot(x - now["x"], y - now["y"]), is_inside


def visit(bench, computer, *arguments):
    return bench.visit("stake", computer.config, *arguments)


def play(bench, stick):
    computers, seen = bench.computers, {}
    bench.run_rounds(10)
    bench.run_rounds(PATIENCE_ROUNDS, until=lambda: all(map(is_usable, computers)))
    for cable in computers[UNPLUGGED].cables:
        cable.unplug()
    computers[KILLED].kill()
    seen["second copy"] = visit(bench, computers[VISITED])
    seen["killed"] = visit(bench, computers[KILLED], "--status")
    bench.run_rounds(12)
    seen["unplugged"] = visit(bench, computers[UNPLUGGED], "--status", "--json")
    for cable in computers[UNPLUGGED].cables:
        cable.plug()
    computers[KILLED].boot()
    seen["back_s"] = bench.clock.now_s()
    seen["acks before the visit"] = [ack for report in computers[VISITED].reports for ack in report["acks"]]
    seen["collections"] = [visit(bench, computers[VISITED], "--collect", stick) for _ in range(2)]
    bench.run_rounds(35)
    bench.run_rounds(PATIENCE_ROUNDS, until=lambda: all(map(is_usable, computers)))
    seen["last"] = [each.reports[-1] for each in computers]
    seen["status"] = visit(bench, computers[VISITED], "--status")
    computers[VISITED].process.terminate()
    seen["exit"] = computers[VISITED].process.wait()
    return seen


@pytest.mark.parametrize("age_s", [900, DAY_S], ids=["in the first hour", "a day in"])
def test_a_dozen_stakes_survive_an_unplugging_and_a_kill(tmp_path, age_s):
    (stick := tmp_path / "stick").mkdir()
    with closing(Bench(tmp_path, survey(tmp_path / "survey", age_s), SPEEDUP)) as bench:
        seen = play(bench, stick)
    check_estimates(bench, seen)
    check_budget(bench, seen)
    check_readings(bench)
    check_visits(bench, seen, stick)


def check_estimates(bench, seen):
    for row, (computer, last) in enumerate(zip(bench.computers, seen["last"], strict=True)):
        assert last["estimate"]["reach_m"] <= 5 and miss(bench, row, last)[1], computer.id
        assert last["t_s"] - last["estimate"]["age_s"] > seen["back_s"], "it has heard nothing since the faults"
        assert not any(each["estimate"]["reach_m"] <= 5 and miss(bench, row, each)[0] > 10 for each in computer.reports)
        epochs = [each["estimate"]["epoch"] for each in computer.reports]
        assert epochs == sorted(epochs)
        assert "Traceback" not in computer.log


def check_budget(bench, seen):
    for traffic in bench.traffic:
        t_s, sizes = np.array(traffic).T
        assert t_s[-1] > seen["back_s"]
        assert max(sizes[(t_s >= first_s) & (t_s <= first_s + 3600)].sum() for first_s in t_s) <= 9000
    assert not any(each.radio.cut_lines for each in bench.computers)


def check_readings(bench):
    """The stakes were killed at the end, not stopped."""
    held = {address(each.id): {row[:4] for row in read_disk(load_config(each.config).disk)} for each in bench.computers}
    acks = [ack for each in bench.computers for report in each.reports for ack in report["acks"]]
    readings = [(int(ack["a"], 16), int(ack["b"], 16), ack["t_s"], ack["range_m"]) for ack in acks]
    assert {end for reading in readings for end in reading[:2]} == set(held)
    assert [each for each in readings if not (each in held[each[0]] and each in held[each[1]])] == []


def check_visits(bench, seen, stick):
    assert seen["second copy"][1] == 75 and "is already running" in seen["second copy"][0]
    assert seen["killed"][1] == 75 and "no stake is running" in seen["killed"][0]
    assert "working" not in json.loads(seen["unplugged"][0])["devices"].values()
    assert "radio at" in bench.computers[UNPLUGGED].log and "is back" in bench.computers[UNPLUGGED].log
    assert seen["status"][1] == 0 and "position  3000" in seen["status"][0]
    assert seen["exit"] == 0

    assert [code for _, code in seen["collections"]] == [0, 0]
    rows = [row for file in stick.glob("*.csv") for row in csv.DictReader(file.read_text().splitlines())]
    assert len({row["reading"] for row in rows}) == len(rows), "the second collection takes only what is new"
    assert {ack["range_m"] for ack in seen["acks before the visit"]} <= {float(row["range_m"]) for row in rows}

    computer, out = bench.computers[KILLED], stick / "all.txt"
    assert icestake("stake", computer.config, "--readings", out, "--scenario", bench.scenario.name).exit_code == 0
    rows = list(csv.DictReader(out.read_text().splitlines()))
    assert len(rows) == len(read_disk(load_config(computer.config).disk))
    assert {row[end] for row in rows for end in "ab"} <= set(bench.scenario.stakes.ids)
