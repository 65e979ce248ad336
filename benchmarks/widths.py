"""Holds listed widths against the true ones, where the ice round them is not still: `python -m benchmarks.widths`."""

from concurrent.futures import ProcessPoolExecutor
from functools import partial

import click
import numpy as np

from benchmarks import staged
from icestake.field.crevasses.opening import Interval
from icestake.stake.ports import DAY_S

KINDS = "alone", "stretching", "shearing", "short and shearing", "field", "every lane"
DAYS = 40
_BESIDE_M = 60.0
_LOW, _HIGH = 2 / 3, 3 / 2


def listed(kind: str, seed: int) -> tuple[float, list[Interval]]:
    """The true width of each gap on the last day, and those of the lines that are listed beside them."""
    rng = np.random.default_rng([seed, KINDS.index(kind)])
    xy = staged.grid(12, 9, rng, rng.uniform(0.15, 0.35))
    local, width_m = xy - xy.mean(axis=0), rng.uniform(1.2, 2.5)
    normal = np.exp(1j * rng.uniform(-0.6, 0.6) * (kind != "every lane"))
    along_m, out_m = ((at := local @ (1, 1j) / normal).imag, at.real)
    count = int(rng.integers(3, 6)) if kind in ("field", "every lane") else 1
    lines_m = (np.arange(count) - count // 2) * (45 if kind == "every lane" else rng.uniform(45, 80))
    half_m = 75 if kind == "short and shearing" else 300
    gape = np.maximum(1 - (along_m / half_m) ** 4, 0)[:, None] * np.sign(off_m := out_m[:, None] - lines_m) / 2
    moved_m = width_m * normal * (gape * np.exp(-((off_m / (2 * half_m)) ** 2))).sum(axis=1)
    if kind == "stretching":
        moved_m += rng.uniform(0.005, 0.02) * local[:, 0]
    if "shearing" in kind:
        moved_m += rng.uniform(0.05, 0.2) * (local[:, 1] + local[:, 1] ** 2 / 800)

    def track(t_s: float) -> np.ndarray:
        return xy + np.column_stack([moved_m.real, moved_m.imag]) * t_s / DAY_S / DAYS

    links = staged.daily_means(staged.readings(track, np.arange(1, 12 * DAYS) * DAY_S / 12, rng, wild=0))
    found = staged.inventory(links, partial(staged.places, track, rng=rng)).at(DAYS * DAY_S, with_history=False)
    middles_m = [((each.line.centroid.coords[0] - xy.mean(axis=0)) @ (1, 1j) / normal).real for each in found]
    beside = (each for each, at_m in zip(found, middles_m, strict=True) if np.abs(at_m - lines_m).min() < _BESIDE_M)
    return width_m, [each.opening_m for each in beside]


@click.command()
@click.option("--seed", default=1, show_default=True)
@click.option("--seeds", default=12, show_default=True)
@click.option("--jobs", default=2, show_default=True)
def main(seed: int, seeds: int, jobs: int) -> None:
    """Gaps grow evenly to between 1.2 and 2.5 m. Each value is given as a share of the true width."""
    click.echo(f"{'':20} lines  least  median   most  under 2/3  over 3/2  interval holds")
    with ProcessPoolExecutor(jobs) as pool:
        for kind in KINDS:
            trials = pool.map(partial(listed, kind), range(seed, seed + seeds))
            value, low, high = np.array([np.divide(each, true_m) for true_m, own in trials for each in own]).T
            least, median, most = np.quantile(value, (0, 0.5, 1))
            counts = f"{(value < _LOW).sum():10} {(value > _HIGH).sum():9} {((low <= 1) & (high >= 1)).sum():15}"
            click.echo(f"{kind:20} {len(value):5} {least:6.2f} {median:7.2f} {most:6.2f} {counts}")


if __name__ == "__main__":
    main()
