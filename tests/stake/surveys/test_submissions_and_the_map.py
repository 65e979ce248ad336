"""Clients that keep every link busy must leave a stake the bytes to find its place."""

import random
import uuid
from contextlib import suppress

from icestake.errors import CollectFirstError, LaterError
from icestake.stake.ports import address
from tests.stake.net import ROUND_S, Net, grid


def test_a_restarted_survey_reopens_within_50_rounds_while_clients_submit():
    net, rng, saved = Net(grid(6), gps=("0,0", "0,5", "5,0", "5,5", "2,2", "3,4")).run(60), random.Random(1), 0
    keys = {(a, b): "" for a in net.places for b in net.places if net.linked(a, b)}
    net.tamper = lambda name, frames: [frame for frame in frames if rng.random() > 0.2]
    for name in net.places:
        net.boot(name)
    for _ in range(50):
        for (a, b), key in keys.items():
            key = keys[a, b] = key or str(uuid.UUID(int=rng.getrandbits(128)))
            range_m = round(abs(net.places[a] - net.places[b]), 2)
            with suppress(LaterError, CollectFirstError):
                if net.stakes[a].submit(net.rounds * ROUND_S, key, address(b), range_m):
                    keys[a, b], saved = "", saved + 1
        for stake in net.run(1).stakes.values():
            stake.collected(stake.uncollected()[1])
    assert saved > 100 and sum(map(net.is_open, net.places)) >= 0.9 * len(net.places)
