"""Takes a wake's messages in: finds the peer behind each, and hands its sections to the parts that read them."""

from collections.abc import Callable, Sequence

from icestake.stake.bootstrap.anchors import Anchors
from icestake.stake.bp.belief import Belief
from icestake.stake.bp.censor import Censor
from icestake.stake.integrity.displacement import DisplacementMonitor
from icestake.stake.integrity.isolation import IsolationMonitor
from icestake.stake.integrity.slip_notice import SlipNotice
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.ledger.records import age_s
from icestake.stake.model import Model
from icestake.stake.radio import wire
from icestake.stake.radio.neighbours import MODES, Neighbours, Peer
from icestake.stake.radio.outbox import Outbox
from icestake.stake.schedule.crowd import Crowd
from icestake.stake.schedule.speaker import RESUMING_ROUNDS
from icestake.stake.schedule.stride import Stride

MARGIN_ROUNDS = 15  # a neighbour that is back may also have lost every copy of a record from just before it left
NEW_ROUNDS = 3  # a stranger that booted so lately may have a crew beside it
REPEAT_ROUNDS = 4  # however many neighbours come back at once, records are said again at most this often
_OF_ANCHORS = wire.BEACONS, wire.TIE_POINT, wire.BASELINES


class Reception:
    """In each wake: `meet`, then `read` once the ledger's new readings have reached the links, and `repeat`."""

    def __init__(
        self,
        neighbours: Neighbours,
        outbox: Outbox,
        ledger: Ledger,
        crowd: Crowd,
        anchors: Anchors,
        belief: Belief,
        censor: Censor,
        displacement: DisplacementMonitor,
        isolation: IsolationMonitor,
        slips: SlipNotice,
        model: Model,
        hears_beliefs: bool,
    ) -> None:
        self._neighbours, self._outbox, self._ledger, self._crowd = neighbours, outbox, ledger, crowd
        self._anchors, self._belief, self._censor, self._round_s = anchors, belief, censor, model.round_s
        self._displacement, self._slips, self._hears_beliefs = displacement, slips, hears_beliefs
        self._earshot_m = model.sheet.radio.range_m
        self.missed: int | None = None  # the first round that some neighbour has not heard
        self._repeated, self._stride = -REPEAT_ROUNDS, Stride(model.round_s)
        self._bodies: list[tuple[Peer, bytes, float]] = []
        self._early: list[tuple[Peer, int, bytes]] = []  # sections that wait for their sender's link
        self._readers: dict[int, Callable[[Peer, bytes], object]] = {
            wire.BEACONS: self._hear_beacons,
            wire.TIE_POINT: self._hear_tie_points,
            wire.DISPUTE: self._hear_disputes,
            wire.BASELINES: anchors.baselines.hear,
            wire.RANGES: anchors.frame.take_lists,
            wire.PATCH: anchors.frame.take_patch,
            wire.POSE: self._hear_pose,
            wire.HAND: anchors.hand.hear,
            wire.STRETCH: anchors.frame.stretch.hear,
            wire.MOVED: displacement.hear_warning,
            wire.ADRIFT: isolation.hear,
            wire.SLIP: self._hear_slip,
        }

    def meet(self, now_s: float, messages: Sequence[wire.Message]) -> list[Peer]:
        """Tells the ledger of every message, and keeps those of peers. Returns those that were just planted."""
        neighbours, hear, bodies = self._neighbours, self._ledger.hear, self._bodies
        peers, absent_s = neighbours.peers, now_s - neighbours.absent_s
        self._stride.note(neighbours.round, now_s)
        newcomers = []
        for outsider in neighbours.count(messages, self._anchors.station.fitted):
            self._drop(outsider)
        for message in messages:
            sender, boot, t_s, altitude, body, has_gps, _, _, spacing, serial, _, _ = message
            for_ledger = body[2 : 2 + body[1]] if len(body) > 1 and body[0] == wire.LEDGER else b""
            is_new_life, peer = hear(sender, for_ledger, t_s, boot), peers.get(sender)
            stamp = self._ledger.senders.stamp_of(sender) if is_new_life or peer is None else b""
            # One restart in 251 keeps its boot number, and shows only in its stamp.
            is_reborn = peer is not None and (peer.boot != boot or stamp not in (b"", peer.stamp))
            if peer is None or is_reborn or peer.heard_s < absent_s:
                peer = self._greet(message, peer, is_reborn, now_s)
                if peer is None:
                    continue
                peer.stamp = stamp or peer.stamp
                is_young = bool(stamp) and age_s(stamp, now_s, self._round_s) < NEW_ROUNDS * self._round_s
                newcomers += [peer] * (is_young and not peer.readings)
            if is_new_life:
                self.missed = 0
            if altitude != peer.altitude:
                neighbours.set_altitude(altitude, peer)
            if has_gps > peer.has_gps or (spacing and spacing != peer.spacing):
                peer.has_gps, peer.spacing = has_gps or peer.has_gps, spacing or peer.spacing
                neighbours.rank_peers()
            peer.heard_s = neighbours.heard_s = now_s
            peer.arrived_s = t_s
            self._ledger.load.delivery.hear(sender, boot, serial)
            bodies.append((peer, body, t_s))
        if newcomers and self.may_welcome:
            self._censor.greet()
        return newcomers

    @property
    def may_welcome(self) -> bool:
        return self._belief.choice.held and self._neighbours.round > RESUMING_ROUNDS

    def seat(self, candidate: Peer, now_s: float) -> bool:
        """Makes a peer of a candidate that has answered an exchange, if there is a place for it."""
        peer, ousted = self._neighbours.seat(candidate, now_s)
        if ousted:
            self._drop(ousted)
        if peer:
            peer.stamp, self.missed = self._ledger.senders.stamp_of(peer.address), 0
        return peer is not None

    def read(self, now_s: float) -> None:
        peers, readers = self._neighbours.peers, self._readers
        early, self._early = self._early, []
        for peer, kind, section in early:
            if peers.get(peer.address) is peer:
                self._read(peer, kind, section)
        for peer, body, t_s in self._bodies:
            if peers.get(peer.address) is peer:
                sections = dict(wire.sections(body))
                era, is_shared = self._belief.choice.era, self._belief.choice.shares_mesh(peer, sections, now_s, t_s)
                if era != self._belief.choice.era:  # what it kept was of the mesh that it has left
                    self._early = [each for each in self._early if each[1] not in wire.OF_A_MESH]
                if not is_shared:
                    sections = {kind: each for kind, each in sections.items() if kind not in wire.OF_A_MESH}
                for kind, section in sections.items():
                    if kind == wire.BELIEF and self._hears_beliefs:
                        # It is carried on at a pace that is by the wake. Carried further, the mesh would ring.
                        self._neighbours.take_belief(peer, section, (now_s - t_s) / self._stride.rounds)
                    elif kind in readers:
                        self._read(peer, kind, section)
        self._bodies.clear()

    def _read(self, peer: Peer, kind: int, section: bytes) -> None:
        """Word of an anchor counts only over a link. A sprint cannot wait for it to be repeated, so it is kept."""
        if self._outbox.is_sprinting and not peer.flat_m and kind in _OF_ANCHORS:
            self._early.append((peer, kind, section))
        else:
            self._readers[kind](peer, section)

    def repeat(self) -> None:
        """Has the outbox say again what a neighbour has missed."""
        outbox = self._outbox
        if self.missed is not None and outbox.round >= self._repeated + REPEAT_ROUNDS:
            outbox.repeat_since(self.missed)
            self.missed, self._repeated = None, outbox.round

    def _hear_tie_points(self, _: Peer, body: bytes) -> None:
        self._anchors.beacons.hear_tie_points(body)

    def _hear_disputes(self, _: Peer, body: bytes) -> None:
        self._anchors.disputes.hear(body)

    def _hear_pose(self, peer: Peer, body: bytes) -> None:
        self._anchors.neck.hear(peer, b"" if peer.is_severed else body)

    def _hear_slip(self, _: Peer, body: bytes) -> None:
        self._slips.hear(body, self._neighbours.heard_s)

    def _hear_beacons(self, peer: Peer, body: bytes) -> None:
        """News of an anchor vouches for a place only as far as fresh ranges carry it."""
        if peer.flat_m and not (self._belief.adrift or self._neighbours.is_in_doubt(peer)):
            self._anchors.beacons.hear(body, peer.flat_m)
        elif self._neighbours.backbone.is_listener and not (self._belief.modes or self._belief.adrift):
            self._anchors.beacons.hear(body, self._earshot_m)  # it passes none on, and has no place to vouch for

    def _greet(self, message: wire.Message, peer: Peer | None, is_reborn: bool, now_s: float) -> Peer | None:
        """Takes a stranger, or a peer that has restarted or been away. Returns None if a stranger stays one."""
        neighbours, missed = self._neighbours, 0
        if peer is None:
            peer, ousted = neighbours.admit(message, now_s)
            if peer is None:
                self._crowd.pass_over(message.sender, message.spacing)
                return None
            if ousted:
                self._drop(ousted)
        elif is_reborn:
            self._displacement.meet(peer, now_s)
            self._censor.greet()
            self._forget(peer)
            peer.boot, peer.met, peer.tries = message.boot, neighbours.round, 0
        else:
            peer.tries, neighbours.review_round = 0, 0
            missed = neighbours.round - round((now_s - peer.heard_s) / self._round_s) - MARGIN_ROUNDS
            self._censor.rejoin(now_s - peer.heard_s)
        self.missed = missed if self.missed is None else min(missed, self.missed)
        return peer

    def _drop(self, ousted: Peer) -> None:
        self._forget(ousted)
        self._ledger.load.delivery.forget(ousted.address)

    def _forget(self, peer: Peer) -> None:
        for part in (self._anchors.frame, self._anchors.baselines, self._anchors.neck, self._anchors.hand):
            part.forget(peer)
        self._neighbours.table[peer.slot, MODES] = 0.0
