"""A link whose ends have both forgotten it has no earlier range, so a gap that it crosses would never show.

A stake cannot tell a power cut from an old copy of its disk, or from an empty one: each leaves a *hole*, a time of
which the disk knows nothing. A link that begins after a hole may be forgotten, until its history is back or its far end
says that it had no hole then. A stake with enough such links is *blind*, however long that takes.
See journal/handhelds/an-old-disk-is-a-long-outage.md.
"""

import cmath
import contextlib
import math
from collections.abc import Callable, Iterable
from typing import NamedTuple

from icestake.stake.clock.logbook import HOLES, Hole, holes_on, unknown_hole
from icestake.stake.integrity.gaps import records
from icestake.stake.integrity.gaps.tears import FEWEST_TORN
from icestake.stake.ledger.disk import Disk, DiskError, peer_of
from icestake.stake.ledger.slot import Slot, store
from icestake.stake.ports import DAY_S, Reading
from icestake.stake.radio.neighbours import MAX_PEERS, Neighbours

CROSSED_SHARE = 0.2  # of its links: a gap beside a stake crosses more, and in a crowd some links are always new
NEW_DISK_S = DAY_S  # a link that begins so long after the stake's first new one is new, and not forgotten
ASKING_S = 900.0  # until a blind stake asks its neighbours again. The waits double
ANSWERS = 3  # tellings of its own last hole, each time that it is asked
# Along a forgotten gap, the older links leave half the compass empty. That tells it from a mere change of peers.
EMPTY_RAD, ASIDE_RAD = math.radians(120), math.radians(30)  # a sector between them; and a new link from its sides
PLACED_SHARE, LOOK_S = 0.75, 120.0  # of its peers, before it goes by their bearings; and how often it does
_NEVER = -math.inf
_WHOLE = Slot("whole since", "<d")  # the end of its last hole. A stake that was told that it is new has a row too
_PEERS = Slot("peers whole since", "<Qd")
_OUTWARD = Slot("outward links", "<Q")


class _Doubt(NamedTuple):
    hole: Hole
    links: int  # that may be forgotten
    blind_since_s: float  # or infinity
    until_s: float  # no link that begins later counts


def is_outward(link: complex, older: Iterable[complex]) -> bool:
    """Whether it leads where none of those does."""
    turns = [cmath.phase(each / link) % math.tau for each in older]
    left, right = min(turns, default=math.pi), math.tau - max(turns, default=math.pi)
    return left + right > EMPTY_RAD and min(left, right) > ASIDE_RAD


class Amnesia:
    def __init__(
        self,
        neighbours: Neighbours,
        disk: Disk,
        now_s: float,
        is_blank: bool,
        is_new: bool = False,
        has_lost_gaps: bool = False,
    ) -> None:
        """It `is_blank` if it has begun without readings, and an earlier life could have had some."""
        self._neighbours, self._disk = neighbours, disk
        holes, whole = holes_on(disk, now_s), _WHOLE.read(disk)
        if (has_lost_gaps or whole is None) and not any(each.is_unknown for each in holes):
            holes.append(unknown_hole(now_s))
        if is_new and is_blank:
            holes = []
        elif is_blank and whole != [(_NEVER,)]:
            heard_s = (each.heard_s for each in holes if each.heard_s < each.to_s and not each.is_unknown)
            holes = [Hole(_NEVER, now_s, min([now_s, *heard_s])), *(each for each in holes if each.is_unknown)]
        self._whole_s = max([*(each for (each,) in whole or ()), *(each.to_s for each in holes)], default=_NEVER)
        self._peers_s: dict[int, float] = dict(_PEERS.load(disk))  # the same, by address
        self._first_s: dict[int, float] = {}  # of each link's readings, likewise
        self._outward = {each for (each,) in _OUTWARD.load(disk)}  # the new links that lead where no older one does
        self._judged: set[int] = set()  # those whose bearings this life has seen
        self._doubts: list[_Doubt] = []
        self._look_s, self._ask_s, self._asking_s, self._answers = _NEVER, _NEVER, ASKING_S, 0
        self.reminded_until_s = max(self._whole_s, now_s if is_blank else _NEVER) + NEW_DISK_S  # of its gaps
        if holes or is_new:
            self._keep(holes)

    def note_wipe(self, now_s: float) -> None:
        """The disk was damaged, and may have lost any link's past. It may also have lost the earlier holes."""
        self._whole_s, self.reminded_until_s = now_s, now_s + NEW_DISK_S
        self._first_s = {each: min(self._logged_s(each), now_s) for each in self._first_s}
        self._keep([*(each.hole for each in self._doubts), Hole(_NEVER, now_s, now_s)])

    def take(self, readings: Iterable[Reading]) -> None:
        if not self._doubts:
            return
        known = dict(self._first_s)
        for reading in readings:
            if (address := peer_of(reading, self._neighbours.address)) not in self._first_s:
                self._first_s[address] = self._logged_s(address)
            self._first_s[address] = min(self._first_s[address], reading.t_s)
        if self._first_s != known:
            self._doubts = [self._judge(each.hole) for each in self._doubts]
        if len(self._first_s) > len(known):
            self._look_s, self._ask_s, self._asking_s = _NEVER, _NEVER, ASKING_S

    def hear(self, now_s: float, body: bytes) -> bool:
        """Takes a neighbour's word, and returns whether it owes an answer.

        What a blind stake gives back lacks the same past as its own, so links count from that stake's hole too.
        """
        since_s, whole_s = records.time_in(body, records.BLIND), records.time_in(body, records.WHOLE)
        holes = [each.hole for each in self._doubts]
        heard = [each._replace(heard_s=min(each.heard_s, max(since_s, each.from_s))) for each in holes]
        own = (each for each in self._first_s if each & records.TAG == records.tag_in(body))
        whole = {each: whole_s for each in own if whole_s < self._peers_s.get(each, math.inf)}
        if heard != holes or whole:
            self._peers_s |= whole
            self._keep(heard)
        if is_owed := self._whole_s < records.time_in(body, records.AWAY) < now_s:
            self._answers = ANSWERS
        return is_owed

    def look(self, now_s: float, offsets_to: Callable[[Iterable[int]], dict[int, complex]]) -> None:
        """For a stake that is usable."""
        if now_s < self._look_s or not (holes := [each.hole for each in self._doubts if each.hole.from_s > _NEVER]):
            return
        self._look_s, peers, offsets = now_s + LOOK_S, self._neighbours.peers, offsets_to(self._first_s)
        if len(offsets_to(peers)) >= PLACED_SHARE * len(peers):
            since_s = min(each.heard_s for each in holes)
            older = [apart for each, apart in offsets.items() if self._first_s[each] < since_s]
            self._judged |= offsets.keys()
            newer = (each for each in offsets if self._first_s[each] >= since_s)
            outward = {each for each in newer if is_outward(offsets[each], older)}
            if (outward := outward | (self._outward - offsets.keys())) != self._outward:
                self._outward = outward
                self._keep([each.hole for each in self._doubts])

    def is_asking(self, now_s: float) -> bool:
        """Whether it is time to ask its new links' far ends if they can have forgotten them too."""
        if not self._doubts or now_s < self._ask_s or self._away_s == math.inf:
            return False
        self._ask_s, self._asking_s = now_s + self._asking_s, 2 * self._asking_s
        return True

    def tell(self, most: int) -> bytes:
        """The records that follow its word."""
        since_s = min((each.blind_since_s for each in self._doubts), default=math.inf)
        times_s = {records.WHOLE: self._whole_s if self._answers else math.inf, records.BLIND: since_s}
        told = [
            records.of_time(*each) for each in (times_s | {records.AWAY: self._away_s}).items() if each[1] < math.inf
        ]
        self._answers -= bool(self._answers and most > 0)
        return b"".join(told[:most])

    @property
    def has_unknown_past(self) -> bool:
        return any(each.hole.is_unknown for each in self._doubts)

    @property
    def is_blind(self) -> bool:
        return any(each.blind_since_s < math.inf for each in self._doubts)

    def forgotten_s(self, now_s: float) -> float:
        """If it is blind: a gap may have opened unseen at any time before this. Otherwise minus infinity."""
        self._settle(now_s)
        return max((each.hole.to_s for each in self._doubts if each.blind_since_s < math.inf), default=_NEVER)

    def wipes_s(self, now_s: float) -> tuple[float, ...]:
        """The ends of its first and last holes that may have taken a link. The office judges each link for itself."""
        if not self._doubts:
            return ()
        self._settle(now_s)
        ends_s = [each.hole.to_s for each in self._doubts if each.links or each.hole.from_s == _NEVER]
        return tuple(sorted({min(ends_s), max(ends_s)})) if ends_s else ()

    @property
    def _away_s(self) -> float:
        """The start of the last hole that makes it blind. No neighbour can speak for all the past of an empty disk."""
        blind = (each.hole for each in self._doubts if each.blind_since_s < math.inf)
        return max((each.from_s for each in blind if each.from_s > _NEVER), default=math.inf)

    def _settle(self, now_s: float) -> None:
        left = [each.hole for each in self._doubts if self._stands(each, now_s)]
        if self._first_s and len(left) < len(self._doubts):
            self._keep(left)

    def _stands(self, doubt: _Doubt, now_s: float) -> bool:
        """It outlasts its day while a peer with a new link has yet to be placed."""
        if doubt.blind_since_s < math.inf or now_s < doubt.until_s:
            return True
        unjudged = self._first_s.keys() - self._judged if doubt.hole.from_s > _NEVER else ()
        newer = (each for each in unjudged if doubt.hole.heard_s <= self._first_s[each] < doubt.until_s)
        return any(each in self._neighbours.peers for each in newer)

    def _judge(self, hole: Hole) -> _Doubt:
        """One new link that leads outward may be all that spans a wide gap. In a crowd, no other counts."""
        firsts_s, links, blind_since_s = self._first_s, 0, math.inf
        older = sum(each < hole.heard_s for each in firsts_s.values()) * (hole.from_s > _NEVER)
        is_crowded = len(firsts_s) > MAX_PEERS and older >= MAX_PEERS / 2
        doubted = {each: t_s for each, t_s in firsts_s.items() if self._peers_s.get(each, math.inf) >= hole.from_s}
        for since_s in hole.heard_s, hole.to_s:
            until_s = min((t_s for t_s in doubted.values() if t_s >= since_s), default=since_s) + NEW_DISK_S
            anew = {each for each, t_s in doubted.items() if since_s <= t_s < until_s}
            outward = anew & self._outward if hole.from_s > _NEVER else set()
            links = max(links, count := len(outward if is_crowded else anew))
            if outward or count >= max(FEWEST_TORN, CROSSED_SHARE * len(firsts_s)):
                blind_since_s = min(blind_since_s, since_s)
        return _Doubt(hole, links, blind_since_s, until_s)

    def _keep(self, holes: list[Hole]) -> None:
        if not holes:
            self._first_s, self._peers_s, self._outward = {}, {}, set()
        self._doubts = [self._judge(each) for each in holes]
        whole, peers = _WHOLE.holding([(self._whole_s,)]), _PEERS.holding(self._peers_s.items())
        store(self._disk, HOLES.holding(holes), whole, peers, _OUTWARD.holding(zip(sorted(self._outward))))

    def _logged_s(self, address: int) -> float:
        with contextlib.suppress(DiskError):
            own = (each for each in self._disk.log(address) if not each.is_copy(self._neighbours.address))
            return next((each.reading.t_s for each in own), math.inf)
        return math.inf
