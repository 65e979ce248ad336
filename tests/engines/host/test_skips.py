"""However a host stalls, `check` finds no gap in its record beyond the rounds that it says it skipped."""

import math
import random
from collections import Counter
from types import SimpleNamespace

import numpy as np
import pytest

from icestake.engines.host.pace import Pace
from icestake.record.check import check_runs
from icestake.record.machines import reports_in
from icestake.record.writer import RecordWriter
from icestake.stake.ports import Sleep
from icestake.world.draws import stake_keys
from icestake.world.schedule import SLOTS, step_start_s
from icestake.world.wakeups import Wakeups
from tests.engines.host.support import answer, eventually, fleet, frozen, line
from tests.record.planted import Planted, disc
from tests.world.support import write

STAKES, ROUNDS, ROUND_S = 40, 40, 60.0
SLEEPS = {  # when a stake that woke at `t_s` asks to wake next
    "in its slot": lambda t_s, rng: None,
    "at an instant of each round": lambda t_s, rng: (t_s // ROUND_S + 1 + rng.random()) * ROUND_S,
    "in the low gear": lambda t_s, rng: rng.choice([None, t_s + rng.randint(1, 5) * ROUND_S]),
}


def stalling_steps(rng, counts):
    """A step is due each second. A few in a row take many."""
    pace = Pace(SimpleNamespace(round_wall_s=SLOTS, steps=ROUNDS * SLOTS, start_at=0.0, launched_at=-1.0), counts)
    pace.join(0)
    pace.start(now_s := 0.0)
    costs_s = [0.1] * rng.randint(0, 40) + [rng.choice([0.1, rng.uniform(1, 30)]) for _ in range(rng.randint(1, 8))]
    while not pace.is_over:
        if not (due := pace.take(now_s)):
            now_s += 0.1
            continue
        yield due
        until_s, is_frozen = now_s + (costs_s.pop(0) if costs_s else 0.1), rng.random() < 0.7
        while (now_s := min(now_s + 1, until_s)) < until_s:
            if not is_frozen:
                pace.observe(now_s)
    counts["skips_s"] = [[step_start_s(step, ROUND_S) for step in span] for span in pace.skips]


def wakes(rng, counts, sleep):
    stakes = np.arange(STAKES)
    wakeups = Wakeups(stake_keys(1, stakes), stakes, np.ones(STAKES), ROUND_S)
    for step, was_away in stalling_steps(rng, counts):
        for stake in range(STAKES * was_away):
            wakeups.rouse(stake, step_start_s(step, ROUND_S))
        for stake, t_s, _ in zip(*(column.tolist() for column in wakeups.take(step)), strict=True):
            wake_s = sleep(t_s, rng)
            yield stake, t_s, wakeups.ask(stake, t_s, t_s, Sleep(wake_s, rouse_s=t_s)) if wake_s else math.nan


def silent_stakes(folder, seed, sleep):
    counts = Counter()
    rows = sorted(wakes(random.Random(seed), counts, sleep), key=lambda row: row[1])
    (run,) = Planted(folder, STAKES, ROUNDS, health=dict(counts)).write(lambda *_: None)
    with RecordWriter(run, "host") as writer:
        for stake, t_s, next_s in rows:
            writer.estimate(t_s, f"s{stake}", disc(stake), next_s)
    return check_runs(run, central=False).promises["honest"].counts.get("silent", 0)


@pytest.mark.parametrize("waking", SLEEPS)
def test_stalls_in_quick_succession_leave_no_gap_that_the_host_does_not_report(tmp_path, waking):
    assert [seed for seed in range(40) if silent_stakes(tmp_path / str(seed), seed, SLEEPS[waking])] == []


def test_a_host_that_is_killed_just_after_a_stall_has_reported_it(tmp_path):
    with fleet(tmp_path, write(tmp_path, line(2), duration_s=864_000), 1, 300) as hosts:
        answer(run := hosts.runs[0], "s0")
        for _ in range(3):
            with frozen(hosts.hosts[0]):
                frozen_s = hosts.now_s()
                eventually(lambda since_s=frozen_s: hosts.now_s() > since_s + 300)
            answer(run, "s0", frozen_s + 300)
            with frozen(hosts.hosts[0]):
                assert any(end_s > frozen_s + 150 for report in reports_in(run) for _, end_s in report["skips_s"])
