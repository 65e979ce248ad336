"""Word that receivers disagree, flooded to the whole survey.

Only the GPS stakes between two groups of receivers can see an offset, but it concerns every stake that rests on either
group. Each of them makes a claim, and withdraws it with a newer claim of nothing. Stakes pass on only the largest few
of each kind, so the traffic does not grow with the number of claims.
"""

import math
from typing import NamedTuple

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
MAX_CLAIMS = 32  # that a stake keeps, withdrawn ones included
RENEW_ROUNDS = 10  # a claim is made again this often, for the stakes that lost it
LAPSE_ROUNDS = 3 * RENEW_ROUNDS  # once another was withdrawn, a claim that is not renewed for this long has no author
URGENT_ROUNDS = 2  # news is sent in so many rounds, and wakes the neighbours
RECORD = wire.Fields(24, 16, 2, 6, 8)  # the GPS stake's tag, its round, the kind, the offset, and a spare byte


class Claim(NamedTuple):
    stamp: int  # the round in which it was made
    kind: int = NOTHING
    offset_m: float = 0.0
    heard: int = 0  # the round in which it came

    def repeats(self, told: "Claim") -> bool:
        """Whether it adds nothing to an earlier claim."""
        return self.kind == told.kind and self.offset_m <= told.offset_m

    def record(self, tag: int) -> bytes:
        return RECORD.pack(tag, self.stamp & 0xFFFF, self.kind, Verdict(False, doubt_m=self.offset_m).code, 0)


class Disputes:
    def __init__(self, beacons: Beacons, outbox: Outbox, model: Model) -> None:
        self._beacons, self._outbox, self._round_s = beacons, outbox, model.round_s
        self._own_tag = int.from_bytes(beacons.own_tag, "little")
        self._quorum = 1 if model.box_radius_m < SMALL_SURVEY_M else 2  # one folded baseline closes no large survey
        self._claims: dict[int, Claim] = {}
        self._tick, self._urgent_until = 0, -1

    @property
    def offset_m(self) -> float:
        """How far any place may be off. One of the stake's own anchors needs no second voice."""
        return max(self.flooded_m, self._beacons.disputed_m)

    @property
    def flooded_m(self) -> float:
        """That by the claims alone. Among unproven receivers, one that disagrees may be the only sound one."""
        if not self._claims:
            return 0.0
        groups, unsettled = (
            [self._claims[tag].offset_m for tag in self._largest(kind)] for kind in (GROUPS, UNSETTLED)
        )
        return max(groups[0] if len(groups) >= self._quorum else 0.0, math.sqrt(TIED) * max(unsettled, default=0.0))

    @property
    def is_urgent(self) -> bool:
        return self._tick < self._urgent_until

    def begin_round(self, now_s: float) -> None:
        """Silence alone ends no dispute: a district that is cut off from the word is as wrong as before."""
        self._tick = tick = math.floor(now_s / self._round_s)
        if not self._claims:
            return
        withdrawn = max((each.stamp for each in self._claims.values() if not each.kind and each.offset_m), default=-1)
        for tag, (stamp, kind, _, heard) in list(self._claims.items()):
            if stamp < tick - EXPIRED_ROUNDS:
                self._forget(tag)
            elif kind and stamp < withdrawn and tick > heard + LAPSE_ROUNDS:
                self._claims[tag] = Claim(stamp, heard=heard)
                self._outbox.withdraw(wire.DISPUTE, tag)

    def announce(self, verdict: Verdict, unsettled_m: float = 0.0) -> None:
        """Takes a GPS stake's own verdict, and `FaultState.unsettled_m`.

        One that is unchecked cannot withdraw the offset that an earlier life claimed. A withdrawal names that offset.
        """
        told, tick = self._claims.get(self._own_tag, Claim(-1)), self._tick
        if unsettled_m:
            claim = Claim(tick, UNSETTLED, Verdict.of(False, False, unsettled_m).doubt_m)
        elif verdict.disputed:
            claim = Claim(tick, GROUPS, verdict.doubt_m)
        elif told.kind and not verdict.checked:
            return
        else:
            claim = Claim(tick, NOTHING, told.offset_m)
        if not claim.repeats(told) or (claim.kind and tick >= told.stamp + RENEW_ROUNDS):
            self.hear(claim.record(self._own_tag))

    def hear(self, data: bytes) -> None:
        for record in RECORD.records(data):
            tag, stamp, kind, length, _ = RECORD.unpack(record)
            self._take(tag, Claim(self._beacons.unwrap(stamp), kind, VERDICT_OF_CODE[length].doubt_m, self._tick))

    def remember(self) -> bytes:
        """The claims of an offset, as `hear` takes them."""
        return b"".join(self._claims[tag].record(tag) for tag in self._passed_on())

    def _take(self, tag: int, claim: Claim) -> None:
        held = self._claims.get(tag, Claim(self._tick - EXPIRED_ROUNDS))
        if claim.stamp <= held.stamp:
            if claim.kind and not held.kind:  # the sender has missed the withdrawal
                self._outbox.repeat(wire.DISPUTE, tag)
            return
        before = self._passed_on()
        self._claims[tag] = claim
        after = self._passed_on()
        self._outbox.withdraw(wire.DISPUTE, tag)
        if tag in before or (held.kind and claim.kind != held.kind):
            self._post(tag, is_news=not claim.repeats(held))
        for risen in (each for each in after if each not in before):
            self._post(risen, is_news=True)
        if len(self._claims) > MAX_CLAIMS:
            self._forget(min((claim.stamp, each) for each, claim in self._claims.items() if each not in after)[1])

    def _largest(self, kind: int) -> list[int]:
        """The tags of those claims of a kind that are passed on, largest first."""
        sizes = sorted((-each.offset_m, tag) for tag, each in self._claims.items() if each.kind == kind)
        return [tag for _, tag in sizes[:PASSED_ON]]

    def _passed_on(self) -> list[int]:
        return self._largest(GROUPS) + self._largest(UNSETTLED)

    def _post(self, tag: int, is_news: bool) -> None:
        claim = self._claims[tag]
        is_grave = claim.kind != NOTHING or self.flooded_m > 0
        self._outbox.post(wire.DISPUTE, tag, claim.record(tag), eager=URGENT_ROUNDS if is_news else int(is_grave))
        if is_news:
            self._urgent_until = self._tick + URGENT_ROUNDS

    def _forget(self, tag: int) -> None:
        del self._claims[tag]
        self._outbox.withdraw(wire.DISPUTE, tag)
