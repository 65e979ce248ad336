"""Surveys that share a channel, a box and their ids. The new one overhears every frame of the old."""

from itertools import product

import numpy as np
import pytest

from icestake.engines.firmware import Stake
from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.stake.hazard_map.frames import is_of_the_map
from icestake.stake.ports import Frame
from icestake.stake.radio import wire
from tests.draws import progress
from tests.world import support

KEYS = {"survey": "new", "start": "2027-07-03", "crs": "EPSG:32632", "duration_s": 1800}


def stakes(seed, east_m):
    jitter = np.random.default_rng(seed).uniform(-8, 8, (16, 2)).tolist()
    return [
        {"x": 500_100 + east_m + n % 4 * 45 + dx, "y": 5_150_100 + n // 4 * 45 + dy, "gps": int(n in (0, 3, 12, 15))}
        for n, (dx, dy) in enumerate(jitter)
    ]


def run(folder, make_stake, places, **keys):
    run_sim(support.make(folder, places, {}, **KEYS | keys), folder / "run", workers=1, make_stake=make_stake)
    return check_runs([folder / "run"], central=False).scores


@pytest.fixture(scope="module")
def alone(tmp_path_factory):
    return run(tmp_path_factory.mktemp("alone"), Stake, stakes(1, 0))


@pytest.mark.parametrize("other", [{"survey": "old"}, {"start": "2026-07-03"}, {"crs": "EPSG:25832"}], ids=str)
def test_a_survey_is_placed_as_if_the_other_were_not_there(tmp_path, alone, other):
    log = tmp_path / "air"

    class Overheard(Stake):
        def listen(self, now_s, *news):
            self.woke_s = now_s
            return super().listen(now_s, *news)

        def speak(self, ranges_m):
            output = super().speak(ranges_m)
            with log.open("a") as file:
                file.writelines(f"{self.woke_s} {payload.hex()}\n" for payload in output.payloads)
            return output

    run(tmp_path / "old", Overheard, stakes(2, 200), **other)
    air = [Frame(float(t_s), bytes.fromhex(digits)) for t_s, digits in map(str.split, log.read_text().splitlines())]

    class Overhearing(Stake):
        def listen(self, now_s, frames, *news):
            foreign = [frame for frame in air if now_s - 60 < frame.t_s <= now_s]
            return super().listen(now_s, sorted([*frames, *foreign]), *news)

    beside = run(tmp_path / "new", Overhearing, stakes(1, 0))
    is_same = np.array_equal(beside.error_m, alone.error_m) and np.array_equal(beside.reach_m, alone.reach_m)
    assert len(air) > 200 and alone.usable[-1].any() and is_same, "the other survey's frames change nothing"
    progress("all are usable", alone.usable[-1].all(), alone.reach_m[-1].max())


def test_no_frame_of_a_stake_begins_like_one_of_the_map():
    framer = wire.Framer(1, 0, 0, 0, 48, 0)
    for framer.has_gps, framer.spacing in product((False, True), range(8)):
        assert not any(map(is_of_the_map, framer.frames(b"") + framer.frames(bytes(100))))
