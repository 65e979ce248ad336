"""Whole stakes over days: few readings, which follow the ice and outlive two waves of lost disks."""

import random
from collections import defaultdict
from dataclasses import replace
from itertools import combinations, pairwise
from statistics import mean, median

import pytest

from icestake.stake.ledger.backlog import FILLING, FULL
from icestake.stake.ports import DAY_S, Reading, TerrainSheet, address
from icestake.stake.radio.neighbours import CHECKED
from tests.stake.net import ROUND_S, SHEET, Net

PLACES = {"a": 0j, "b": 50 + 0j, "c": 20 + 45j}
SCARCE = replace(SHEET, radio=replace(SHEET.radio, budget_bytes_per_hour=2000))  # two links fill it as twelve would
FAST = replace(SCARCE, terrain=TerrainSheet(max_speed_m_per_day=25.0))
DAY_ROUNDS = round(DAY_S / ROUND_S)


class Sheared(Net):
    """`b` slides away from `a`. Every ranging result is noted."""

    def __init__(self, m_per_day=0.0, places=PLACES, **options):
        super().__init__(places, gps=(), **options)
        self.opening_m_per_day, self.results = m_per_day, defaultdict(list)

    def run(self, rounds):
        for _ in range(rounds):
            self.places["b"] += self.opening_m_per_day / DAY_ROUNDS
            super().run(1)
        return self

    def _range_m(self, a, b):
        range_m = super()._range_m(a, b)
        self.results[address(a), address(b)].append((self.rounds * ROUND_S + self._offsets_s[a], range_m))
        return range_m

    def error_m(self, a="a", b="b"):
        """Of the range that `a` uses, apart from the link's bias."""
        bias_m = random.Random(f"{self._seed} {sorted((a, b))}").gauss(0, self.sheet.ranging.link_bias_sigma_m)
        return self.stakes[a].neighbours.peers[address(b)].slant_m - bias_m - abs(self.places[a] - self.places[b])

    def readings(self):
        return sorted({each for disk in self.disks.values() for each in disk}, key=lambda each: each.t_s)


@pytest.fixture(scope="module")
def week():
    return Sheared(0.02, sheet=SCARCE).run(7 * DAY_ROUNDS)


def test_intervals_lengthen_up_to_a_day_as_the_room_for_readings_runs_short():
    counts = []
    for budget in (90_000, 9000, 4000, 2000):
        net = Sheared(sheet=replace(SHEET, radio=replace(SHEET.radio, budget_bytes_per_hour=budget)))
        counts.append(median(each.count for each in net.run(4 * DAY_ROUNDS).readings() if each.t_s > DAY_S))
    assert counts[0] < counts[1] < counts[2] < counts[3] == 24


def test_a_calm_link_has_one_reading_a_day_of_24_results(week):
    late = [each for each in week.readings() if each.t_s > 3 * DAY_S]
    assert 3 * 3 <= len(late) <= 3 * 5 and sorted(each.count for each in late)[len(late) // 3] == 24


def test_a_normal_point_is_the_mean_of_results_from_its_own_interval(week):
    for ends, results in week.results.items():
        readings = [each for each in week.readings() if each[:2] == ends]
        assert all(before.last_s < after.first_s for before, after in pairwise(readings))
        for reading in readings:
            inside = [(t_s, range_m) for t_s, range_m in results if reading.first_s - 1 <= t_s < reading.last_s + 300]
            regular = [each for each in inside if (each[0] - reading.first_s) % 7200 < 300]
            assert reading.last_s - reading.first_s < DAY_S and reading.count <= len(inside)
            if reading.count == 12 == len(regular):
                assert reading.range_m == pytest.approx(sum(range_m for _, range_m in regular) / 12, abs=0.0051)
                assert reading.t_s == pytest.approx(sum(t_s for t_s, _ in regular) / 12, abs=300)


def test_between_readings_both_ends_keep_checking_the_link(week):
    now_s = week.rounds * ROUND_S
    for stake in week.stakes.values():
        assert all(
            now_s - stake.neighbours.table[peer.slot, CHECKED] < 3600 for peer in stake.neighbours.peers.values()
        )


@pytest.mark.parametrize("m_per_day", [0.5, 3.0])
def test_steady_shear_is_followed_without_lag_or_many_readings(m_per_day):
    net, errors_m = Sheared(m_per_day, sheet=FAST).run(DAY_ROUNDS // 2), []
    for _ in range(48):
        errors_m.append(net.run(60).error_m())
        assert errors_m[-1] == pytest.approx(net.error_m("b", "a"), abs=0.3)
    assert abs(sum(errors_m) / len(errors_m)) < 0.12 and max(map(abs, errors_m)) < 0.5
    assert sum({each.a, each.b} == {address("a"), address("b")} for each in net.readings()) <= 15


def test_after_a_storm_the_links_show_a_stretch_that_is_within_the_noise_of_each():
    places = {name: 40 * complex(*divmod(at, 5)) for at, name in enumerate("abcdefghijklmnopqrstuvwxy")}
    net = Sheared(places=places, sheet=replace(SHEET, terrain=FAST.terrain)).run(120)
    net.silenced = set(places)
    net.run(240).places.update({name: 1.004 * place for name, place in places.items()})
    net.silenced = set()
    net.run(45)
    pairs = [(a, b) for a, b in combinations(places, 2) if abs(places[a] - places[b]) < 85]
    stretch_m = mean(0.004 * abs(places[a] - places[b]) for a, b in pairs)
    assert abs(mean(net.error_m(a, b) for a, b in pairs)) < 0.25 * stretch_m


@pytest.mark.parametrize("by_m", [1.5, 20.0])
def test_a_link_that_leaves_its_trend_is_read_within_30_rounds(by_m):
    net = Sheared().run(DAY_ROUNDS + 300)
    net.places["b"] += by_m
    assert all(abs(net.run(30 * (a == "a")).error_m(a, b)) < 0.5 for a, b in ("ab", "ba", "bc"))


def test_a_restart_checks_every_link_and_records_nothing_if_none_has_changed():
    net = Sheared().run(300)
    readings = net.readings()
    net.boot("a")
    table = net.run(14).stakes["a"].neighbours.table
    assert (table[:2, CHECKED] >= 300 * ROUND_S).all()
    assert not [each for each in net.readings() if each not in readings and each.count == 1]


def test_at_its_limit_a_stake_takes_no_readings_and_asks_for_a_collection_which_lifts_it():
    net, rng = Sheared(), random.Random(1)
    for name, count in (("b", 560), ("c", 300)):
        times_s = rng.sample(range(-3_000_000, 0), count)
        pile = [Reading(address("a"), address(name), float(t_s), round(rng.gauss(50, 0.2), 2)) for t_s in times_s]
        assert net.stakes["a"].restore(pile) and net.stakes[name].restore(pile)

    def own_of_a():
        return [each for each in net.disks["a"] if address("a") in each[:2]]

    outputs = net.run(DAY_ROUNDS // 2).outputs["a"]
    assert [note for output in outputs for note in output.notes] in ([FULL], [FILLING, FULL])
    assert outputs[0].fill > 1 and not [each for each in own_of_a() if each.t_s > 600]
    assert net.stakes["a"].neighbours.table[:, CHECKED].max() < 600
    assert all(stake.collected(stake.uncollected()[1]) for stake in net.stakes.values())
    assert net.run(DAY_ROUNDS // 2).outputs["a"][DAY_ROUNDS // 2].fill == 0
    assert len([each for each in own_of_a() if each.t_s > DAY_S / 2]) >= 2
