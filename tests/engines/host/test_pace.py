from collections import Counter
from types import SimpleNamespace

import pytest

from icestake.engines.host.pace import STALE_ROUNDS, Pace
from tests.open_bugs.marks import expect_failure
from tests.stake.ledger.net import ROUND_S, Net

START_AT = 1000.0


def make(start_at=START_AT, round_wall_s=8.0, join_at=990.0, earliest_step=0, launched_at=None):
    """A step a second."""
    counts = Counter()
    share = SimpleNamespace(round_wall_s=round_wall_s, steps=800, start_at=start_at, launched_at=launched_at or join_at)
    pace = Pace(share, counts)
    pace.join(earliest_step)
    pace.start(join_at)
    return pace, counts


def work_until(pace, from_s, to_s):
    for now_s in range(int(from_s), int(to_s) + 1):
        pace.observe(now_s)


def test_no_step_starts_early():
    pace, counts = make()
    work_until(pace, 990, 999)
    assert [pace.take(now_s) for now_s in (999.9, 1000.0, 1000.9, 1001.1)] == [None, (0, False), None, (1, False)]
    assert not +counts


def test_a_host_rejoins_at_a_step_that_has_not_begun_by_its_clock_or_its_record():
    assert make(join_at=1020.5)[0].next_step == 21
    assert make(join_at=1020.5, earliest_step=30)[0].next_step == 30
    assert make(join_at=5000.0)[0].is_over


def test_a_busy_host_catches_up_and_an_overloaded_one_skips_whole_rounds():
    pace, counts = make()
    work_until(pace, 990, 1012)
    assert [pace.take(1012.0) for _ in range(14)] == [*((step, False) for step in range(13)), None]
    assert counts == {"late_rounds": 2}
    work_until(pace, 1012, 1033)
    assert [pace.take(1033.0), pace.take(1033.0)] == [None, (21, False)]
    assert counts["skipped_rounds"] == 1


def test_a_thawed_host_resumes_in_the_present_as_from_a_pause():
    pace, _ = make(join_at=1000.0)
    assert [pace.take(1000.0 + step) for step in range(9)] == [(step, False) for step in range(9)]
    assert [pace.take(now_s) for now_s in (1018.5, 1018.9, 1019.0, 1020.0)] == [None, None, (19, True), (20, False)]


def test_stakes_that_were_slow_to_boot_publish_once_before_the_host_skips_ahead():
    for launched_at, first in ((999.0, 0), (1001.0, 1)):
        pace, _ = make(join_at=1050.0, launched_at=launched_at)
        assert [pace.take(1150.0) for _ in range(10)] == [*((first + n, False) for n in range(8)), None, (150, True)]


def run_at(pace, from_s, step_s, steps):
    """The steps that a host takes if each costs it `step_s`."""
    taken, now_s = [], from_s
    while len(taken) < steps:
        if due := pace.take(now_s):
            taken.append(due[0])
        now_s += step_s if due else 0.01
    return taken, now_s


def test_a_restarted_host_makes_up_the_rounds_that_it_spent_loading():
    pace, counts = make(join_at=1150.0, launched_at=1100.0)
    taken, now_s = run_at(pace, 1150.0, 0.5, 200)
    assert taken == list(range(100, 300))
    assert now_s < 1301
    assert not counts["skipped_rounds"]


def test_a_restarted_host_that_does_not_gain_skips_until_it_is_as_prompt_as_any():
    pace, counts = make(join_at=1150.0, launched_at=1100.0)
    taken, now_s = run_at(pace, 1150.0, 1.0, 300)
    assert now_s - START_AT - taken[-1] <= 2 * 8 + 2
    assert counts["skipped_rounds"]


def test_a_run_on_one_machine_never_skips():
    for round_wall_s in (0.0, 8.0):
        pace, _ = make(start_at=None, round_wall_s=round_wall_s)
        assert [pace.take(9000.0) for _ in range(801)] == [*((step, False) for step in range(800)), None]


def test_a_host_frozen_in_its_first_round_finishes_it_and_then_skips():
    pace, _ = make(join_at=1000.0)
    assert [pace.take(1000.0 + step) for step in range(3)] == [(step, False) for step in range(3)]
    assert [pace.take(1020.0) for _ in range(7)] == [*((step, False) for step in range(3, 8)), None, (20, True)]


def test_a_host_that_stalls_again_as_it_thaws_wakes_every_slot_before_it_skips():
    pace, _ = make(join_at=1000.0)
    assert [pace.take(1000.0 + step) for step in range(9)][-1] == (8, False)
    assert [pace.take(1023.0), pace.take(1023.0)] == [None, (23, True)]
    assert [pace.take(1043.0) for _ in range(9)] == [*((step, False) for step in range(24, 31)), None, (43, True)]


def test_a_slightly_overloaded_host_stays_near_enough_for_its_frames_to_count():
    pace, _ = make(round_wall_s=0.5, join_at=START_AT)
    taken, now_s = run_at(pace, START_AT, 1.1 * 0.5 / 8, 600)
    assert (now_s - START_AT) / 0.5 - (taken[-1] + 1) / 8 < STALE_ROUNDS


def lags_of(round_wall_s, load):
    """In rounds, for each step that a host runs if its steps take `load` times as long as they should."""
    pace, _ = make(round_wall_s=round_wall_s, join_at=START_AT)
    now_s, lags = START_AT, {}
    while not pace.is_over:
        if due := pace.take(now_s):
            lags[due[0]] = (now_s - START_AT) / round_wall_s - due[0] / 8
        now_s += load * round_wall_s / 8 if due else 0.001
    return lags


@pytest.mark.parametrize("round_wall_s", [0.1, 0.25, 0.5, 1.0])
@pytest.mark.parametrize("load", [1.05, 1.1, 1.5, 3.0])
def test_a_lasting_overload_ends_within_the_stale_limit(round_wall_s, load):
    lags = list(lags_of(round_wall_s, load).values())
    assert max(lags[len(lags) // 2 :]) < STALE_ROUNDS


class Border(Net):
    """The first stake's host runs each round so many rounds late, or skips it. The other's drops stale frames."""

    def __init__(self, lags):
        super().__init__([(0, 1)], loss=0)
        self._lags = lags

    def _wake(self, node, t_s, exchanges):
        if node is not self.nodes[0] or 8 * self.round in self._lags:
            super()._wake(node, t_s, exchanges)

    def _broadcast(self, sender, t_s, section):
        lag = self._lags[8 * self.round] if sender is self.nodes[0] else 0.0
        if lag < STALE_ROUNDS:
            super()._broadcast(sender, t_s + lag * ROUND_S, section)


@pytest.mark.parametrize("load", [1.1, 1.5])
def test_an_overloaded_hosts_readings_are_acknowledged_by_the_next_host_within_30_rounds(load):
    net = Border(lags_of(0.25, load))
    slow, prompt = net.nodes
    for number in range(10):
        net.run(7)
        slow.ledger.measured(prompt.address, net.t_s, 40.0 + number)
    net.run(30)
    waits = [(t_s - reading.t_s) / ROUND_S for t_s, _, reading in net.acks]
    assert len(waits) == 10 and max(waits) <= 30


def test_clients_are_told_how_long_an_overloaded_hosts_rounds_really_take():
    pace, _ = make()
    now_s = START_AT
    assert pace.round_wall_s == 8
    for _ in range(60):
        work_until(pace, now_s, now_s + 3 * bool(pace.take(now_s) or pace.take(now_s) or pace.take(now_s)))
        now_s += 3
    assert pace.round_wall_s == 24


def test_a_host_at_five_times_the_speed_up_that_its_cores_hold_does_not_go_on_with_closed_ground(request):
    """Ground closes if two rounds in three are skipped."""
    (pace, counts), now_s = make(), START_AT
    while not pace.is_over:
        now_s += 5.0 if pace.take(now_s) else 0.1
    expect_failure(request, "no host refuses such a speed-up, and all must keep one clock")
    assert counts["skipped_rounds"] < 67
