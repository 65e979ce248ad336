"""Word that receivers disagree, flooded to the whole survey.

Only the GPS stakes between two groups of receivers can see an offset, but it concerns every stake that rests on either
group. Each of them makes a claim, and withdraws it with a newer claim of nothing. Stakes pass on only the largest few
of each kind, so the traffic does not grow with the number of claims.
"""

import cmath
import math
from itertools import combinations
from typing import NamedTuple

from icestake.stake.gnss.beacons import EXPIRED_ROUNDS, Beacons
from icestake.stake.gnss.fault_state import TIED
from icestake.stake.gnss.raim import SMALL_SURVEY_M
from icestake.stake.gnss.verdict import VERDICT_OF_CODE, Verdict
from icestake.stake.model import Model
from icestake.stake.radio import wire
from icestake.stake.radio.outbox import Outbox

# What a GPS stake claims: that its first baselines hint at an offset, that its own fix has been off from the
# first, or that two groups are offset from each other.
NOTHING, MISFIT, ALONE, GROUPS = range(4)
PASSED_ON = 3  # claims of a kind: when one is withdrawn, two others have arrived already
MAX_CLAIMS = 32  # that a stake keeps, withdrawn ones included
RENEW_ROUNDS = 10  # a claim is made again this often, for the stakes that lost it
LAPSE_ROUNDS = 3 * RENEW_ROUNDS  # once another was withdrawn, a claim that is not renewed for this long has no author
URGENT_ROUNDS = 2  # news is sent in so many rounds, and wakes the neighbours
ALIKE_M, ALIKE_SHARE = 10.0, 0.25  # two estimates of one offset differ by a baseline's bend, and by rounding on air
RECORD = wire.Fields(24, 16, 2, 6, 8)  # the GPS stake's tag, its round, the kind, the offset's length and its bearing
_BEARINGS = 256


class Claim(NamedTuple):
    stamp: int  # the round in which it was made
    kind: int = NOTHING
    offset: complex = 0j  # only that of a receiver `ALONE` has a direction
    heard: int = 0  # the round in which it came

    def repeats(self, told: "Claim") -> bool:
        """Whether it adds nothing to an earlier claim."""
        is_within = _are_alike(self.offset, told.offset) if self.kind == ALONE else abs(self.offset) <= abs(told.offset)
        return self.kind == told.kind and is_within

    def record(self, tag: int) -> bytes:
        bearing = round(cmath.phase(self.offset) * _BEARINGS / math.tau) % _BEARINGS
        return RECORD.pack(tag, self.stamp & 0xFFFF, self.kind, Verdict(False, doubt_m=abs(self.offset)).code, bearing)


def _are_alike(one: complex, other: complex) -> bool:
    return abs(one - other) <= ALIKE_M + ALIKE_SHARE * max(abs(one), abs(other))


class Disputes:
    def __init__(self, beacons: Beacons, outbox: Outbox, model: Model) -> None:
        self._beacons, self._outbox, self._round_s = beacons, outbox, model.round_s
        self._own_tag = int.from_bytes(beacons.own_tag, "little")
        self._quorum = 1 if model.box_radius_m < SMALL_SURVEY_M else 2  # one folded baseline closes no large survey
        self._claims: dict[int, Claim] = {}
        self._news: list[int] = []  # the tags of those that `take_news` has yet to give
        self._tick, self._urgent_until = 0, -1

    @property
    def offset_m(self) -> float:
        """How far any place may be off. One of the stake's own anchors needs no second voice."""
        return max(self.flooded_m, self._beacons.disputed_m)

    @property
    def flooded_m(self) -> float:
        """That by the claims alone. Two receivers that are off alike are a group, however far apart they stand."""
        if not self.is_claimed:
            return 0.0
        groups, alone = ([self._claims[tag].offset for tag in self._largest(kind)] for kind in (GROUPS, ALONE))
        shared_m = max((abs(one) for one, other in combinations(alone, 2) if _are_alike(one, other)), default=0.0)
        return max(abs(groups[0]) if len(groups) >= self._quorum else 0.0, math.sqrt(TIED) * shared_m)

    @property
    def is_claimed(self) -> bool:
        return bool(self._claims) and any(each.kind for each in self._claims.values())

    @property
    def is_urgent(self) -> bool:
        return self._tick < self._urgent_until

    def begin_round(self, now_s: float) -> None:
        """Silence alone ends no dispute: a district that is cut off from the word is as wrong as before."""
        self._tick = tick = math.floor(now_s / self._round_s)
        if not self._claims:
            return
        withdrawn = max((each.stamp for each in self._claims.values() if not each.kind and each.offset), default=-1)
        for tag, (stamp, kind, _, heard) in list(self._claims.items()):
            if stamp < tick - EXPIRED_ROUNDS:
                self._forget(tag)
            elif kind and (stamp < withdrawn or kind == MISFIT) and tick > heard + LAPSE_ROUNDS:
                self._claims[tag] = Claim(stamp, heard=heard)
                self._outbox.withdraw(wire.DISPUTE, tag)

    def announce(self, verdict: Verdict, error: complex = 0j, has_misfit: bool = False) -> None:
        """Takes a GPS stake's own verdict, and the `error` of a receiver that has been off from its first fix.

        One that is unchecked cannot withdraw the offset that an earlier life claimed. A withdrawal names that offset.
        """
        told, tick = self._claims.get(self._own_tag, Claim(-1)), self._tick
        if verdict.disputed:
            claim = Claim(tick, GROUPS, verdict.doubt_m)
        elif error:
            claim = Claim(tick, ALONE, error)
        elif told.kind > MISFIT and not verdict.checked:
            return
        else:
            claim = Claim(tick, MISFIT) if has_misfit else Claim(tick, NOTHING, told.offset)
        if not claim.repeats(told) or (claim.kind and tick >= told.stamp + RENEW_ROUNDS):
            self.hear(claim.record(self._own_tag))

    def hear(self, data: bytes) -> None:
        for record in RECORD.records(data):
            tag, stamp, kind, length, bearing = RECORD.unpack(record)
            offset = cmath.rect(VERDICT_OF_CODE[length].doubt_m, bearing * math.tau / _BEARINGS)
            self._take(tag, Claim(self._beacons.unwrap(stamp), kind, offset, self._tick))

    def take_news(self, room_bytes: int) -> bytes:
        """As many new claims as fit. Withdrawals come last, so that none gets ahead of a claim that takes its place."""
        if not self._news or room_bytes < RECORD.size:
            return b""
        tags, count = sorted(self._news, key=lambda tag: -self._claims[tag].kind), room_bytes // RECORD.size
        self._news = tags[count:]
        return b"".join(self._claims[tag].record(tag) for tag in tags[:count])

    def remember(self) -> bytes:
        """The claims of an offset, as `hear` takes them."""
        return b"".join(self._claims[tag].record(tag) for tag in self._largest(GROUPS) + self._largest(ALONE))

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
        sizes = sorted((-round(abs(each.offset), 3), tag) for tag, each in self._claims.items() if each.kind == kind)
        return [tag for _, tag in sizes[:PASSED_ON]]

    def _passed_on(self) -> list[int]:
        return [tag for kind in (GROUPS, ALONE, MISFIT) for tag in self._largest(kind)]

    def _post(self, tag: int, is_news: bool) -> None:
        """One wrong receiver may stay for a season, so its renewals are worth no frame."""
        claim = self._claims[tag]
        is_grave = claim.kind == GROUPS or self.flooded_m > 0
        self._outbox.post(wire.DISPUTE, tag, claim.record(tag), eager=URGENT_ROUNDS if is_news else int(is_grave))
        if is_news:
            self._urgent_until = self._tick + URGENT_ROUNDS
            self._news += [tag] * (tag not in self._news)

    def _forget(self, tag: int) -> None:
        del self._claims[tag]
        self._news = [each for each in self._news if each != tag]
        self._outbox.withdraw(wire.DISPUTE, tag)
