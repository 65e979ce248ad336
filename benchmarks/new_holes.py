"""Scores the inventory on staged seasons in which a crew puts stakes in new holes.

Run `python -m benchmarks.new_holes --help`.
"""

from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import NamedTuple

import click
import numpy as np
import shapely

from benchmarks import staged
from icestake.field.crevasses.inventory import Crevasse
from icestake.stake.ports import DAY_S

CRACK_X = 247.0
_FLOW_M_PER_DAY, _VISIT_DAY = 0.4, 12.3
_ASKED_DAYS = (12.6, 14.0, 17.0, 23.0)


class Visit(NamedTuple):
    """From day 12.3 on, a crew moves the stakes within `radius_m` of a place near the crack."""

    radius_m: float
    by_m: float
    share: float = 1.0  # of those stakes
    is_alike: bool = False  # they are all moved one way at once; or else each its own way, over two days
    is_carried: bool = False  # each stays on its bank, as the emulator has it; or else it rides where it now stands


VISITS = {
    "a tenth by 2 m": Visit(999, 2, 0.1),
    "a third by 1 m": Visit(999, 1, 0.33),
    "all by 2 m": Visit(999, 2),
    "a tenth by 8 m": Visit(999, 8, 0.1),
    "a group by 3 m": Visit(110, 3, is_alike=True),
    "a group by 25 m": Visit(110, 25, is_alike=True),
    "a group by 25 m, carried": Visit(110, 25, is_alike=True, is_carried=True),
    "all alike by 40 m": Visit(999, 40, is_alike=True),
    "no visit": Visit(0, 0),
}


def listed(visit: Visit, m_per_day: float, is_daily: bool, seed: int, days: tuple[float, ...]) -> list[list[Crevasse]]:
    """On these days. The ice east of the crack is so much faster."""
    rng = np.random.default_rng(seed)
    xy = staged.grid(12, 10, rng, 0.25)
    count, centre = len(xy), rng.uniform(-30, 30, 2) + np.array([CRACK_X, 200])
    is_moved = (np.hypot(*(xy - centre).T) < visit.radius_m) & (rng.random(count) < visit.share)
    angles = np.broadcast_to(rng.uniform(0, 2 * np.pi, 1 if visit.is_alike else count), count)
    by_m = visit.by_m * is_moved[:, None] * np.column_stack([np.cos(angles), np.sin(angles)])
    moved_day = _VISIT_DAY + rng.uniform(0, 2, count) * (not visit.is_alike)
    old, new = (
        _FLOW_M_PER_DAY + m_per_day * (x > CRACK_X) for x in (xy[:, 0], xy[:, 0] + by_m[:, 0] * (not visit.is_carried))
    )

    def track(t_s: float) -> np.ndarray:
        day = t_s / DAY_S
        gone_m = old * np.minimum(day, moved_day) + new * np.maximum(day - moved_day, 0)
        return xy + np.outer(gone_m, (1, 0)) + by_m * (day > moved_day)[:, None]

    links = staged.readings(track, np.arange(1, 8 * max(days) + 1) * DAY_S / 8, rng, wild=0.001 * (not is_daily))
    links = staged.daily_means(links) if is_daily else links
    inventory = staged.inventory(links, lambda t_s: staged.places(track, t_s, np.random.default_rng([seed, int(t_s)])))
    return [inventory.at(day * DAY_S) for day in days]


def is_the_crack(crevasse: Crevasse, day: float) -> bool:
    x = CRACK_X + _FLOW_M_PER_DAY * day
    return crevasse.state != "suspected" and crevasse.hazard.covers(shapely.LineString([(x, 130), (x, 270)]))


def _scores(visit: Visit, seed: int) -> np.ndarray:
    scores, is_daily = np.zeros(5), bool(seed % 2)
    for found in listed(visit, 0.0, is_daily, seed, _ASKED_DAYS):
        scores[0] += any(each.opening_m.low > 0 for each in found)
    for day, found in zip(_ASKED_DAYS, listed(visit, 0.1, is_daily, seed, _ASKED_DAYS), strict=True):
        own = [each for each in found if is_the_crack(each, day) and each.state != "closed"]
        scores[1] += sum(each.opening_m.low > 0 for each in found) > 1
        if own:
            _, low, high = own[0].opening_m
            scores[2:] += 1, low <= 0.1 * day <= high, min(high - low, 10)
    return scores


@click.command()
@click.option("--seed", default=1, show_default=True)
@click.option(
    "--seeds", default=12, show_default=True, help="Odd ones have a mean a day, and even ones eight readings."
)
@click.option("--workers", default=2, show_default=True)
@click.option("--only", default="", help="Visits with this in their name.")
def main(seed: int, seeds: int, workers: int, only: str) -> None:
    """Each season is run on sound ice, and with a crack that opens by 10 cm a day. It is asked on four days."""
    click.echo(
        f"of {seeds * len(_ASKED_DAYS)} answers: false on sound ice, a second one, barred, interval holds; width"
    )
    with ProcessPoolExecutor(workers) as pool:
        for name, visit in VISITS.items():
            if only in name:
                *counts, width_m = sum(pool.map(partial(_scores, visit), range(seed, seed + seeds)))
                row = " ".join(f"{count:4.0f}" for count in counts)
                click.echo(f"{name:26}{row} {width_m / max(counts[2], 1):6.2f} m")


if __name__ == "__main__":
    main()
