"""A survey with a gap is stored in each way, and copied as badly as people do. No map opens the gap, and no list
passes for whole without a confirmed reading.
"""

import csv
import os
import random
import shutil
from contextlib import suppress
from types import SimpleNamespace

import pytest
import shapely

from icestake.engines.device.outlets import Outlets
from icestake.engines.firmware import Stake
from icestake.engines.sim import run_sim
from icestake.errors import UserError
from icestake.field.survey import Survey
from icestake.world.scenario import load_scenario
from tests.office.surveys import SPACING_M, X, Y, gap, grid, icestake, rows_of
from tests.office.test_spoilt_sources import spoil

HOUR_S = 3600
GAP_S, GAP = 4 * HOUR_S, shapely.Point(X + 1.5 * SPACING_M, Y + SPACING_M)


@pytest.fixture(scope="module")
def stored(tmp_path_factory):
    """Each kind `early`, before the gap, and `now`, after all disks were wiped; and `theirs`, of another survey."""
    root = tmp_path_factory.mktemp("stored")
    wipe = {"kind": "crash", "start_s": 6 * HOUR_S, "duration_s": 240, "disk": "empty", "select": {"all": True}}
    for moment, hours, survey in ("theirs", 1, "theirs"), ("early", 4, "ours"), ("now", 7.5, "ours"):
        faults = [gap(GAP_S, 1), wipe] * (moment == "now")
        path = grid(
            root, 4, 3, (0, 3, 5, 8, 11), [4], survey=survey, round_s=120, duration_s=hours * HOUR_S, fault=faults
        )
        run_sim(load_scenario(path), root / moment / "run", 1, make_stake=with_history(root / moment / "histories"))
        shutil.copytree(root / moment / "run" / "office", root / moment / "office")
    return root, path


def with_history(folder):
    class Keeping(Stake):
        def __init__(self, config, *more):
            super().__init__(config, *more)
            devices = SimpleNamespace(data=folder / config.id, uplink=None)
            self.outlets = Outlets(SimpleNamespace(told=config, devices=devices, office_key=None))

        def speak(self, ranges_m):
            self.outlets.take(self.now_s, output := super().speak(ranges_m), [])
            return output

    return Keeping


def copies(root, kind, folder):
    for seed in range(int(os.environ.get("SEEDS", 30))):
        copy = folder / str(seed) / "copy"
        yield copy, (seed, spoil(root, kind, copy, random.Random(seed)))
        shutil.rmtree(copy.parent)


def opens_the_gap(folder, after_s=GAP_S + 1800):
    with suppress(UserError):
        now = Survey([folder]).at()
        return now.t_s > after_s and now.ground().clear.contains(GAP)
    return False


def hides_a_loss(folder, confirmed):
    """`confirmed` is a folder, whose readings are due."""
    if icestake("readings", folder, "--out", listed := folder.with_suffix(".csv")).exit_code:
        return False
    found = {row["reading"] for row in csv.DictReader(listed.read_text().splitlines())}
    return not found >= {row["reading"] for row in rows_of(confirmed, "acks")}


@pytest.mark.parametrize("kind", ["office", "run"])
def test_a_spoilt_folder_opens_no_gap_and_hides_no_loss_even_after_an_import(stored, tmp_path, kind):
    (root, scenario), wrong = stored, []
    early, now = (root / moment / "office" for moment in ("early", "now"))
    assert opens_the_gap(root / "early" / kind, 0) and hides_a_loss(root / "early" / kind, now)
    for copy, case in copies(root, kind, tmp_path):
        steps = {"as it is": (None, copy)}
        if kind == "office":
            steps |= {"into a new one": (copy, copy.with_name("new")), "mended by a backup": (early, copy)}
        for step, (source, folder) in steps.items():
            is_named = source and icestake("import", source, "--scenario", scenario, "--out", folder).exit_code
            wrong += [(*case, step, "map")] * bool(opens_the_gap(folder))
            wrong += [(*case, step, "list")] * (
                not is_named and hides_a_loss(folder, early if "over" in case[1] else now)
            )
    assert not wrong


def test_spoilt_histories_open_no_gap(stored, tmp_path):
    (root, scenario), wrong = stored, []
    icestake("import", root / "early" / "histories", "--scenario", scenario, "--out", tmp_path / "early")
    assert opens_the_gap(tmp_path / "early", 0)
    for copy, case in copies(root, "histories", tmp_path):
        icestake("import", copy, "--scenario", scenario, "--out", out := copy.with_name("out"))
        wrong += [case] * bool(opens_the_gap(out))
    assert not wrong
