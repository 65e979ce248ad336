"""Crowds whose frames collide, where stakes must keep quiet at times."""

from icestake.stake.ports import address
from icestake.stake.radio.neighbours import Neighbours
from tests.stake.hazard_map.bench import Bench
from tests.stake.net import Net, grid


def test_a_stake_that_can_no_longer_promise_pulses_takes_its_ground_off_the_map(tmp_path, monkeypatch):
    """The one at (4, 2) is in a crowd, and busy from round 95 on."""
    is_crowded = property(lambda self: self.address == address("s22"), lambda *_: None)
    monkeypatch.setattr(Neighbours, "crowded", is_crowded, raising=False)
    keys = {"radio": {"collisions": True}, "is_busy": lambda *at: at[:2] == (4, 2) and at[2] >= 95}
    bench = Bench(tmp_path, 8, 5, 102, {"team": ((1, 2), 0)}, **keys)
    assert (4, 2) in bench.on("team", 94) - bench.on("team", 100)
    assert bench.on("team", 100)


def test_a_stake_that_keeps_quiet_answers_those_who_ask_after_it(monkeypatch):
    net = Net(grid(4)).run(40)
    monkeypatch.setattr(net.stakes["1,1"].life, "_unheard", lambda: True)
    for _ in range(20):
        assert not any(stake.alarms.standing for stake in net.run(5).stakes.values())
