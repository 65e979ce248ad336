"""The radio channel between two linked stakes: faults, outages and loss. Stakes are places in `known`."""

import numpy as np

from icestake.stake.ports import RadioSheet
from icestake.world.conditions import NO_RADIO, Conditions
from icestake.world.draws import Of, derive, link_keys, uniform
from icestake.world.inbox import Signals


class Channel:
    def __init__(self, radio: RadioSheet, keys: np.ndarray, conditions: Conditions) -> None:
        self._radio, self._keys, self._conditions = radio, keys, conditions

    def open(self, a: np.ndarray, b: np.ndarray, from_s: np.ndarray, to_s: np.ndarray) -> np.ndarray:
        """Whether a signal passes from `a` to `b`, all through its time on the air."""
        conditions = self._conditions
        return ~(
            conditions.out(NO_RADIO, a, from_s, to_s)
            | conditions.out(NO_RADIO, b, from_s, to_s)
            | conditions.parted(a, b, from_s, to_s)
            | in_outage(self._radio, link_keys(self._keys[a], self._keys[b]), from_s)
            | self.one_way(a, b, from_s, to_s)
        )

    def one_way(self, a: np.ndarray, b: np.ndarray, from_s: np.ndarray, to_s: np.ndarray) -> np.ndarray:
        """Whether a signal from `a` to `b` is stopped by something that would not stop one back."""
        is_deaf = self._conditions.hit(("deaf",), b, from_s, to_s)
        return is_deaf | is_against_its_way(self._radio, self._keys[a], self._keys[b])

    def carry(
        self,
        a: np.ndarray,
        b: np.ndarray,
        start_s: np.ndarray,
        end_s: np.ndarray,
        distance_m: np.ndarray,
        payloads: np.ndarray,
        lengths: np.ndarray,
    ) -> tuple[Signals, np.ndarray]:
        """What becomes of each transmission from `a` at `b`, and whether it takes up the air there."""
        radio, keys = self._radio, derive(derive(self._keys[a], start_s), self._keys[b])
        arrival_s = end_s + radio.delay_s + radio.jitter_s * uniform(keys, Of.JITTER)
        reaches = self.open(a, b, start_s, end_s)
        read = reaches & (lengths > 0) & ~self._conditions.hit(NO_RADIO, b, end_s, arrival_s)
        read &= uniform(keys, Of.LOSS) >= self.loss(a, b, start_s, distance_m)
        echo_s = np.full(len(b), np.inf)
        if len(twice := np.flatnonzero(uniform(keys, Of.DUPLICATE) < radio.duplicate)):
            lag_s = (end_s - start_s)[twice] + radio.jitter_s * uniform(keys[twice], Of.DUPLICATE_LAG)
            echo_s[twice] = arrival_s[twice] + lag_s
        return Signals(b, start_s, end_s, np.where(read, arrival_s, np.inf), echo_s, payloads), reaches

    def loss(self, a: np.ndarray, b: np.ndarray, t_s: np.ndarray, distance_m: np.ndarray) -> np.ndarray:
        """The chance that an open link loses a frame. It never falls with distance."""
        near = self._conditions.loss(self._radio.loss, a, b, t_s)
        reach = np.minimum(np.maximum(distance_m / self._radio.range_m, 0), 1)
        return near + np.maximum(self._radio.edge_loss - near, 0) * reach * reach


def is_one_way(radio: RadioSheet, a: np.ndarray, b: np.ndarray) -> np.ndarray:
    """Takes the keys of each link's ends."""
    return is_against_its_way(radio, a, b) | is_against_its_way(radio, b, a)


def is_against_its_way(radio: RadioSheet, a: np.ndarray, b: np.ndarray) -> np.ndarray:
    """Takes the keys of a sender and a listener. Whether their link carries frames the other way only."""
    if not radio.one_way_share:
        return np.zeros(len(a), bool)
    lot = uniform(link_keys(a, b), Of.ONE_WAY)
    return (lot < radio.one_way_share) & ((lot < radio.one_way_share / 2) == (a < b))


def in_outage(radio: RadioSheet, links: np.ndarray, t_s: np.ndarray) -> np.ndarray:
    """A link's time is cut into periods of `outage_mean_s / outage_share`, with one outage somewhere in each.

    An outage takes a Beta(1, 1/share - 1) part of its period. That has exactly the stated mean, is close to
    exponential for a small share, and needs no state.
    """
    share = radio.outage_share
    if share in (0, 1):
        return np.full(len(links), bool(share))
    phase = t_s * (share / radio.outage_mean_s) + uniform(links, Of.OUTAGE_PHASE)
    period = np.floor(phase)
    keys = derive(links, period)
    length = 1 - uniform(keys, Of.OUTAGE_LENGTH) ** (share / (1 - share))
    since_start = phase - period - (1 - length) * uniform(keys, Of.OUTAGE_START)
    return (since_start >= 0) & (since_start < length)
