"""What a district of radios that all read long, or short, may do to the places in it and beyond it.

Only some patches in such a district show its excess, so stakes pass it on to their peers. A sound stake that is reached
through the district is out of place too, so what the excess adds up to is passed on along the roads from the anchors.

A sound patch shows an excess now and then. Word that rests on that one showing is labelled with it, so its retraction
counts when any one peer passes it on. Word of several showings stands until each peer has taken its own back.
"""

import math
import struct
import zlib
from typing import NamedTuple

from icestake.stake.model import Model
from icestake.stake.radio import wire
from icestake.stake.radio.neighbours import Neighbours, Peer
from icestake.stake.radio.outbox import Outbox

STRETCHED = 0.75  # a hop is two thirds of the range, and the sum of the excesses is two deviations
DETOUR = 0.3  # of the radio's range: a peer is on the road from the anchor if the way through it is no longer than this
ASIDE = 0.8  # of what a peer beside the road has summed: links pull a stake after it, and baselines come that way too
NEWS, ROAD_STEP = 0.25, 0.1  # smaller changes are not sent: as a share, and for a road, of the radio's range
OVERLONG = 0.1  # of the radio's range: about one link in 10,000 has an NLOS path that ends this far beyond it
RETRACTIONS = 4  # a peer that misses them all keeps the old word for hours, and widens every region beyond it
SEVERAL, LABELS = 0, 0xFFFF  # the label of word that rests on more than one showing, and how many others there are
MOST_RETRACTED = 8  # labels that a stake remembers
_RECORD, _MOST_M = struct.Struct("<eefH"), 60_000.0  # the largest of half precision


class Word(NamedTuple):
    """What a stake says of the radios around it."""

    shown_m: float = 0.0  # the excess in its own patch
    summed_m: float = 0.0  # what excesses add up to, as a standard deviation, ...
    road_m: float = 0.0  # ... along this road from the nearest anchor that is believed
    label: int = SEVERAL  # of the one showing behind it. An empty word retracts that showing

    @property
    def is_empty(self) -> bool:
        return not (self.shown_m or self.summed_m)

    def differs(self, other: "Word") -> bool:
        pairs = (self.shown_m, other.shown_m), (self.summed_m, other.summed_m)
        return self[2:] != other[2:] or not all(math.isclose(*pair, rel_tol=NEWS) for pair in pairs)


class Stretch:
    def __init__(self, neighbours: Neighbours, outbox: Outbox, model: Model) -> None:
        self._neighbours, self._outbox, self._radio_m = neighbours, outbox, model.range_m
        self._heard: dict[Peer, Word] = {}
        self._said = Word()
        self._label = SEVERAL  # of its own showing, while that lasts
        self._retracted: tuple[int, ...] = ()
        self.excess_m = 0.0  # that a link here may have
        self.error_m2 = 0.0  # of this stake's place

    @property
    def share(self) -> float:
        """The standard deviation of the error in a distance around here, as its share."""
        return STRETCHED * self.excess_m / self._radio_m

    def overlong_m(self) -> float:
        """The least excess that two links show by reading further than the radio reaches; else 0.

        It stands in for the patch's own estimate where the excess is so large that no layout fits the ranges.
        """
        ranges_m = sorted(peer.flat_m for peer in self._neighbours.peers.values())
        beyond_m = ranges_m[-2] - self._radio_m if len(ranges_m) > 1 else 0.0
        return min(beyond_m, self._radio_m) if beyond_m > OVERLONG * self._radio_m else 0.0

    def hear(self, peer: Peer, body: bytes) -> None:
        if len(body) == _RECORD.size:
            word = Word._make(_RECORD.unpack(body))
            if word.is_empty or word.label in self._retracted:
                self.forget(peer)
                self._retract(word.label)
            elif 0 <= word.shown_m <= self._radio_m and 0 <= word.summed_m <= word.road_m < math.inf:
                self._heard[peer] = word

    def _retract(self, label: int) -> None:
        if label not in (SEVERAL, *self._retracted):
            self._retracted = (*self._retracted, label)[-MOST_RETRACTED:]
            self._heard = {peer: word for peer, word in self._heard.items() if word.label != label}

    def _label_showing(self, now_s: float, is_shown: bool) -> None:
        if not is_shown:
            self._retract(self._label)
            self._label = SEVERAL
        elif self._label in (SEVERAL, *self._retracted):
            self._label = 1 + zlib.crc32(struct.pack("<Qd", self._neighbours.address, now_s)) % LABELS

    def forget(self, peer: Peer) -> None:
        self._heard.pop(peer, None)

    def is_idle(self, shown_m: float) -> bool:
        return not (shown_m or self._heard or self.error_m2 or self.excess_m) and self._said.is_empty

    def update(self, now_s: float, shown_m: float, road_m: float) -> bool:
        """Takes the excess of the stake's own patch, and its road from an anchor. Returns whether there is news."""
        self._label_showing(now_s, bool(shown_m))
        heard = {peer: word for peer, word in self._heard.items() if not self._neighbours.absent(peer, now_s)}
        excess_m, self.excess_m = self.excess_m, max([abs(shown_m), *(word.shown_m for word in heard.values())])
        if abs(road_m - self._said.road_m) < ROAD_STEP * self._radio_m:  # peers must agree on who is further out
            road_m = self._said.road_m
        sums_m = [
            word.summed_m + self.share * (road_m - word.road_m)
            for peer, word in heard.items()
            if peer.flat_m and road_m - word.road_m > max(0.5 * peer.flat_m, peer.flat_m - DETOUR * self._radio_m)
        ]
        sums_m += [ASIDE * word.summed_m for peer, word in heard.items() if peer.flat_m and word.road_m < road_m]
        summed_m = max([self.share * min(road_m, 0.5 * self._radio_m), *sums_m])
        self.error_m2 = max(summed_m, self.share * road_m) ** 2
        labels = {word.label for word in heard.values() if word.shown_m or word.road_m < road_m}
        labels |= {self._label} if shown_m else set()
        if shown_m or summed_m:
            label = labels.pop() if len(labels) == 1 else SEVERAL
            word = Word(min(abs(shown_m), _MOST_M), min(summed_m, _MOST_M), road_m, label)
        else:
            word = Word(label=self._said.label if self._said.label in self._retracted else SEVERAL)
        if is_news := word.differs(self._said):
            self._said = word
            self._outbox.post(wire.STRETCH, None, _RECORD.pack(*word), RETRACTIONS if word.is_empty else 2)
        return is_news or excess_m != self.excess_m
