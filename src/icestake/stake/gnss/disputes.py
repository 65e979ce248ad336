"""Word that receivers disagree, flooded to the whole survey.

Only the GPS stakes between two groups of receivers can see an offset, but it concerns every stake that rests on either
group. Each of them makes a claim, and withdraws it with a newer claim of nothing. Stakes pass on only the largest few
of each kind, so the traffic does not grow with the number of claims.
"""

import math
from typing import NamedTuple

from icestake.stake.flood.flood import Flood, Topic
from icestake.stake.gnss.beacons import EXPIRED_ROUNDS, Beacons
from icestake.stake.gnss.fault_state import TIED
from icestake.stake.gnss.raim import SMALL_SURVEY_M
from icestake.stake.gnss.verdict import VERDICT_OF_CODE, Verdict
from icestake.stake.model import Model
from icestake.stake.radio import wire
from icestake.stake.radio.outbox import Outbox

# A GPS stake claims that it disagrees with unproven witnesses, or that proven receivers have come to form two groups.
NOTHING, UNSETTLED, GROUPS = 0, 2, 3
PASSED_ON = 3  # claims of a kind: when one is withdrawn, two others have arrived already
RENEW_ROUNDS = 10  # a claim is made again this often, for the stakes that lost it
LAPSE_ROUNDS = 3 * RENEW_ROUNDS  # once another was withdrawn, a claim that is not renewed for this long has no author
TOPIC = Topic(wire.DISPUTE, EXPIRED_ROUNDS, sendings=2, most_held=32, is_urgent=True)
RECORD = wire.Fields(24, 16, 2, 6, 8)  # the GPS stake's tag, its round, the kind, the offset, and a spare byte


class Claim(NamedTuple):
    key: int  # its author's tag
    version: int  # the round in which it was made
    kind: int = NOTHING
    offset_m: float = 0.0
    heard: int = 0  # the round in which it came
    ends_one: bool = False  # of another kind, which stakes further on may hold
    hops: int = 0  # it has no limit

    def repeats(self, told: "Claim") -> bool:
        """Whether it adds nothing to an earlier claim."""
        return self.kind == told.kind and self.offset_m <= told.offset_m

    def pack(self) -> bytes:
        return RECORD.pack(self.key, self.version & 0xFFFF, self.kind, Verdict(False, doubt_m=self.offset_m).code, 0)


class Disputes:
    def __init__(self, beacons: Beacons, outbox: Outbox, model: Model) -> None:
        self._beacons, self._round_s = beacons, model.round_s
        self._own_tag = int.from_bytes(beacons.own_tag, "little")
        self._quorum = 1 if model.box_radius_m < SMALL_SURVEY_M else 2  # one folded baseline closes no large survey
        self._ahead_rounds, self._tick = beacons.latest_round, 0  # that a stamp may be
        self.flood: Flood[Claim] = Flood(TOPIC, outbox, self._is_passed_on)

    @property
    def offset_m(self) -> float:
        """How far any place may be off. One of the stake's own anchors needs no second voice."""
        return max(self.flooded_m, self._beacons.disputed_m)

    @property
    def flooded_m(self) -> float:
        """That by the claims alone. Among unproven receivers, one that disagrees may be the only sound one."""
        if not self.flood:
            return 0.0
        groups, unsettled = ([each.offset_m for each in self._largest(kind)] for kind in (GROUPS, UNSETTLED))
        if unsettled and self._beacons.are_witnesses_proven:  # then the claim is about other ground
            unsettled = []
        return max(groups[0] if len(groups) >= self._quorum else 0.0, math.sqrt(TIED) * max(unsettled, default=0.0))

    def begin_round(self, now_s: float) -> None:
        """Silence alone ends no dispute: a district that is cut off from the word is as wrong as before."""
        self._tick = tick = math.floor(now_s / self._round_s)
        if not self.flood:
            return
        withdrawn = max((each.version for each in self.flood if not each.kind and each.offset_m), default=-1)
        for claim in self.flood:
            if claim.kind and claim.version < withdrawn and tick > claim.heard + LAPSE_ROUNDS:
                self.flood.amend(Claim(claim.key, claim.version))
        self.flood.review()

    def announce(self, verdict: Verdict, unsettled_m: float = 0.0) -> None:
        """Takes a GPS stake's own verdict, and `FaultState.unsettled_m`.

        One that is unchecked cannot withdraw the offset that an earlier life claimed. A withdrawal names that offset.
        """
        tag, tick = self._own_tag, self._tick
        told = self.flood.get(tag) or Claim(tag, -1)
        if unsettled_m:
            claim = Claim(tag, tick, UNSETTLED, Verdict.of(False, False, unsettled_m).doubt_m)
        elif verdict.disputed:
            claim = Claim(tag, tick, GROUPS, verdict.doubt_m)
        elif told.kind and not verdict.checked:
            return
        else:
            claim = Claim(tag, tick, NOTHING, told.offset_m)
        if not claim.repeats(told) or (claim.kind and tick >= told.version + RENEW_ROUNDS):
            self.hear(claim.pack())

    def hear(self, data: bytes, now_s: float | None = None) -> None:
        """`now_s` is given between wakes."""
        tick = self._tick if now_s is None else math.floor(now_s / self._round_s)
        for record in RECORD.records(data):
            tag, stamp, kind, length, _ = RECORD.unpack(record)
            age = ((tick + self._ahead_rounds - stamp) & 0xFFFF) - self._ahead_rounds
            held = self.flood.get(tag) or Claim(tag, -1)
            ends_one = held.kind not in (NOTHING, kind)
            claim = Claim(tag, tick - age, kind, VERDICT_OF_CODE[length].doubt_m, tick, ends_one)
            self.flood.take(claim, age, is_news=not claim.repeats(held))

    def remember(self) -> bytes:
        """The claims of an offset, as `hear` takes them."""
        return b"".join(each.pack() for kind in (GROUPS, UNSETTLED) for each in self._largest(kind))

    def _largest(self, kind: int) -> list[Claim]:
        claims = (each for each in self.flood if each.kind == kind)
        return sorted(claims, key=lambda each: (-each.offset_m, each.key))[:PASSED_ON]

    def _is_passed_on(self, claim: Claim) -> bool:
        return claim.ends_one or (claim.kind != NOTHING and claim in self._largest(claim.kind))
