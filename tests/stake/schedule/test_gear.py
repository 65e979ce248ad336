"""A settled stake works on its belief only on its beats, and is none the less honest or responsive."""

import itertools

import pytest

from icestake.field.zones.vouched import SILENT_ROUNDS
from icestake.stake.ports import address
from icestake.stake.schedule.beat import BEAT_ROUNDS
from icestake.stake.schedule.speaker import HEARTBEAT_ROUNDS
from tests.stake.net import ROUND_S, Net, grid


@pytest.fixture
def settled():
    return Net(grid(5)).run(150)


def ages_s(net, name, rounds):
    return [output.estimate.age_s for output in net.outputs[name][-rounds:]]


def test_most_estimates_are_carried_forward_and_none_for_long(settled):
    ages = ages_s(settled.run(60), "2,1", 60)
    assert ages.count(0.0) < 30 and max(ages) < 2 * BEAT_ROUNDS * ROUND_S
    assert all(settled.is_open(name) for name in settled.places)


def test_no_settled_stake_is_without_evidence_for_so_long_that_it_counts_as_silent(settled):
    settled.run(200)
    assert max(max(ages_s(settled, name, 200)) for name in settled.places) <= SILENT_ROUNDS * ROUND_S


@pytest.mark.parametrize("wait", range(BEAT_ROUNDS))
def test_frames_held_from_before_a_silence_are_no_news(settled, wait):
    settled.run(wait).silenced.add("2,1")
    ages = ages_s(settled.run(20), "2,1", 19)
    assert all(later > earlier for earlier, later in itertools.pairwise(ages))


def test_a_settled_stake_is_never_quiet_for_longer_than_a_heartbeat(settled):
    for outputs in settled.run(200).outputs.values():
        spoke = [number for number, output in enumerate(outputs) if output.payloads and number >= 150]
        assert max(later - earlier for earlier, later in itertools.pairwise(spoke)) <= HEARTBEAT_ROUNDS


def test_sleeping_neighbours_answer_a_submission_before_their_beat(settled):
    for number in range(5):
        submission = f"tape {number}", address("2,2"), abs(settled.places["2,1"] - settled.places["2,2"])
        settled.stakes["2,1"].submit(settled.rounds * ROUND_S, *submission)
        assert settled.run(3).disks["2,2"].find(submission[0])
        settled.run(8)
