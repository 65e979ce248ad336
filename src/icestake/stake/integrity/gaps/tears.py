"""Finds a gap that opened at once, in the steps of one stake's links. A wide one needs no places, which it upsets.

The links across a gap grow together, while those on the stake's own side hold. If a neighbour alone was moved, one link
changes. If the stake itself was, as many shrink as grow, and a faulty radio leaves none as it was.
"""

import cmath
import math
from collections.abc import Collection, Mapping
from functools import partial
from typing import NamedTuple

import numpy as np

from icestake.stake.integrity.gaps.history import History, Step
from icestake.stake.model import Model
from icestake.stake.radio.link import noise_m
from icestake.stake.radio.neighbours import CHECKED, Neighbours

FEWEST_TORN = FEWEST_HELD = FEWEST_SNAPPED = 2
VOTE_ROUNDS = 12  # for the other links to be ranged, or their far ends heard
HEARD_SHARE = 2 / 3  # of the links whose far end is heard: so many must have been ranged, however long it takes
SHRUNK_SHARE = 1 / 3  # of the growth
LARGE_SIGMAS = 15.0
TORN_SIGMAS = 6.0  # of all the growth. A reading is stored when it strays, so noise alone makes smaller steps
HELD_SHARE = 0.4  # of the links: a straight gap leaves about half or more
CARRIED_SHARE, WIDEST_ANGLE = 2 / 3, 0.9 * math.pi  # of the links that a move changes; between two of them
DUE_SHARE = 0.75  # of the mean change: a link that should have changed by so much would have shown it
PARALLEL = 0.2  # links within about twice this angle, in radians, say nothing of a move across them


class _Poll(NamedTuple):
    """What a stake's links did while one of them stepped."""

    changes_m: dict[int, float]  # of all that have a say, and 0 if one held
    grown: dict[int, Step]
    snapped: int  # that it may have put out of range
    awaited: int
    forgotten: int  # whose readings of that time went with the disks of both ends
    was_off: bool  # the stake restarted meanwhile, perhaps in a new hole


def torn(
    histories: Mapping[int, History], offsets: Mapping[int, complex], neighbours: Neighbours, model: Model, now_s: float
) -> tuple[dict[int, list[Step]], dict[int, list[Step]]]:
    """The links that have ever torn, and those that grew as the stake was carried off, each with its steps.

    `offsets` lead to such far ends as have a place.
    """
    gaps: dict[int, list[Step]] = {}
    moves: dict[int, list[Step]] = {}
    for history in histories.values():
        for step in filter(partial(_is_growth, history=history), history.steps):
            poll = _poll(step, histories, neighbours, model, now_s)
            voters, is_late = len(poll.changes_m), now_s >= step.by_s + VOTE_ROUNDS * model.round_s
            if (is_late or voters == len(histories)) and voters >= HEARD_SHARE * (voters + poll.awaited):
                may_be_wild = len(poll.grown) < FEWEST_TORN and step.after_s <= history.first_s  # its first result
                is_gap = not may_be_wild and _is_gap(step, poll, offsets, model)
                # A link that was first read meanwhile may have been read only afterwards.
                seen_m = {at: m for at, m in poll.changes_m.items() if m or histories[at].first_s <= step.after_s}
                if is_gap or _was_carried(seen_m, offsets):
                    for address, each in poll.grown.items():
                        (gaps if is_gap else moves).setdefault(address, []).append(each)
    return gaps, moves


def _is_growth(step: Step, history: History) -> bool:
    """One that only takes back an earlier fall is the end of a radio's fault."""
    return 0 < step.size_m / 2 < sum(each.size_m for each in history.steps if each.by_s <= step.by_s)


def _during(history: History, after_s: float, by_s: float) -> list[Step]:
    return [each for each in history.steps if each.after_s <= by_s and after_s <= each.by_s]


def _poll(step: Step, histories: Mapping[int, History], neighbours: Neighbours, model: Model, now_s: float) -> _Poll:
    changes_m: dict[int, float] = {}
    grown: dict[int, Step] = {}
    snapped = awaited = forgotten = 0
    born_s = now_s - (neighbours.round + 1) * model.round_s
    # A link that was not read for long spans steps that do not overlap each other, and may be of one event with either.
    along = [each for history in histories.values() for each in _during(history, step.after_s, step.by_s)]
    span_s = min(each.after_s for each in along), max(each.by_s for each in along)
    for address, history in histories.items():
        if history.first_s > step.by_s:
            forgotten += step.by_s < born_s <= history.first_s
            continue
        peer = neighbours.peers.get(address)
        checked_s = max(history.newest_s, neighbours.table[peer.slot, CHECKED] if peer else -math.inf)
        if its := _during(history, step.after_s, step.by_s) or _during(history, *span_s):
            largest = max(its, key=lambda each: abs(each.size_m))
            changes_m[address] = largest.size_m
            if _is_growth(largest, history):
                grown[address] = largest
        elif checked_s >= step.by_s and not history.link.disputed:
            changes_m[address] = 0.0
        elif peer and peer.heard_s >= step.by_s:
            awaited += 1
        elif peer or not neighbours.crowded:  # in a crowd, one that has lost its place as a peer is simply not ranged
            snapped += history.link.slant_m < model.sheet.link_range_m < history.link.slant_m + step.size_m
    return _Poll(changes_m, grown, snapped, awaited, forgotten, step.after_s < born_s <= step.by_s)


def _is_gap(step: Step, poll: _Poll, offsets: Mapping[int, complex], model: Model) -> bool:
    changes_m, grown, snapped, awaited, forgotten, was_off = poll
    voters, held = len(changes_m), sum(not each for each in changes_m.values())
    shrunk_m = -sum(min(each, 0.0) for each in changes_m.values())
    if held + forgotten < FEWEST_HELD or (len(grown) < FEWEST_TORN and snapped < FEWEST_SNAPPED):
        return False
    grown_m = sum(each.size_m for each in grown.values())
    if grown_m < TORN_SIGMAS * noise_m(model):
        return False
    if step.size_m < LARGE_SIGMAS * noise_m(model):  # oblique links then seem to hold, whatever has moved
        if _lie_apart(grown.keys(), offsets):
            return False
        is_plain = not shrunk_m and awaited <= 1 and not was_off
        return is_plain or (held >= HELD_SHARE * voters and _stood_still(changes_m, offsets))
    # If most links hold, those that shrank show that the gap slipped too.
    return shrunk_m <= SHRUNK_SHARE * grown_m or 2 * held >= voters


def _lie_apart(grown: Collection[int], offsets: Mapping[int, complex]) -> bool:
    """Whether just two links grew, and lead opposite ways. No line crosses both, so each far end moved alone."""
    ends = [offsets[each] for each in grown if each in offsets]
    return len(grown) == len(ends) == FEWEST_TORN and abs(cmath.phase(ends[0] / ends[1])) > WIDEST_ANGLE


def _was_carried(changes_m: Mapping[int, float], offsets: Mapping[int, complex]) -> bool:
    """Whether most links changed, both ways and all round the stake, so that no one line parts it from them."""
    changed = [address for address, change_m in changes_m.items() if change_m]
    if len(changed) < CARRIED_SHARE * len(changes_m) or sum(each < 0 for each in changes_m.values()) < FEWEST_TORN:
        return False
    angles = np.sort(np.angle([offsets[each] for each in changed if each in offsets]))
    return len(angles) > 0 and bool(np.diff(angles, append=angles[0] + 2 * np.pi).max() < WIDEST_ANGLE)


def _stood_still(changes_m: Mapping[int, float], offsets: Mapping[int, complex]) -> bool:
    """Whether a move of the stake itself, to fit the links that changed, would have changed some that held."""
    links = [(offsets[each] / abs(offsets[each]), changes_m[each]) for each in changes_m.keys() & offsets.keys()]
    if sum(bool(change_m) for _, change_m in links) < FEWEST_TORN:
        return False
    turns, sizes_m = map(np.array, zip(*sorted(links, key=lambda link: link[1]), strict=True))
    bearings, changed = np.column_stack([turns.real, turns.imag]), sizes_m != 0
    move_m = np.linalg.lstsq(bearings[changed], sizes_m[changed], rcond=PARALLEL)[0]
    due_m = np.abs(bearings[~changed] @ move_m)
    return bool((due_m > DUE_SHARE * np.abs(sizes_m[changed]).mean()).sum() >= FEWEST_HELD)
