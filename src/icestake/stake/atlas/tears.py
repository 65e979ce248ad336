"""Finds a gap that opened at once, in the steps of one stake's links. It needs no places, which such a gap upsets.

The links across a gap grow together, while those on the stake's own side hold. If a neighbour alone was moved, one link
changes. If the stake itself was, as many shrink as grow, and a faulty radio leaves none as it was.
"""

import math
from collections.abc import Mapping

from icestake.stake.atlas.history import History, Step
from icestake.stake.model import Model
from icestake.stake.radio.link import noise_m
from icestake.stake.radio.neighbours import CHECKED, Neighbours

FEWEST_TORN = FEWEST_HELD = FEWEST_SNAPPED = 2
VOTE_ROUNDS = 12  # for the other links to be ranged, or their far ends heard
HEARD_SHARE = 2 / 3  # of the links whose far end is heard: so many must have been ranged, however long it takes
SHRUNK_SHARE = 1 / 3  # of the growth
LARGE_SIGMAS = 15.0


def torn(histories: Mapping[int, History], neighbours: Neighbours, model: Model, now_s: float) -> dict[int, float]:
    """The links that have ever torn, each with its range before."""
    found: dict[int, float] = {}
    for history in histories.values():
        for step in history.steps:
            if _is_growth(step, history):
                for address, from_m in _vote(step, histories, neighbours, model, now_s).items():
                    found[address] = min(from_m, found.get(address, math.inf))
    return found


def _is_growth(step: Step, history: History) -> bool:
    """One that only takes back an earlier fall is the end of a radio's fault."""
    return 0 < step.size_m / 2 < sum(each.size_m for each in history.steps if each.by_s <= step.by_s)


def _vote(
    step: Step, histories: Mapping[int, History], neighbours: Neighbours, model: Model, now_s: float
) -> dict[int, float]:
    grown: dict[int, Step] = {}
    shrunk_m, held, snapped, awaited, voters = 0.0, 0, 0, 0, 0
    for address, history in histories.items():
        if history.first_s > step.by_s:
            continue
        peer = neighbours.peers.get(address)
        checked_s = max(history.newest_s, neighbours.table[peer.slot, CHECKED] if peer else -math.inf)
        if its := [each for each in history.steps if each.after_s <= step.by_s and step.after_s <= each.by_s]:
            largest, voters = max(its, key=lambda each: abs(each.size_m)), voters + 1
            shrunk_m += max(-largest.size_m, 0.0)
            if _is_growth(largest, history):
                grown[address] = largest
        elif checked_s >= step.by_s and not history.link.disputed:
            held, voters = held + 1, voters + 1
        elif peer and peer.heard_s >= step.by_s:
            awaited += 1
        else:
            snapped += history.link.slant_m < model.sheet.radio.range_m < history.link.slant_m + step.size_m
    is_late = now_s >= step.by_s + VOTE_ROUNDS * model.round_s
    if not (is_late or voters == len(histories)) or voters < HEARD_SHARE * (voters + awaited) or held < FEWEST_HELD:
        return {}
    if len(grown) < FEWEST_TORN and snapped < FEWEST_SNAPPED:
        return {}
    if step.size_m < LARGE_SIGMAS * noise_m(model):  # oblique links then seem to hold, whatever has moved
        is_gap = not shrunk_m and awaited <= 1
    else:  # if most links hold, those that shrank show that the gap slipped too
        is_gap = shrunk_m <= SHRUNK_SHARE * sum(each.size_m for each in grown.values()) or 2 * held >= voters
    return {address: each.from_m for address, each in grown.items() if is_gap}
