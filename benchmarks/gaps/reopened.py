"""How much rough ice the office's file gives back to a handheld: `python -m benchmarks.gaps.reopened`.

No stakes run. Every cell of a staged season is taken to be clear but for its history, which is the worst case.
"""

import tempfile
from itertools import product
from pathlib import Path

import click
import numpy as np
import shapely

from benchmarks.gaps.rough import Trial
from icestake.field.handheld_map import with_bars
from icestake.field.survey import Moment
from icestake.stake.hazard_map.grid import RANGE_CELLS, Chart
from icestake.stake.ports import DAY_S

_AGES_DAYS = 0, 2


def shown(moment: Moment, age_days: float) -> shapely.Geometry:
    """By a handheld whose file is so old."""
    survey, t_s = moment.survey, moment.t_s + age_days * DAY_S
    cell_m, low, high = survey.range_m / RANGE_CELLS, np.nanmin(moment.places, 0), np.nanmax(moment.places, 0)
    none = np.zeros(np.ceil((high - low) / cell_m).astype(int)[::-1])
    chart = Chart(complex(*low), cell_m, none, none > 0, none > 0, none + t_s + 1)
    return with_bars(survey).carried(t_s, survey.sheet).with_chart(chart, t_s, (0, 0), survey.sheet).ground().clear


@click.command(help=__doc__)
@click.option("--seed", default=1, show_default=True)
@click.option("--day", "days", multiple=True, default=(30, 60, 119), show_default=True)
@click.option("--data", type=click.Path(exists=True, path_type=Path), help="A glacier's outline.geojson and field.csv.")
def main(seed: int, days: tuple[int, ...], data: Path | None) -> None:
    for day, kind in product(days, ("sound", "field")):
        with tempfile.TemporaryDirectory() as folder:
            moment, gaps = Trial(kind, day, seed, 2.0 * (kind != "sound"), data).played(Path(folder))
            fresh, *_ = grounds = [shown(moment, age) for age in _AGES_DAYS]
            if gaps:
                said = f"{sum(fresh.intersection(gap).length > 0 for gap in gaps)} of {len(gaps)} gaps are partly clear"
            else:
                whole = shapely.concave_hull(shapely.multipoints(moment.places[np.isfinite(moment.places[:, 0])]), 0.1)
                office, new, old = (f"{each.area / whole.area:.0%}" for each in (moment.ground().clear, *grounds))
                said = (
                    f"the office shows {office}; a handheld {new} with its file, and {old} {_AGES_DAYS[1]} days later"
                )
        click.echo(f"day {day}, {kind}: {said}")


if __name__ == "__main__":
    main()
