"""What a stake's radio can do for its ledger, and so how many readings it can promise to give back.

A refill has 50 rounds. A few go in learning of the loss, and the last links need time for many tries. In the rest, a
stake that sends nothing else must get all its readings through, on links that lose as much as the data sheet allows.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property

from icestake.stake.ledger.dedup import Twins
from icestake.stake.ledger.records import CURSOR_BYTES, HEAD_BYTES, pack_spare
from icestake.stake.ports import RadioSheet, Reading
from icestake.stake.radio import wire
from icestake.stake.radio.air import Air
from icestake.stake.radio.budget import Budget, Supply

REFILL_ROUNDS = 50
BULK_ROUNDS, LEARNING_ROUNDS = 30, 10
FIT_ROUNDS = 35  # of those, in which the last try must get through; the rest is for learning of the loss
COUNTING_ROUNDS = 12  # after a boot: a neighbour has by then sent three hellos and a heartbeat
WAKE_SLOTS, RIVAL_SIGMAS = 8, 1.3  # a stake always wakes in the same eighth of a round, and some are crowded
SLOW_TRIES = 0.75  # on a slow channel: see `limit_bytes`
FIRST_HOUR_S, FIRST_HOUR_SHARE = 3600.0, 0.8  # its later rounds have only two thirds of the usual bytes
LAST_QUARTER_S, LAST_QUARTER_SHARE = 2700.0, 0.9  # a refill that begins then has most of its rounds after it
BATCH_ROUNDS = 12  # a stake saves up for a fuller frame this long at most
LEAST_ROOM = 32  # holds any record but a submitted reading with a long key, or a copy
ALL_LOST = 1e-5  # the accepted chance that every try is lost
MOST_TRIES = 20
WORST_LOSS = 0.75  # one link's log is sized for it, whatever the data sheet says, since a link can get worse
SCARCE_ROUNDS = 10  # a radio is scarce if paying for them takes longer
COLLIDING_S = 0.4  # where frames collide, longer ones rarely get through a crowd ...
UNCOLLIDED = 0.34  # ... and of these, this share does
SLOW_SHARE = 1 / 40  # of a round: stakes that wake at about the same time collide often if a short frame takes longer
BRISK_SHARE = 1 / 200  # the default radio is within this


@dataclass(frozen=True)
class Means:
    """Rooms are for the ledger's section. The defaults are near those of the default radio."""

    max_room: int = 200  # in one message, which limits keys
    trip_s: float = 3.2  # a frame's longest delay
    supply: Supply = Supply.AMPLE
    batch_room: int = 200  # in the frame that gives readings back most cheaply
    frame_bytes: int = 29  # what a frame costs beyond the section
    round_bytes: float = 140.0
    loss: float = 0.3  # on the worst link
    shared_bps: float = 0.0  # the channel's bandwidth, if frames collide on it
    is_slow: bool = False  # ... and so slowly that two stakes which spoke in every round could jam each other for good
    twins: Twins | None = None  # if ranges come from a field log
    is_brisk: bool = True  # its frames are so short that a last repair gets through a crowd that talks

    @cached_property
    def tries(self) -> int:
        """Enough sendings for one to arrive."""
        return min(math.ceil(math.log(ALL_LOST) / math.log(min(max(self.loss, 0.1), 0.9))), MOST_TRIES)

    @cached_property
    def last_tries_rounds(self) -> float:
        """To pay for all the tries of one short record."""
        return self.tries * (self.frame_bytes + CURSOR_BYTES) / self.round_bytes

    @property
    def is_cramped(self) -> bool:
        """Whether frames collide, and are so long that each leg of an exchange takes several rounds."""
        return self.shared_bps > 0 and not self.is_brisk

    @property
    def is_scarce(self) -> bool:
        return self.last_tries_rounds > SCARCE_ROUNDS

    @cached_property
    def bulk_rounds(self) -> float:
        """What is left for the histories. The unluckiest link has had half of its tries in them."""
        return min(max(REFILL_ROUNDS - LEARNING_ROUNDS - self.last_tries_rounds / 2, 0.0), BULK_ROUNDS)

    @cached_property
    def delivered_bytes(self) -> float:
        """Of histories, in a round in which the stake sends nothing else."""
        return self.round_bytes * (1.0 - self.loss) * self.batch_room / (self.batch_room + self.frame_bytes)

    def carries(self, reading: Reading) -> bool:
        """Whether a message holds the reading in its longest form, as a copy that names both ends."""
        return not reading.key or pack_spare(0, [reading], self.max_room - HEAD_BYTES - 1)[1] > 0

    def gets_through(self, census: int, round_s: float) -> bool:
        """Whether a short frame surely arrives within `FIT_ROUNDS`, while all the stakes in earshot are trying too.

        Its rivals are those that wake in its slot, a Poisson number. In pure ALOHA, senders that speak in a share `s`
        of the rounds are each heard in `s * exp(-2 * load * s)` of them, which is greatest at `s = 1 / (2 * load)`.
        A crowd on a brisk channel leaves the air to its backbone instead.
        """
        if not self.is_cramped:
            return True
        rivals = census / WAKE_SLOTS + RIVAL_SIGMAS * math.sqrt(census / WAKE_SLOTS)
        load = rivals * 8 * (self.frame_bytes + LEAST_ROOM) / self.shared_bps / (round_s / WAKE_SLOTS)
        speaks = 1.0 / max(2 * load, 1.0)
        arrives = min((1.0 - self.loss) / UNCOLLIDED, 1.0) * speaks * math.exp(-2 * load * speaks)
        return (1.0 - arrives) ** FIT_ROUNDS <= ALL_LOST

    def limit_bytes(self, address: int, senders: Iterable[int], round_s: float) -> float:
        """The histories that a stake among these can give back in time, even if all of them need theirs at once."""
        allowed, rounds = 1.0, self.bulk_rounds
        if self.shared_bps:
            air, wanted = Air(address, self.shared_bps), self.round_bytes / round_s
            air.hear(senders)
            allowed = air.share_bytes_per_s(wanted) / wanted
        if self.is_slow:  # its share pays for so few frames that the unluckiest link needs most of its tries on top
            left = FIT_ROUNDS - SLOW_TRIES * self.last_tries_rounds / allowed
            rounds = min(rounds, max(left, 0.0))
        return rounds * allowed * self.delivered_bytes


def means_of(
    radio: RadioSheet, budget: Budget, framer: wire.Framer, round_s: float, trip_s: float, replayed: bool = False
) -> Means:
    frame_bytes = framer.cost(wire.SECTION_BYTES)
    max_room = max(framer.room(int(budget.depth)) - wire.SECTION_BYTES, LEAST_ROOM)
    round_bytes = max(min(budget.bytes_per_s, radio.bandwidth_bps / 8) * round_s, 0.01)
    whole = min(radio.max_frame_bytes, BATCH_ROUNDS * round_bytes)  # a message in fragments is lost with any of them
    passes = max(1.0 - max(radio.loss, radio.edge_loss), 0.01)
    if radio.collisions:
        whole, passes = min(whole, COLLIDING_S * radio.bandwidth_bps / 8), passes * UNCOLLIDED
    batch_room = min(max(int(whole) - frame_bytes, LEAST_ROOM), max_room)
    short_share = 8 * (frame_bytes + LEAST_ROOM) / radio.bandwidth_bps / round_s
    return Means(
        max_room,
        trip_s,
        budget.supply,
        batch_room,
        frame_bytes,
        round_bytes,
        1.0 - passes,
        radio.bandwidth_bps * radio.collisions,
        radio.collisions and short_share > SLOW_SHARE,
        Twins(radio) if replayed else None,
        short_share < BRISK_SHARE,
    )
