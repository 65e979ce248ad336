"""Which rows of a field log a host's earlier lives have made readings of. The stakes may have lost those since."""

import numpy as np

from icestake.engines.host.replication.stores import scan_record
from icestake.engines.host.share import Share

_SAME_M = 0.01  # a measured range is kept to the centimetre


def used_rows(share: Share, t_s: float) -> np.ndarray:
    """Their places in the file. Only a pair's newest row so far can be handed out, so no other is looked for."""
    if (log := share.scenario.readings) is None:
        return np.zeros(0, int)
    count = int(np.searchsorted(log.t_s, t_s, side="right"))
    ends = (share.scenario.addresses[rows[:count]].tolist() for rows in (log.a, log.b))
    newest = {frozenset(pair): place for place, pair in enumerate(zip(*ends, strict=True))}
    used = set()
    for reading in (ack.reading for acks in scan_record(share.out) for ack in acks if not ack.reading.key):
        if (place := newest.get(frozenset((reading.a, reading.b)))) is not None:
            is_as_new = reading.last_s >= log.t_s[place] - share.scenario.round_s / 2
            if is_as_new and abs(reading.range_m - log.range_m[place]) <= _SAME_M:
                used.add(place)
    return np.array(sorted(used), int)
