"""Radios whose frames carry further than their ranging."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest
import shapely

from icestake.engines.firmware import Stake
from icestake.engines.sim import run_sim
from icestake.field.survey import Survey
from icestake.record.alarms import standing_alarms
from icestake.record.reader import Record
from icestake.stake.core.alarms import Alarms
from icestake.stake.integrity.gaps.unranged import UnrangedLinks
from tests.draws import progress
from tests.stake.hazard_map.test_cracks import EAST, HOUR_S, LINE, Glacier, move
from tests.stake.net import MODEL
from tests.stake.plots import Plot

RADIOS = {"radio": {"range_m": 120}, "ranging": {"range_m": 90}}


def test_a_gap_that_ends_all_ranging_is_barred_though_frames_still_cross_it(tmp_path):
    glacier = Glacier(tmp_path, 3.8, [move([65, 0], hour=2.6)], **RADIOS)
    assert not any(clear.intersection(LINE).length for clear in glacier.clear(3.1)), "the handheld bars the gap"
    before, after = (each.ground().clear for each in Survey([glacier.run]).moments([2.6 * HOUR_S, 3.1 * HOUR_S]))
    is_barred = before.intersection(LINE).length > 200 and not after.intersects(shapely.box(189, 0, 200, 220))
    assert is_barred, "the field tools bar it"
    assert glacier.clear(3.1)[-1].area > 8_000, "the handheld still shows other ground"
    progress("shows a hectare", glacier.clear(3.1)[-1].area > 10_000, glacier.clear(3.1)[-1].area)


def test_such_a_gap_is_cut_within_thirty_rounds_on_batteries_too(tmp_path):
    radios = RADIOS | {"radio": RADIOS["radio"] | {"collisions": True, "clock_drift_ppm": 20.0}}
    glacier = Glacier(tmp_path, 3.2, [move([65, 0], hour=2.6)], on_h=3.15, power={}, **radios)
    cuts = [each for each in standing_alarms(Record(glacier.run), 3.1 * HOUR_S) if each.kind == "cut"]
    assert sum((each.stake in glacier.west) != (each.about in glacier.west) for each in cuts) >= 4


@pytest.mark.parametrize("select", [EAST, {"all": True}])
def test_the_links_of_a_ranging_outage_are_cut_until_it_is_over(tmp_path, select):
    outage = {"kind": "ranging_outage", "start_s": 1.5 * HOUR_S, "duration_s": HOUR_S, "select": select}
    record = Record(Glacier(tmp_path, 3.3, [outage]).run)
    cuts = [any(each.kind == "cut" for each in standing_alarms(record, hour * HOUR_S)) for hour in (2.4, 3.3)]
    assert cuts == [True, False]


@pytest.mark.parametrize(("heard_after", "is_cut"), [(1, False), (4, False), (6, True), (10, True)])
def test_a_lone_link_is_cut_only_if_it_is_heard_after_six_failures(heard_after, is_cut):
    """A link may lose a few exchanges by chance, carry one more frame, and then die."""
    peers = [SimpleNamespace(address=each, link=SimpleNamespace(at=lambda _: 30, t_s=0)) for each in range(4)]
    for peer in peers:
        peer.heard_s = peer.arrived_s = peer.asked_s = peer.awaited_s = peer.pulsed_s = 0
    neighbours, alarms = SimpleNamespace(peers=dict(enumerate(peers)), absent_s=HOUR_S), Mock()
    links = UnrangedLinks(neighbours, alarms, MODEL, set)
    for tries in range(1, 17):
        links.review(tries * 60, peers, peers[1:])
        if tries == heard_after:
            peers[0].heard_s = peers[0].arrived_s = tries * 60 + 30
    assert alarms.set.called == is_cut


def test_a_handheld_does_not_show_a_gap_that_opens_while_all_ranging_is_out(tmp_path):
    outage = {"kind": "ranging_outage", "start_s": 2 * HOUR_S, "select": {"all": True}}
    glacier = Glacier(tmp_path, 2.7, [outage, move([3, 0])], columns=6)
    assert glacier.clear(1, 2)[-1].intersection(LINE).length > 100
    assert not any(clear.intersection(LINE).length for clear in glacier.clear(2.5))


@pytest.mark.parametrize("is_ousted", [True, False], ids=["a new peer takes its place", "the stake stalls"])
def test_a_cut_stands_while_its_far_end_is_not_listened_to(is_ousted):
    peers = [SimpleNamespace(address=each, link=SimpleNamespace(at=lambda _: 30, t_s=0)) for each in range(4)]
    neighbours, alarms = SimpleNamespace(peers=dict(enumerate(peers)), absent_s=HOUR_S), Alarms()
    links = UnrangedLinks(neighbours, alarms, MODEL, set)
    for now_s in range(60, 1200, 60):
        for peer in peers:
            peer.heard_s = peer.arrived_s = peer.asked_s = now_s
            peer.awaited_s = peer.pulsed_s = 0
        links.review(now_s, peers, peers[1:])
    if is_ousted:
        del neighbours.peers[0]
    for now_s in (1200, 3 * HOUR_S):
        peers[1].heard_s = now_s * is_ousted
        links.review(now_s, [], [])
    assert alarms.standing == {(0, "cut")}


def test_links_that_failed_while_their_far_ends_were_silent_are_tried_again_before_their_ground_is_doubted():
    peers = [SimpleNamespace(address=each, link=SimpleNamespace(at=lambda _: 30, t_s=0)) for each in range(4)]
    for peer in peers:
        peer.heard_s = peer.arrived_s = peer.asked_s = peer.awaited_s = peer.pulsed_s = 0
    links = UnrangedLinks(SimpleNamespace(peers=dict(enumerate(peers)), absent_s=HOUR_S), Alarms(), MODEL, set)
    for now_s in range(60, 420, 60):
        links.review(now_s, peers, [])
    for peer in peers:
        peer.heard_s = peer.arrived_s = 590
    links.review(600, [], [])
    assert not links.failing() and links.to_probe == peers
    for now_s in (660, 720, 780):
        links.review(now_s, peers, [])
    assert links.failing() == peers


@pytest.mark.parametrize("is_heard", [True, False])
def test_a_failing_link_that_is_heard_is_cut_by_the_deadline_though_bytes_pay_for_few_tries(is_heard):
    peers = [SimpleNamespace(address=each, link=SimpleNamespace(at=lambda _: 30, t_s=0)) for each in range(4)]
    for peer in peers:
        peer.heard_s = peer.arrived_s = peer.asked_s = peer.awaited_s = peer.pulsed_s = 0
    alarms = Alarms()
    links = UnrangedLinks(SimpleNamespace(peers=dict(enumerate(peers)), absent_s=HOUR_S), alarms, MODEL, set)
    for number in range(1, 28):
        asked = peers[:1] * (number % 7 == 1)
        for peer in asked:
            peer.asked_s = number * 60
        for peer in peers[not is_heard :] * (number % 5 == 0):
            peer.heard_s = peer.arrived_s = number * 60
        links.review(number * 60, asked, [])
    assert alarms.standing == ({(0, "cut")} if is_heard else set())


def test_a_stake_that_cannot_be_ranged_is_cut_within_30_rounds_under_heavy_loss(tmp_path):
    for seed in (1, 2, 3):
        plot = Plot(5, 4, lambda z: 0.5 + 0 * z, seed=seed)
        faults = [plot.fault("loss", 70, None, {"all": True}, loss=0.7)]
        faults.append(plot.fault("ranging_outage", 90, None, plot.select([9])))
        run_sim(plot.scenario(tmp_path, 120, fault=faults), tmp_path / str(seed), 1)
        alarms = standing_alarms(Record(tmp_path / str(seed)), 120 * 60)
        assert any(each.kind == "cut" and "s9" in (each.stake, each.about) for each in alarms)


def test_nearly_every_link_of_a_calm_survey_is_ranged_within_25_rounds(tmp_path):
    """Until then nothing can show a gap that it crosses."""
    plot, ranged = Plot(5, 4, lambda z: 0 * z), []

    class Watched(Stake):
        def listen(self, *inputs):
            peers = super().listen(*inputs)
            ranged.extend((self.now_s, frozenset((self.address, each))) for each in peers)
            return peers

    run_sim(plot.scenario(tmp_path, 330, radio={"outage_share": 0}), tmp_path / "run", 1, make_stake=Watched)
    late, last = ({link for t_s, link in ranged if t_s > since * 60} for since in (200, 305))
    assert len(last) > 0.9 * len(late)
