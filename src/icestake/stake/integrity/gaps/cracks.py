"""Raises `opening` about the neighbours across a crack, and keeps it until the link's range shows that it has closed.

A crack that stops widening is still there. So the alarms are kept on the disk, and each end of a link tells the other,
which may have lost its own. A new life also goes through the logs again, for the links' slow trends.
"""

import math
from collections.abc import Callable, Iterable, Sequence
from statistics import median_low

import numpy as np

from icestake.stake.core.alarms import Alarms
from icestake.stake.integrity.gaps import tears
from icestake.stake.integrity.gaps.history import History, Step
from icestake.stake.integrity.gaps.opening import (
    FEWEST_ACROSS,
    FEWEST_LINKS,
    LINK_SIGMAS,
    RIGID_SHARE,
    beyond_the_bank,
    crack,
    is_sharp,
    one_sided,
    uneven,
)
from icestake.stake.integrity.gaps.records import TAG, gap, gaps_in, reminders_in, suspicion, suspicions_in, tag_in
from icestake.stake.integrity.gaps.replay import LEAST_M_PER_S, LOOK_S, Histories, Replay, View, stretching, view_of
from icestake.stake.integrity.gaps.suspicions import Suspicions
from icestake.stake.ledger.disk import Disk, DiskError, peer_of
from icestake.stake.ledger.slot import Slot, store
from icestake.stake.model import Model
from icestake.stake.ports import Reading
from icestake.stake.radio.link import noise_m
from icestake.stake.radio.neighbours import ABSENT_ROUNDS, MAX_PEERS, MAX_STRAYS, Neighbours

ROUGH_SHARE = 0.05  # of the ice's speed: sound ice bends enough to mimic a slower opening
WIDE_M = 0.6  # a crack that has opened so far is barred, however slowly it did
GROWN_M, GROWN_SIGMAS = 0.4, 2.0  # of a result: five errors of a link's change since its first mean
EASED = 0.5  # of the least rate: a link that surely grows faster has not closed
CLOSED_M, CLOSED_SIGMAS = 0.5, 2.5  # nor has one that is longer than before by more than both
MOST_LINKS = MAX_PEERS + MAX_STRAYS
SOON_ROUNDS = 12  # until it looks through readings that came late
VOTING_ROUNDS = 5 * tears.VOTE_ROUNDS  # after a step, the links are counted in every wake for so long
COMPARED_ROUNDS = 2 * VOTING_ROUNDS  # from a life's first reading, until any step from an undated range is judged
WARNED_ROUNDS = 80  # after a neighbour has told of an open link; it does so again twice in that time
SHARP_ALONE, SHARP_WARNED, SHARP_SUSPECTED = 4.0, 2.0, -1.0  # in variances: by which a slow crack must beat a band
DENIALS = 3  # tellings that a gap is none, each time that the far end is heard to believe in it
STRANGERS = 3  # with so many peers, and none that it knew when it raised them, a stake has been carried elsewhere
_OPEN, _COMPANY, _UNDATED = Slot("opening", "<Qd"), Slot("opening company", "<Q"), Slot("undated ranges", "<Qd")


class CrackWatch:
    """It looks at the links' steps, at their own rates for a crack that has just begun, and at their slow trends."""

    def __init__(
        self, neighbours: Neighbours, suspicions: Suspicions, alarms: Alarms, disk: Disk, model: Model
    ) -> None:
        self._neighbours, self._tag, self._alarms = neighbours, neighbours.address & TAG, alarms
        self._disk, self._model = disk, model
        self._histories: dict[int, History] = {}  # this and the next are by address
        # The standing alarms: each link's range before it opened. It is negative if the crack's slip shrinks the link.
        gaps, company, undated = _OPEN.read(disk), _COMPANY.read(disk), _UNDATED.read(disk)
        self.has_lost_gaps = gaps is None or undated is None
        self._closed_m: dict[int, float] = dict(gaps or ())
        self._company: set[int] = set(self._closed_m) if company is None else {each for (each,) in company}
        self._replay = Replay()
        # The first ranges of links that no log has, until readings have been compared with them; and when that is.
        self._undated_m: dict[int, float] = dict(undated or ())
        self._compared_s = math.inf
        for address in self._closed_m:
            alarms.set(address, "opening", True)
        self._saved = dict(self._closed_m)
        self._told_m: dict[int, float] = {}  # the same, from the other ends since the last look
        self._reminded_m: dict[int, float] = {}  # the same from other neighbours, by tag, until the link is ranged
        self._denying: set[int] = set()  # those that have said since then that they were replanted ...
        self._excused_s: dict[int, float] = {}  # ... and until when their links' steps therefore count for nothing
        self._denied: dict[int, int] = {}  # those to be told the same of this stake, and how many more times
        self._suspected: dict[int, int] = {}  # links that wait for their far end's word, and how many change with each
        self.suspicions = suspicions
        self.slipped: set[int] = set()  # links that a crack seems to cross. They are barred, but raise no alarm
        self._parted: set[int] = set()  # those of them that all their growth shows, as of the last look
        self.has_past = False  # the logs may hold readings that no look has seen
        self._warned_s = -math.inf  # until then
        self._look_s = self._voting_s = self.due_s = 0.0

    def take(self, readings: Sequence[Reading], now_s: float) -> None:
        """All that the ledger gives, whether or not the stake has been moved since."""
        if readings and self._undated_m and self._neighbours.round:
            self._compared_s = min(self._compared_s, now_s + COMPARED_ROUNDS * self._model.round_s)
        self._take(readings, now_s)

    def take_undated(self, results: Sequence[Reading], now_s: float) -> None:
        """Those that are in no log. A link's first is kept, or a gap that opened in a restart would never show."""
        firsts_m = {each.b: each.range_m for each in results if each.b not in self._histories}
        self._take(results, now_s)
        if firsts_m.keys() - self._undated_m.keys() and len(self._undated_m) < MOST_LINKS:
            self._keep_undated(firsts_m | self._undated_m)

    def _keep_undated(self, ranges_m: dict[int, float]) -> None:
        self._undated_m, self._compared_s = ranges_m, math.inf
        _UNDATED.store(self._disk, ranges_m.items())

    def _take(self, readings: Iterable[Reading], now_s: float) -> None:
        for reading in sorted(readings, key=lambda each: each.t_s):
            address = peer_of(reading, self._neighbours.address)
            steps = history.steps if (history := self._histories.get(address)) else None
            is_in_time = self._add(self._histories, address, reading)
            if not is_in_time or not self._neighbours.round:  # or it is from an earlier life
                self.has_past, self._look_s = True, min(self._look_s, now_s + SOON_ROUNDS * self._model.round_s)
            if history and history.steps is not steps:
                self._voting_s = now_s + VOTING_ROUNDS * self._model.round_s
            is_news = now_s < self._voting_s or address in self._closed_m or address & TAG in self._reminded_m
            self.due_s = min(self.due_s, now_s if is_news else self._look_s)
        while len(self._histories) > MOST_LINKS:
            del self._histories[min(self._histories, key=lambda each: self._histories[each].newest_s)]

    def hurry(self, now_s: float) -> None:
        """Call it before ground is drawn. A small gap is judged by the neighbours' places, which may be new."""
        if self.has_past:
            self._look_s = now_s
        if self.has_past or any(history.steps for history in self._histories.values()):
            self.due_s = now_s

    def gaps(self, most: int) -> bytes:
        """The records that follow its word, for the other ends of the links that have opened, or only seem to have."""
        closed_m = self._closed_m | dict.fromkeys(sorted(self._denied.keys() - self._closed_m.keys()), 0.0)
        present = [address for address in closed_m if address in self._neighbours.peers][:most]
        left = {each: times - (each in present) for each, times in self._denied.items()}
        self._denied = {each: times for each, times in left.items() if times}
        records = [gap(each & TAG, closed_m[each] / self._model.range_unit_m) for each in present]
        records += [suspicion(each & TAG, changed) for each, changed in self._suspected.items() if each not in closed_m]
        return b"".join(records[:most])

    @property
    def has_open_link(self) -> bool:
        return bool(self._closed_m)

    @property
    def has_gaps(self) -> bool:
        """Whether it has any link to tell of."""
        return bool(self._closed_m or self._suspected or self._denied.keys() & self._neighbours.peers.keys())

    def closed_m(self, address: int) -> float:
        """An open link's range before it opened, within which the crack lies. 0 for any other."""
        return abs(self._closed_m.get(address, 0.0))

    def is_open_to(self, tag: int) -> bool:
        return any(address & TAG == tag for address in self._closed_m)

    def hear(self, now_s: float, body: bytes) -> None:
        """Takes a neighbour's word, and the records that follow it."""
        told = gaps_in(body)
        if any(told.values()):
            if now_s >= self._warned_s:
                self._look_s = self.due_s = now_s
            self._warned_s = now_s + max(WARNED_ROUNDS * self._model.round_s, 2 * LOOK_S)
        if (closed := told.get(self._tag)) is not None:
            for address in (each for each in self._neighbours.peers if each & TAG == tag_in(body)):
                if not closed:
                    self._denying.add(address)
                elif address not in self._closed_m:
                    self._told_m[address] = closed * self._model.range_unit_m
                self.due_s = now_s
        self.suspicions.hear(now_s, body)
        if self._tag in suspicions_in(body):
            self._told_m, self.due_s = self._told_m | self._agreed(now_s), now_s

    def _agreed(self, now_s: float) -> dict[int, float]:
        """The suspected links whose far ends suspect them too, each with its range before."""
        return {
            address: self._sound_m(address)
            for address, changed in self._suspected.items()
            if address in self._histories and self.suspicions.confirm(now_s, self._tag, address & TAG, changed)
        }

    def hear_reminders(self, now_s: float, body: bytes) -> None:
        """For a stake that may have lost its alarms with its disk."""
        for tag, closed in reminders_in(body, self._tag).items():
            if closed and not self.is_open_to(tag) and len(self._reminded_m) < MOST_LINKS:
                self._reminded_m[tag], self.due_s = closed * self._model.range_unit_m, now_s

    def look(self, now_s: float, offsets: dict[int, complex], speed_m_per_s: float) -> bool:
        """Call it from `due_s` on. True if a far end should be told of a new suspicion, or that its gap is none."""
        least, peers = max(LEAST_M_PER_S, ROUGH_SHARE * speed_m_per_s), self._neighbours.peers
        found, self._told_m = self._told_m, {}
        found, suspected = self._still_open() | found, set(self._suspected)
        if now_s >= self._look_s:
            if 2 * len(offsets) > len(peers) and self.has_past:
                found |= self._look_back(now_s, offsets, least)
            found = self._widening(view_of(self._histories), offsets, least, now_s < self._warned_s) | found
            found = {each: from_m for each, from_m in found.items() if not self._has_stepped_back(each, from_m)}
            self._suspected = self._breaking(offsets, least, now_s < self._warned_s)
            found = self._agreed(now_s) | found
            self._parted = self._wide_apart(offsets)
            self._look_s = now_s + (SOON_ROUNDS * self._model.round_s if self.has_past else LOOK_S)
        torn, moves = tears.torn(self._histories, offsets, self._neighbours, self._model, now_s)
        before = set(self._closed_m)
        denies = self._excuse(now_s, found, torn, moves)
        for address, steps in torn.items():
            since_s = self._excused_s.get(address, -math.inf)
            from_m = min((each.from_m for each in steps if each.by_s > since_s), default=math.inf)
            if from_m < math.inf and not self._is_back(address, from_m):
                found[address] = from_m
        if len(peers) >= STRANGERS and self._neighbours.round > ABSENT_ROUNDS and self._company.isdisjoint(peers):
            self._closed_m, self._company = {}, set()
        standing = {address: from_m for address, from_m in found.items() if address in peers} | self._closed_m
        self._closed_m = {
            each: from_m for each, from_m in standing.items() if not self._has_closed(each, from_m, least)
        }
        for address in sorted(before | standing.keys()):
            self._alarms.set(address, "opening", address in self._closed_m)
        self._save()
        if now_s >= self._compared_s:
            self._keep_undated({})
        is_warned = bool(self._closed_m) or now_s < self._warned_s
        accuses, tag = self.suspicions.accuses, self._tag
        doubted = {each for each in offsets if is_warned or accuses(now_s, each & TAG, tag)}
        self.slipped = doubted and doubted & self._slipped()
        self.slipped |= self._parted - self._closed_m.keys()
        self.due_s = now_s if now_s < self._voting_s else self._look_s
        return denies or bool(self._suspected.keys() - suspected - self._closed_m.keys())

    def _slipped(self) -> set[int]:
        """The links that have slowly grown or shrunk far more than most. A crack's far parts are named hours later."""
        steady = ((address, each) for address, each in self._histories.items() if not each.steps)
        changes_m = {address: abs(each.link.slant_m - each.first_m) for address, each in steady}
        if not (changes_m := {address: each for address, each in changes_m.items() if each < math.inf}):
            return set()
        least_m = max(2 * self._closed_within_m, median_low(changes_m.values()) / RIGID_SHARE)
        return {each for each, change_m in changes_m.items() if change_m > least_m}

    def unexplained(self, offsets: dict[int, complex]) -> list[complex]:
        """The offsets of the links across which a slow gap cannot be ruled out. It is 0 for an end without a place."""
        grown_m = max(GROWN_M, GROWN_SIGMAS * noise_m(self._model))
        found = self._changed(offsets, History.crept, 2 * grown_m) | self._changed(offsets, History.grown, grown_m)
        return [offsets.get(address, 0j) for address in sorted(found)]

    def _changed(
        self, offsets: dict[int, complex], measure: Callable[[History], tuple[float, float] | None], least_m: float
    ) -> set[int]:
        links = {
            address: (each.link.slant_m, *change)
            for address, each in self._histories.items()
            if address in self._neighbours.peers and not each.link.disputed and (change := measure(each))
        }
        changed = {address for address, (_, change_m, _) in links.items() if abs(change_m) >= least_m}
        if not changed.intersection(offsets):
            return changed
        placed = ((address, offsets[address], *each) for address, each in links.items() if address in offsets)
        addresses, bearings, lengths_m, changes_m, spans_s = map(np.array, zip(*placed, strict=True))
        doubted = addresses[uneven(bearings, lengths_m, changes_m, spans_s, least_m)]
        return changed.difference(offsets).union(doubted.tolist())

    def _wide_apart(self, offsets: dict[int, complex]) -> set[int]:
        """The links across a crack that is too slow for an alarm, and has become wide all the same."""
        rated = ((each, self._histories[each].whole_rate()) for each in offsets if each in self._histories)
        links = [(each, offsets[each], *whole) for each, whole in rated if whole]
        grown = sum(rate * span_s > WIDE_M / 2 for _, _, rate, _, span_s in links)
        if len(links) < FEWEST_LINKS or grown < FEWEST_ACROSS:
            return set()
        addresses, bearings, rates, sigmas, spans_s = map(np.array, zip(*links, strict=True))
        across = crack(bearings, rates, sigmas, least := WIDE_M / float(np.median(spans_s)))
        return (
            set(addresses[across].tolist()) if across.any() and is_sharp(bearings, rates, sigmas, least, 0) else set()
        )

    def _still_open(self) -> dict[int, float]:
        """Those of the links that it was reminded of whose ranges have not returned."""
        ranged = self._histories.keys() & self._neighbours.peers.keys()
        from_m = {each: self._reminded_m.pop(each & TAG) for each in ranged if each & TAG in self._reminded_m}
        return {each: closed_m for each, closed_m in from_m.items() if not self._is_back(each, closed_m)}

    def _excuse(
        self, now_s: float, told_m: dict[int, float], torn: dict[int, list[Step]], moves: dict[int, list[Step]]
    ) -> bool:
        """Drops the gaps that only the replanting of one end has made. Returns whether anyone is to be told.

        A gap that is older than the move began from another range, and stands.
        """
        denies = False
        for address, steps in moves.items():
            self._suspected.pop(address, None)
            from_m = self._closed_m.get(address, told_m.get(address))
            if from_m and address not in torn and any(self._began_at(each, from_m) for each in steps):
                self._denied[address], denies = DENIALS, True
                self._closed_m.pop(address, None)
                told_m.pop(address, None)
        for address in self._denying & self._closed_m.keys() & self._histories.keys():
            if any(self._began_at(each, self._closed_m[address]) for each in self._histories[address].steps):
                self._excused_s[address] = now_s
                del self._closed_m[address]
        self._excused_s = {each: t_s for each, t_s in self._excused_s.items() if each in self._histories}
        self._denying = set()
        return denies

    def _began_at(self, step: Step, from_m: float) -> bool:
        return step.size_m > 0 and abs(step.from_m - from_m) < self._closed_within_m

    @property
    def _closed_within_m(self) -> float:
        return max(CLOSED_M, CLOSED_SIGMAS * noise_m(self._model))

    def _add(self, histories: Histories, address: int, reading: Reading) -> bool:
        if not self._neighbours.plausible(reading.range_m):
            return True
        if address not in histories and (first_m := self._undated_m.get(address)) is not None:
            first = Reading(self._neighbours.address, address, reading.first_s - self._model.round_s, first_m)
            histories[address] = History(self._model, first)
        if history := histories.get(address):
            return history.take(reading)
        histories[address] = History(self._model, reading)
        return True

    def _widening(self, view: View, offsets: dict[int, complex], least: float, is_warned: bool) -> dict[int, float]:
        """The links across a crack that widens now, each with the shortest range that it has had."""
        across: list[int] = []
        for fast, (addresses, bearings, rates, sigmas) in stretching(view, offsets, least):
            found = np.zeros(len(rates), bool)
            if fast >= FEWEST_ACROSS and len(rates) >= FEWEST_LINKS:
                found |= crack(bearings, rates, sigmas, least)
            if is_warned and len(rates) >= FEWEST_LINKS - 1:
                found |= one_sided(bearings, rates, sigmas, least)
            if found.any() and is_sharp(bearings, rates, sigmas, least, SHARP_WARNED if is_warned else SHARP_ALONE):
                across += addresses[found].tolist()
        return {address: view[address][1] for address in across}

    def _breaking(self, offsets: dict[int, complex], least: float, is_warned: bool) -> dict[int, int]:
        """A rate that no ice could have hides a step, which the replanting of one end may have made.

        Both ends hold the same readings, so they agree on a rate that is only noise. The range must have changed too.
        Where a known crack mostly slips, every link across a stretch of it may shrink.
        """
        suspected: dict[int, int] = {}
        for _, (addresses, bearings, rates, sigmas) in stretching(view_of(self._histories), offsets, least):
            if (np.abs(rates) - LINK_SIGMAS * sigmas > 2 * self._model.bound_m_per_s).any():
                continue
            stretched, changed = beyond_the_bank(bearings, rates, sigmas, least)
            if stretched.any() and is_sharp(bearings, rates, sigmas, least, SHARP_SUSPECTED):
                suspected |= dict.fromkeys(addresses[stretched].tolist(), changed)
            if is_warned:
                shrunk, changed = beyond_the_bank(bearings, -rates, sigmas, least)
                suspected |= {each: changed for each in addresses[shrunk].tolist() if self._sound_m(each) < 0}
        return {each: changed for each, changed in suspected.items() if not self._is_back(each, self._sound_m(each))}

    def _sound_m(self, address: int) -> float:
        """A suspected link's range before the ice broke. A crack that closes leaves it no shorter than at first."""
        history = self._histories[address]
        has_shrunk = history.link.slant_m < history.first_m - self._closed_within_m < math.inf and not history.steps
        has_grown = history.link.slant_m > history.least_m + self._closed_within_m
        return -history.first_m if has_shrunk and not has_grown else history.least_m

    def _look_back(self, now_s: float, offsets: dict[int, complex], least: float) -> dict[int, float]:
        """Builds the histories anew from the logs, and looks as often as a stake that had been running would have."""
        own, found = self._neighbours.address, dict[int, float]()
        try:
            entries = [entry for address in self._histories for entry in self._disk.log(address, last_s=int(now_s))]
        except DiskError:  # the ledger reports a failing disk
            return found
        past = sorted((each for each in entries if not each.is_copy(own)), key=lambda each: each.reading.t_s)
        self._histories, views = self._replay.run(past, self._undated_m, self._add)
        self.has_past = False
        for view in views:
            found = self._widening(view, offsets, least, False) | found
        return found

    def _is_back(self, address: int, from_m: float) -> bool:
        if (history := self._histories.get(address)) is None:
            return False
        off_m = history.link.slant_m - abs(from_m)
        return (off_m if from_m > 0 else abs(off_m)) < self._closed_within_m

    def _has_stepped_back(self, address: int, from_m: float) -> bool:
        """The rate after a step is young and noisy, so it cannot raise a link that is as long as before."""
        return self._is_back(address, from_m) and bool(self._histories[address].steps)

    def _has_closed(self, address: int, from_m: float, least: float) -> bool:
        if not self._is_back(address, from_m) or (history := self._histories[address]).link.disputed:
            return False
        return all(rate - 2 * sigma < EASED * least for rate, sigma in history.rates())

    def _save(self) -> None:
        if self._closed_m != self._saved:
            self._company = (
                set(self._neighbours.peers).union(self._closed_m, self._company) if self._closed_m else set()
            )
            store(self._disk, _OPEN.holding(self._closed_m.items()), _COMPANY.holding(zip(sorted(self._company))))
            self._saved = dict(self._closed_m)
