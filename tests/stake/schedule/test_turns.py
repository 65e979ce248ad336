"""Stakes whose frames collide agree on a time, and keep out of each other's turns."""

import itertools
import math
import random
from collections import Counter

from icestake.engines.sim import run_sim
from icestake.stake.model import model_of
from icestake.stake.ports import DataSheet, RadioSheet
from icestake.stake.schedule import timetable
from icestake.stake.schedule.mesh_time import CYCLE_ROUNDS, MeshTime, Sample, guard_s
from icestake.stake.schedule.turns import turns_of
from icestake.stake.stake import Stake
from icestake.world.builtin import Layout, survey
from icestake.world.scenario import load_scenario
from tests.draws import progress
from tests.stake.net import BOX, ROUND_S
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged

MODEL = model_of(DataSheet(RadioSheet(collisions=True, clock_drift_ppm=20)), BOX, ROUND_S)


class Line:
    """Stakes that each hear three on either side, with timers that drift."""

    def __init__(self, errors_s):
        self.rng, self.t_s = random.Random(len(errors_s)), 0.0
        self.times = [MeshTime(MODEL, number, error_s) for number, error_s in enumerate(errors_s)]
        self._rates = [1 + self.rng.uniform(-20e-6, 20e-6) for _ in errors_s]

    def run(self, times, gap_s, linked=lambda a, b: True):
        for _ in range(times):
            self.t_s += gap_s
            for a, time in enumerate(self.times):
                heard = [b for b in range(len(self.times)) if 0 < abs(a - b) <= 3 and linked(a, b)]
                timer_s = self.t_s * self._rates[a]
                time.hear(timer_s, self.t_s, [self._sample(b, timer_s + self.rng.uniform(-1, 1)) for b in heard])
        return self

    def _sample(self, sender, sent_s):
        time = self.times[sender]
        return Sample(sent_s, time.phase(self.t_s * self._rates[sender]), time.founding, True)

    def gaps_s(self):
        times_s = [self.t_s * rate + time.offset_s for rate, time in zip(self._rates, self.times, strict=True)]
        return [abs(math.remainder(a - b, CYCLE_ROUNDS * ROUND_S)) for a, b in itertools.pairwise(times_s)]


def test_neighbours_agree_on_the_time_within_the_guard_and_still_do_after_a_week():
    line = Line([(-1) ** number * 2.0 for number in range(20)])
    assert max(line.run(12, ROUND_S).gaps_s()) < guard_s(MODEL)
    assert max(line.run(1000, 10 * ROUND_S).gaps_s()) < guard_s(MODEL)


def test_two_meshes_with_times_of_their_own_end_with_one():
    line = Line([0.0] * 10 + [25.0] * 10).run(20, ROUND_S, lambda a, b: a // 10 == b // 10)
    assert max(line.gaps_s()) > 20
    assert max(line.run(40, ROUND_S).gaps_s()) < 2 * guard_s(MODEL)


def test_one_frame_of_another_time_moves_nobody_who_has_company():
    line = Line([0.0] * 4).run(10, ROUND_S)
    time = line.times[0]
    before_s = time.offset_s
    time.hear(line.t_s, line.t_s, [Sample(line.t_s, time.phase(line.t_s + 20), 0, True)])
    assert time.offset_s == before_s


def test_most_stakes_get_a_turn_and_none_is_passed_over_more_than_its_share():
    tags = random.Random(1).sample(range(2**16), 8)
    held = Counter(tag for number in range(500) for tag in turns_of(tags, number, 12).values())
    assert min(held[tag] for tag in tags) > 0.85 * 500


def test_two_stakes_that_do_not_know_of_each_other_meet_only_by_chance():
    meetings = sum(turns_of([4], number, 10).keys() == turns_of([8], number, 10).keys() for number in range(1000))
    assert 60 < meetings < 140


def heard_per_frame(folder):
    counts = Counter()

    class Counting(Stake):
        def listen(self, now_s, frames, *rest):
            counts["heard"] += len(frames)
            return super().listen(now_s, frames, *rest)

        def speak(self, ranges_m):
            output = super().speak(ranges_m)
            counts["sent"] += len(output.payloads)
            return output

    hardware = {"radio": {"collisions": True, "range_m": 120.0}, "ranging": {"range_m": 90.0}}
    scenario = load_scenario(survey(Layout(80, 5, 3), 16, **hardware).write(folder))
    run_sim(scenario, folder / "run", 1, make_stake=Counting)
    return counts["heard"] / counts["sent"]


def test_turns_get_more_of_a_cold_starts_frames_through(tmp_path, monkeypatch):
    in_turns = heard_per_frame(tmp_path / "turns")
    monkeypatch.setattr(timetable, "FEWEST_TURNS", math.inf)
    at_random = heard_per_frame(tmp_path / "at random")
    progress("15% more are heard", in_turns > 1.15 * at_random, in_turns / at_random)


def test_hourly_rounds_with_collisions_leave_no_stake_a_day_without_evidence(tmp_path):
    plot = Plot(8, 6, lambda z: 0.1 + z.imag / 2000, round_s=3600, bound=0.8)
    scenario = plot.scenario(tmp_path, 200, radio={"collisions": True}, ranging={"answer_bytes": 8})
    report = judged(scenario, tmp_path / "run")
    assert report.promises["honest"].holds, report.text()
    assert max(report.run.record.table("estimates")["age_s"].to_pylist()) < 86400
