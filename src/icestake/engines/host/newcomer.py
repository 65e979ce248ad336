"""How a host with an empty folder learns which of several keys a run in progress signs with.

Running hosts keep sending to one that is down, so it need only listen. Meanwhile it tells all others that it has
nothing. The run is taken for a new one once all have said the same, or, soon after its start, once most have and no
running host is heard. Later they are more likely to be replacements.
"""

import logging
import select
import time
from collections.abc import Sequence
from contextlib import suppress

from icestake.engines.host import packets
from icestake.engines.host.addresses import Address
from icestake.engines.host.network import ips_of, listen
from icestake.engines.host.packets import Kind, Packet
from icestake.errors import UserError

log = logging.getLogger(__name__)

_EVERY_S = 0.5
_YOUNG_S = 900.0  # from a run's start, for a launch that is merely late
_PATIENCE_S = 10.0  # for other hosts that are starting at the same time


def overheard_key(hosts: Sequence[Address], index: int, keys: Sequence[bytes], start_at: float, end_at: float) -> bytes:
    """The first of the keys is a new run's. The run lasts between the two Unix times."""
    unheard, ips = set(range(len(hosts))) - {index}, dict[int, tuple[str, ...]]()
    due_s, warn_s = 0.0, time.monotonic() + _PATIENCE_S
    has_warned, is_young = False, time.time() < start_at + _YOUNG_S
    with listen(hosts[index]) as end:
        while True:
            if (now_s := time.monotonic()) >= due_s or not unheard:
                due_s = now_s + _EVERY_S
                for host in set(range(len(hosts))) - {index}:
                    ips[host] = ips.get(host) or ips_of(hosts[host].name)
                    greeting = packets.seal(keys[0], host, Packet(Kind.BEAT, index, 0, 0, b""))
                    with suppress(OSError, IndexError):
                        end.sendto(packets.NEWCOMER + greeting, (ips[host][0], hosts[host].port))
            if not unheard or (is_young and now_s > warn_s and 2 * len(unheard) < len(hosts)):
                return keys[0]
            if now_s > warn_s:
                silent = f"host {min(unheard)} ({hosts[min(unheard)]})"
                if time.time() > end_at:
                    raise UserError(f"the run is over, and {silent} does not say which map scale it had")
                if not has_warned:
                    has_warned = True
                    advice = "for a new run, choose a later --start-at"
                    log.warning("waiting for a running host, such as %s, to say the map's scale; %s", silent, advice)
            if select.select([end], [], [], _EVERY_S)[0]:
                datagram = end.recv(packets.PACKET_BYTES + 1)
                if key := next((key for key in keys if packets.unseal(key, index, datagram)), None):
                    return key
                if packet := packets.unseal(keys[0], index, datagram.removeprefix(packets.NEWCOMER)):
                    unheard.discard(packet.sender)
