"""A flood of new bars, as from a storm's rim, must not silence the stakes that carry it."""

import itertools
import random

import pytest

from icestake.stake.hazard_map import tiles
from icestake.stake.hazard_map.frames import FIRST
from icestake.stake.hazard_map.grid import RANGE_CELLS
from icestake.stake.schedule.speaker import HEARTBEAT_ROUNDS
from tests.stake.net import Net, grid

CALM_ROUNDS, FLOOD_ROUNDS, BARS_PER_ROUND = 150, 120, 20


@pytest.fixture(scope="module")
def flooded():
    """Each stake's outputs, while it always owes more urgent tiles than it can pay for. A fifth of frames are lost."""
    net, rng = Net(grid(5)).run(CALM_ROUNDS), random.Random(1)
    net.tamper = lambda _, frames: [each for each in frames if rng.random() > 0.2]
    for _ in range(FLOOD_ROUNDS):
        for stake, _ in itertools.product(net.stakes.values(), range(BARS_PER_ROUND)):
            mapper, offset = stake.life._mapper, complex(rng.uniform(5, 15), rng.uniform(-12, 12))
            mapper._atlas.sheet(mapper._own.edition).bar(
                tiles.LOST, mapper._own.place + RANGE_CELLS * offset, 1.0, is_new=True
            )
            mapper._atlas.sheet(mapper._own.edition).answer(mapper._atlas.sheet(mapper._own.edition).base)
        net.run(1)
    return [outputs[CALM_ROUNDS:] for outputs in net.outputs.values()]


def test_stakes_keep_their_heartbeats(flooded):
    for outputs in flooded:
        spoke = [number for number, each in enumerate(outputs) if any(frame < FIRST for frame in each.payloads)]
        assert max(b - a for a, b in itertools.pairwise([0, *spoke, FLOOD_ROUNDS])) <= HEARTBEAT_ROUNDS + 2


def test_no_stake_is_called_cut(flooded):
    assert not [alarm for outputs in flooded for each in outputs for alarm in each.alarms if alarm.kind == "cut"]


def test_the_bars_still_get_most_of_the_bytes(flooded):
    frames = [frame for outputs in flooded for each in outputs for frame in each.payloads]
    assert sum(len(frame) for frame in frames if frame >= FIRST) > sum(map(len, frames)) / 2
