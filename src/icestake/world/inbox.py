"""Signals on their way to radios, held until their stakes wake."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from icestake.world.transmissions import objects

_TICKS_PER_S = 1e6
_TAKEN = -1  # in place of a listener

Listens = Callable[[np.ndarray, np.ndarray, np.ndarray], np.ndarray]  # whether radios are on from one time to another


class Signals(NamedTuple):
    """One entry for each transmission at each listener."""

    listener: np.ndarray
    start_s: np.ndarray
    end_s: np.ndarray
    arrival_s: np.ndarray  # infinite if it only takes up the air
    echo_s: np.ndarray  # when its duplicate arrives; infinite if it has none. NaN marks the listener's own exchange
    payload: np.ndarray

    def take(self, which: np.ndarray | slice) -> "Signals":
        return tuple.__new__(Signals, [column[which] for column in self])


def _join(parts: list[Signals]) -> Signals:
    return Signals(*map(np.concatenate, zip(*parts, strict=True)))


class Inbox:
    """The signals lie in columns with room to grow, so a step costs little more than its own wakes' share of them."""

    def __init__(self, listeners: int, collisions: bool) -> None:
        self.listens: Listens | None = None  # None: always
        self._collisions, times = collisions, np.empty(0)
        self._held = Signals(np.empty(0, np.int64), times, times, times, times, objects([]))
        self._is_new = np.empty(0, bool)  # `calls` has yet to look at it
        self._count = self._taken = 0
        self._places = np.full(listeners + 1, -1)  # for `_of`. The last is that of `_TAKEN`

    def add(self, signals: Signals) -> None:
        if not len(signals.listener):
            return
        if self._count + len(signals.listener) > len(self._is_new) or 2 * self._taken > self._count:
            kept = np.flatnonzero(self._held.listener[: self._count] != _TAKEN)
            room = len(kept) + 2 * len(signals.listener)
            columns = (np.append(each[kept], np.empty(room, each.dtype)) for each in (self._is_new, *self._held))
            self._is_new, self._held = next(columns), Signals(*columns)
            self._count, self._taken = len(kept), 0
        new = slice(self._count, self._count + len(signals.listener))
        for column, values in zip(self._held, signals, strict=True):
            column[new] = values
        self._is_new[new], self._count = True, new.stop

    def calls(self, known_s: float, heeds: np.ndarray, fit: Callable[[np.ndarray, np.ndarray], np.ndarray]) -> Signals:
        """The frames that have reached radios since the last call, and `fit`. `heeds` says which radios care."""
        held = self._held.take(slice(self._count))
        fresh = np.flatnonzero(self._is_new[: self._count] & (held.arrival_s <= known_s))
        self._is_new[fresh] = False
        if len(fresh := fresh[heeds[held.listener[fresh]]]):
            fresh = fresh[fit(held.listener[fresh], held.payload[fresh])]
        if len(fresh):
            fresh = fresh[self._are_heard(held.take(fresh)) & (held.end_s[fresh] > held.start_s[fresh])]
        if len(fresh) and self._collisions:
            which, signals = self._of(np.unique(held.listener[fresh]))
            fresh = np.setdiff1d(fresh, which[_overlapping(signals)], assume_unique=True)
        return held.take(fresh)

    def collect(
        self, known_s: float, listeners: np.ndarray, wakes_s: np.ndarray, deaf: np.ndarray
    ) -> tuple[Signals, Signals]:
        """Returns the frames that each listener reads at its wake, in order, and all signals that have passed.

        Both name listeners by their places in `listeners`. Every transmission that starts before `known_s` must have
        been added. A deaf listener's frames are dropped, and their duplicates too, so that those never bring news.
        """
        which, signals = self._of(listeners)
        self._held.listener[which], self._is_new[which] = _TAKEN, False
        self._taken += len(which)
        wake_s = wakes_s[signals.listener]
        settled = np.ones(len(wake_s), bool)
        if self._collisions:
            signals.arrival_s[_overlapping(signals)] = np.inf
            settled = signals.end_s <= known_s  # until then, something may yet overlap it
        due = settled & (signals.arrival_s <= wake_s)
        passed = due | (settled & np.isinf(signals.arrival_s))
        heard = self._are_heard(signals._replace(listener=listeners[signals.listener]))
        frames = signals.take(np.flatnonzero(due & heard & ~deaf[signals.listener]))
        later = [signals.take(waiting)] if len(waiting := np.flatnonzero(~passed)) else []
        if len(twice := np.flatnonzero(np.isfinite(frames.echo_s))):
            listener, _, end_s, _, echo_s, payload = frames.take(twice)
            echoes = Signals(listener, end_s, end_s, echo_s, np.full(len(twice), np.inf), payload)
            early = echo_s <= wakes_s[listener]
            frames, later = _join([frames, echoes.take(early)]), [*later, echoes.take(~early)]
        for each in later:
            self.add(each._replace(listener=listeners[each.listener]))
        order = np.lexsort([frames.arrival_s, frames.listener])
        return frames.take(order), signals.take(passed if self._collisions else slice(0))

    def _of(self, listeners: np.ndarray) -> tuple[np.ndarray, Signals]:
        """Where these listeners' signals lie, and a copy of them that names each by its place in `listeners`."""
        self._places[listeners] = np.arange(len(listeners))
        places = self._places[self._held.listener[: self._count]]
        self._places[listeners] = -1
        which = np.flatnonzero(places >= 0)
        return which, Signals(places[which], *(column[which] for column in self._held[1:]))

    def _are_heard(self, signals: Signals) -> np.ndarray:
        """Unless they are lost. A duplicate takes no air, and exists only if its frame was heard."""
        heard = ~np.isnan(signals.echo_s)
        if self.listens:
            heard &= self.listens(signals.listener, signals.start_s, signals.end_s) | (signals.end_s == signals.start_s)
        return heard


def _overlapping(signals: Signals) -> np.ndarray:
    """The places of signals that share the air with another at the same listener. Duplicates take no air."""
    on_air = np.flatnonzero(signals.end_s > signals.start_s)
    if not len(on_air):
        return on_air
    # Whole ticks, with each listener's moved clear of the others', let one sweep serve all listeners.
    start, end = (np.rint(t_s[on_air] * _TICKS_PER_S).astype(np.int64) for t_s in (signals.start_s, signals.end_s))
    shift = signals.listener[on_air] * (end.max() - start.min() + 1)
    order = np.lexsort([end, start + shift])
    start, end = (start + shift)[order], (end + shift)[order]
    clash = np.zeros(len(order), bool)
    clash[1:] = start[1:] < np.maximum.accumulate(end)[:-1]
    clash[:-1] |= end[:-1] > start[1:]
    return on_air[order[clash]]
