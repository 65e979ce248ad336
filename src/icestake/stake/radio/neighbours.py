"""Whom a stake listens to. Its work is bounded by MAX_PEERS, however many stakes it can hear."""

import heapq
import math
import struct
from array import array
from collections.abc import Iterable

import numpy as np

from icestake.stake.core import particles
from icestake.stake.core.particles import CLOUD_BYTES, new_clouds
from icestake.stake.model import Model
from icestake.stake.ports import Reading
from icestake.stake.radio import slope, wire
from icestake.stake.radio.backbone import Backbone
from icestake.stake.radio.link import KEPT_READINGS, RANGE_AGAIN_M, RANGE_AGAIN_S, LinkRange, link_range
from icestake.stake.radio.range_list import MAX_LINKS, RANGE_BITS, RangeList, mark_of
from icestake.stake.radio.rangeability import Rangeability
from icestake.stake.radio.spacing import CLEAR, ENOUGH_LINKS, LISTENER, UNTOLD, Near, spacing_of

MAX_PEERS = MAX_LINKS
MAX_STRAYS, CHOOSING_ROUNDS = 32, 60  # after a boot, any stored link may turn out to be a peer's for so long
GPS_PEERS = 4  # places that GPS stakes get whatever their address, or in a crowd nobody would hear them
CROWD_PEERS = 5  # places that a tight crowd keeps, however many stakes stand clear of it
MAX_CANDIDATES, NO_SLOT = 64, -1
MAX_DISMISSED, DISMISSED_ROUNDS = 1024, 1440
DOUBTING_PEERS = 2  # so many that are heard and never answer show that frames carry further than the data sheet says
CROWD_MARGIN = 1.5  # a count of stakes that have yet to be ranged shows a crowd at this many times the places
CLAIMING_ROUNDS = 30  # after its first links. A later claim to stand clear would reshuffle a crowd that has settled
MAX_MODES = 2
SPARSE_PEERS = 8
UNLUCKY_TRIES = 3  # a peer that is heard, but not ranged in so many, shows that links are being lost
UNRANGED_ROUNDS = 10  # a peer that has no range after so many may never get one
ABSENT_ROUNDS = 40  # several heartbeats
VACANCY_ROUNDS = 8  # how often a crowded stake looks for absent peers to replace
REJOIN_ROUNDS = 8  # a stake that heard nobody keeps their beliefs this long after it hears again
LULL_SHARE = 0.2  # of the time that makes a peer absent: after so long without a frame, the stake itself was cut off
FEW_VOICES, THIN_LULL_SHARE = 2, 0.6  # so few peers leave longer gaps, with a heartbeat lost
DEAF_SHARE = 1 / 3  # no sleep and no gap between heartbeats is this long
FRESH_M, AGED = 1.2, 0.4  # of what the ice can do to an unwatched link beyond this, this share is its doubt
VAIN_TRIES = 5  # nothing watches a logged link, nor one to a peer that is heard but has failed so many rangings
WATCHED_LINKS = 2  # with fewer, a stake needs even the links that nothing watches
CARRIED_M = 0.01  # a range that is carried forward moves in steps of this much or more

COLUMNS = 17
# Columns of `Neighbours.table`, which the numerical kernels read.
RANGE, VARIANCE, SHAKE, MODES, WIDTH, FLAGS, MUTUAL, UNREAD, NLOS, HIDDEN, MISFIT, HEARSAY, MISSED = range(13)
CHECKED = 13  # when the link was last known to be on its trend
JOLT = 14  # the largest change of a range that the peer has heard of, since it was cut off
SHEARED = 16  # how far the peer has heard that the ice near by has lately moved past itself
AGE = 15  # of a belief that is UNREAD, in rounds
# MISSED counts the steps that this stake has taken since it heard the peer's belief.
CONFIRMED = 1  # FLAGS: the peer's anchors agree with its belief
CORE, TIER = 6, 2  # FLAGS, under this mask and in these units: how deep the peer is in the mesh's core, from 0 to 3
LINKS = 8  # FLAGS, in these units: how many links the peer has
BELIEF_HEAD = 3  # bytes: flags, width, and misfit (6 bits) with hearsay (2 bits)
MISFIT_UNITS = 16


_MODES_IN = tuple(min(max(size - BELIEF_HEAD, 0) // CLOUD_BYTES, MAX_MODES) for size in range(256))


def tag_of(address: int) -> int:
    """The 16 bits that name a stake in range lists and patches."""
    return address & 0xFFFF


class Peer:
    __slots__ = (
        "address", "admitted_s", "aged_m", "altitude", "arrived_s", "asked", "asked_s", "awaited_s", "boot", "era",
        "flat_m", "has_gps", "heard_s", "is_beyond", "is_full", "is_proven", "link", "listed_m", "met", "patch",
        "pulsed_s", "readings", "severed_s", "slant_m", "slot", "spacing", "spares_s", "stamp", "steep", "tries",
    )  # fmt: skip

    def __init__(self, address: int, slot: int, met: int, message: wire.Message) -> None:
        self.address, self.slot, self.met = address, slot, met
        self.altitude, self.boot = message.altitude, message.boot
        self.stamp = b""  # of its boot, if it has restarted
        self.admitted_s = self.heard_s = self.asked_s = 0.0
        self.arrived_s = 0.0  # its last frame, which may have been held until `heard_s`
        self.pulsed_s = -math.inf  # when its last frame of the map arrived ...
        self.spares_s = -math.inf  # ... and the last that promised spare appointments
        self.awaited_s = -math.inf  # when this stake was last back in contact, if the peer was present before
        self.readings: list[Reading] = []
        self.link: LinkRange | None = None
        self.slant_m = self.flat_m = 0.0  # the range in use, and its horizontal part; 0 while unknown
        self.listed_m = 0.0  # what the stake's range list has for it
        self.aged_m = 0.0  # the doubt about a range that nothing has checked for long
        self.is_full = False  # either end's log, so that the link gets no readings
        self.is_proven = False  # it has been ranged
        self.is_beyond = False  # it never has, in so many tries that it must be out of ranging's reach
        self.severed_s = -math.inf  # see `Neighbours.sever`
        self.steep = 0.0  # see `slope.steepness`
        self.asked = self.tries = 0
        self.patch, self.era = b"", 0
        self.has_gps, self.spacing = message.has_gps, message.spacing

    @property
    def is_severed(self) -> bool:
        return self.severed_s > -math.inf

    @property
    def is_on_trial(self) -> bool:
        """Whether its link is severed, but may yet answer. Its range list is then kept, as it would not come again."""
        return self.is_severed and self.tries < UNLUCKY_TRIES


def _precedence(peer: Peer) -> tuple[bool, bool, int]:
    return not peer.has_gps, peer.spacing != CLEAR, peer.address


class Neighbours:
    """Peers are the stakes of lowest address that can be ranged, so that the stakes of a crowd agree on one backbone.

    GPS stakes come first, and then stakes that stand clear. Where hearing a stake does not show that it can be ranged,
    one that finds no free place is a candidate, and must answer an exchange before it takes a ranged peer's.
    """

    def __init__(self, address: int, altitude: int, model: Model) -> None:
        self.address, self._altitude, self._model = address, altitude, model
        self.peers: dict[int, Peer] = {}
        self.candidates: dict[int, Peer] = {}
        self._dismissed: set[int] = set()
        self._dismissed_until = 0  # a round
        self.rangeability = Rangeability(model)
        self.backbone = Backbone(address, model.sheet.radio.collisions and not model.replayed)
        self._cells = array("d", bytes(8 * MAX_PEERS * COLUMNS))  # quicker than NumPy for one cell at a time
        self.table = np.frombuffer(self._cells).reshape(MAX_PEERS, COLUMNS)
        self.noise = new_clouds(MAX_PEERS)  # each link's error in each world, for a unit variance
        self.clouds = new_clouds(MAX_PEERS, MAX_MODES)
        self._raw = bytearray(MAX_PEERS * MAX_MODES * CLOUD_BYTES)
        self.raw = np.frombuffer(self._raw, np.uint8).reshape(MAX_PEERS, MAX_MODES, CLOUD_BYTES)
        self._strays: dict[int, list[Reading]] = {}
        self.round = self.woke_round = 0  # this one, and the last before it in which the stake was fully awake
        self.skipped = 0  # the rounds before this one in which it chose not to wake at all
        self.slept_s = -math.inf  # the last round that it slept through. Messages held from then take no vacancy
        self.crowded = False
        self.is_loosely_held = True  # its links leave room for another place, as of the last step
        self.rankings = 0  # counts the times that the bar for becoming a peer was eased
        self.links_changed, self.relist_m = False, 0.0  # a peer has gone, or a range is this far from the list's
        self.beliefs_heard = 0
        self._highest = -1  # the peer that is the first to be ousted
        self._gps_below = math.inf  # a GPS stake below this address has a place
        self._clear_below = math.inf  # and so has one that stands clear
        self.spacing = UNTOLD  # its own
        self._spaced = True  # nothing has changed that it follows from
        self._claims_until = math.inf  # a round
        self.review_round = 0  # when to look for links that want ranging; 0 after any change
        self._deaf_round = 0
        self.heard_s = self._noted_s = 0.0  # when any peer was last heard; the same as of the wake before
        self.spares_s = -math.inf  # when this stake last promised spare appointments
        self.severed_s = -math.inf  # no peer's is later
        self._hearing_s = 0.0  # since when there has been no lull
        slow_s = 3600.0 * 2000 / max(model.sheet.radio.budget_bytes_per_hour, 1)  # small budgets speak less often
        self.absent_s = max(ABSENT_ROUNDS * model.round_s, slow_s)
        self._carried_s = self._logged_s = -math.inf  # the second is when a field log last had two of its links
        self.range_again_s = max(min(RANGE_AGAIN_M / model.bound_m_per_s, RANGE_AGAIN_S), 0.5 * model.round_s)

    @property
    def in_reach(self) -> int:
        """How many of the peers can be ranged, for all that is known."""
        if not self.rangeability.is_doubted:
            return len(self.peers)
        return sum(not peer.is_beyond for peer in self.peers.values())

    @property
    def sparse(self) -> bool:
        return not self.crowded and self.in_reach <= SPARSE_PEERS

    @property
    def unheard(self) -> int:
        """The stakes that it has readings with, but has not heard in this life. In a crowd it cannot tell."""
        return 0 if self.crowded else len(self._strays)

    @property
    def known_links(self) -> int:
        """With peers and others. A hub has more than it could use, and their other ends range them."""
        return len(self._strays) + sum(peer.link is not None for peer in self.peers.values())

    @property
    def listens(self) -> bool:
        """Whether this stake is in a crowd, and outside its backbone."""
        if self.backbone.is_declared:
            return self.backbone.is_listener
        return self.crowded and not self.outranks(self.address, False, self.spacing)

    def outranks(self, address: int, has_gps: bool = False, spacing: int = UNTOLD) -> bool:
        """Whether such a stake comes before the last of the peers."""
        is_favoured = (has_gps and address < self._gps_below) or (spacing == CLEAR and address < self._clear_below)
        return (is_favoured or address < self._highest) and address not in self.backbone.listeners

    def count(self, messages: Iterable[wire.Message], has_gps: bool) -> list[Peer]:
        """Takes a wake's messages, before any is admitted. Returns the peers that have no place in the backbone."""
        backbone, was_counting = self.backbone, self.backbone.is_counting
        backbone.hear(messages, self.round, has_gps, backbone.is_member and self._is_spare)
        self.crowded |= backbone.is_crowd
        self.rankings += was_counting
        if not (backbone.is_counting or backbone.listeners):
            return []
        self.candidates = {each: peer for each, peer in self.candidates.items() if not self._is_outside(peer)}
        outside = list(filter(self._is_outside, self.peers.values()))
        for peer in outside:
            del self.peers[peer.address]
            self.table[peer.slot], self.links_changed, self.rankings = 0.0, True, self.rankings + 1
            if peer.readings:
                self._strays[peer.address] = peer.readings
        if outside:
            self.rank_peers()
        return outside

    @property
    def _is_spare(self) -> bool:
        """Whether it is in reach of so many who come before it that they would not take it as a peer."""
        are_in_reach = not self.rangeability.is_doubted or all(peer.is_proven for peer in self.peers.values())
        return len(self.peers) == MAX_PEERS and are_in_reach and not self.outranks(self.address, False, self.spacing)

    def _is_outside(self, peer: Peer) -> bool:
        is_unsure = self.backbone.is_counting and not (peer.is_proven or peer.has_gps or peer.address in self._strays)
        return is_unsure or peer.address in self.backbone.listeners

    def admit(self, message: wire.Message, now_s: float) -> tuple[Peer | None, Peer | None]:
        """Considers a stake that is not a peer. Returns it as a peer if it is taken, and the peer that it ousted."""
        peer = self.candidates.get(message.sender) or Peer(message.sender, NO_SLOT, self.round, message)
        peer.altitude, peer.boot, peer.heard_s = message.altitude, message.boot, now_s
        peer.has_gps, peer.spacing = message.has_gps, message.spacing
        return (None, None) if self._is_outside(peer) else self.seat(peer, now_s, message.t_s > self.slept_s)

    def seat(self, peer: Peer, now_s: float, is_fresh: bool = True) -> tuple[Peer | None, Peer | None]:
        """As `admit`, for a candidate."""
        ousted = None
        peer.is_proven |= peer.address in self._strays
        peer.is_beyond &= not peer.is_proven
        if len(self.peers) == MAX_PEERS:
            self.crowded |= not self.rangeability.is_doubted
            if (ousted := self._loser_to(peer, now_s, is_fresh)) is None:
                self._keep_candidate(peer)
                return None, None
            self._oust(ousted, now_s)
        self.candidates.pop(peer.address, None)
        peer.slot = min(set(range(MAX_PEERS)).difference(each.slot for each in self.peers.values()))
        peer.met = self.round
        self.peers[peer.address], peer.admitted_s = peer, now_s
        self.review_round = 0
        self.rank_peers()
        self.table[peer.slot] = 0.0
        self.table[peer.slot, MUTUAL] = 1.0
        self.noise[peer.slot] = particles.draws(particles.LINK, self.address + peer.address)
        if readings := self._strays.pop(peer.address, None):
            peer.readings = readings
            self._measure(peer)
        return peer, ousted

    def _loser_to(self, stranger: Peer, now_s: float, is_fresh: bool) -> Peer | None:
        if self.backbone.is_listener:
            return self._listeners_loser_to(stranger, now_s, is_fresh)
        outranks = self.outranks(stranger.address, stranger.has_gps, stranger.spacing)
        if self.rangeability.is_doubted and not stranger.is_proven:
            last = self.peers[self._highest]
            return last if outranks and not (stranger.tries or last.is_proven) else None
        if self.rangeability.is_doubted and (weak := self._weak_peers()):
            return max(weak, key=lambda peer: (peer.tries, peer.address))
        if outranks or (is_fresh and self.vacancy(now_s)):
            return self._first_absent(now_s) or self.peers[self._highest]
        return None

    def _listeners_loser_to(self, stranger: Peer, now_s: float, is_fresh: bool) -> Peer | None:
        """A listener keeps whom it heard first, or all would fill the logs of the same lowest addresses."""
        is_fit = (stranger.is_proven or not self.rangeability.is_doubted) and not stranger.is_full
        losers = self._weak_peers() if is_fit else []
        if not losers and stranger.address in self._strays:
            losers = [peer for peer in self.peers.values() if peer.link is None]
        if losers or not (is_fresh and self.vacancy(now_s)):
            return max(losers, key=lambda peer: (peer.tries, peer.address), default=None)
        return next((peer for peer in self.peers.values() if self._is_gone(peer, now_s)), None)

    def _is_gone(self, peer: Peer, now_s: float) -> bool:
        """The stake's own time out of contact costs no peer its link."""
        return self.absent(peer, self._noted_s if peer.link else now_s) and now_s - peer.awaited_s > self.absent_s

    def _weak_peers(self) -> list[Peer]:
        """Those that give way to any stake that answers. In a crowd that takes more, or all would choose otherwise."""
        if self.backbone.is_listener:
            return [peer for peer in self.peers.values() if peer.is_beyond or (peer.is_full and peer.link is None)]
        return [peer for peer in self.peers.values() if (peer.is_beyond if self.crowded else not peer.is_proven)]

    def _oust(self, peer: Peer, now_s: float) -> None:
        del self.peers[peer.address]
        self.links_changed = True
        if self.absent(peer, now_s):
            return
        if peer.readings:  # it may be taken again, and keeps its end of them
            self._strays[peer.address] = peer.readings
        header = wire.Message(peer.address, peer.boot, now_s, peer.altitude, b"", peer.has_gps, spacing=peer.spacing)
        again = Peer(peer.address, NO_SLOT, peer.met, header)
        again.heard_s, again.asked, again.tries = peer.heard_s, peer.asked, peer.tries
        again.is_proven, again.is_beyond = peer.is_proven, peer.is_beyond
        again.is_full = peer.is_full and self.backbone.is_listener
        self._keep_candidate(again)

    def _keep_candidate(self, peer: Peer) -> None:
        """One that is out of reach gives way first, and only its address is then kept, for a while."""
        if self.round >= self._dismissed_until:
            self._dismissed, self._dismissed_until = set(), self.round + DISMISSED_ROUNDS
        if self.rangeability.is_doubted and (peer.is_proven or peer.address not in self._dismissed):
            self.candidates[peer.address] = peer
            if len(self.candidates) > MAX_CANDIDATES:
                last = max(self.candidates.values(), key=lambda each: (each.is_beyond, _precedence(each)))
                del self.candidates[last.address]
                if last.is_beyond and len(self._dismissed) < MAX_DISMISSED:
                    self._dismissed.add(last.address)

    def worth_probing(self, now_s: float) -> list[Peer]:
        """The candidates that would get a place if they answered, best first."""
        unproven = (each for each in self.candidates.values() if not (each.is_proven or self.absent(each, now_s)))
        places = float(len(self._weak_peers()) + sum(self.absent(peer, now_s) for peer in self.peers.values()))
        chosen = []
        for each in sorted(unproven, key=_precedence):
            outranks = not self.backbone.is_listener and self.outranks(each.address, each.has_gps, each.spacing)
            if places > 0 or outranks:
                chosen.append(each)
                places -= self.rangeability.chance(each.tries)
        return chosen

    def note_exchanges(self, outcomes: Iterable[tuple[Peer, bool]]) -> None:
        """Takes whether each stake that was asked has answered. Failures count only while the own radio works."""
        odds, failed = self.rangeability, []
        for peer, has_answered in outcomes:
            if has_answered:
                odds.note_answer(peer.tries, self.round)
                peer.is_proven, peer.is_beyond, peer.severed_s = True, False, -math.inf
            elif not (peer.is_proven or self._model.replayed):
                failed.append(peer)
        if failed and not odds.is_doubted and sum(map(self._seems_beyond, self.peers.values())) >= DOUBTING_PEERS:
            odds.is_doubted, failed, self.rankings = True, list(self.peers.values()), self.rankings + 1
        if odds.is_doubted:
            for peer in failed:
                peer.is_beyond |= self._seems_beyond(peer)
            self._count_the_rangeable()

    def _seems_beyond(self, peer: Peer) -> bool:
        odds = self.rangeability
        return not peer.is_proven and peer.tries >= odds.vain_tries and odds.answered_round >= peer.met

    def _count_the_rangeable(self) -> None:
        heard, chance = (*self.peers.values(), *self.candidates.values()), self.rangeability.chance
        proven = sum(each.is_proven for each in heard)
        likely = sum(chance(each.tries) for each in heard if not each.is_proven)
        is_full = len(self.candidates) == MAX_CANDIDATES and proven == MAX_PEERS
        is_full |= self.backbone.is_crowd
        self.crowded = is_full or proven > MAX_PEERS or proven + likely > CROWD_MARGIN * MAX_PEERS

    def every(self, rounds: int, phase: int = 0) -> bool:
        """True in one wake of every so many rounds, whichever of them the stake sleeps through."""
        return (self.round + phase) % rounds < self.round - self.woke_round

    def turns(self, rounds: int) -> bool:
        """True in the first wake of any kind after each multiple of so many rounds."""
        return self.round % rounds <= self.skipped

    def vacancy(self, now_s: float) -> bool:
        """Whether any stake, whatever its address, may now take an absent peer's place."""
        return self.turns(VACANCY_ROUNDS) and self._first_absent(now_s) is not None

    def _first_absent(self, now_s: float) -> Peer | None:
        return next((peer for peer in self.peers.values() if self.absent(peer, now_s)), None)

    def rank_peers(self) -> None:
        peers, bars = self.peers.values(), (self._highest, self._clear_below)
        favoured = sorted(peer.address for peer in peers if peer.has_gps)[:GPS_PEERS]
        self._gps_below = favoured[-1] if len(favoured) == GPS_PEERS else math.inf
        places = max(MAX_PEERS - CROWD_PEERS - len(favoured), 0)
        clear = sorted({peer.address for peer in peers if peer.spacing == CLEAR}.difference(favoured))[:places]
        self._clear_below = max(clear, default=-1) if len(clear) == places else math.inf
        favoured += clear
        self._highest, self._spaced = max(self.peers.keys() - favoured, default=-1), False
        self.rankings += self._highest > bars[0] or self._clear_below > bars[1]

    def review_spacing(self) -> int:
        """Returns the stake's own."""
        if not self._spaced:
            radio_m, peers = self._model.range_m, self.peers.values()
            links = [Near(p.flat_m / radio_m, p.spacing, p.address < self.address) for p in peers if p.link]
            spacing, self._spaced = spacing_of(links, len(peers), self.crowded), True
            if len(links) >= ENOUGH_LINKS:
                self._claims_until = min(self._claims_until, self.round + CLAIMING_ROUNDS)
            if spacing != CLEAR or self.round <= self._claims_until or not self.crowded:
                self.spacing = max(self.spacing, spacing)
            if self.spacing == CLEAR and self.backbone.is_listener:
                self.backbone.join()
        return LISTENER if self.backbone.is_listener else self.spacing

    def absent(self, peer: Peer, now_s: float) -> bool:
        return now_s - peer.heard_s > self.absent_s

    def misses_some(self, now_s: float) -> bool:
        """Whether stakes that are known to be in range are unheard or unranged. Then a missing link says nothing."""
        unranged = sum(peer.link is None and self._is_unlucky(peer) for peer in self.peers.values())
        unranged += sum(map(self.is_stale, self.peers.values()))
        unmet = 0 if self.crowded else len(self._strays) + unranged
        absent = [tag_of(each) for each, peer in self.peers.items() if self.absent(peer, now_s) and not peer.is_beyond]
        return unmet + (len(absent - self.range_list(now_s).keys()) if absent else 0) >= 2

    @property
    def lacks_links(self) -> bool:
        """Whether a peer is unranged, and no start explains it: rangings fail, or a log or a budget is full.

        Where frames collide, a link can go unranged for hours, so a start is no excuse.
        """
        grace = 0 if self._model.sheet.radio.collisions else UNRANGED_ROUNDS
        return any(
            self.is_stale(peer)
            if peer.link
            else self._is_unlucky(peer) or (self.round - peer.met >= grace and not peer.is_beyond)
            for peer in self.peers.values()
        )

    def _is_unlucky(self, peer: Peer) -> bool:
        odds = self.rangeability
        return not peer.is_beyond and peer.tries >= (odds.vain_tries if odds.is_doubted else UNLUCKY_TRIES)

    def take_readings(self, readings: Iterable[Reading]) -> None:
        """Readings with a stake that is not a peer wait in case it becomes one."""
        links: dict[int, set[Reading]] = {}
        for reading in readings:
            if self.plausible(reading.range_m):
                links.setdefault(reading.b if reading.a == self.address else reading.a, set()).add(reading)
        for address, new in links.items():
            peer = self.peers.get(address)
            held = peer.readings if peer else self._strays.setdefault(address, [])
            kept = sorted(new.union(held), key=lambda reading: (reading.t_s, reading))[-KEPT_READINGS:]
            if kept != held:
                held[:] = kept
                if peer:
                    self._measure(peer)
        while len(self._strays) > MAX_STRAYS and self.round > CHOOSING_ROUNDS:
            del self._strays[max(self._strays)]

    def carry(self, to_s: float) -> None:
        """Carries each link forward at its own rate."""
        if to_s != self._carried_s:
            self._carried_s = to_s
            for peer in self.peers.values():
                link = peer.link
                if link and (
                    abs(link.at(max(to_s, link.at_s)) - peer.slant_m) > CARRIED_M
                    or self._model.replayed
                    or self._aged_m(peer, link) != peer.aged_m
                ):
                    self._set_range(peer, link)

    def set_altitude(self, altitude: int, peer: Peer | None = None) -> None:
        """Takes a new altitude code of a peer, or else of this stake, and levels the links that it changes."""
        if peer:
            peer.altitude = altitude
        elif altitude != self._altitude:
            self._altitude = altitude
        else:
            return
        for each in [peer] if peer else self.peers.values():
            if each.link:
                self._set_range(each, each.link)

    def sever(self, peer: Peer, link: LinkRange) -> None:
        """The link may have any length, until it is ranged again."""
        peer.severed_s, self.table[peer.slot, MODES] = self.heard_s, 0.0
        self.severed_s = max(self.severed_s, peer.severed_s)
        self._set_range(peer, link)

    def is_parted(self, peer: Peer) -> bool:
        """Whether nothing shows that the peer is still near: neither a range, nor its frames."""
        return peer.is_severed or (peer.link is None and self.missed_s(peer) > THIN_LULL_SHARE * self.absent_s)

    def _aged_m(self, peer: Peer, link: LinkRange) -> float:
        """A peer that has fallen silent is not doubted here: its belief is dropped, or the stake itself is cut off."""
        model, is_heard = self._model, peer.heard_s > self._carried_s - LULL_SHARE * self.absent_s
        if peer.is_severed:
            return AGED * model.range_m
        if model.replayed:
            checked_s = link.t_s
        elif peer.is_full or (peer.tries >= VAIN_TRIES and (peer.aged_m or is_heard)):
            checked_s = self.table.item(peer.slot, CHECKED)
        else:
            return 0.0
        return self._doubt_m(self._carried_s - checked_s)

    def _doubt_m(self, unchecked_s: float) -> float:
        return AGED * max(self._model.bound_m_per_s * unchecked_s - FRESH_M, 0.0)

    def is_stale(self, peer: Peer) -> bool:
        """Whether the link was old enough to bend a patch when its peer was met, and no result has checked it since.

        A new life cannot tell a link that kept to its trend from one that could not be ranged. In a field log, it is
        whether the log has left the link so far behind.
        """
        if peer.link is None:
            return False
        if peer.is_on_trial:
            return True
        if self._model.replayed:
            return self._left_behind_m(peer.link) > self._model.link_sigma_m
        return self._doubt_m(peer.admitted_s - self.table.item(peer.slot, CHECKED)) > self._model.link_sigma_m

    def is_unwatched(self, peer: Peer) -> bool:
        """Whether the ice may have changed the link unseen: its rangings fail, or a field log has left it behind.

        So has one with a full end, once no result has agreed with its range for long.
        """
        if self._model.replayed:
            return peer.link is not None and self._left_behind_m(peer.link) > 0
        is_outgrown = peer.is_full and peer.aged_m > self._model.link_sigma_m
        return is_outgrown or peer.is_severed or (peer.aged_m > 0 and peer.tries >= VAIN_TRIES)

    def is_in_doubt(self, peer: Peer) -> bool:
        """Also while its rangings fail. A verdict on the link takes ten rounds more."""
        is_failing = peer.tries > UNLUCKY_TRIES and peer.tries > self.rangeability.tries_worth(UNLUCKY_TRIES)
        return self.is_unwatched(peer) or (is_failing and not self._model.replayed)

    def _left_behind_m(self, link: LinkRange) -> float:
        """The doubt that a logged link had gained when the log last had the stake's others."""
        return self._doubt_m(self._logged_s - link.t_s)

    def unranged(self) -> set[int]:
        """The tags of peers whose links have had no range for so long that the old ones would bend a patch."""
        peers = () if self._model.replayed else self.peers.values()
        return {
            tag_of(peer.address) for peer in peers if peer.aged_m > self._model.link_sigma_m and not peer.is_on_trial
        }

    def _measure(self, peer: Peer) -> None:
        link = peer.link = link_range(peer.readings, self._model)
        row, peer.tries, self.review_round = self.table[peer.slot], 0, 0
        self._spaced, peer.is_proven, peer.is_beyond, peer.severed_s = False, True, False, -math.inf
        if self._model.replayed:
            self._logged_s = min(heapq.nlargest(2, (each.link.t_s for each in self.peers.values() if each.link)))
            self.links_changed = True
        row[CHECKED], row[SHAKE] = max(row[CHECKED], link.t_s), max(row[SHAKE], link.jump_m**2)
        self._set_range(peer, link)

    def _set_range(self, peer: Peer, link: LinkRange) -> None:
        model = self._model
        slant_m = peer.slant_m = link.at(max(self._carried_s, link.at_s))
        height_m = wire.height_between(self._altitude, peer.altitude)
        height_variance = 2.0 * model.sheet.terrain.altimeter_sigma_m**2
        flat_m = math.sqrt(max(slant_m**2 - height_m**2, 0.09 * slant_m**2, 0.01))
        from_height = height_variance * (height_m**2 + 0.5 * height_variance) / (flat_m**2 + 2 * height_variance + 0.1)
        row, scale = self.table[peer.slot], model.sheet.terrain.map_scale
        flat_m *= scale
        aged_m = peer.aged_m = self._aged_m(peer, link)
        row[RANGE], row[VARIANCE] = flat_m, (model.link_sigma_m**2 + from_height) * scale**2 + aged_m**2
        peer.flat_m = flat_m
        self.links_changed |= abs(flat_m - peer.listed_m) > self.relist_m
        peer.steep = slope.steepness(height_m**2, (flat_m / scale) ** 2, model)
        if peer.steep:
            row[VARIANCE] += peer.steep * (model.link_sigma_m * scale) ** 2
            shared = peer.steep * height_variance * scale**2 / row[VARIANCE]
            self.noise[peer.slot] = slope.link_noise(self.address, peer.address, height_m, shared)

    def patch_sigma_m(self) -> float:
        linked = [peer for peer in self.peers.values() if peer.link]
        heights_m = [wire.height_between(self._altitude, peer.altitude) for peer in linked]
        return slope.patch_sigma_m(heights_m, [peer.flat_m for peer in linked], self._model)

    def plausible(self, range_m: float) -> bool:
        """Exactly zero is a stuck radio, not a distance."""
        return 0.0 < range_m <= 3.0 * self._model.range_m

    def take_belief(self, peer: Peer, body: bytes, age_s: float) -> None:
        modes = 0 if peer.aged_m and self._is_outworn(peer) else _MODES_IN[len(body)]
        cells, slot = self._cells, peer.slot
        row = slot * COLUMNS
        cells[row + MODES] = cells[row + UNREAD] = modes
        if modes:
            cells[row + MISSED], cells[row + AGE] = 0.0, age_s / self._model.round_s
            cells[row + FLAGS], cells[row + WIDTH] = body[0], particles.SIGMA_OF_CODE[body[1]]
            cells[row + MISFIT], cells[row + HEARSAY] = (body[2] & 63) / MISFIT_UNITS, body[2] >> 6
            at, end = slot * MAX_MODES * CLOUD_BYTES, BELIEF_HEAD + modes * CLOUD_BYTES
            self._raw[at : at + modes * CLOUD_BYTES] = body[BELIEF_HEAD:end]
            cells[row + JOLT] = particles.SIGMA_OF_CODE[body[end]] if len(body) > end else 0.0
            cells[row + SHEARED] = particles.SIGMA_OF_CODE[body[end + 1]] if len(body) > end + 1 else 0.0
        self.beliefs_heard += 1

    def _is_outworn(self, peer: Peer) -> bool:
        """A peer whose link has long been unwatched, as a deaf one's is, counts as silent while others answer."""
        if self._model.replayed or peer.aged_m <= self._model.link_sigma_m or not self.is_unwatched(peer):
            return False
        others = (each for each in self.peers.values() if each.link and not self.absent(each, self.heard_s))
        return sum(not each.aged_m and each.tries < VAIN_TRIES for each in others) >= WATCHED_LINKS

    def present(self, now_s: float) -> list[Peer]:
        """The peers that have been heard lately, or could not have been. Old beliefs are dropped."""
        present = []
        for peer in self.peers.values():
            if now_s - peer.heard_s > self.absent_s:
                if self.round > self._deaf_round + REJOIN_ROUNDS:
                    self.table[peer.slot, MODES] = 0.0
                if now_s - peer.awaited_s > self.absent_s:
                    continue
            present.append(peer)
        return present

    def note_silence(self, now_s: float) -> None:
        """Call it once in every wake, after the frames."""
        if now_s - self.heard_s > DEAF_SHARE * self.absent_s:
            self._deaf_round = self.round
        if self.heard_s - self._noted_s > LULL_SHARE * self.absent_s:
            self._end_lull(self._noted_s)
        self._noted_s = self.heard_s
        if self.candidates:
            self._count_the_rangeable()

    def _end_lull(self, began_s: float) -> None:
        """Time out of contact says nothing of the peers. It is by missing them now that the stake would see a move."""
        share, peers = (self.heard_s - began_s) / self.absent_s, self.peers.values()
        voices = sum(peer.heard_s > began_s - DEAF_SHARE * self.absent_s for peer in peers)
        if voices > FEW_VOICES or share > THIN_LULL_SHARE:
            self._hearing_s = self.heard_s
            for peer in peers if share > DEAF_SHARE else ():
                if peer.link and began_s - max(peer.heard_s, peer.awaited_s) <= self.absent_s:
                    peer.awaited_s, self.review_round = self.heard_s, 0

    def missed_s(self, peer: Peer) -> float:
        """How long the stake has been hearing others, but not this peer. A stake that hears nobody misses nobody."""
        return self.heard_s - max(peer.heard_s, self._hearing_s)

    def range_list(self, now_s: float) -> dict[int, float]:
        """Horizontal ranges by tag. A silent peer's link is listed for as long as the ice cannot have changed it.

        A tag that two stakes around here share has a range of 0, which tells everyone to leave it out of their patches.
        """
        model = self._model
        valid_s = max(5.0 / model.bound_m_per_s, 3.0 * self.range_again_s, 4.0 * model.round_s)
        tags = [tag_of(address) for address in (self.address, *self.peers, *self._strays)]
        return {
            tag: max(peer.flat_m, model.range_unit_m) if tags.count(tag) == 1 else 0.0
            for tag, peer in zip(tags[1:], self.peers.values(), strict=False)
            if peer.link and (not self.absent(peer, now_s) or now_s - self.table[peer.slot, CHECKED] < valid_s)
            if not self.is_stale(peer)
        }

    def pack_list(self, ranges: dict[int, float]) -> RangeList:
        words, marks = [tag_of(self.address), len(ranges)], []
        addresses = {tag_of(each): each for each in self.peers}
        for tag, range_m in sorted(ranges.items()):
            units = min(2 * max(round(0.5 * range_m / self._model.range_unit_m), 1), RANGE_BITS)
            mark, bits = mark_of(addresses.get(tag, 0))
            words += (tag, units | bits if range_m else 0)
            marks.append(mark)
        return RangeList(struct.pack(f"<{len(words)}H", *words), tuple(marks), self.lacks_links, self.crowded)
