"""Which hosts keep the copies of a log, so that it outlives any one rack and any two machines.

Lines that are close in the hosts file often share a rack, whether or not it says so. So the first candidates are a
third of the file away on either side, and the rest are scattered over it. Every host takes the same steps from its own
line, which spreads the copies evenly.
"""

import math
from collections.abc import Callable, Container, Sequence
from functools import cache

from icestake.engines.host.addresses import Address

_LIKELY = 8  # candidates that stand in before all the rest
_GOLDEN = (math.sqrt(5) - 1) / 2  # its multiples, modulo 1, are evenly spread however many are taken


def far_first(count: int, index: int) -> list[int]:
    """All lines but this one. Those within a quarter of the file come last."""
    return [(index + step) % count for step in _steps(count)]


@cache
def _steps(count: int) -> list[int]:
    thirds = round(count / 3), round(2 * count / 3)

    def rank(step: int) -> tuple[bool, bool, float]:
        return step not in thirds, 4 * min(step, count - step) < count, step * _GOLDEN % 1

    return sorted(range(1, count), key=rank)


class Keepers:
    """As one holder of an owner's logs chooses them. All holders have one order, so the logs spread to few machines."""

    def __init__(self, hosts: Sequence[Address], owner: int, holder: int, retired: Container[int] = ()) -> None:
        others = [host for host in far_first(len(hosts), owner) if host != holder and host not in retired]
        self.candidates = [host for host in others if hosts[host].name != hosts[holder].name] or others
        self._in_other_racks = [host for host in self.candidates if hosts[host].rack != hosts[holder].rack]
        self.hosts, self._holder = hosts, holder
        self._has_choice = len({hosts[host].name for host in self.candidates}) > 1
        self.usual = self.among(lambda _: True)
        self.likely = {*self.usual, *self.candidates[:_LIKELY]}

    def among(self, is_fit: Callable[[int], bool]) -> list[int]:
        """One in another rack, and one on a third machine, or else the nearest to that which the fit hosts allow."""
        first = next(filter(is_fit, self._in_other_racks), None)
        first = next(filter(is_fit, self.candidates), None) if first is None else first
        if first is None:
            return []
        beside_it = []
        for host in (host for host in filter(is_fit, self.candidates) if host != first):
            if not self._has_choice or self.hosts[host].name != self.hosts[first].name:
                return [first, host]
            beside_it.append(host)
        return [first, *beside_it[:1]]

    def are_best(self, chosen: Sequence[int]) -> bool:
        """Whether no other choice would outlive more."""
        return self._spread(chosen) == self._spread(self.usual)

    def are_enough(self, chosen: list[int], may_answer: Callable[[int], bool]) -> bool:
        """Whether they are in another rack, if there is one, and no host that may yet answer would add to them."""
        _, machines, is_apart = self._spread(chosen)
        if not chosen or (self._in_other_racks and not is_apart):
            return False
        return self.are_best(chosen) or self._spread(self.among(may_answer))[1] <= machines

    def better_of(self, present: list[int], other: list[int]) -> list[int]:
        """The present choice, unless the other would outlive more."""
        return max(present, other, key=self._spread)

    def _spread(self, chosen: Sequence[int]) -> tuple[int, int, bool]:
        addresses, own = [self.hosts[host] for host in chosen], self.hosts[self._holder]
        return len(chosen), len({each.name for each in addresses}), any(each.rack != own.rack for each in addresses)
