"""What each stake's own links rule out on rough ice: `python -m benchmarks.gaps.by_radio`.

No stakes run. The links' true changes, with noise, go through the rules by which a stake doubts them.
"""

import tempfile
from itertools import product
from pathlib import Path

import click
import numpy as np
import shapely
from scipy.spatial import Delaunay, cKDTree

from benchmarks.gaps.rough import Trial, wide_parts
from benchmarks.staged_seasons import draw
from icestake.stake.integrity.gaps.cracks import GROWN_M, WIDE_M
from icestake.stake.integrity.gaps.opening import FEWEST_LINKS, RANGE_CELLS, crack, is_sharp, uneven
from icestake.stake.ports import DAY_S
from icestake.stake.radio.neighbours import MAX_PEERS
from icestake.world.scenario import load_scenario

_STAKES, _RANGE_M, _NOISE_M, _SIDE_M = 600, 90.0, 0.08, 1.15 * 90.0
_KINDS = ("sound", 0), ("single", 0), ("single", 4), ("field", 0)  # with their slip, in widths


def _barred(first: np.ndarray, last: np.ndarray, span_s: float) -> tuple[list[complex], list[complex]]:
    """The middles of the links that a line's fit bars, and of those that any rule does."""
    places, rng = np.c_[last.real, last.imag], np.random.default_rng(0)
    noises_m = np.triu(rng.normal(0, _NOISE_M, (len(last),) * 2))
    by_line, by_any = [], []
    for own, near in enumerate(cKDTree(places).query(places, MAX_PEERS + 1, distance_upper_bound=_RANGE_M)[1]):
        peers = [each for each in near[1:] if each < len(last) and abs(first[each] - first[own]) < _RANGE_M]
        links = last[peers] - last[own]
        changes_m = np.abs(links) - np.abs(first[peers] - first[own]) + noises_m[own, peers] + noises_m[peers, own]
        offsets, spans_s = links * RANGE_CELLS / _RANGE_M, np.full(len(peers), span_s)
        fit = offsets, changes_m / span_s, _NOISE_M / spans_s, WIDE_M / span_s
        across = crack(*fit) if len(peers) >= FEWEST_LINKS else np.zeros(len(peers), bool)
        across &= across.any() and is_sharp(*fit, 0)
        by_line += list(last[own] + links[across] / 2)
        by_any += list(last[own] + links[across | uneven(offsets, np.abs(links), changes_m, spans_s, GROWN_M)] / 2)
    return by_line, by_any


def _is_under(middles: list[complex], places: np.ndarray) -> np.ndarray:
    return np.abs(places[:, None] - np.array(middles, complex)).min(axis=1, initial=np.inf) <= _RANGE_M / 2


def _is_among(stakes: np.ndarray, places: np.ndarray) -> np.ndarray:
    """In a triangle of stakes whose sides are short enough for its ground to be shown at all."""
    mesh = Delaunay(np.c_[stakes.real, stakes.imag])
    corners = stakes[mesh.simplices[found := mesh.find_simplex(np.c_[places.real, places.imag])]]
    sides_m = np.sort(np.abs(corners - np.roll(corners, 1, axis=1)))
    return (found >= 0) & (sides_m[:, 1] <= _RANGE_M) & (sides_m[:, 2] <= _SIDE_M)


def _score(trial: Trial, slip: float) -> np.ndarray:
    """For each rule: gaps of which some part is clear, all gaps, and the share of the stakes under bars."""
    season = draw(trial.seed, _STAKES, trial.day, 0, 60, trial.data)
    season.settings.update(fault=[], crevasse=trial.gaps(season.stakes.xy, slip))
    with tempfile.TemporaryDirectory() as folder:
        scenario = load_scenario(season.write(Path(folder)))
    first, last = (scenario.ice.positions(t_s) @ (1, 1j) for t_s in (0.0, trial.day * DAY_S))
    gaps = [shapely.get_coordinates(each) @ (1, 1j) for each in wide_parts(scenario, trial.width_m, trial.day * DAY_S)]
    gaps = [among for gap in gaps if len(among := gap[_is_among(last, gap)])]
    return np.array(
        [
            (sum(not _is_under(middles, gap).all() for gap in gaps), len(gaps), _is_under(middles, last).mean())
            for middles in _barred(first, last, trial.day * DAY_S)
        ]
    )


@click.command(help=__doc__)
@click.option("--seed", default=1, show_default=True)
@click.option("--seeds", default=3, show_default=True)
@click.option("--day", "days", multiple=True, default=(30, 60, 119), show_default=True)
@click.option("--data", type=click.Path(exists=True, path_type=Path), help="A glacier's outline.geojson and field.csv.")
@click.option("--width", "width_m", default=2.0, show_default=True, help="Of the gaps, in metres.")
def main(seed: int, seeds: int, width_m: float, days: tuple[int, ...], data: Path | None) -> None:
    for day, (kind, slip) in product(days, _KINDS):
        trials = (Trial(kind, day, each, width_m * (kind != "sound"), data) for each in range(seed, seed + seeds))
        (line_open, gaps, line_share), (any_open, _, any_share) = sum(_score(each, slip) for each in trials)
        gapped = f"{any_open:.0f} of {gaps:.0f} gaps are partly clear ({line_open:.0f} by lines alone)"
        sound = f"{any_share / seeds:.0%} of the stakes are under bars ({line_share / seeds:.0%} by lines alone)"
        click.echo(f"day {day}, {kind}{', slipping' * bool(slip)}: {gapped if gaps else sound}")


if __name__ == "__main__":
    main()
