"""Which hosts vote on a key.

The key's hash picks a *copyset*: five machines, evenly spaced round the hosts file (Cidon and others, "Copysets",
2013). A machine is in five of them, with eight partners in all, so a host that starts needs few others' keys however
many there are. The spacing shares no factor with the number of machines, so racks that take turns in the file get a
home each.
"""

import math
from collections.abc import Callable, Container, Sequence
from functools import cache

_MOST_HOMES, _FEW_HOMES = 5, 3

Machines = Sequence[Sequence[int]]  # the hosts of each


def homes(machines: Machines, key: bytes) -> list[int]:
    """One host on each of five machines, or of three, or of all if there are fewer. A host's place here is its seat."""
    turn, first = divmod(int.from_bytes(key), len(machines))
    return [hosts[turn % len(hosts)] for hosts in _copyset(machines, first)]


def home_tests(machines: Machines) -> Callable[[int], Callable[[bytes], bool]]:
    """For any host, a quick test of whether it is among a key's `homes`. Few keys have a copyset with its machine."""
    count, places = len(machines), {host: place for place, hosts in enumerate(machines) for host in hosts}

    def test_of(host: int) -> Callable[[bytes], bool]:
        firsts = {(places[host] - step) % count for step in _steps(count) if host in places}
        return lambda key: int.from_bytes(key) % count in firsts and host in homes(machines, key)

    return test_of


def copysets_of(machines: Machines, host: int) -> list[Machines]:
    """Those that this host's machine is in, by its seat."""
    own = next((place for place, hosts in enumerate(machines) if host in hosts), None)
    return [] if own is None else [_copyset(machines, own - step) for step in _steps(len(machines))]


def lacks_most_homes(machines: Machines, gone: Container[int]) -> bool:
    """Whether these hosts may be most of the homes of some key."""
    is_gone, steps = [any(host in gone for host in hosts) for hosts in machines], _steps(len(machines))
    counts = (sum(is_gone[(first + step) % len(machines)] for step in steps) for first in range(len(machines)))
    return 2 * max(counts) > len(steps)


def _copyset(machines: Machines, first: int) -> Machines:
    return [machines[(first + step) % len(machines)] for step in _steps(len(machines))]


@cache
def _steps(count: int) -> range:
    seats = _MOST_HOMES if count >= _MOST_HOMES else min(count, _FEW_HOMES)
    strides = (stride for stride in range(1, count + 1) if math.gcd(stride, count) == 1)
    stride = min(strides, key=lambda stride: abs(stride - count / seats))
    return range(0, seats * stride, stride)
