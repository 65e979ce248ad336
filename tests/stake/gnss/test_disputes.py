"""The flood of claims that receivers disagree, along a row of stakes in a large survey."""

import pytest

from icestake.stake.checkpoint import KeptDispute
from icestake.stake.gnss.beacons import Beacons
from icestake.stake.gnss.disputes import LAPSE_ROUNDS, PASSED_ON, RECORD, UNSETTLED, Claim, Disputes
from icestake.stake.gnss.fault_state import FaultState
from icestake.stake.gnss.verdict import SOUND, Verdict
from icestake.stake.model import model_of
from icestake.stake.ports import DataSheet
from icestake.stake.radio import wire
from icestake.stake.radio.outbox import Outbox
from icestake.storage.memory import MemoryDisk
from tests.stake.net import Net, grid

MODEL = model_of(DataSheet(), (0.0, 0.0, 9000.0, 9000.0), 60.0)
NEAR, FAR = (Verdict.of(True, False, offset_m, disputed=True) for offset_m in (16.0, 256.0))
OUT = Verdict.of(True, True, 40.0)


class Row:
    def __init__(self, count):
        self.outboxes, self.round = [Outbox() for _ in range(count)], 0
        self.beacons = [Beacons(1 + number, each, MODEL) for number, each in enumerate(self.outboxes)]
        self.stakes = [Disputes(*parts, MODEL) for parts in zip(self.beacons, self.outboxes, strict=True)]
        self.sent_by_last = set()

    def run(self, rounds, verdicts):
        """Returns each stake's offset at the end. `verdicts` are by the GPS stakes' places in the row."""
        for _ in range(rounds):
            self.round += 1
            for outbox, *parts in zip(self.outboxes, self.beacons, self.stakes, strict=True):
                outbox.round = self.round
                for part in parts:
                    part.begin_round(self.round * MODEL.round_s)
            for number, verdict in verdicts.items():
                self.stakes[number].announce(*[verdict] if isinstance(verdict, Verdict) else verdict)
            for number, outbox in enumerate(self.outboxes):
                body = dict(wire.sections(outbox.take(outbox.waiting()[0], 200)[0])).get(wire.DISPUTE, b"")
                for other in {number - 1, number + 1}.intersection(range(len(self.stakes))):
                    self.stakes[other].hear(body)
            self.sent_by_last.update(body[:: RECORD.size])
        return [each.offset_m for each in self.stakes]


@pytest.mark.parametrize(("verdicts", "offset_m"), [({0: FAR}, 0.0), ({0: NEAR, 2: FAR}, 256.0)])
def test_it_takes_two_claims_to_close_a_large_survey_and_the_larger_counts(verdicts, offset_m):
    assert Row(8).run(10, verdicts) == pytest.approx([offset_m] * 8)


def test_one_disagreement_with_unproven_witnesses_closes_a_large_survey_for_as_long_as_it_stands():
    row = Row(8)
    assert all(each > 40 for each in row.run(10, {7: (OUT, 40.0)}))
    assert all(each > 40 for each in row.run(5 * LAPSE_ROUNDS, {7: (OUT, 40.0)}))
    assert not any(row.run(10, {7: SOUND}))


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_a_stake_that_restarts_knows_of_a_dispute_before_it_hears_anyone(is_withdrawn):
    row, disk = Row(4), MemoryDisk("last")
    kept = KeptDispute(row.stakes[3], disk, MODEL)
    for verdict in [NEAR, SOUND][: 1 + is_withdrawn]:
        row.run(5, dict.fromkeys([0, 1], verdict))
        kept.update(row.round * MODEL.round_s)
    alone = Row(1)
    alone.run(20, {})
    KeptDispute(alone.stakes[0], disk, MODEL).update(alone.round * MODEL.round_s)
    assert alone.stakes[0].offset_m == pytest.approx(0.0 if is_withdrawn else 16.0)


def test_many_claims_cost_no_more_traffic_than_a_few():
    row = Row(20)
    row.run(30, dict.fromkeys(range(12), NEAR))
    row.sent_by_last.clear()
    row.run(30, dict.fromkeys(range(12), NEAR))
    assert len(row.sent_by_last) == PASSED_ON


def test_smaller_claims_take_the_place_of_those_that_are_withdrawn_until_none_is_left():
    row = Row(12)
    row.run(15, dict.fromkeys(range(3), FAR) | dict.fromkeys(range(3, 6), NEAR))
    assert row.run(15, dict.fromkeys(range(3), SOUND) | dict.fromkeys(range(3, 6), NEAR)) == pytest.approx([16.0] * 12)
    assert not any(row.run(10, dict.fromkeys(range(6), SOUND)))


def test_neither_silence_nor_an_unchecked_receiver_ends_a_dispute():
    row = Row(6)
    row.run(5, {0: NEAR, 1: NEAR})
    assert all(row.run(5 * LAPSE_ROUNDS, {0: Verdict(checked=False)}))


def test_the_claims_of_lost_stakes_lapse_once_another_is_withdrawn():
    row = Row(6)
    row.run(5, dict.fromkeys(range(3), NEAR))
    assert not any(row.run(LAPSE_ROUNDS + 5, {2: SOUND}))


@pytest.mark.parametrize("is_dead", [False, True])
def test_only_a_live_receiver_starts_a_dispute(monkeypatch, is_dead):
    net = Net(grid(3), gps=("0,0",)).run(5)
    stake, listen = net.stakes["0,0"], net.stakes["0,0"].listen
    if is_dead:
        monkeypatch.setattr(stake, "listen", lambda now_s, frames, _: listen(now_s, frames, []))
    net.run(15)
    monkeypatch.setattr(FaultState, "judge", lambda self, *_: setattr(self, "verdict", NEAR))
    assert bool(net.run(8).stakes["2,2"].anchors.disputes.offset_m) != is_dead


def test_a_disagreement_among_unproven_receivers_leaves_the_ground_of_proven_ones_open():
    net = Net(grid()).run(25)
    net.stakes["1,1"].anchors.disputes.hear(Claim(12345, 25, UNSETTLED, 40.0).pack())
    net.run(6)
    assert all(each.anchors.disputes.flood and net.is_open(name) for name, each in net.stakes.items())
