"""A stake's fair share of a channel on which frames collide.

A crowd that spent its budgets would fill the air several times over, and almost nothing would get through. So each
stake counts the stakes that it hears, and together they keep the air busy for a fixed part of the time.
"""

from collections.abc import Iterable

LOAD = 0.4  # pure ALOHA carries most at 0.5 (Abramson, 1970), and hardly less a little below that
BACKBONE = 16  # the stakes of lowest address are the peers of a whole crowd ...
LISTENER_WEIGHT = 0.25  # ... and each of the others needs this much of what one of them does
CENSUS_ROUNDS = 60  # a stake counts for one to two such periods after it was heard
MAX_COUNTED = 1024
TALKING_ROUNDS = 3  # a hub leaves air only to those that it has heard so lately


class Air:
    """Who shares the channel. Call `hear` once in every wake."""

    def __init__(self, own_address: int, bandwidth_bps: float) -> None:
        self._is_hub = self.is_crowded = False
        self._refillers = 0
        self._own, self._bytes_per_s = own_address, bandwidth_bps / 8
        self._heard: set[int] = set()
        self._heard_lately: set[int] = set()
        self._talkers: dict[int, int] = {}  # the round in which each was last heard
        self._lower = self._round = 0

    def hear(self, senders: Iterable[int], is_hub: bool = False, refillers: int = 0, rounds: int = 1) -> None:
        """A hub has a backbone stake's readings to give back, whatever its address.

        `refillers`, this stake among them, are the backbone while they keep the others quiet.
        """
        self._round, self._is_hub, self._refillers = self._round + rounds, is_hub, refillers
        if self._round % CENSUS_ROUNDS < rounds:
            self._heard, self._heard_lately = self._heard_lately, set()
            self._lower = sum(sender < self._own for sender in self._heard)
        self._talkers = {each: at for each, at in self._talkers.items() if at > self._round - TALKING_ROUNDS}
        for sender in senders:
            if sender not in self._heard and len(self._heard) < MAX_COUNTED:
                self._heard.add(sender)
                self._lower += sender < self._own
            if sender in self._heard:
                self._heard_lately.add(sender)
                self._talkers[sender] = self._round

    def share_bytes_per_s(self, wanted_bytes_per_s: float, load: float = LOAD) -> float:
        """What this stake may send, when every stake would like to send this much, and all may make that `load`."""
        bytes_per_s = load * self._bytes_per_s
        backbone = min(len(self._heard) + 1, self._refillers or BACKBONE)
        listeners = len(self._heard) + 1 - backbone
        if self._is_hub and not self._refillers:
            listeners = max(len(self._talkers) + 1 - backbone, 0)
        loud = min(wanted_bytes_per_s, bytes_per_s / (backbone + LISTENER_WEIGHT * listeners))
        if self._lower < BACKBONE or self._is_hub or self._refillers:
            return loud
        return min(loud, (bytes_per_s - backbone * loud) / listeners)

    def service_bytes_per_s(self, wanted_bytes_per_s: float, load: float) -> float:
        """The same for a service's load. Only a crowd has listeners: elsewhere each stake must give its own words."""
        if self.is_crowded:
            return self.share_bytes_per_s(wanted_bytes_per_s, load)
        return min(wanted_bytes_per_s, load * self._bytes_per_s / (len(self._heard) + 1))
