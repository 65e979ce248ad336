"""What the neighbours' particles do for a stake, and how its region widens when they stop."""

import cmath
import itertools
import math
import random

import numpy as np
import pytest

from icestake.stake.core.particles import CLOUD_BYTES, new_clouds, unpack_cloud
from icestake.stake.ports import Estimate, Frame, address
from icestake.stake.radio import wire
from icestake.stake.radio.neighbours import BELIEF_HEAD, MODES
from tests.stake.net import BOX, CORNERS, MODEL, ROUND_S, SHEET, Net, grid, holds, opened, reach_m, rewritten

INNER = "1,1"


def without_a_patch(hears_particles: bool) -> Net:
    """The stake "lone" has two neighbours, and never hears a range list, a patch or a baseline."""
    net = Net(grid() | {"lone": 63 + 20j})
    net.only["lone"] = {"1,1", "2,1"}
    withheld = {wire.RANGES, wire.PATCH, wire.BASELINES} | (set() if hears_particles else {wire.BELIEF})

    def tamper(name, frames):
        return rewritten(frames, lambda kind, body: None if kind in withheld else body) if name == "lone" else frames

    net.tamper = tamper
    return net


def test_a_stake_with_no_patch_gets_two_modes_then_one_from_particles_alone():
    net = without_a_patch(hears_particles=True).run(50)
    a, b = net.places["1,1"], net.places["2,1"]
    image = a + ((net.places["lone"] - a) / (b - a)).conjugate() * (b - a)
    lobes = net.estimate("lone").region
    assert len(lobes) == 2 and max(lobe.a for lobe in lobes) < abs(image - net.places["lone"]) / 4
    assert net.covered("lone") and any(holds(lobe, image) for lobe in lobes)

    net.only["lone"].add("1,0")
    net.run(30)
    assert len(net.estimate("lone").region) == 1 and net.is_open("lone")
    assert net.stakes["lone"].anchors.frame.patch is None


def test_the_same_stake_without_the_particles_stays_lost():
    net = without_a_patch(hears_particles=False)
    net.only["lone"].add("1,0")
    net.run(80)
    assert net.covered("lone") and reach_m(net.estimate("lone")) > 50


def errors_on_air(net: Net, name: str) -> np.ndarray:
    """The particles in the stake's newest belief message."""
    for output in reversed(net.outputs[name]):
        for message in opened([Frame(0.0, payload) for payload in output.payloads]):
            if body := dict(wire.sections(message.body)).get(wire.BELIEF):
                cloud, data = new_clouds(), np.frombuffer(bytearray(body), np.uint8, CLOUD_BYTES, BELIEF_HEAD)
                unpack_cloud(data, MODEL.origin, MODEL.position_unit_m, cloud)
                return cloud[1:]
    raise AssertionError(f"{name} never sent a belief")


def spread_over_the_exact_bound(net: Net) -> float:
    """The particles' variance of the distance between two stakes, over the least that the ranges allow: the median."""
    names, places = list(net.places), np.array(list(net.places.values()))
    pairs = list(itertools.combinations(range(len(names)), 2))
    rows = np.zeros((len(pairs), len(names)), complex)
    for row, (a, b) in zip(rows, pairs, strict=True):
        along = (places[a] - places[b]) / abs(places[a] - places[b])
        row[a], row[b] = along, -along
    links = rows[[net.linked(names[a], names[b]) for a, b in pairs]].view(float)
    exact = np.linalg.pinv(links.T @ links) * SHEET.ranging.link_bias_sigma_m**2
    least = ((rows.view(float) @ exact) * rows.view(float)).sum(axis=1)
    sampled = ((rows.conj() @ np.array([errors_on_air(net, name) for name in names])).real ** 2).mean(axis=1)
    return float(np.median(sampled / least))


def test_loops_cannot_sharpen_aligned_particles():
    """Sixteen stakes that nearly all hear each other, and speak in every round."""
    net = Net(grid(spacing_m=25.0), without={"censoring"})
    early, late = spread_over_the_exact_bound(net.run(40)), spread_over_the_exact_bound(net.run(200))
    assert 1.0 <= late < 4.0 and late >= 0.85 * early
    assert all(map(net.is_open, net.places))


def test_the_same_loops_make_textbook_variances_overconfident():
    nets = [Net(grid(spacing_m=25.0), without=off).run(40) for off in ((), {"alignment"})]
    aligned, textbook = (np.median([reach_m(net.estimate(name)) for name in net.places]) for net in nets)
    assert textbook < 0.8 * aligned


def assert_widens(estimates: list[Estimate], dt_s: float = ROUND_S) -> None:
    """The contract's promise, for estimates that are `dt_s` apart."""
    for old, new in itertools.pairwise(estimates):
        assert new.epoch >= old.epoch and new.age_s >= old.age_s + dt_s - 1e-6
        assert new.growth_m_per_s >= MODEL.bound_m_per_s / 10
        grown_m = max(old.growth_m_per_s * dt_s - old.slack_m, MODEL.bound_m_per_s / 10 * dt_s) - 1e-6
        assert new.slack_m <= old.slack_m - (old.growth_m_per_s * dt_s - grown_m) + 2e-6
        for lobe, angle in itertools.product(old.region, np.linspace(0, math.tau, 24)):
            edge = complex((lobe.a + grown_m) * math.cos(angle), (lobe.b + grown_m) * math.sin(angle))
            point = complex(lobe.x + old.vx * dt_s, lobe.y + old.vy * dt_s) + edge * cmath.rect(1.0, lobe.theta)
            assert any(holds(each, point) for each in new.region), (old, new)


def published(net: Net, name: str, last: int) -> list[Estimate]:
    return [output.estimate for output in net.outputs[name][-last:]]


def covers_the_box(estimate: Estimate) -> bool:
    return all(any(holds(each, complex(x, y)) for each in estimate.region) for x in BOX[::2] for y in BOX[1::2])


@pytest.mark.parametrize("rounds", [1, 4, 7, 60])
def test_silent_stakes_widen_stay_covered_and_reopen(rounds):
    net = Net(grid(), m_per_day=2 + 2j).run(rounds)
    net.silenced = set(net.places)
    net.run(400)
    for name in net.places:
        assert_widens(published(net, name, 401)[:40])
        assert net.covered(name) and net.estimate(name).age_s >= 400 * ROUND_S
    net.silenced = set()
    net.run(30)
    assert all(map(net.covered, net.places)) and all(map(net.is_open, net.places.keys() - CORNERS))
    assert all(map(net.is_open, net.places))


def test_two_modes_widen_as_two():
    net = without_a_patch(hears_particles=True).run(50)
    net.silenced = {"lone"}
    net.run(30)
    assert_widens(published(net, "lone", 31))
    assert len(net.estimate("lone").region) == 2


@pytest.mark.parametrize("name", [INNER, "0,0"])
def test_widening_and_age_go_on_across_restarts_until_someone_is_heard(name):
    net, rng = Net(grid(), m_per_day=3j).run(40), random.Random(1)
    net.silenced = {name}
    for _ in range(8):
        net.run(rng.randint(1, 5)).boot(name)
    net.run(1)
    assert_widens(published(net, name, net.rounds - 39))
    net.silenced = set()
    net.run(30)
    assert net.is_open(name) and net.estimate(name).age_s < 10 * ROUND_S


def test_a_stake_that_lost_its_disk_starts_from_the_box_with_a_later_epoch():
    net = Net(grid()).run(30)
    before = net.estimate(INNER)
    net.silenced = {INNER}
    net.boot(INNER, wiped=True)
    after = net.run(1).estimate(INNER)
    assert covers_the_box(after) and after.epoch >= before.epoch and after.age_s < ROUND_S


def test_neighbours_cut_off_from_every_gps_stake_do_not_keep_each_other_fresh():
    net = Net(grid(), m_per_day=3j).run(40)
    net.silenced = net.gps
    net.run(30).run(100)
    for name in net.places.keys() - net.gps:
        assert_widens(published(net, name, 100)[::10], 10 * ROUND_S)
        assert net.covered(name)


def test_a_settled_survey_falls_quiet_but_keeps_a_heartbeat():
    nets = [Net(grid(), without=off).run(200) for off in ((), {"censoring"})]
    sent = [[sum(map(len, output.payloads)) for output in net.outputs[INNER][-60:]] for net in nets]
    assert sum(sent[0]) < 0.7 * sum(sent[1])
    assert all(any(sent[0][start : start + 15]) for start in range(45))


def test_a_life_with_the_same_boot_number_does_not_reuse_its_frame_ids():
    """A peer that missed such a restart would read the old life's baselines in the new life's frame."""
    net = Net(grid())
    first_id = net.stakes[INNER].anchors.frame.id
    net.run(251)
    before = opened(
        [Frame(0.0, payload) for payload in net.outputs[INNER][0].payloads or net.outputs[INNER][1].payloads]
    )
    net.boot(INNER, wiped=True)
    assert abs(net.stakes[INNER].anchors.frame.id - first_id) > 3
    net.run(12)
    after = opened([Frame(0.0, payload) for output in net.outputs[INNER][251:] for payload in output.payloads])
    assert before[0].boot == after[0].boot
    assert all(map(net.is_open, net.places))


def test_peers_forget_the_patch_of_a_stake_that_restarts_with_the_same_boot_number():
    net = Net(grid()).run(251)
    peer = net.stakes["0,0"].neighbours.peers[address(INNER)]
    boot, patch = peer.boot, peer.patch
    net.boot(INNER, wiped=True)
    net.run(2)
    assert patch and peer.boot == boot and peer.patch != patch and peer.met > 250


@pytest.mark.parametrize("is_linked", [False, True])
def test_a_mode_outlasts_its_image_only_if_links_have_held_it(is_linked):
    stake = Net(grid(), without=["particles"] * (not is_linked)).run(20).stakes[INNER]
    assert stake.belief.choice.confirmed
    stake.anchors.images = []
    stake.belief.choice.update(20 * ROUND_S, True)
    assert len(stake.belief.modes) == is_linked


def test_a_stake_that_hears_nobody_keeps_its_place_in_the_mesh_for_when_it_does():
    net = Net(grid()).run(40)
    net.silenced = {INNER}
    net.run(90)
    assert net.stakes[INNER].neighbours.table[:, MODES].any()
    other = net.stakes["1,2"].neighbours
    assert not other.table[other.peers[address(INNER)].slot, MODES]


def test_a_restarted_stake_knows_when_it_does_not_hear_all_its_neighbours():
    net = Net(grid()).run(20)
    net.silenced = {"0,1", "1,0", "1,2"}
    net.boot(INNER)
    assert net.run(10).stakes[INNER].neighbours.misses_some(net.rounds * ROUND_S)
    net.silenced = set()
    assert not net.run(15).stakes[INNER].neighbours.misses_some(net.rounds * ROUND_S)


def test_a_disk_lost_in_the_surveys_first_round_is_refilled():
    """Such a restart is too early for a stamp."""
    net = Net(grid()).run(1)
    name = max(net.places, key=lambda each: len(net.disks[each].peers()))
    net.boot(name, wiped=True)
    net.run(12)
    acked = {ack for outputs in net.outputs.values() for output in outputs for ack in output.acks}
    mine = {ack for ack in acked if address(name) in ack[:2]}
    assert any(ack.t_s < ROUND_S for ack in mine)
    held = set(net.disks[name])
    assert mine <= held


def test_a_restarted_stake_starts_from_the_box_even_if_evidence_is_waiting():
    net = Net(grid()).run(20)
    net.boot("0,0", wiped=True)  # its first wake brings a GPS fix
    assert reach_m(net.run(1).estimate("0,0")) > MODEL.box_radius_m
    assert net.run(12).is_open("0,0")
