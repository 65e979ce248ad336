"""The moments that a map shows, and what both the page and the picture draw them with."""

import math
from collections.abc import Callable
from itertools import chain, count
from typing import NamedTuple

import numpy as np
import shapely

from icestake.field.cores import results_on_cores
from icestake.field.crevasses.inventory import Crevasse
from icestake.field.ground import Ground
from icestake.field.map.earlier import earlier_ground
from icestake.field.survey import Moment, Survey
from icestake.world.run_folder import load_run_scenario

COLOURS = {
    "uncertain": "#f3e7d3",
    "hatch": "#e2cca6",
    "clear": "#e8f4fb",
    "border": "#7fb2d2",
    "usable": "#1d5f8f",
    "silent": "#c77c02",
    "ambiguous": "#8441b5",
    "wide": "#6f6a63",
    "lost": "#b5afa5",
    "vanished": "#e0218a",
    "crevasse": "#d0182b",
    "hazard": "#5b0f8a",
    "gap": "#e8730c",
    "inspected": "#2b7a1f",
    "off_ice": "#d9d5cf",
    "steep": "#c9b08a",
    "outline": "#4a4540",
    "truth": "#0a8f5a",
    "ink": "#1b2733",
}
LARGEST_DRAWN_M = 150.0  # wider lobes would hide the map
_STAKE_FRAMES = 500_000  # stakes times frames, which sets the size of the page
_FEWEST_FRAMES, _MOST_FRAMES = 6, 120
_STAKE_S = 1e-4  # the rough time that a frame's zones take for each stake
_COLD_START_ROUNDS = (4, 8, 12)
_STEPS_MIN, _TEN_DAYS_MIN = (1, 2, 3, 5, 10, 20, 30, 60, 120, 180, 360, 720, 1440, 2880, 7200), 14_400


class Frame(NamedTuple):
    moment: Moment
    ground: Ground
    crevasses: list[Crevasse]


def frame_times(survey: Survey, end_s: float) -> list[float]:
    """Ends of rounds, evenly spaced but closer in the cold start, and `end_s` itself.

    The step is a round number, so that tomorrow's map has the same frames, whose searches are kept.
    """
    frames = min(max(_STAKE_FRAMES // len(survey.planted_s), _FEWEST_FRAMES), _MOST_FRAMES)
    rounds = math.ceil(end_s / survey.round_s)
    steps = (
        math.ceil(60 * minutes / survey.round_s) for minutes in chain(_STEPS_MIN, count(_TEN_DAYS_MIN, _TEN_DAYS_MIN))
    )
    step = next(step for step in chain([1], steps) if step * frames >= rounds)
    ends = [*(end for end in _COLD_START_ROUNDS if end < step), *range(step, rounds, step)]
    return [*(end * survey.round_s for end in ends), end_s]


def draw_frames(survey: Survey, times_s: list[float], step: Callable[[str], None]) -> list[Frame]:
    moments = []
    for moment in survey.moments(times_s):
        step("reading estimates")
        moments.append(moment)
    step("looking for crevasses")
    crevasses = survey.inventory.replay(*zip(*(moment.search for moment in moments), strict=True))
    newest = Frame(moments[-1], moments[-1].ground(crevasses[-1]), crevasses[-1])  # it reads all that the others share
    each_s, count = _STAKE_S * len(survey.planted_s), len(moments) - 1
    grounds = results_on_cores(lambda at: earlier_ground(moments[at], crevasses[at]), range(count), each_s)
    frames = []
    for frame in map(Frame, moments, grounds, crevasses):
        step("drawing zones")
        frames.append(frame)
    step("drawing zones")
    return [*frames, newest]


def true_positions(survey: Survey, times_s: list[float]) -> np.ndarray | None:
    """For the overlay alone, as (times, stakes, 2). None if the scenario does not know them."""
    if survey.news:  # an office's has only the planting waypoints
        return None
    ice = load_run_scenario(survey.runs[0]).ice
    return np.array([ice.positions(t_s) for t_s in times_s]) if np.isfinite(ice.xy).all() else None


def view_bounds(moments: list[Moment]) -> tuple[float, float, float, float]:
    """Around the lobes that are drawn in the newest moment that has any."""
    for moment in reversed(moments):
        ellipses = moment.stakes.ellipses
        drawn = ellipses[ellipses[:, 2:4].max(axis=1) <= LARGEST_DRAWN_M]
        if len(drawn):
            low, high = drawn[:, :2].min(axis=0), drawn[:, :2].max(axis=0)
            pad_m = 0.04 * (high - low).max() + 10
            return (*(low - pad_m).tolist(), *(high + pad_m).tolist())
    return moments[0].survey.box


def ground_bounds(ground: Ground, at: tuple[float, float]) -> tuple[float, float, float, float]:
    """Around the ground that is vouched for, and this place."""
    corners = np.vstack([shapely.get_coordinates(ground.vouched), at])
    low, high = corners.min(axis=0), corners.max(axis=0)
    pad_m = 0.04 * (high - low).max() + 100
    return (*(low - pad_m).tolist(), *(high + pad_m).tolist())
