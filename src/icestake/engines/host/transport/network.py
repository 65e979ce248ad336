"""A host's UDP socket, and what it knows of the few machines that it talks to. Nothing here waits for them.

No packet is taken twice. Each names the life of its receiver, and that life keeps the numbers that it has taken. A
packet for another life is only answered with a `PONG`, from which its sender learns the present one.
Each also names its sender's roster, and hosts that differ on that exchange theirs. A host that the roster has retired,
or places at another address, is fenced: it takes nothing but rosters.
Requests for work, which any number of hosts may send, wait behind all other packets. So load never keeps gossip out.
"""

import logging
import math
import queue
import random
import struct
import threading
import zlib
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from icestake.engines.host.addresses import Address
from icestake.engines.host.channel import TURN_S, Loop
from icestake.engines.host.transport import packets
from icestake.engines.host.transport.packets import Joiner, Kind, Packet
from icestake.engines.host.transport.platform import THIS_MACHINE, Platform
from icestake.engines.host.transport.roster import Change, Members, Roster, parts_from
from icestake.engines.secret import ReplayWindow
from icestake.errors import UserError

log = logging.getLogger(__name__)

_READS_AT_ONCE = 512  # so that a flood cannot hold up the clock
_LOOK_UP_EVERY_S = 5.0
_NAME_WAIT_S, _MOST_WAITING = 0.25, 2048  # packets wait for a look-up; any longer, and they would pass for fresh
_NAME_POLL_S = 0.02
_RESOLVERS = 4  # lasting threads, since starting one waits until it gets a core
_IP_UDP_BYTES = 28
# These may come from any host, and earn no beats.
_FOR_CLIENTS = {
    Kind.REQUEST,
    Kind.REPLY,
    Kind.CLAIM,
    Kind.VOTE,
    Kind.COLLECT,
    Kind.RECALL,
    Kind.WINNERS,
    Kind.OWING,
    Kind.WANT,
    Kind.PING,
    Kind.PONG,
    Kind.ECHO,
    Kind.ROSTER,
    Kind.GOSSIP,
    Kind.RUMOURS,
    Kind.SETTLING,
    Kind.UNBLOCK,
}
# These mean nothing to a host with another roster, since other machines then speak for the keys.
_GOSSIP = Kind.GOSSIP, Kind.RUMOURS
_WITHIN_A_ROSTER = *_GOSSIP, Kind.CLAIM, Kind.VOTE, Kind.RECALL, Kind.WINNERS, Kind.SETTLING, Kind.UNBLOCK
_TO_ANY_HOST = *_GOSSIP, Kind.PING, Kind.PONG  # so it is no sign of a move that the receiver has not been heard
_REQUESTS = frozenset((Kind.REQUEST, Kind.CLAIM, Kind.RECALL))  # their senders repeat them
# Their handlers do all that these call for.
_ROUTINE = {*_TO_ANY_HOST, *_REQUESTS, Kind.BEAT, Kind.ECHO, Kind.FRAMES, Kind.REPLY, Kind.VOTE, Kind.WINNERS}
_MOST_REQUESTS = 2048  # that wait for their turn; the oldest give way
_KINDS = frozenset(Kind)
_WINDOW = 4096  # packets by which one may be overtaken
_TELL_EVERY_S = 0.2
_REVIEW_EVERY_S, _UNNEEDED_S = 0.5, 10.0
_RESEND_WITHIN_S = 1.0
_APPEAL_S = 2.0  # how long an ousted host asks around, in case it was told by one that is out of date
_APPEALS_AT_ONCE = 4


@dataclass
class Peer:
    ips: tuple[str, ...] = ()
    looked_up_s: float = -math.inf
    life: int = 0
    heard_s: float = -math.inf
    sent_s: float = -math.inf
    next_out: int = 0
    next_in: int = 0
    gaps: int = 0  # packets of this life that were skipped, and have not turned up since
    needed_s: float | None = None  # when either host last needed to hear the other, while it is watched
    is_suspect: bool = False
    told_s: float = -math.inf  # of the roster
    last: Packet | None = None  # that it was sent, and that a new life of it is sent again
    # by each of its lives
    windows: dict[int, ReplayWindow] = field(default_factory=lambda: defaultdict(lambda: ReplayWindow(_WINDOW)))


def _name_wait_s(packet: Packet) -> float:
    """A `RECALL` is not repeated until every other host has had its turn."""
    return _LOOK_UP_EVERY_S if packet.kind == Kind.RECALL else _NAME_WAIT_S


class Network:
    def __init__(
        self,
        loop: Loop,
        hosts: Sequence[Address],
        index: int,
        key: bytes,
        beat_s: float,
        counts: Counter[str],
        roster: Roster,
        platform: Platform = THIS_MACHINE,
        address: Address | None = None,
    ) -> None:
        """`address` is this machine's, if it is not the one that the hosts file gives."""
        self.index, self.beat_s, self.roster, self.address = index, beat_s, roster, address or hosts[index]
        self._take_members(Members(hosts, roster.changes))
        self.name = f"{packets.run_key(key, packets.VERSION).hex()[:24]}-host{index}"  # the same in each life
        self.clock, self._ips_of = platform.clock, platform.ips_of
        self.life = platform.time_ns() // 1000
        self.watched: set[int] = set()  # these get a packet at least every `beat_s`, and answer in kind
        self.neighbours: set[int] = set()  # whose stakes hear this host's
        self.needed_for_copies: Callable[[], set[int]] = set
        self.handlers: dict[int, Callable[[int, bytes], None]] = {
            Kind.BEAT: lambda host, body: None,
            Kind.ECHO: lambda host, body: None,
            Kind.PING: lambda host, body: self.send(host, Kind.PONG),
            Kind.PONG: lambda host, body: None,
            Kind.ROSTER: self._told_roster,
        }
        self.on_new_life: Callable[[int], None] = lambda host: None
        self.on_retirement: Callable[[], None] = lambda: None  # or any other change of `view`
        self.on_news: Callable[[], None] = lambda: None  # after any packet that is not routine
        self.on_move: Callable[[], None] = lambda: None
        self.on_spare: Callable[[Packet, tuple[str, int]], None] = lambda packet, source: None
        self.drained_s = self.clock()  # the packet in hand came after this
        self._key, self._counts, self._joiner = key, counts, Joiner()
        self._amended_s, self._appealed_s = self.clock(), -math.inf
        self._random = random.Random(self.life)
        self._needed, self._reviewed_s = set[int](), -math.inf
        self._peers = defaultdict[int, Peer](Peer)
        self._unnamed: deque[tuple[float, Peer, Callable[[], None]]] = deque(maxlen=_MOST_WAITING)  # and until when
        self._look_ups: queue.SimpleQueue[Callable[[], None] | None] = queue.SimpleQueue()
        self._resolvers = 0
        self._requests: dict[tuple[int, int, bytes], Packet] = {}  # a repeat takes no second place
        self._loop, self._socket = loop, platform.listen(self.address)
        loop.watch(self._socket.fileno(), self._read)

    def _take_members(self, members: Members) -> None:
        self.members, self.hosts = members, members.hosts
        self.retired = members.retired  # these hosts are sent nothing, and never count as heard
        self.view = members.view  # it changes whenever keys may have new homes
        self.is_fenced = self.index in self.retired or self.hosts[self.index][:2] != self.address[:2]

    def retire(self, hosts: Iterable[int]) -> bool:
        """As `Roster.add`. The other hosts learn of it from this one's packets."""
        if has_grown := self.roster.add(hosts):
            self._follow_roster()
        return has_grown

    def amend(self, changes: Iterable[Change]) -> bool:
        """As `Roster.merge`."""
        if has_grown := self.roster.merge(changes):
            self._follow_roster()
        return has_grown

    def _follow_roster(self) -> None:
        before = self.members
        self._take_members(Members(before.listed, self.roster.changes))
        self._amended_s = self.clock()
        for host in (host for host, address in enumerate(self.hosts) if address[:2] != before.hosts[host][:2]):
            self._peers[host] = Peer(next_out=self._peers[host].next_out, windows=self._peers[host].windows)
            self.on_new_life(host)
            self.on_move()
        if self.view != before.view:
            self.on_retirement()

    def send(self, host: int, kind: Kind, body: bytes = b"") -> None:
        if host not in self.retired:
            peer = self._peers[host]
            peer.sent_s = self.clock()
            packet = self._packet(kind, body, peer.life)
            peer.last = None if kind == Kind.REQUEST else packet  # the life that it was meant for may have refused it
            self._post(host, packet)

    def seal_long(self, host: int, kind: Kind, body: bytes) -> bytes:
        """A packet for a stream."""
        peer = self._peers[host]
        peer.next_out += 1
        self._counts.update(packets_sent=1, bytes_sent=len(body))
        return packets.seal(self._key, host, self._packet(kind, body, peer.life)._replace(sequence=peer.next_out - 1))

    def take_long(self, sealed: bytes, ip: str) -> bool:
        """From a stream. False if no host of this run made it."""
        packet = packets.unseal(self._key, self.index, sealed)
        if not packet or packet.sender >= len(self.hosts) or packet.kind != Kind.OFFER:
            self._counts["packets_foreign"] += 1
            return False
        self._take(packet, (ip, self.hosts[packet.sender].port), len(sealed))
        return True

    def target_of(self, host: int) -> tuple[str, int] | None:
        """None until its name has been looked up."""
        return next(((ip, self.hosts[host].port) for ip in self._peers[host].ips), None)

    def answer_spare(self, offer: Packet, source: tuple[str, int], kind: Kind, body: bytes) -> None:
        """With the roster too, if the spare's differs."""
        answers = [(kind, body)]
        if offer.roster != self.members.digest:
            answers += ((Kind.ROSTER, piece) for piece in self._roster_in_pieces())
        for answer in answers:
            with suppress(OSError):
                self._socket.sendto(packets.seal(self._key, packets.STANDBY, self._packet(*answer, offer.life)), source)

    def _packet(self, kind: Kind, body: bytes, to_life: int) -> Packet:
        """It is numbered when it is posted."""
        return Packet(kind, self.index, self.life, 0, body, to_life, self.members.digest)

    def _post(self, host: int, packet: Packet, target: tuple[str, int] | None = None) -> None:
        """To the host's address, unless a target is given."""
        peer = self._peers[host]
        is_overdue = packet.kind not in _TO_ANY_HOST and self.clock() - peer.heard_s > _LOOK_UP_EVERY_S
        if is_overdue or not peer.ips:
            self._look_up(host, peer)
        if not (target or peer.ips):
            self._unnamed.append((self.clock() + _name_wait_s(packet), peer, partial(self._post, host, packet)))
            return
        assert len(packet.body) <= packets.BODY_BYTES
        datagram = packets.seal(self._key, host, packet._replace(sequence=peer.next_out))
        peer.next_out += 1
        with suppress(OSError):  # the receiver sees the gap, and counts it
            self._socket.sendto(datagram, target or (peer.ips[0], self.hosts[host].port))
            self._counts["packets_sent"] += 1
            self._counts["bytes_sent"] += len(datagram) + _IP_UDP_BYTES

    def pass_on_named(self) -> float:
        """Sends and takes the packets whose hosts have now been looked up. Returns how soon to call it again."""
        now_s = self.clock()
        for _ in range(len(self._unnamed)):
            until_s, peer, resume = waiting = self._unnamed.popleft()
            if now_s > until_s:
                continue
            if peer.ips:
                resume()
            else:
                self._unnamed.append(waiting)
        return _NAME_POLL_S if self._unnamed else math.inf

    def beat(self) -> None:
        """Raises `UserError` once this host knows that it was ousted."""
        now_s = self.clock()
        self.pass_on_named()
        if self.is_fenced:
            self._appeal()
        if now_s - self._reviewed_s >= _REVIEW_EVERY_S:
            self._review_peers(now_s)
        for host in self.watched:
            if now_s - (peer := self._peers[host]).sent_s >= self.beat_s:
                self.send(host, Kind.BEAT if peer.needed_s is None or host in self._needed else Kind.ECHO)

    def _review_peers(self, now_s: float) -> None:
        """A host that is watched only because it asks gets an `ECHO`, which asks for nothing. So peers expire."""
        self._needed, self._reviewed_s = (self.neighbours | self.needed_for_copies()) - self.retired, now_s
        self.watched |= self._needed
        for host in list(self.watched):
            if (peer := self._peers[host]).needed_s is None or host in self._needed:
                peer.needed_s = now_s
            elif now_s - peer.needed_s > _UNNEEDED_S:
                peer.needed_s = None
                self.watched.remove(host)

    def silent_s(self, host: int) -> float:
        """How long ago the host was last heard."""
        return math.inf if host in self.retired else self.clock() - self._peers[host].heard_s

    def life_of(self, host: int) -> int:
        return self._peers[host].life

    def close(self) -> None:
        self._socket.close()
        for _ in range(self._resolvers):
            self._look_ups.put(None)

    def _look_up(self, host: int, peer: Peer) -> None:
        """Finds the host's addresses in the background: a name server may be slow, and a new machine may have moved."""

        def work() -> None:
            peer.ips = self._ips_of(self.hosts[host].name) or peer.ips
            peer.looked_up_s = self.clock()
            if not peer.ips and not peer.is_suspect:
                peer.is_suspect = True
                log.warning("host %d: the name %s is unknown; trying again", host, self.hosts[host].name)

        if self.clock() - peer.looked_up_s > _LOOK_UP_EVERY_S:
            peer.looked_up_s = math.inf
            if self.hosts[host].name.replace(".", "").isdigit():  # an address needs no name server
                work()
            else:
                self._look_ups.put(work)
                if self._resolvers < _RESOLVERS:
                    self._resolvers += 1
                    threading.Thread(target=self._resolve, daemon=True).start()

    def _resolve(self) -> None:
        while work := self._look_ups.get():
            work()

    def _read(self, _: int) -> None:
        self._drain()
        until_s = self.clock() + TURN_S
        while self._requests:
            packet = self._requests.pop(next(iter(self._requests)))
            if packet.life == self.life_of(packet.sender):
                self._handle(packet)
            if self._requests and self.clock() >= until_s:
                self._loop.resume(self._socket.fileno())
                return

    def _drain(self) -> None:
        for _ in range(_READS_AT_ONCE):
            try:
                datagram, source = self._socket.recvfrom(packets.PACKET_BYTES + 1)
            except OSError:
                self.drained_s = self.clock()
                return
            packet = packets.unseal(self._key, self.index, datagram)
            offer = None if packet else packets.unseal(self._key, packets.STANDBY, datagram)
            if offer and offer[:2] == (Kind.STANDBY, packets.STANDBY):
                self.on_spare(offer, source)
                continue
            if not packet or packet.sender >= len(self.hosts) or packet.kind not in _KINDS:
                self._counts["packets_foreign"] += 1
                self._note_stranger(*source)
                continue
            if not (peer := self._peers[packet.sender]).ips:
                self._look_up(packet.sender, peer)
            if peer.ips or packet.kind == Kind.ROSTER or packet.roster != self.members.digest:
                self._take(packet, source, len(datagram), may_wait=True)
            else:
                until_s = self.drained_s + _name_wait_s(packet)
                self._unnamed.append((until_s, peer, partial(self._take, packet, source, len(datagram))))

    def _take(self, packet: Packet, source: tuple[str, int], size_bytes: int, may_wait: bool = False) -> None:
        if not (self.is_fenced or packet.kind in self.handlers):  # this host is still starting
            return
        if not self._is_from(packet.sender, *source) or packet.sender in self.retired:
            self._answer_outsider(packet, source)
        elif self._admit(packet):
            self._counts["packets_received"] += 1
            self._counts["bytes_received"] += size_bytes + _IP_UDP_BYTES
            if may_wait and packet.kind in _REQUESTS and not self.is_fenced:
                self._requests[packet.sender, packet.kind, packet.body] = packet
                if len(self._requests) > _MOST_REQUESTS:
                    del self._requests[next(iter(self._requests))]
            else:
                self._handle(packet)

    def _admit(self, packet: Packet) -> bool:
        host, peer = packet.sender, self._peers[packet.sender]
        if packet.to_life != self.life:
            if packet.kind != Kind.PONG:
                self._post(host, self._packet(Kind.PONG, b"", packet.life))
        elif peer.windows[packet.life].take(packet.sequence) and self._note(packet):
            is_refusal = packet.kind == Kind.PONG and self.clock() - peer.sent_s < _RESEND_WITHIN_S
            if is_refusal and peer.last and peer.last.to_life != peer.life:
                peer.last = peer.last._replace(to_life=peer.life)
                self._post(host, peer.last)
            return True
        return False

    def _handle(self, packet: Packet) -> None:
        if packet.kind not in _FOR_CLIENTS:
            self.watched.add(packet.sender)
            self._peers[packet.sender].needed_s = self.clock()
        is_meant = packet.roster == self.members.digest or packet.kind not in _WITHIN_A_ROSTER
        if packet.kind == Kind.ROSTER or (is_meant and not self.is_fenced):
            self._dispatch(packet)
        if packet.kind not in _ROUTINE:
            self.on_news()
        if packet.roster != self.members.digest:
            self._tell_roster(packet)
        if self.is_fenced:
            self._appeal()

    def _dispatch(self, packet: Packet) -> None:
        try:
            self.handlers[packet.kind](packet.sender, packet.body)
        except (ValueError, struct.error, zlib.error):
            self._counts["packets_foreign"] += 1

    def _answer_outsider(self, packet: Packet, source: tuple[str, int]) -> None:
        """It has this run's key, but no place. It may have been given one, if nobody else has spoken from that."""
        is_vacant = self.is_fenced or not self.life_of(packet.sender)
        if packet.kind == Kind.ROSTER and packet.to_life == self.life and is_vacant:
            self._dispatch(packet)
        if packet.kind != Kind.ROSTER or packet.roster != self.members.digest:
            self._tell_roster(packet, source)

    def _tell_roster(self, packet: Packet, target: tuple[str, int] | None = None) -> None:
        """In answer to this packet. Even an empty one is sent, since it draws the other host's."""
        peer, now_s = self._peers[packet.sender], self.clock()
        if now_s - peer.told_s >= _TELL_EVERY_S:
            peer.told_s = now_s
            for body in self._roster_in_pieces():
                self._post(packet.sender, self._packet(Kind.ROSTER, body, packet.life), target)

    def _roster_in_pieces(self) -> list[bytes]:
        return packets.cut(message := self.roster.to_bytes(), zlib.crc32(message))

    def _told_roster(self, host: int, body: bytes) -> None:
        if message := self._joiner.join(host, body):
            changes, alone = parts_from(message, len(self.hosts))
            self.amend(changes)
            self.roster.take_alone(alone)

    def _appeal(self) -> None:
        """Draws other hosts' rosters. A machine that has never had this place goes on waiting to be given it."""
        now_s = self.clock()
        if (self.index, *self.address[:2]) in self.members.ever and now_s - self._amended_s >= _APPEAL_S:
            fate = "retired" if self.index in self.retired else f"replaced by {self.hosts[self.index]}"
            raise UserError(
                f"host {self.index} was {fate}, and the others go on without this machine. "
                "Give its folder to `icestake readings` for what only it holds"
            )
        if now_s - self._appealed_s >= _TELL_EVERY_S:
            self._appealed_s, others = now_s, sorted(set(range(len(self.hosts))) - self.retired - {self.index})
            for host in self._random.sample(others, min(len(others), _APPEALS_AT_ONCE)):
                self.send(host, Kind.PING)

    def _note_stranger(self, ip: str, port: int) -> None:
        for host, peer in self._peers.items():
            if ip in peer.ips and port == self.hosts[host].port and not peer.is_suspect:
                peer.is_suspect = True
                log.warning(
                    "host %d (%s) is ignored: its scenario, hosts file, times, secret or release differ",
                    host,
                    self.hosts[host],
                )

    def _is_from(self, host: int, ip: str, port: int) -> bool:
        peer = self._peers[host]
        if not peer.ips:
            self._look_up(host, peer)
        ips = peer.ips  # a look-up may replace them at any moment
        if port == self.hosts[host].port and (ip in ips or any(ip[:4] == own[:4] == "127." for own in ips)):
            return True
        self._look_up(host, peer)
        if ips:
            self._counts["packets_foreign"] += 1
            if not peer.is_suspect:
                peer.is_suspect = True
                log.warning("dropping packets from %s:%d, which is not host %d (%s)", ip, port, host, self.hosts[host])
        return False

    def _note(self, packet: Packet) -> bool:
        """Counts lost packets by the gaps in the sequence. False for a straggler from the sender's earlier life."""
        peer = self._peers[packet.sender]
        if packet.life != peer.life:
            if packet.life < peer.life and self.silent_s(packet.sender) < _LOOK_UP_EVERY_S:
                return False
            peer.life, peer.next_in, peer.gaps = packet.life, packet.sequence, 0
            self.on_new_life(packet.sender)
        skipped = packet.sequence - peer.next_in if packet.sequence >= peer.next_in else -min(peer.gaps, 1)
        peer.gaps += skipped
        self._counts["packets_lost"] += skipped
        peer.next_in = max(peer.next_in, packet.sequence + 1)
        peer.heard_s = self.clock()
        return True
