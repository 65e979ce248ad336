"""Whether a host that has rejoined has its readings back: each machine that may keep its logs must say that it has."""

import time
from collections.abc import Callable, Iterable

from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.packets import Kind
from icestake.engines.host.transport.rpc import Reply, Rpc

_ASK_EVERY_S = 0.2
_PATIENCE_S = 5.0


class CatchUp:
    def __init__(
        self,
        network: Network,
        keepers: Iterable[int],
        owes: Callable[[int], bool],
        clock: Callable[[], float] = time.monotonic,
    ) -> None:
        """`owes` says whether this machine has logs of a host that it has yet to give back.

        Any host may have stood in for the `keepers`. One that did keeps sending to this one, and is then asked too.
        """
        self._call = Rpc(network, Kind.OWING, self._asked).call(keepers)
        self.awaited = self._call.awaited
        self.askers: set[tuple[int, int]] = set()  # the other hosts that have returned, with their lives
        self._network, self._owes, self._clock = network, owes, clock
        self._is_returning, self._asked_hosts = bool(self.awaited), set(self.awaited)
        self._moved_s = self._clock()

    @property
    def is_worth_waiting_for(self) -> bool:
        return bool(self.awaited) and self._clock() - self._moved_s < _PATIENCE_S

    def moved(self) -> None:
        """Some readings have come back."""
        self._moved_s = self._clock()

    def work(self) -> None:
        if self._is_returning:
            heard = {host for host in self._network.watched - self._asked_hosts if self._network.life_of(host)}
            self.awaited |= heard
            self._asked_hosts |= heard
        self._call.ask(_ASK_EVERY_S)

    def _asked(self, host: int, _: bytes, reply: Reply) -> None:
        self.askers.add((host, self._network.life_of(host)))
        if not self._owes(host):
            reply(b"")
