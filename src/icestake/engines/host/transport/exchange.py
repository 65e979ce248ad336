"""Carries frames between this machine's emulators, and to and from the machines that hold neighbouring stakes."""

import itertools

from icestake.engines.host.share import Share
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.packets import Joiner, Kind, cut
from icestake.world.transmissions import Transmissions

_SILENT_BEATS = 5
_MOST_WAITING = 20_000  # messages from other machines, while this one is starting or stuck


class Exchange:
    def __init__(self, share: Share, network: Network | None) -> None:
        self._share, self._network = share, network
        self._local: list[list[bytes]] = [[] for _ in range(share.emulators)]
        self._remote: list[bytes] = []
        self._numbers, self._joiner = itertools.count(), Joiner()
        if network:
            network.handlers[Kind.FRAMES] = self._received
            network.neighbours = set(share.neighbours)
            network.watched.update(network.neighbours)

    def post(self, owner: int, message: bytes) -> None:
        if owner < self._share.emulators:
            self._local[owner].append(message)
        elif self._network:
            for body in cut(message, next(self._numbers)):
                self._network.send(owner - self._share.emulators, Kind.FRAMES, body)

    def collect(self) -> list[list[bytes]]:
        """What each emulator is to hear before its next step. It ignores senders that are out of its range."""
        heard = [local + self._remote for local in self._local]
        self._local, self._remote = [[] for _ in heard], []
        return heard

    def silent_hosts(self) -> list[int]:
        if not (network := self._network):
            return []
        return [host for host in self._share.neighbours if network.silent_s(host) > _SILENT_BEATS * network.beat_s]

    def _received(self, host: int, body: bytes) -> None:
        assert self._network
        if message := self._joiner.join((host, self._network.life_of(host)), body):
            Transmissions.from_bytes([message])  # raises if it is malformed
            self._remote.append(message)
            if len(self._remote) > _MOST_WAITING:
                del self._remote[: _MOST_WAITING // 2]
