"""Crowds whose frames collide, where stakes must keep quiet at times."""

from tests.stake.net import Net, grid


def test_a_stake_that_keeps_quiet_answers_those_who_ask_after_it(monkeypatch):
    net = Net(grid(4)).run(40)
    monkeypatch.setattr(net.stakes["1,1"].life, "_unheard", lambda: True)
    for _ in range(20):
        assert not any(stake.alarms.standing for stake in net.run(5).stakes.values())
