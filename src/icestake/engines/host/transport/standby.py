"""A spare's side of a takeover. It offers itself to the hosts until their roster gives it a place.

Any host answers an offer, and names the one that chooses spares. An offer counts only if it repeats the clock of a
recent answer, so a recorded one is of no use. The listed machines may all be gone, so it also tries the other spares,
and any machine that calls it as a host. An offer is sealed for whichever host it reaches.
"""

import json
import math
import random
import struct
import zlib
from collections.abc import Sequence
from contextlib import suppress
from functools import lru_cache
from typing import NamedTuple

from icestake.engines.host.addresses import Address, parse_address
from icestake.engines.host.transport import packets
from icestake.engines.host.transport.packets import Joiner, Kind, Packet
from icestake.engines.host.transport.platform import THIS_MACHINE, Platform
from icestake.engines.host.transport.roster import Members, Roster, parts_from

OFFER_EVERY_S = 0.5
ANSWER = struct.Struct("<dH")  # the host's clock, and the host that chooses
_READS_AT_ONCE = 64


class Offer(NamedTuple):
    address: Address
    answered_s: float

    def to_bytes(self) -> bytes:
        return json.dumps([str(self.address), self.address.rack, self.answered_s]).encode()

    @staticmethod
    def from_bytes(body: bytes) -> "Offer":
        text, rack, answered_s = json.loads(body)
        return Offer(parse_address([text], "a spare")._replace(rack=str(rack)), float(answered_s))


class Standby:
    def __init__(
        self,
        hosts: Sequence[Address],
        address: Address,
        key: bytes,
        roster: Roster,
        platform: Platform = THIS_MACHINE,
        spares: Sequence[Address] = (),
    ) -> None:
        self.heard_s = -math.inf
        self._address, self._key, self._roster, self._clock = address, key, roster, platform.clock
        self._ips_of, self._members = platform.ips_of, Members(hosts, roster.changes)
        self._spares = [each for each in spares if each[:2] != address[:2]]
        self._life = platform.time_ns() // 1000
        self._random, self._joiner = random.Random(self._life + address.port), Joiner()
        self._answers: dict[int, tuple[int, float]] = {}  # each host's life and clock
        self._chooser, self._sequence, self._due_s = 0, 0, -math.inf
        self._stray: tuple[bytes, tuple[str, int]] | None = None  # the last datagram for no spare, and its source
        self.socket = platform.listen(address)

    @property
    def place(self) -> int | None:
        """The host that this machine is to be."""
        return _place(self._members, self._address)

    def work(self) -> None:
        for _ in range(_READS_AT_ONCE):
            try:
                datagram, source = self.socket.recvfrom(packets.PACKET_BYTES + 1)
            except OSError:
                break
            if not (packet := packets.unseal(self._key, packets.STANDBY, datagram)):
                self._stray = datagram, source
            elif packet.to_life == self._life:
                with suppress(ValueError, struct.error, zlib.error):
                    self._take(packet)
        if self._clock() >= self._due_s:
            self._due_s = self._clock() + OFFER_EVERY_S
            for host in {self._chooser, self._random.randrange(len(self._members.hosts))} - self._members.retired:
                self._offer(self._members.hosts[host], *self._answers.get(host, (0, 0.0)))
            if self._clock() - self.heard_s > 2 * OFFER_EVERY_S:
                self._search()

    def close(self) -> None:
        self.socket.close()

    def _search(self) -> None:
        """A successor that has lost its disk is still called as a host, though it cannot know as which."""
        if self._spares:
            self._offer(self._random.choice(self._spares), 0, 0.0)
        if self._stray:
            (datagram, source), self._stray = self._stray, None
            if any(packets.unseal(self._key, host, datagram) for host in range(len(self._members.hosts))):
                self._offer(Address(*source), 0, 0.0)

    def _offer(self, target: Address, life: int, answered_s: float) -> None:
        self._sequence, body = self._sequence + 1, Offer(self._address, answered_s).to_bytes()
        packet = Packet(Kind.STANDBY, packets.STANDBY, self._life, self._sequence, body, life, self._members.digest)
        for ip in self._ips_of(target.name)[:1]:
            with suppress(OSError):
                self.socket.sendto(packets.seal(self._key, packets.STANDBY, packet), (ip, target.port))

    def _take(self, packet: Packet) -> None:
        self.heard_s, count = self._clock(), len(self._members.hosts)
        if packet.kind == Kind.STANDBY:
            answered_s, chooser = ANSWER.unpack(packet.body)
            self._answers[packet.sender] = packet.life, answered_s
            self._chooser = chooser if chooser < count else self._chooser
        elif (message := self._joiner.join(packet.sender, packet.body)) and self._roster.merge(
            parts_from(message, count)[0]
        ):
            self._members = Members(self._members.listed, self._roster.changes)


@lru_cache(1)
def _place(members: Members, address: Address) -> int | None:
    places = (host for host, each in enumerate(members.hosts) if each[:2] == address[:2])
    return next((host for host in places if host not in members.retired), None)
