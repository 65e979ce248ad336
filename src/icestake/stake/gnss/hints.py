"""An offset between two groups of receivers that is too faint for one GPS stake to call a dispute.

Baselines' variances allow for a fault at every joint, so an offset of a few metres passes their test, and on thin
ground one of any size. Their nominal parts are sharper, and so is a mesh that has settled. But either now and then
misleads a sound GPS stake. So what they show is only a hint, which goes as far as its author's beacon. It takes two to
close those districts, or three if they are weak.
"""

import math
from typing import NamedTuple

import numpy as np

from icestake.stake.core.particles import SIGMA_OF_CODE, sigma_code
from icestake.stake.gnss import raim
from icestake.stake.gnss.beacons import TAG_BYTES, Beacons
from icestake.stake.gnss.fault_state import FREE_M
from icestake.stake.gnss.receiver import Receiver, district_m2
from icestake.stake.gnss.witnesses import Fellows, Witnesses
from icestake.stake.model import Model
from icestake.stake.radio import wire
from icestake.stake.radio.outbox import Outbox

# Chi-squares that an offset must explain: by whole baselines, by their nominal parts, and by the mesh.
# journal/receivers/hints-of-a-shared-offset.md has those of sound surveys.
WHOLE, NOMINAL, MESH = 10.0, 15.0, 20.0
NEAR_RANGES, FIRM = 3.5, 20.0  # longer baselines share their bends. Their hint is weak unless it explains this much
HARMFUL, MESH_HARMFUL = 4.6, 6.0  # deviations of one fix and one link. Regions hold a smaller offset
SECOND, STANDING = 0.85, 0.6  # of each chi-square and of the offset's square: to second a hint, and for one to stand
LEFT, LONE_LEAD = 16.0, 2.0  # the chi-square that an offset may leave, and by which one wrong receiver may fit better
WATCH_ROUNDS = 180  # from a new anchor. An offset that comes later is seen as a jump
RENEW_ROUNDS, LAPSE_ROUNDS = 10, 40  # the second by its author's beacon, so silence ends no hint
RECORD = wire.Fields(8 * TAG_BYTES, 16, 8, 8)  # the GPS stake's tag, its round, the offset as a width or 0, 1 if weak


class Hint(NamedTuple):
    stamp: int
    offset_m: float  # 0 once it is withdrawn
    is_weak: bool


def may_ask_mesh(others: Witnesses) -> bool:
    return others.beacons.bound_m_per_s * others.model.round_s < FREE_M


class Hints:
    def __init__(self, beacons: Beacons, outbox: Outbox, model: Model) -> None:
        self._beacons, self._outbox, self._model = beacons, outbox, model
        self._hints: dict[bytes, Hint] = {}
        self._is_weak = False  # this stake's own newest finding

    @property
    def seconded_m(self) -> float:
        """The offset that this stake hints at, if enough of its anchors hint at one too; else 0."""
        if not (own_m := self._offset_m(self._beacons.own_tag)):
            return 0.0
        others = [self._hints[each.tag] for each in self._beacons.trusted() if self._offset_m(each.tag)]
        needed = 2 if self._is_weak or all(each.is_weak for each in others) else 1
        return own_m if len(others) >= needed else 0.0

    @property
    def paired_m(self) -> float:
        """The largest offset that two anchors hint at, however weakly. Regions hold it."""
        return sorted(map(self._offset_m, self._hints))[-2] if len(self._hints) > 1 else 0.0

    @property
    def is_heard(self) -> bool:
        """Whether another GPS stake's hint stands."""
        return bool(self._hints) and any(self._offset_m(each.tag) for each in self._beacons.trusted())

    def _offset_m(self, tag: bytes) -> float:
        hint, beacon = self._hints.get(tag), self._beacons.held.get(tag)
        return hint.offset_m if hint and beacon and beacon.stamp <= hint.stamp + LAPSE_ROUNDS else 0.0

    def review(self, receiver: Receiver | None, others: Witnesses, fellows: Fellows) -> None:
        """In each wake of a GPS stake. Witnesses can end its hint, but the loss of them cannot."""
        beacons, round_s = self._beacons, self._model.round_s
        tick, told_m = math.floor(others.now_s / round_s), self._offset_m(beacons.own_tag)
        if not told_m and others.now_s > beacons.grown_s + WATCH_ROUNDS * round_s:
            return
        trusted, share = fellows.among(beacons.trusted()), STANDING if told_m else SECOND if self.is_heard else 1.0
        offset_m = self._found_m(receiver, others, trusted, share) if receiver else 0.0
        if receiver and told_m and not offset_m and 2 * len(others.lost(told_m)) >= len(beacons.witnesses()):
            offset_m = told_m
        if bool(offset_m) != bool(told_m) or (told_m and tick >= self._hints[beacons.own_tag].stamp + RENEW_ROUNDS):
            number = int.from_bytes(beacons.own_tag, "little")
            self.hear(RECORD.pack(number, tick & 0xFFFF, sigma_code(offset_m), self._is_weak))

    def _found_m(self, receiver: Receiver, others: Witnesses, fellows: Fellows, share: float) -> float:
        if len(fellows.slots) + 1 < raim.FEW:
            return 0.0
        unit_m2 = share * (district_m2(self._model, math.inf) + self._model.link_sigma_m**2)

        def shown_m(split: raim.Split, chi2: float, harmful: float) -> float:
            is_best = split.left < LEFT and split.explained > max(share * chi2, share * split.by_one - LONE_LEAD)
            return split.offset_m if is_best and split.offset_m**2 > harmful**2 * unit_m2 else 0.0

        whole = others.split(receiver, fellows)
        if whole.by_one > max(whole.explained, raim.CLEAR_OFFSET):  # nothing faint: that receiver's own test sees it
            return 0.0
        self._is_weak = (
            share * WHOLE < whole.explained < FIRM and self._beacons.span_m > NEAR_RANGES * self._model.range_m
        )
        if whole.explained > share * WHOLE:
            return shown_m(others.split(receiver, fellows.nominal()), NOMINAL, HARMFUL)
        vague_m2 = float(np.median(fellows.figure.v[1:]))  # the mesh may lag, so it speaks only where baselines cannot
        if vague_m2 < MESH_HARMFUL**2 * unit_m2 or not may_ask_mesh(others):
            return 0.0
        offset_m = shown_m(others.split_by_mesh(), MESH, MESH_HARMFUL)
        return offset_m if share * offset_m**2 < vague_m2 else 0.0

    def hear(self, data: bytes) -> None:
        held = self._beacons.held
        for gone in self._hints.keys() - held.keys():
            del self._hints[gone]
            self._outbox.withdraw(wire.HINT, gone)
        for record in RECORD.records(data):
            tag, (_, stamp, code, weak) = record[:TAG_BYTES], RECORD.unpack(record)
            hint = Hint(self._beacons.unwrap(stamp), SIGMA_OF_CODE[code] * bool(code), bool(weak))
            old = self._hints.get(tag)
            if tag in held and (old is None or hint.stamp > old.stamp):
                self._hints[tag], is_news = hint, old is None or bool(old.offset_m) != bool(code)
                self._outbox.post(wire.HINT, tag, record, eager=1 + is_news)
                if is_news:
                    self._outbox.hurry(wire.HINT, tag)
