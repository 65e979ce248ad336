"""Whether a stake's frame is right-handed, by the word of GPS stakes that are too far away to be its anchors.

A GPS stake whose own resection is decisive floods that log-odds as a term under its tag. Each hop turns the sign if
the two frames are mirror images of each other. A term that comes round a loop has the same key, so it replaces itself,
and no stake adds anything to it: a peer's confidence is never evidence. Nor does a stake take a term back from peers
that may have had it from itself: as in loop-free routing, an offer must be nearer to the source than it has been.

Beside a moved group, old ranges fold the patches, and a frame that is laid over a folded one may change its hand.
So stakes there give up their terms, and neither take nor testify any until the old ranges are gone.
"""

import math
from typing import NamedTuple

from icestake.stake.bootstrap.local_frame import LocalFrame
from icestake.stake.bootstrap.odds import DECISIVE
from icestake.stake.bootstrap.patch import FLIP, NOISE
from icestake.stake.radio import wire
from icestake.stake.radio.neighbours import MODES, Neighbours, Peer
from icestake.stake.radio.outbox import Outbox

MOST_TERM = 18  # a frame can be misaligned on the way, so several nearby anchors must be able to overrule a term
STEP = 3  # a further term travels only if it is stronger by this much
MAX_TERMS = 4
REMIND_ROUNDS = 10
WITNESSES = 2  # peers that must pass on the same sign, so that neither a lie nor one folded patch sets it

_RECORD = wire.Fields(24, 8, 6, 10, 8)  # source, version, frame, hops, log-odds + 128


class Term(NamedTuple):
    version: int
    frame: int
    hops: int
    log_odds: int  # 0 takes the term back


class Vote(NamedTuple):
    hops: int
    log_odds: int  # in this stake's frame
    slot: int
    weight: int  # a term's own source needs no second witness


def _newer(version: int, than: int) -> bool:
    return 0 < (version - than) % 256 < 128


class Chirality:
    def __init__(self, neighbours: Neighbours, frame: LocalFrame, outbox: Outbox) -> None:
        self._neighbours, self._frame, self._outbox = neighbours, frame, outbox
        self._tag = neighbours.address & 0xFFFFFF
        self._terms: dict[int, Term] = {}  # by source
        self._offers: dict[Peer, dict[int, Term]] = {}
        self._nearest: dict[int, tuple[int, int]] = {}  # by source: a version, and the fewest hops that it had here
        self._heard = False
        self._right = self._left = 0  # the strongest term for each hand

    def log_odds(self, own: float) -> float:
        """With that of the stake's own anchors. Terms may rest on the same receivers, so those that agree are not
        added up: the strongest for one hand stands against the strongest for the other."""
        return max(self._right, own) - max(self._left, -own)

    def hear(self, peer: Peer, data: bytes) -> None:
        offers = self._offers.setdefault(peer, {})
        for record in _RECORD.records(data):
            source, version, frame, hops, code = _RECORD.unpack(record)
            offer = Term(version, frame, hops, min(max(code - 128, -MOST_TERM), MOST_TERM))
            self._heard |= offers.pop(source, None) != offer
            offers[source] = offer
            if len(offers) > MAX_TERMS:
                del offers[next(iter(offers))]

    def forget(self, peer: Peer) -> None:
        self._offers.pop(peer, None)

    def update(self, frame_changed: bool, own: float) -> bool:
        """Returns whether the terms now say something else. None that the stake's `own` anchors overrule is taken."""
        before = self._right, self._left
        if self._frame.is_wary:
            self._give_up()
            return before != (self._right, self._left)
        self._remind()
        if not (self._heard or (frame_changed and not self._is_borne_out(own))):
            return False
        self._heard = False
        sources = sorted(set(self._terms).union(*self._offers.values()))
        votes = {source: self._votes(source) for source in sources}
        witnesses = {(vote.slot, vote.log_odds > 0): vote.weight for _, each in votes.values() for vote in each}
        needed = min(WITNESSES, self._frame.aligned)
        backed = [sum(weight for (_, right), weight in witnesses.items() if right == side) >= needed for side in (0, 1)]
        for source in sources:
            held, term = self._terms.get(source), self._derive(source, *votes[source], backed)
            if own * term.log_odds < 0 and abs(own) >= abs(term.log_odds) + DECISIVE:
                term = term._replace(log_odds=0)
            if term != held and (held or self._is_news(term.log_odds)):
                self._keep(source, term)
        return before != (self._right, self._left)

    def _give_up(self) -> None:
        """Its own term is taken back everywhere by a newer version, even if an earlier life testified it."""
        self._heard = True  # so that the offers are weighed afterwards
        versions = [each[self._tag] for each in (self._terms, *self._offers.values()) if self._tag in each]
        if versions:
            version = self._votes(self._tag)[0]
            if any(term.log_odds and term.version == version for term in versions):
                self._keep(self._tag, Term((version + 1) % 256, self._frame.id, 0, 0))
        for source, term in list(self._terms.items()):
            if term.log_odds:
                self._keep(source, term._replace(log_odds=0))

    def _remind(self) -> None:
        """A peer with two modes may have missed every sending of the terms."""
        if self._neighbours.every(REMIND_ROUNDS) and self._neighbours.table[:, MODES].max() > 1:
            for source in self._terms:
                self._outbox.repeat(wire.HAND, source)

    def _is_borne_out(self, own: float) -> bool:
        """If the stake's own anchors decide as its terms do, no new map from a peer's frame is worth a vote."""
        agreeing, contrary = (self._right, self._left) if own > 0 else (self._left, self._right)
        is_current = all(term.frame == self._frame.id for term in self._terms.values())
        return abs(own) >= DECISIVE and agreeing > 0 and not contrary and is_current

    def testify(self, own: float) -> None:
        """A GPS stake's verdict. A frame's hand never changes, so only evidence for the other one takes it back."""
        held = self._terms.get(self._tag)
        log_odds = round(math.copysign(min(abs(own), MOST_TERM), own)) if abs(own) >= DECISIVE else 0
        contrary = held is not None and held.log_odds * own < 0 and abs(own) > 0.5 * DECISIVE
        if not self._frame.is_wary and (contrary or self._is_news(log_odds)):
            self._keep(self._tag, Term((held.version + 1) % 256 if held else 0, self._frame.id, 0, log_odds))

    def _is_news(self, log_odds: int) -> bool:
        return abs(log_odds) >= (self._right if log_odds > 0 else self._left) + STEP

    def _votes(self, source: int) -> tuple[int, list[Vote]]:
        """The newest version of a term, and what the peers' offers of it say of this stake's frame, nearest first."""
        offers = [(peer, each[source]) for peer, each in self._offers.items() if source in each]
        version, votes = (self._terms.get(source) or offers[0][1]).version, []
        for _, offer in offers:
            version = offer.version if _newer(offer.version, version) else version
        held_version, hops = self._nearest.get(source, (-1, 0))
        for peer, offer in offers:
            if held_version == version and offer.hops >= hops:
                continue
            link = self._frame.links[peer.slot]
            if offer.version == version and offer.log_odds and link[NOISE] and peer.patch[:1] == bytes((offer.frame,)):
                weight = WITNESSES if peer.has_gps and peer.address & 0xFFFFFF == source else 1
                votes.append(Vote(offer.hops, -offer.log_odds if link[FLIP] else offer.log_odds, peer.slot, weight))
        return version, sorted(votes)

    def _derive(self, source: int, version: int, votes: list[Vote], backed: list[bool]) -> Term:
        """A term takes its sign from the peers nearest to its source, so a wrong sign cannot live on in a loop."""
        held, frame_id = self._terms.get(source), self._frame.id
        kept = held if held and held[:2] == (version, frame_id) else None
        if kept and not (kept.hops and votes):
            return kept
        for voters in (votes[:WITNESSES], votes):
            lead = sum(vote.weight if vote.log_odds > 0 else -vote.weight for vote in voters)
            if lead and backed[lead > 0]:
                strength = min(abs(vote.log_odds) for vote in voters)
                return Term(version, frame_id, votes[0].hops + 1, strength if lead > 0 else -strength)
        agreed = kept and all(vote.log_odds * kept.log_odds > 0 for vote in votes)
        return kept if kept and agreed else Term(version, frame_id, 1, 0)

    def _keep(self, source: int, term: Term) -> None:
        held, terms = self._terms.get(source), self._terms
        terms[source], record = term, _RECORD.pack(source, *term[:3], term.log_odds + 128)
        if term.log_odds:
            version, hops = self._nearest.get(source, (-1, 0))
            self._nearest[source] = term.version, min(term.hops, hops) if version == term.version else term.hops
        if held and held._replace(hops=term.hops) == term:
            self._outbox.reword(wire.HAND, source, record)
        else:
            self._outbox.post(wire.HAND, source, record, eager=2)
        if len(terms) > MAX_TERMS:
            weakest = min(terms.keys() - {source}, key=lambda each: (abs(terms[each].log_odds), each))
            del terms[weakest]
            self._nearest.pop(weakest, None)
            self._outbox.withdraw(wire.HAND, weakest)
        self._right, self._left = (max(0, *(sign * each.log_odds for each in terms.values())) for sign in (1, -1))
