"""Surveys whose ranges come from a field log, in which every row is right for the time that it states."""

import itertools
from collections import Counter
from copy import deepcopy

import numpy as np
import pyarrow.dataset as ds
import pytest

from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.stake.ports import DAY_S, Logged
from tests.stake.net import Net, grid
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged

HOUR_S = 3600


def valley(z):
    return 2.5 * np.maximum(1 - (z.imag / 125) ** 2, 0)


def log_of(plot, times_of, moved=(-1, 0, 0)):
    """`times_of` takes the way from one stake to another, and gives the times at which they were ranged.

    `moved` is a stake, a time and a distance east.
    """
    rng, lines = np.random.default_rng(1), ["t_s,a,b,range_m"]
    for a, b in itertools.combinations(range(len(plot.ids)), 2):
        way, parting = plot.places[b] - plot.places[a], (plot.velocities[b] - plot.velocities[a]) / DAY_S
        bias_m = rng.normal(0, 0.4)
        for t_s in times_of(way) if abs(way) < 88 else ():
            move_m = moved[2] * (t_s >= moved[1]) * ((b == moved[0]) - (a == moved[0]))
            lines.append(f"{t_s},s{a},s{b},{abs(way + parting * t_s + move_m) + bias_m + rng.normal(0, 0.2):.3f}")
    return "\n".join(lines)


def replay(folder, plot, times_of, rounds, moved=(-1, 0, 0), **settings):
    (folder / "log.csv").write_text(log_of(plot, times_of, moved))
    run_sim(plot.scenario(folder, rounds, readings="log.csv", **settings), folder / "run", 1)
    report = check_runs(folder / "run", central=False)
    assert report.holds, report.text()
    return report.scores


def test_a_burst_of_rows_is_not_replayed_as_new_once_the_log_thins(tmp_path):
    times_s = [*range(0, 2 * HOUR_S, 60), 24 * HOUR_S, 48 * HOUR_S]
    scores = replay(tmp_path, Plot(6, 6, valley, round_s=HOUR_S), lambda _: times_s, 70)
    assert scores.usable[10].mean() > 0.9
    acks = ds.dataset(tmp_path / "run" / "acks").to_table()
    dated_s = np.array([int(name.partition("@")[0].rsplit("-", 1)[1]) for name in acks["reading"].to_pylist()])
    assert np.abs(dated_s[:, None] - times_s).min(axis=1).max() <= 5


def assert_one_row_a_link(net):
    logs = (disk.log(peer) for disk in net.disks.values() for peer in disk.peers() if peer != disk.owner)
    assert set(map(len, logs)) == {1}
    held = Counter(reading for disk in net.disks.values() for reading in disk if disk.owner in reading[:2])
    assert set(held.values()) == {2}
    assert all(reading in held for disk in net.disks.values() for reading in disk)
    return held.keys()


@pytest.mark.parametrize("deaf_rounds", [0, 10])
def test_a_row_that_is_handed_out_again_is_stored_once(deaf_rounds):
    """As by two hosts, if word that one has handed it out does not reach the other."""
    net = Net(grid(2), replayed=True)

    def patch(stake, listen, speak):
        stake.speak = lambda asked: speak([Logged(50.0, 0.0, stake.life._now_s) for _ in asked])
        stake.listen = lambda now_s, frames, fixes: listen(
            now_s, frames * (not 2 <= net.rounds < 2 + deaf_rounds), fixes
        )

    for stake in net.stakes.values():
        patch(stake, stake.listen, stake.speak)
    net.run(150)
    assert {len(peer.readings) for stake in net.stakes.values() for peer in stake.neighbours.peers.values()} == {1}
    acked = {each for outputs in net.outputs.values() for output in outputs for each in output.acks}
    assert assert_one_row_a_link(net) == acked


@pytest.mark.parametrize("seed", range(1, 5))
def test_a_row_that_is_handed_out_again_to_an_empty_disk_is_stored_once(seed):
    net, rng = Net(grid(3), replayed=True), np.random.default_rng(seed)
    for wiped in (list(net.places), ["0,0", "1,1", "2,2"]):
        for name in wiped:
            net.boot(name, wiped=True)
            stake = net.stakes[name]
            stake.speak = lambda asked, stake=stake, speak=stake.speak: speak(
                [Logged(50.0, 0.0, stake.life._now_s) for _ in asked]
            )
        net.run(60)
        assert_one_row_a_link(net)
        net.tamper = lambda name, frames: [frame for frame in frames if rng.random() > 0.3]


@pytest.mark.parametrize("seed", range(1, 4))
def test_a_row_that_is_handed_out_again_to_two_old_disks_is_stored_once(seed):
    net, rng, row_s = Net(grid(3), replayed=True), np.random.default_rng(seed), 0.0

    def hand_rows(name):
        stake = net.stakes[name]
        stake.speak = lambda asked, speak=stake.speak: speak(
            [Logged(50.0, row_s, stake.life._now_s - row_s) for _ in asked]
        )

    for name in net.places:
        hand_rows(name)
    net.run(60)
    old, row_s = {name: deepcopy(net.disks[name]) for name in ("0,0", "0,1", "1,0", "1,1", "2,2")}, 3600.0
    before = {reading for disk in net.run(90).disks.values() for reading in disk}
    net.tamper = lambda name, frames: [frame for frame in frames if rng.random() > 0.3]
    for name, disk in old.items():
        net.disks[name] = disk
        net.boot(name)
        hand_rows(name)
    assert any(reading.t_s > 1800 for reading in before)
    assert {reading for disk in net.run(120).disks.values() for reading in disk} == before


@pytest.mark.parametrize("seed", range(1, 4))
def test_a_row_is_one_reading_though_its_ends_lose_it_and_all_who_have_a_copy_are_silent(seed):
    net, rng = Net(grid(3), replayed=True, seed=seed), np.random.default_rng(seed)
    ends, acked = {"0,0", "0,1", "1,0", "1,1"}, []
    for wiped in (set(net.places), ends):
        for name in sorted(wiped):
            net.boot(name, wiped=True)
            stake, late_s = net.stakes[name], rng.uniform(0, 300)  # each clock dates the row otherwise, in each life
            stake.speak = lambda asked, stake=stake, speak=stake.speak, late_s=late_s: speak(
                [Logged(50.0, 0.0, stake.life._now_s - late_s) for _ in asked]
            )
        net.silenced = net.places.keys() - wiped
        net.run(40)
        net.silenced = set()
        net.run(40)
        acked.append({each for outputs in net.outputs.values() for output in outputs for each in output.acks})
        net.tamper = lambda name, frames: [frame for frame in frames if rng.random() > 0.3]
    assert assert_one_row_a_link(net) == acked[0] == acked[1]


def test_links_that_a_log_keeps_up_do_not_vouch_for_those_that_it_leaves_out(tmp_path):
    def times_of(way):
        return range(0, 4 * 24 * HOUR_S, 2 * HOUR_S) if abs(way.imag) < 20 else [0]

    assert replay(tmp_path, Plot(6, 6, valley, round_s=HOUR_S), times_of, 96).usable[10].mean() > 0.9


def test_a_block_that_the_log_no_longer_ties_to_the_rest_widens_as_it_slides(tmp_path):
    plot = Plot(8, 5, lambda z: 2.7j * (z.real > 0), round_s=HOUR_S // 2)
    plot.gps = np.isin(np.arange(40), [0, 4, 7, 15, 19])
    in_block = {name for name, place in zip(plot.ids, plot.places, strict=True) if place.real > 0}
    head, *rows = log_of(plot, lambda _: range(0, 100 * HOUR_S, 2 * HOUR_S)).split("\n")

    def is_logged(t_s, a, b, _):
        return int(t_s) <= 12 * HOUR_S or (a in in_block) == (b in in_block)

    (tmp_path / "log.csv").write_text("\n".join([head, *(row for row in rows if is_logged(*row.split(",")))]))
    report = judged(plot.scenario(tmp_path, 200, readings="log.csv"), tmp_path)
    assert report.promises["honest"].holds, report.text()
    assert report.scores.usable[-1, plot.places.real < 0].mean() > 0.7


@pytest.mark.parametrize(
    ("disk", "select"), [("keep", lambda plot: plot.places.real > 0), ("empty", lambda plot: [7, 22])]
)
def test_restarted_stakes_open_again_with_the_logs_next_rows(tmp_path, disk, select):
    plot = Plot(6, 5, lambda z: 0.1 + 0 * z, bound=0.3)
    crash = plot.fault("crash", 50, 1, plot.select(select(plot)), disk=disk)
    assert replay(tmp_path, plot, lambda _: [0, HOUR_S], 115, fault=[crash]).usable[-10:, select(plot)].mean() > 0.9


def test_a_stake_that_was_moved_while_off_does_not_trust_its_old_rows(tmp_path):
    plot = Plot(6, 5, lambda z: 0.1 + 0 * z, bound=0.3)
    move = plot.fault("move", 30, 2, plot.select([12]), by_m=[18, 0])
    assert not replay(tmp_path, plot, lambda _: [0], 70, fault=[move]).misleading[34:].any()


def test_no_stake_can_tell_a_restart_from_a_move_until_the_log_has_a_new_row(tmp_path):
    """So a restarted stake that reopened sooner would mislead whenever it had been moved."""
    plot, records = Plot(4, 4, lambda z: 0.1 + 0 * z, bound=0.3), []
    for kind, keys in (("crash", {}), ("move", {"by_m": [18, 0]})):
        (folder := tmp_path / kind).mkdir()
        (folder / "log.csv").write_text(log_of(plot, lambda _: [0]))
        fault = plot.fault(kind, 20, 1, plot.select(np.flatnonzero(~plot.gps)[:2]), **keys)
        run_sim(plot.scenario(folder, 40, readings="log.csv", fault=[fault]), folder / "run", 1)
        records.append(ds.dataset(folder / "run" / "estimates").to_table().sort_by("t_s"))
    assert len(records[0]) > 600 and records[0].equals(records[1])


def test_links_that_were_logged_once_do_not_close_a_survey_that_fresh_ones_hold(tmp_path):
    def times_of(way):
        return range(0, 2 * 24 * HOUR_S, HOUR_S) if abs(way) < 75 else [0]

    plot = Plot(6, 6, lambda z: 0.5 + 0 * z, round_s=HOUR_S)
    assert replay(tmp_path, plot, times_of, 48).usable[-1].mean() > 0.8


def test_a_log_shows_a_stake_that_it_was_moved_within_30_rounds(tmp_path):
    plot = Plot(6, 5, lambda z: 0 * z)
    move = plot.fault("move", 62, 0, plot.select([12]), by_m=[12, 0])
    replay(tmp_path, plot, lambda _: range(0, 6600, 600), 110, moved=(12, 3720, 12), fault=[move])
