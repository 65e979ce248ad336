"""All that a host's transport takes from its machine: clocks, names and a socket. A simulation gives its own."""

import socket
import time
from collections.abc import Callable
from typing import NamedTuple

from icestake.engines.host.addresses import Address
from icestake.errors import UserError

_BUFFER_BYTES = 4 << 20


def ips_of(name: str) -> tuple[str, ...]:
    try:
        return tuple(socket.gethostbyname_ex(name)[2])
    except OSError:
        return ()


def listening_ip(address: Address) -> str:
    """The listed address, which is then also the source of our packets, or else all of them."""
    if not (ips := ips_of(address.name)):
        raise UserError(f"this host's name, {address.name}, is unknown here")
    # Debian gives a machine's own name a loopback address, which other machines cannot reach.
    is_alias = ips[0].startswith("127.") and address.name not in (ips[0], "localhost")
    return "0.0.0.0" if is_alias else ips[0]


def listen(address: Address) -> socket.socket:
    ip = listening_ip(address)
    end = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    end.setblocking(False)
    for option in (socket.SO_RCVBUF, socket.SO_SNDBUF):
        end.setsockopt(socket.SOL_SOCKET, option, _BUFFER_BYTES)
    try:
        end.bind((ip, address.port))
    except OSError as error:
        end.close()
        raise UserError(
            f"cannot listen on {address}: {error.strerror}; is --index right, and is the port free?"
        ) from error
    return end


def since_boot_s() -> float:
    """Unlike `time.monotonic`, it goes on while the machine is suspended, so no lease outlives a suspend."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class Platform(NamedTuple):
    clock: Callable[[], float] = since_boot_s
    time_ns: Callable[[], int] = time.time_ns
    ips_of: Callable[[str], tuple[str, ...]] = ips_of
    listen: Callable[[Address], socket.socket] = listen


THIS_MACHINE = Platform()
