"""Word that two groups of receivers are offset from each other, flooded to the whole survey.

Only the GPS stakes between the groups can see that, but it concerns every stake that rests on either group. Each of
them claims an offset, and withdraws it with a newer claim of none. Stakes pass on only the largest few, so the traffic
does not grow with the number of claims.
"""

import math
from typing import NamedTuple

from icestake.stake.gnss.beacons import EXPIRED_ROUNDS, Beacons
from icestake.stake.gnss.raim import SMALL_SURVEY_M
from icestake.stake.gnss.verdict import VERDICT_OF_CODE, Verdict
from icestake.stake.model import Model
from icestake.stake.radio import wire
from icestake.stake.radio.outbox import Outbox

PASSED_ON = 3  # claims: when one is withdrawn, two others have arrived already
MAX_CLAIMS = 32  # that a stake keeps, withdrawn ones included
RENEW_ROUNDS = 10  # a claim is made again this often, for the stakes that lost it
LAPSE_ROUNDS = 3 * RENEW_ROUNDS  # once another was withdrawn, a claim that is not renewed for this long has no author
URGENT_ROUNDS = 2  # news is sent in so many rounds, and wakes the neighbours
_RECORD = wire.Fields(24, 16, 8)  # the GPS stake's tag, its round, and the offset as a verdict's doubt


class Claim(NamedTuple):
    stamp: int  # the round in which it was made
    offset_m: float  # 0 withdraws it
    heard: int  # the round in which it came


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
        if not self._claims:
            return self._beacons.disputed_m
        largest = self._largest()
        flooded_m = self._claims[largest[0]].offset_m if len(largest) >= self._quorum else 0.0
        return max(flooded_m, self._beacons.disputed_m)

    @property
    def is_urgent(self) -> bool:
        return self._tick < self._urgent_until

    def begin_round(self, now_s: float) -> None:
        """Silence alone ends no dispute: a district that is cut off from the word is as wrong as before."""
        self._tick = tick = math.floor(now_s / self._round_s)
        if not self._claims:
            return
        withdrawn = max((each.stamp for each in self._claims.values() if not each.offset_m), default=-math.inf)
        for tag, (stamp, offset_m, heard) in list(self._claims.items()):
            if stamp < tick - EXPIRED_ROUNDS:
                self._forget(tag)
            elif offset_m and stamp < withdrawn and tick > heard + LAPSE_ROUNDS:
                self._claims[tag] = Claim(stamp, 0.0, heard)
                self._outbox.withdraw(wire.DISPUTE, tag)

    def announce(self, verdict: Verdict) -> None:
        """Takes a GPS stake's own verdict. One that is unchecked cannot withdraw the claim of an earlier life."""
        stamp, told_m, _ = self._claims.get(self._own_tag, Claim(-1, 0.0, 0))
        offset_m = verdict.doubt_m * verdict.disputed
        is_due = offset_m > told_m or (told_m > 0 and (not offset_m or self._tick >= stamp + RENEW_ROUNDS))
        if is_due and verdict.checked:
            self._take(self._own_tag, self._tick, offset_m)

    def hear(self, data: bytes) -> None:
        for record in _RECORD.records(data):
            tag, stamp, code = _RECORD.unpack(record)
            self._take(tag, self._beacons.unwrap(stamp), VERDICT_OF_CODE[code].doubt_m)

    def _take(self, tag: int, stamp: int, offset_m: float) -> None:
        held = self._claims.get(tag, Claim(self._tick - EXPIRED_ROUNDS, 0.0, 0))
        if stamp <= held.stamp:
            if offset_m and not held.offset_m:  # the sender has missed the withdrawal
                self._outbox.repeat(wire.DISPUTE, tag)
            return
        before = self._largest()
        self._claims[tag] = Claim(stamp, offset_m, self._tick)
        after = self._largest()
        self._outbox.withdraw(wire.DISPUTE, tag)
        if tag in before or (held.offset_m and not offset_m):
            self._post(tag, is_news=not 0.0 < offset_m <= held.offset_m)
        for risen in (each for each in after if each not in before):
            self._post(risen, is_news=True)
        if len(self._claims) > MAX_CLAIMS:
            self._forget(min((claim.stamp, each) for each, claim in self._claims.items() if each not in after)[1])

    def _largest(self) -> list[int]:
        """The tags of the claims that are passed on, largest first."""
        standing = sorted((-claim.offset_m, tag) for tag, claim in self._claims.items() if claim.offset_m)
        return [tag for _, tag in standing[:PASSED_ON]]

    def _post(self, tag: int, is_news: bool) -> None:
        stamp, offset_m, _ = self._claims[tag]
        record = _RECORD.pack(tag, stamp & 0xFFFF, Verdict(False, doubt_m=offset_m).code)
        self._outbox.post(wire.DISPUTE, tag, record, eager=URGENT_ROUNDS if is_news else 1)
        if is_news:
            self._urgent_until = self._tick + URGENT_ROUNDS

    def _forget(self, tag: int) -> None:
        del self._claims[tag]
        self._outbox.withdraw(wire.DISPUTE, tag)
