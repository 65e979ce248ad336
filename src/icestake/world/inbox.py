"""Signals on their way to the stakes of one slot, held until those stakes wake."""

from typing import NamedTuple

import numpy as np

from icestake.world.transmissions import objects

_TICKS_PER_S = 1e6


class Signals(NamedTuple):
    """One entry for each transmission at each listener."""

    listener: np.ndarray  # its place among the stakes of its slot
    start_s: np.ndarray
    end_s: np.ndarray
    arrival_s: np.ndarray  # infinite if it only takes up the air
    echo_s: np.ndarray  # when its duplicate arrives; infinite if it has none
    payload: np.ndarray

    def take(self, which: np.ndarray | slice) -> "Signals":
        return Signals(*(column[which] for column in self))


def _join(parts: list[Signals]) -> Signals:
    return Signals(*map(np.concatenate, zip(*parts, strict=True)))


class Inbox:
    def __init__(self, collisions: bool) -> None:
        self._collisions = collisions
        times = np.empty(0)
        self._parts = [Signals(np.empty(0, np.int64), times, times, times, times, objects([]))]

    def add(self, signals: Signals) -> None:
        self._parts.append(signals)

    def collect(self, known_s: float, wakes_s: np.ndarray, deaf: np.ndarray) -> tuple[Signals, Signals]:
        """Returns the frames that each listener reads at its wake, in order, and all signals that have passed.

        Every transmission that starts before `known_s` must have been added. A deaf listener's frames are dropped,
        and their duplicates with them, so that a duplicate never brings news.
        """
        signals = _join(self._parts)
        wake_s = wakes_s[signals.listener]
        settled = np.ones(len(wake_s), bool)
        if self._collisions:
            signals.arrival_s[_overlapping(signals)] = np.inf
            settled = signals.end_s <= known_s  # until then, something may yet overlap it
        due = settled & (signals.arrival_s <= wake_s)
        passed = due | (settled & np.isinf(signals.arrival_s))
        frames = signals.take(np.flatnonzero(due & ~deaf[signals.listener]))
        echoes = frames.take(np.flatnonzero(np.isfinite(frames.echo_s)))
        echoes = echoes._replace(
            start_s=echoes.end_s, arrival_s=echoes.echo_s, echo_s=np.full(len(echoes.echo_s), np.inf)
        )
        early = echoes.arrival_s <= wakes_s[echoes.listener]
        self._parts = [signals.take(np.flatnonzero(~passed)), echoes.take(~early)]
        frames = _join([frames, echoes.take(early)])
        order = np.lexsort([frames.arrival_s, frames.listener])
        return frames.take(order), signals.take(passed if self._collisions else slice(0))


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
