"""A group that restarts with its disks comes back from its rim inwards."""

from icestake.stake.ports import Frame
from icestake.stake.radio import wire
from tests.stake.net import Net, grid, opened


def test_a_stake_that_has_resumed_spends_its_next_bytes_on_its_belief():
    net = Net(grid(7), gps=("0,0", "0,6", "6,0", "6,6")).run(65)
    group, kinds = [name for name in net.places if min(map(int, name.split(","))) >= 2 and name not in net.gps], []
    for name in group:
        net.boot(name)
    for _ in range(16):
        net.run(1)
        for name in (name for name in group if net.stakes[name].belief.choice.awaited):
            sent = opened([Frame(0.0, payload) for payload in net.outputs[name][-1].payloads])
            kinds.append({kind for message in sent for kind, _ in wire.sections(message.body)} - {wire.LEDGER})
    assert sum(wire.BELIEF in each for each in kinds) > 0.9 * sum(map(bool, kinds)) > len(group)
    assert all(map(net.is_open, group))
