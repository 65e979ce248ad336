"""A stake in a crowd opens few of the frames that it hears, and acts as if it had opened them all."""

from dataclasses import replace

import pytest

from icestake.stake.ports import Frame, address
from icestake.stake.schedule.crowd import Crowd
from tests.stake.net import ROUND_S, SHEET, Net, grid

PLACES = grid(7, 9.0)  # all in earshot
BY_ADDRESS = sorted(PLACES, key=address)
LATE_GPS, OUTRANKED_GPS, LISTENER, BYSTANDER = BY_ADDRESS[-4:]


def crowd(collisions: bool = False) -> Net:
    sheet = replace(SHEET, radio=replace(SHEET.radio, collisions=collisions))
    return Net(PLACES, gps=BY_ADDRESS[:3], sheet=sheet)


def eventful(collisions: bool) -> Net:
    net = crowd(collisions).run(12)
    net.stakes[LISTENER].submit(net.rounds * ROUND_S, "tape", address(BYSTANDER), 20.0)
    net.run(10).boot(BYSTANDER, wiped=True)
    net.run(10).gps.add(LATE_GPS)
    net.run(12).silenced.update(BY_ADDRESS[4:8])
    net.run(50).boot(BYSTANDER, wiped=True)
    return net.run(36)


@pytest.mark.parametrize("collisions", [False, True])
def test_sifting_changes_nothing_through_a_submission_lost_disks_late_gps_and_absent_peers(monkeypatch, collisions):
    sifted = eventful(collisions)
    monkeypatch.setattr(Crowd, "sift", lambda self, frames, now_s: frames)
    peers = sifted.stakes[LISTENER].neighbours.peers
    assert address(LATE_GPS) in peers and address(BY_ADDRESS[4]) not in peers
    assert sifted.disks[BYSTANDER].find("tape")
    assert sifted.outputs == eventful(collisions).outputs


def test_a_gps_stake_that_loses_its_favour_gives_way_to_a_bystander():
    net = crowd()
    net.gps.add(OUTRANKED_GPS)
    peers = net.run(15).stakes[LISTENER].neighbours.peers
    assert address(OUTRANKED_GPS) in peers
    net.gps.add(LATE_GPS)
    net.run(20)
    assert peers.keys() == set(map(address, [*BY_ADDRESS[:15], LATE_GPS]))


def test_bystanders_still_count_in_the_census_of_the_air():
    assert len(crowd(collisions=True).run(125).stakes[LISTENER]._budget._air._heard) == len(PLACES) - 1


def test_hardly_a_frame_is_opened_but_those_of_peers_and_of_the_dozen_that_it_overhears(monkeypatch):
    net, sift, heard, opened = crowd().run(10), Crowd.sift, [], []
    stake = net.stakes[LISTENER]

    def noted(self, frames, now_s):
        kept = sift(self, frames, now_s)
        for log, some in ((heard, frames), (opened, kept)) if self is stake.life._crowd else ():
            known = {*stake.neighbours.peers, *stake.life.ledger.overhearer.followed[:12]}
            log += [each for each in some if int.from_bytes(each.payload[1:7], "little") not in known]
        return kept

    monkeypatch.setattr(Crowd, "sift", noted)
    net.run(40)
    assert len(opened) <= 40 < len(heard) / 10  # about one of each of the 32 bystanders


def test_frames_cut_short_are_counted_in_a_crowd():
    net = crowd().run(10)
    payload = next(each for output in net.outputs[BYSTANDER] for each in output.payloads)
    cut = [Frame(net.rounds * ROUND_S, payload[:size]) for size in range(15)]
    net.tamper = lambda name, frames: frames + cut
    assert net.run(1).stakes[LISTENER].life.deframer.dropped == len(cut)


def test_a_bystander_wiped_too_early_for_a_stamp_is_refilled():
    net = crowd()
    net.gps.add(BY_ADDRESS[20])  # the others wake too early to afford a frame, which must prove the time
    net.run(1).boot(BYSTANDER, wiped=True)
    net.run(30)
    acks = {ack for outputs in net.outputs.values() for output in outputs for ack in output.acks}
    early = {ack for ack in acks if ack.a == address(BYSTANDER) and ack.t_s < ROUND_S}
    assert early and all(ack in set(net.disks[BYSTANDER]) for ack in early)
