"""How much worse than its data sheet each link delivers, from the gaps in its peer's serial numbers.

The data sheet stands until a link's messages refute it. A link is taken to lose as much each way, and each end keeps
its own limit, so the worse direction counts. An outage is one gap, however long, and its rounds are not connected ones.
"""

import math
import struct
from dataclasses import dataclass

from icestake.stake.radio.wire import SERIALS

SLOT = "delivery"
WINDOW, RECENT = 256, 32  # messages: all that count, and the newest, which replace them if the two disagree
REVIEW_MESSAGES = 4  # heard from a peer between two looks at its window
LONGEST_GAP = 12  # messages; a longer one counts as so many
REFUTING_SIGMAS, CHANGE_SIGMAS = 3.0, 4.0
TOLERATED = 0.9  # of the stated delivery: a full log's refill has the margin for it
POWER = 3.0  # rarer frames also arrive less evenly, so a limit goes with this power of delivery
# The share of a limit that holds the first readings of a dozen links. See journal/readings/measured-delivery.md.
LEAST_SHARE = 0.15
_SAVED = struct.Struct(f"<QH{WINDOW // 8}s")  # a peer, and its window's length and bits


@dataclass(slots=True)
class _Window:
    heard: int = 0  # a bit for each message, the newest lowest
    length: int = 0
    boot: int = -1
    serial: int = 0
    unreviewed: int = 0
    counts: tuple[int, int] = (0, 0)  # heard and sent, as of the last review, without the longest gap

    def keep(self, length: int) -> None:
        self.length = min(self.length, length)
        self.heard &= (1 << self.length) - 1

    def review(self) -> None:
        recent = (self.heard & (1 << RECENT) - 1).bit_count()
        if self.length > 2 * RECENT and _sigmas(recent, RECENT, self.heard.bit_count() / self.length) > CHANGE_SIGMAS:
            self.keep(RECENT)
        missed, longest = ~self.heard & (1 << self.length) - 1, 0
        while missed:  # each pass shortens every gap by one
            missed, longest = missed & missed << 1, longest + 1
        self.counts, self.unreviewed = (self.heard.bit_count(), self.length - longest), 0


class Delivery:
    """A *share* is the part of the data sheet's limit that a link can refill in time."""

    def __init__(self, stated_loss: float) -> None:
        self.common_share = 1.0  # by all windows together; it also stands for the links that have none
        self.shares: dict[int, float] = {}  # of the links whose own windows refute the data sheet
        self._stated = 1.0 - stated_loss
        self._windows: dict[int, _Window] = {}

    def hear(self, peer: int, boot: int, serial: int) -> None:
        """Takes every message of the peer that arrives, or none."""
        window = self._windows.get(peer) or self._windows.setdefault(peer, _Window())
        step = (serial - window.serial) % SERIALS if boot == window.boot else 1
        if (behind := -step % SERIALS) < LONGEST_GAP:  # overtaken on its way
            window.heard |= (behind < window.length) << behind
            return
        step = min(step, LONGEST_GAP)
        window.boot, window.serial = boot, serial
        window.heard, window.length = window.heard << step | 1, window.length + step
        window.unreviewed += 1
        if window.unreviewed >= REVIEW_MESSAGES:
            self._review(peer, window)

    def forget(self, peer: int) -> None:
        self._windows.pop(peer, None)
        self.shares.pop(peer, None)

    def share_of(self, peer: int) -> float:
        return min(self.shares.get(peer, 1.0), self.common_share)

    @property
    def is_poor(self) -> bool:
        return bool(self.shares) or self.common_share < 1.0

    def state(self) -> bytes:
        """For the disk, or each restart would let a log grow again. Empty while the data sheet stands."""
        state = b""
        for peer, window in self._windows.items() if self.is_poor else ():
            window.keep(WINDOW)
            state += _SAVED.pack(peer, window.length, window.heard.to_bytes(WINDOW // 8))
        return state

    def resume(self, state: bytes) -> None:
        for peer, length, heard in _SAVED.iter_unpack(state):
            self._review(peer, self._windows.setdefault(peer, _Window(int.from_bytes(heard), length)))

    def _review(self, peer: int, window: _Window) -> None:
        window.keep(WINDOW)
        window.review()
        self.shares.pop(peer, None)
        if (share := self._share(*window.counts)) < 1.0:
            self.shares[peer] = share
        if share < 1.0 or self.is_poor or window.counts[0] < TOLERATED * self._stated * window.counts[1]:
            self.common_share = self._share(*map(sum, zip(*(w.counts for w in self._windows.values()), strict=True)))

    def _share(self, heard: int, sent: int) -> float:
        if _sigmas(heard, sent, self._stated) > -REFUTING_SIGMAS:
            return 1.0
        return min(max((heard / sent / (TOLERATED * self._stated)) ** POWER, LEAST_SHARE), 1.0)


def _sigmas(heard: int, sent: int, chance: float) -> float:
    """How far a binomial count is above its mean."""
    return (heard - sent * chance) / math.sqrt(max(sent * chance * (1.0 - chance), 1.0))
