"""What the other stakes hold as the tie point of a GPS stake that few links hold, or that has only just come back."""

from icestake.stake.gnss.beacons import TIE_POINT, TIED, beacon_tag
from icestake.stake.ports import address
from tests.stake.net import Net, grid

GPS, FAR = "0,0", "2,2"


def tie_point_held_by(net: Net, name: str) -> tuple[complex, float]:
    beacons = net.stakes[name].anchors.beacons
    slot = beacons.held[beacon_tag(address(GPS))].slot
    return beacons.clouds[slot, TIE_POINT, 0], beacons.table[slot, TIED]


def test_a_gps_stake_on_one_link_still_counts():
    net = Net(grid())
    net.only[GPS] = {"1,1"}
    place, loose_m2 = tie_point_held_by(net.run(60), FAR)
    assert abs(place - net.places[GPS]) < 2.5 and loose_m2 < 3.0
    assert all(net.covered(name) for name in net.places)
    assert all(net.is_open(name) for name in net.places)


def test_a_gps_stake_that_meets_its_peers_one_by_one_leaves_its_old_tie_point_until_it_has_them():
    net = Net(grid()).run(40)
    peers = [name for name in net.places if net.linked(GPS, name)]
    net.silenced.add(GPS)
    net.boot(GPS, wiped=True)
    net.run(8)
    before = tie_point_held_by(net, FAR)
    net.silenced.clear()
    for count in range(1, len(peers) + 1):
        net.only[GPS] = set(peers[:count])
        assert tie_point_held_by(net.run(2), FAR) == before
    after = tie_point_held_by(net.run(15), FAR)
    assert after != before and abs(after[0] - before[0]) < 1.0
