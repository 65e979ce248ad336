"""Raises `lost` about a neighbour that has vanished while those around it carry on: it may have fallen in.

One silent link proves nothing, so a stake first asks. Whoever still hears the neighbour says so, and whoever misses it
too says that. The alarm needs enough witnesses to rule out dead links, and none that lost a whole crowd of stakes at
about the same time, as at the edge of a storm. Then it raises `cut`, since a gap that tore every link looks the same.
"""

import contextlib
import math
import struct
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from icestake.stake.core.alarms import Alarms
from icestake.stake.ledger.disk import Changes, Disk, DiskError, peer_of
from icestake.stake.model import Model
from icestake.stake.ports import Reading
from icestake.stake.radio import wire
from icestake.stake.radio.neighbours import ABSENT_ROUNDS, FLAGS, LINKS, Neighbours, Peer
from icestake.stake.radio.outbox import Outbox

LOOK_ROUNDS = 4
MOST_LOST = 6  # stakes missed within three hops at once; more are a storm, a partition or a power cut
FEW_LOST, CARRY_ON = 3, 0.45  # with more, this share of a stake's neighbours must be heard to carry on
CHANCE = 1e-3  # the most that dead links alone may explain of an alarm
LEAST_DEAD_SHARE = 0.03  # runs of lost frames look like outages
HEARING, ASKING, REMEMBERING = 0.5, 0.4, 1.5  # of the silence that makes a peer absent
BEAT, TOGETHER = 0.25, 2.5  # the same: between two heartbeats; between the first words of two losses of one event
ANSWERING = 0.15  # the same: until whoever hears a neighbour has said so
MOST_RUMOURS = 64
IN_EARSHOT = 0.9  # of the radio's range: a logged neighbour that was last further off may have drifted away
_HEARD, _HEARSAY = 0, 255  # in place of a count of missing stakes
_TAG = 0xFFFFFF
_RECORD = wire.Fields(24, 8)
_KINDS, _WATCH_SLOT = ("lost", "cut"), "watched"  # each kind of alarm has a slot of its name
_WATCH = struct.Struct("<QdIdd")


class _Watch(NamedTuple):
    """A ranged neighbour. These are kept on the disk, or a new life would never miss one that it has not heard."""

    address: int
    heard_s: float
    links: int  # that it last said it had
    flat_m: float
    ranged_s: float


@dataclass(slots=True)
class _Case:
    address: int
    heard_s: float
    links: int  # that it last said it had
    first_s: float  # when it was first missed
    may_have_left: bool  # the ice could have carried it out of range
    asked_s: float = -math.inf
    told: int = 0
    witnesses: dict[int, int] = field(default_factory=dict)  # how many stakes each misses


class _Spell(NamedTuple):
    """The first and the last time that something was said."""

    first_s: float
    last_s: float


_NEVER = _Spell(-math.inf, -math.inf)


def _grade(missing: int) -> int:
    return (missing > FEW_LOST) + (missing > MOST_LOST)


class Lookout:
    def __init__(
        self, neighbours: Neighbours, outbox: Outbox, alarms: Alarms, disk: Disk, model: Model, since_s: float | None
    ) -> None:
        """The neighbours of earlier lives are waited for from `since_s`, or not at all by a stake that was moved."""
        self._neighbours, self._outbox, self._alarms, self._disk, self._model = neighbours, outbox, alarms, disk, model
        self._cases: dict[int, _Case] = {}  # this and the rest are by tag
        self._rumours: dict[int, _Spell] = {}  # that each stake is missing
        self._untold: set[int] = set()  # rumours from a witness, which have not been passed on
        self._said: dict[int, float] = {}  # when this stake said that each is heard, or passed on that it is not
        self._vouched: dict[int, float] = {}  # when each peer that others still hear, or that left, was last heard here
        self._hearing_s = self._now_s = -math.inf  # since when this stake has heard anyone without a long gap
        self._storm = _NEVER  # that a neighbour misses a whole crowd
        self._named: dict[str, dict[int, int]] = {kind: {} for kind in _KINDS}  # the alarms' addresses
        self._lost, self._cut = self._named.values()
        for kind, named in self._named.items():
            with contextlib.suppress(DiskError, struct.error):
                named |= {each & _TAG: each for (each,) in struct.iter_unpack("<Q", disk.slot(kind))}
        self._awaited: dict[int, _Watch] = {}  # those that this life has had no word of
        self._logged: dict[int, Reading] = {}  # by address: the newest with each stake that is no peer
        self._saved: set[int] | None = None
        with contextlib.suppress(DiskError, struct.error):
            watches = list(map(_Watch._make, _WATCH.iter_unpack(disk.slot(_WATCH_SLOT))))
            self._saved = {each.address for each in watches}
            if since_s is not None:
                self._awaited = {each.address & _TAG: each._replace(heard_s=since_s) for each in watches}
        for tag in self._cut.keys() - self._awaited.keys():  # nobody would ask after it
            del self._cut[tag]
        for kind, named in self._named.items():
            for address in named.values():
                alarms.set(address, kind, True)

    def take(self, readings: Iterable[Reading]) -> None:
        """The logs name the neighbours too, and outlast a disk."""
        for reading in readings:
            address = peer_of(reading, self._neighbours.address)
            if address not in self._neighbours.peers and reading.t_s >= self._logged.get(address, reading).t_s:
                self._logged[address] = reading

    def look(self, now_s: float, messages: Sequence[wire.Message]) -> None:
        """Call it in every wake, before the neighbours have taken the messages."""
        neighbours, self._now_s = self._neighbours, now_s
        if self._cases or self._lost or self._cut or self._awaited:
            for message in messages:
                self._awaited.pop(message.sender & _TAG, None)
                if (tag := message.sender & _TAG) in self._cases or tag in self._lost:
                    self._found(tag)
                    self._say(tag, _HEARD, eager=1)
                self._withdraw("cut", tag)
        if now_s - neighbours.heard_s > HEARING * neighbours.absent_s:
            self._hearing_s = now_s
            for tag in list(self._cases):
                self._close(tag)
        elif neighbours.every(LOOK_ROUNDS):
            absent_s = now_s - neighbours.absent_s
            if self._logged and neighbours.round > HEARING * ABSENT_ROUNDS:
                self._await_the_logged()
            watches = [*filter(None, map(self._watch, neighbours.peers.values())), *self._awaited.values()]
            for watch in watches:
                if watch.heard_s < absent_s and all(each.sender != watch.address for each in messages):
                    self._suspect(watch, absent_s)
            self._remember(watches)
            if self._cases or self._said or self._rumours:
                self._review()

    def hear(self, sender: int, body: bytes) -> None:
        neighbours, now_s = self._neighbours, self._now_s
        peers = {address & _TAG: peer for address, peer in neighbours.peers.items()}
        for tag, missing in map(_RECORD.unpack, _RECORD.records(body)):
            peer = peers.get(tag)
            if missing == _HEARD:
                if tag in self._cases:
                    self._found(tag)
                    self._say(tag, _HEARD, eager=0)  # those who heard the question may not hear the answer
                self._found(tag)
                if peer:
                    self._vouched[tag] = peer.heard_s
            elif peer and now_s - peer.heard_s < HEARING * neighbours.absent_s:
                self._say(tag, _HEARD, eager=int(tag in self._said))  # one stake's word alone raises nothing for hours
            elif tag != neighbours.address & _TAG:
                if tag in self._rumours or len(self._rumours) < MOST_RUMOURS:
                    self._rumours[tag] = self._renewed(self._rumours.get(tag, _NEVER))
                if missing != _HEARSAY:
                    if missing > MOST_LOST:
                        self._storm = self._renewed(self._storm)
                    self._take_witness(sender, tag, missing, peer)

    def _await_the_logged(self) -> None:
        """Not in a crowd, where most of them were never peers, and are not listened to."""
        neighbours, model = self._neighbours, self._model
        born_s = self._now_s - neighbours.round * model.round_s
        for address, reading in () if neighbours.crowded else self._logged.items():
            if address not in neighbours.peers and reading.range_m < IN_EARSHOT * model.range_m:
                watch = _Watch(address, born_s, len(neighbours.peers), reading.range_m, reading.t_s)
                self._awaited.setdefault(address & _TAG, watch)
        self._logged = {}

    def _take_witness(self, sender: int, tag: int, missing: int, peer: Peer | None) -> None:
        if watch := self._watch(peer) if peer else self._awaited.get(tag):
            self._suspect(watch, self._now_s - HEARING * self._neighbours.absent_s)
        if case := self._cases.get(tag):
            case.witnesses[sender] = missing
        elif tag in self._rumours:
            self._untold.add(tag)

    def _watch(self, peer: Peer) -> _Watch | None:
        links = int(self._neighbours.table[peer.slot, FLAGS]) // LINKS
        return _Watch(peer.address, peer.heard_s, links, peer.flat_m, peer.link.t_s) if peer.link else None

    def _remember(self, watches: list[_Watch]) -> None:
        if (addresses := {each.address for each in watches}) != self._saved:
            with contextlib.suppress(DiskError):
                self._disk.commit(Changes(slots=[(_WATCH_SLOT, b"".join(_WATCH.pack(*each) for each in watches))]))
                self._saved = addresses

    def _suspect(self, watch: _Watch, listening_since_s: float) -> None:
        tag, model = watch.address & _TAG, self._model
        is_known = tag in self._cases or tag in self._lost or self._vouched.get(tag) == watch.heard_s
        if not is_known and self._hearing_s <= listening_since_s:
            due_s = watch.heard_s + BEAT * self._neighbours.absent_s
            drift_m = 2 * model.bound_m_per_s * (due_s - watch.ranged_s) + 3 * model.link_sigma_m
            may_have_left = watch.flat_m + drift_m > model.range_m
            self._cases[tag] = _Case(watch.address, watch.heard_s, watch.links, self._now_s, may_have_left)

    def _review(self) -> None:
        now_s, absent_s = self._now_s, self._neighbours.absent_s
        self._rumours = {tag: each for tag, each in self._rumours.items() if now_s - each.last_s < TOGETHER * absent_s}
        for tag in [tag for tag, t_s in self._said.items() if now_s - t_s > HEARING * absent_s]:
            del self._said[tag]
            if tag not in self._cases:
                self._outbox.withdraw(wire.MISSING, tag)
        firsts_s = {tag: each.first_s for tag, each in self._rumours.items() if self._lasts(each)}
        self._untold &= firsts_s.keys() - self._cases.keys()
        if any(case.witnesses for case in self._cases.values()):
            while self._untold:
                if (tag := self._untold.pop()) not in self._said:
                    self._say(tag, _HEARSAY, eager=1)
        firsts_s |= {tag: case.first_s for tag, case in self._cases.items()}
        for tag, case in list(self._cases.items()):
            missing = sum(self._is_together(case, first_s) for first_s in firsts_s.values())
            if now_s - case.first_s >= ANSWERING * absent_s and self._is_cut(case, missing):
                self._raise("cut", case.address)
            if now_s - case.asked_s >= absent_s or _grade(case.told) != _grade(missing):
                case.asked_s, case.told = now_s, missing
                self._outbox.post(wire.MISSING, tag, _RECORD.pack(tag, min(missing, _HEARSAY - 1)), eager=1)
            elif now_s - case.asked_s < ASKING * absent_s or self._is_in_storm(case, missing):
                continue
            elif self._is_proven(case):
                self._close(tag)
                self._raise("lost", case.address)
                self._withdraw("cut", tag)
            elif case.may_have_left and not self._is_together(case, now_s):  # or it would witness each later leaving
                self._close(tag)
                self._withdraw("cut", tag)
                self._awaited.pop(tag, None)
                self._vouched[tag] = case.heard_s

    def _renewed(self, spell: _Spell) -> _Spell:
        is_new = self._now_s - spell.last_s > TOGETHER * self._neighbours.absent_s
        return _Spell(self._now_s if is_new else spell.first_s, self._now_s)

    def _lasts(self, spell: _Spell) -> bool:
        return self._now_s - spell.last_s < REMEMBERING * self._neighbours.absent_s

    def _is_together(self, case: _Case, first_s: float) -> bool:
        """What went missing long before does not explain a stake's loss."""
        return abs(case.first_s - first_s) < TOGETHER * self._neighbours.absent_s

    def _is_in_storm(self, case: _Case, missing: int) -> bool:
        missing = max([missing, *case.witnesses.values()])
        is_beside = self._lasts(self._storm) and self._is_together(case, self._storm.first_s)
        is_inside = len(case.witnesses) + 1 < CARRY_ON * case.links
        return missing > MOST_LOST or (missing > FEW_LOST and (is_beside or is_inside))

    def _is_cut(self, case: _Case, missing: int) -> bool:
        """Whether several are missed, by several, and no `lost` alarm is about to say so."""
        if missing > FEW_LOST and self._is_in_storm(case, missing):
            return True
        return missing > 1 and bool(case.witnesses) and not self._is_proven(case)

    def _is_proven(self, case: _Case) -> bool:
        """Each other witness is a second dead link at the same time, and outages that last long are rare."""
        radio, absent_s = self._model.sheet.radio, self._neighbours.absent_s
        outage_s = max(radio.outage_mean_s * (radio.outage_share > 0), absent_s)
        lasts = 1.0 if case.may_have_left else math.exp((case.heard_s - self._now_s) / outage_s)
        return lasts * max(radio.outage_share, LEAST_DEAD_SHARE) ** len(case.witnesses) <= CHANCE

    def _say(self, tag: int, word: int, eager: int) -> None:
        self._said[tag] = self._now_s
        self._outbox.post(wire.MISSING, tag, _RECORD.pack(tag, word), eager)

    def _found(self, tag: int) -> None:
        self._rumours.pop(tag, None)
        self._awaited.pop(tag, None)
        if tag in self._cases:
            self._close(tag)
        for kind in _KINDS:
            self._withdraw(kind, tag)

    def _close(self, tag: int) -> None:
        del self._cases[tag]
        self._outbox.withdraw(wire.MISSING, tag)

    def _raise(self, kind: str, address: int) -> None:
        if address & _TAG not in self._named[kind]:
            self._named[kind][address & _TAG] = address
            self._alarms.set(address, kind, True)
            self._save(kind)

    def _withdraw(self, kind: str, tag: int) -> None:
        if address := self._named[kind].pop(tag, None):
            self._alarms.set(address, kind, False)
            self._save(kind)

    def _save(self, kind: str) -> None:
        addresses = self._named[kind].values()
        with contextlib.suppress(DiskError):  # the ledger reports a failing disk
            self._disk.commit(Changes(slots=[(kind, struct.pack(f"<{len(addresses)}Q", *addresses))]))
