"""Word that a block of ice has slipped a few metres at once: too little for a move, and too much for a region.

Inside the block no link changes, and the tracks and the mesh take an hour or more to follow. Only its rim and its
receivers can tell, and neither can tell how far it reaches. So every stake within some hops holds the slip in its
region for a while, and a receiver is not blamed for a jump that links bear out. The word raises no alarm.
See journal/faults/a-slip-too-small-to-be-a-move.md.
"""

import math
from itertools import combinations
from typing import NamedTuple

from icestake.stake.flood.flood import Flood, Topic
from icestake.stake.gnss.steps import Slipped
from icestake.stake.integrity.gaps.tears import FEWEST_TORN
from icestake.stake.model import Model
from icestake.stake.radio import wire
from icestake.stake.radio.outbox import Outbox

LARGEST_M = 5.0  # a longer step starts a new track, or a vote on a move
LINK_HOPS, FIX_HOPS = 7, 12  # a receiver's word must meet another's, since one alone may be at fault
NEAR_HOPS = 2  # a stake adds nothing to a finding that was made so near
ALIKE = 0.8  # of their mean: two receivers' steps that differ by less are one slip
HELD_ROUNDS, FADED_ROUNDS = 30, 120  # a region holds all of the slip for so long, and then ever less
UNSEEN_ROUNDS = 60  # for which a rim may have been out of contact, or an old track may take the new fixes
OBLIQUE = 1.2  # times what was measured: few links lie along a slip, and a district's own error may
PASSED_ON = 4  # of the receivers' findings, the nearest
RIM = 0  # the author of every finding by links, so that a whole rim's word costs little more than one stake's
OUTAGE, LATE_ROUNDS = 1, 15  # likewise, of those that second a finding which has come so late
TOPIC = Topic(wire.SLIP, FADED_ROUNDS, sendings=2, most_held=32, is_urgent=True)
RECORD = wire.Fields(18, 16, 4, 5, 5)  # the author, its round, the hops that are left, and the step in x and y
_UNIT_M, _STILL = 0.4, 16 + 16j


class Finding(NamedTuple):
    author: int
    version: int  # the round in which it was made
    hops: int
    code: complex  # of the step. Links give only its length

    @property
    def key(self) -> tuple[int, complex]:
        return self.author, self.code

    @property
    def step(self) -> complex:
        return _UNIT_M * (self.code - _STILL)

    def pack(self) -> bytes:
        return RECORD.pack(self.author, self.version & 0xFFFF, max(self.hops, 0), self.code.real, self.code.imag)


class SlipNotice:
    def __init__(self, address: int, outbox: Outbox, model: Model) -> None:
        self._author, self._outbox, self._round_s = 2 + address % (2**18 - 2), outbox, model.round_s
        self._ahead_rounds = 2 + math.ceil(2 * model.sheet.radio.clock_error_s / model.round_s)  # that a stamp may be
        self.flood: Flood[Finding] = Flood(TOPIC, outbox, self._is_passed_on)

    def held_m(self, now_s: float) -> float:
        """What a region must hold, in quadrature."""
        if not self.flood:
            return 0.0
        self.flood.review()
        slips = [(abs(each.step), each.version) for each in self.flood if each.author == RIM]
        for one, other in combinations([each for each in self.flood if each.author != RIM], 2):
            length_m, is_timely = abs(one.step + other.step) / 2, abs(one.version - other.version) <= HELD_ROUNDS
            if one.author != other.author and is_timely and abs(one.step - other.step) < ALIKE * length_m:
                slips.append((length_m, max(one.version, other.version)))
        left = ((m, (made + FADED_ROUNDS - self._round(now_s)) / (FADED_ROUNDS - HELD_ROUNDS)) for m, made in slips)
        return OBLIQUE * max([0.0, *(length_m * min(share, 1.0) for length_m, share in left)])

    def by_links(self) -> list[Slipped]:
        found = [(abs(each.step), each.version * self._round_s) for each in self.flood if each.author == RIM]
        apart_s = UNSEEN_ROUNDS * self._round_s
        return [Slipped(length_m, t_s - apart_s, t_s + apart_s) for length_m, t_s in found]

    def tell_of_links(self, step_m: float, links: int, now_s: float) -> None:
        """So many of the stake's links have stepped. A slip along a rim may show in one, if receivers bear it out."""
        if not 0.0 < step_m < LARGEST_M:
            return
        if links < FEWEST_TORN:
            if any(each.author == RIM for each in self.flood) or not (held_m := self.held_m(now_s)):
                return
            step_m = max(step_m, held_m / OBLIQUE)
        near = (each for each in self.flood if each.author == RIM and each.hops >= LINK_HOPS - NEAR_HOPS)
        since = self._round(now_s) - HELD_ROUNDS
        if not any(each.version > since and each.step.real > step_m - _UNIT_M for each in near):
            self._tell(RIM, LINK_HOPS, step_m, now_s)

    def tell_of_fixes(self, step: complex, now_s: float) -> None:
        """Takes a step of the stake's own fixes, or 0."""
        if 0.0 < abs(step) < LARGEST_M:
            self._tell(self._author, FIX_HOPS, step, now_s)

    def _tell(self, author: int, hops: int, step: complex, now_s: float) -> None:
        code = complex(round(step.real / _UNIT_M), round(step.imag / _UNIT_M)) + _STILL
        self.flood.take(Finding(author, self._round(now_s), hops, code), is_own=True)

    def hear(self, body: bytes, now_s: float) -> bool:
        """Returns whether it is news.

        A receiver's step that comes late was found behind an outage, where no rim could tell. So that seconds it.
        """
        latest, is_news = self._round(now_s) + self._ahead_rounds, False
        for author, stamp, hops, x, y in map(RECORD.unpack, RECORD.records(body)):
            made = latest - ((latest - stamp) & 0xFFFF)
            finding = Finding(author, made, min(hops, FIX_HOPS) - 1, complex(x, y))
            is_new, age = self.flood.get(finding.key) is None, self._round(now_s) - made
            is_news |= self.flood.take(finding, age)
            if is_new and author > OUTAGE and LATE_ROUNDS < age < self._outbox.round and not self.held_m(now_s):
                self.flood.take(finding._replace(author=OUTAGE, hops=finding.hops + NEAR_HOPS), age)
        return is_news

    def _round(self, now_s: float) -> int:
        return math.floor(now_s / self._round_s)

    def _is_passed_on(self, finding: Finding) -> bool:
        rank = finding.hops, finding.author
        nearer = sum(each.author != RIM and (each.hops, each.author) > rank for each in self.flood)
        return finding.hops > 0 and (finding.author == RIM or nearer < PASSED_ON)
