"""One stake's suspicion that it was moved does not restart its neighbours, and a crowd gives no cause for one."""

from icestake.stake.integrity.move_notice import NEWS, NEWS_HOPS, WARNING_HOPS, Notice
from icestake.stake.ports import Ellipse, address
from tests.draws import progress
from tests.stake.integrity.test_displacement import moved_alarms, settled
from tests.stake.net import ROUND_S, Net, grid, opened


def lives(net: Net) -> set:
    return {(name, stake.life) for name, stake in net.stakes.items()}


def begin_again_and_warn(net: Net, name: str) -> None:
    monitor = net.stakes[name].life.displacement
    monitor._open_vote(net.rounds * ROUND_S)
    monitor.move = lambda _: monitor._verdict(WARNING_HOPS)


def test_a_mistaken_stake_restarts_none_of_its_neighbours():
    net = settled()
    before = lives(net)
    begin_again_and_warn(net, "3,3")
    assert all(all(map(net.run(1).covered, net.places)) for _ in range(45))
    assert {name for name, _ in lives(net) - before} == {"3,3"}
    assert not moved_alarms(net) and net.is_open("3,3") and net.is_open("3,4")


def test_its_peers_claim_no_place_at_first():
    net = settled()
    begin_again_and_warn(net, "3,3")
    assert not any(net.run(3).is_open("3,4") for _ in range(4))


def test_a_mistaken_stake_at_a_storms_rim_restarts_nobody_and_closes_only_the_ground_near_it():
    """There every stake has silent peers, which once seconded any warning."""
    net = Net(grid(9), gps=("0,0", "0,8", "8,0", "8,8")).run(45)
    net.silenced = {name for name in net.places if name.startswith("2,") and name != "2,0"} - {"2,8"}
    before = lives(net.run(15))
    begin_again_and_warn(net, "3,4")
    far = [name for name in net.places if name >= "8"]
    rounds = [(all(map(net.run(1).covered, net.places)), all(map(net.is_open, far))) for _ in range(50)]
    assert all(is_covered for is_covered, _ in rounds), "every stake is covered"
    assert {name for name, _ in lives(net) - before} == {"3,4"}, "no other stake restarts"
    assert not moved_alarms(net), "no stake is named as moved"
    progress("far stakes stay open", all(is_open for _, is_open in rounds))
    progress("near ones reopen", net.is_open("3,4") and net.is_open("4,4"))


def test_a_false_alarm_among_stakes_without_a_place_names_and_restarts_no_other():
    """One stake takes itself to be 137 m away, to within 20 m, while its links are as they always were."""
    net = settled()
    net.gps = set()
    for name in net.places:
        net.boot(name)
    before, alarm = lives(net.run(12)), net.stakes["3,3"].life.displacement.alarm
    wrong = net.places["3,3"] + 137
    lobe, update = Ellipse(wrong.real, wrong.imag, 20.0, 20.0, 0.0), alarm.update
    alarm.update = lambda now_s, estimate, held, fix: update(now_s, estimate._replace(region=(lobe,)), None, None)
    assert all(moved_alarms(net.run(1)) <= {"3,3"} for _ in range(15))
    assert moved_alarms(net) == {"3,3"} and lives(net) == before


def test_peers_that_claim_wrong_places_in_new_lives_restart_no_stake_whose_ranges_hold():
    net, liars = settled(), ("2,3", "3,2", "4,3", "3,4")
    for name in liars:
        net.boot(name)
    neighbours, life = net.stakes["3,3"].neighbours, net.stakes["3,3"].life
    move = life.displacement.move

    def misled(leapt_s):
        for name in liars:
            neighbours.clouds[neighbours.peers[address(name)].slot, 0, 0] = 500 + 500j
        return move(leapt_s)

    life.displacement.move = misled
    assert net.run(30).stakes["3,3"].life is life and not moved_alarms(net)


def test_a_wild_result_among_peers_that_are_too_short_of_bytes_to_speak_is_no_move():
    """They still answer rangings."""
    net, heard = settled(), address("3,4")
    life, ranges_m = net.stakes["3,3"].life, net._range_m
    net.tamper = lambda name, frames: [
        each for each in frames if name != "3,3" or {one.sender for one in opened([each])} == {heard}
    ]
    net.run(9)._range_m = lambda a, b: None if {a, b} == {"3,3", "3,4"} else ranges_m(a, b)
    life.displacement.take(net.rounds * ROUND_S, [(life.neighbours.peers[heard], 270.0)])
    assert net.run(25).stakes["3,3"].life is life


def test_one_broken_link_and_news_of_a_moved_group_close_the_ground_without_a_restart():
    net = settled()
    ranges_m, before = net._range_m, lives(net)
    net._range_m = lambda a, b: ranges_m(a, b) + 30.0 * ({a, b} == {"3,3", "3,4"})
    monitor = net.stakes["3,3"].life.displacement
    monitor._unchecked = True
    net.stakes["3,3"].neighbours.peers[address("3,4")].asked_s = 0.0  # a check skips a link that was just ranged
    assert net.run(8).is_open("3,2") and monitor._broken_m
    net.stakes["3,0"].life.displacement._news.flood.take(Notice(NEWS, NEWS_HOPS))
    assert not any(map(net.run(6).is_open, ("3,3", "3,2"))) and lives(net) == before


def test_news_of_a_moved_group_has_the_roads_to_the_anchors_measured_anew():
    """A road that is too short is from before a move, and the rough region that it gives would miss."""
    net = settled()
    beacons = net.stakes["3,3"].anchors.beacons
    road_m = beacons.nearest_m
    for stake in net.stakes.values():
        for beacon in stake.anchors.beacons.held.values():
            beacon.path //= 2
    assert net.run(12) and beacons.nearest_m < 0.7 * road_m
    net.stakes["3,3"].life.displacement._news.flood.take(Notice(NEWS, NEWS_HOPS))
    assert net.run(30) and beacons.nearest_m > 0.9 * road_m


def test_a_stake_that_lost_its_anchors_beside_a_moved_group_does_not_open_with_the_first_news():
    net, group = settled(), {"0,3", "0,4"}
    for name in group:
        net.places[name] -= 200
    net.run(30).stakes["0,3"].life.displacement._news.flood.take(Notice(NEWS, NEWS_HOPS))
    net.run(3)
    for name in group:
        net.places[name] += 200
    assert not any(net.run(1).is_open("0,4") for _ in range(20))
    assert net.run(25).is_open("0,4")


def test_peers_that_lose_their_seats_in_a_crowd_do_not_vote_as_silent():
    places = grid(6, spacing_m=11.0)
    late = set(sorted(places, key=address)[:14])
    gps = [name for name in ("0,0", "0,5", "5,0", "5,5", "0,3", "5,2") if name not in late]
    net = Net(places, gps=gps)
    net.silenced = late
    net.run(45).silenced = set()
    ousted_voters = 0
    for _ in range(24):
        for stake in net.run(1).stakes.values():
            monitor = stake.life.displacement
            if net.rounds == 46 and stake.neighbours.crowded and (peers := monitor._neighbours.present(stake.now_s)):
                monitor.take(stake.now_s, [(max(peers, key=lambda peer: peer.address), 200.0)])  # a wild result
            if monitor._is_open:
                ousted_voters += sum(map(monitor._is_silent, monitor._acquaintances - monitor._broken_m.keys()))
    assert not ousted_voters


def test_links_whose_trends_were_carried_for_a_week_do_not_break():
    """As when a crowd in a storm takes back the peers that it had in the last one."""
    net = Net(grid(6), gps=("0,0", "0,5", "5,0", "5,5")).run(60)
    net.rounds += 7 * 1440
    net.places = {name: place + 0.03 * place.imag for name, place in net.places.items()}
    for _ in range(15):
        assert not any(stake.life.displacement._broken_m for stake in net.run(1).stakes.values())
