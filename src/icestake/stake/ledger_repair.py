"""Making sure that a peer which has restarted still holds the link's acknowledged readings.

Repair only pushes. If both ends restarted, each pushes what it has, and both end with the union.
"""

from collections.abc import Sequence

from icestake.stake import ledger_wire as wire
from icestake.stake.ledger_book import UNASKED_BYTES
from icestake.stake.ledger_outbox import Errand
from icestake.stake.ledger_wire import Kind, Record
from icestake.stake.ports import Reading

SEND_UNSPLIT = 48  # below this, finding the difference costs more than sending the lot
SPLIT_WAYS = 4


def begin(peer: int, readings: Sequence[Reading]) -> list[Errand]:
    """The errands for a peer that may have lost any of these readings."""
    return send(peer, readings) if sum(map(wire.size_of, readings)) <= UNASKED_BYTES else [_check(peer, readings)]


def follow_up(peer: int, readings: Sequence[Reading], answer: Record) -> list[Errand]:
    """The errands for a peer that gave this answer to a check of these readings."""
    codes = wire.check_codes(readings)
    if answer.instead in codes:  # a disk that was rolled back holds the start of the history
        return send(peer, readings[codes.index(answer.instead) :])
    cost = sum(1 + len(reading.key) for reading in readings)
    seconds = sorted({reading.t_s for reading in readings})
    if answer.kind is Kind.ABSENT or cost <= SEND_UNSPLIT or len(seconds) < SPLIT_WAYS:
        return send(peer, readings)
    part_of = {t_s: place * SPLIT_WAYS // len(seconds) for place, t_s in enumerate(seconds)}
    parts = [[reading for reading in readings if part_of[reading.t_s] == part] for part in range(SPLIT_WAYS)]
    return [errand for part in parts for errand in begin(peer, part)]


def send(peer: int, readings: Sequence[Reading]) -> list[Errand]:
    errands = [Errand(Kind.SUBMITTED, peer, wire.code([each]), each, is_repair=True) for each in readings if each.key]
    if count := len(readings) - len(errands):
        errands.append(Errand(Kind.HISTORY, peer, b"", span_s=_span_s(readings), is_repair=True, count=count))
    return errands


def _check(peer: int, readings: Sequence[Reading]) -> Errand:
    return Errand(Kind.CHECK, peer, wire.check_codes(readings)[-1], span_s=_span_s(readings), is_repair=True)


def _span_s(readings: Sequence[Reading]) -> tuple[int, int]:
    return int(readings[0].t_s), int(readings[-1].t_s)
