"""Says what keeps each stake of an emulated run off clear ground: `python -m benchmarks.closed_ground --help`."""

from pathlib import Path

import click
import numpy as np
import shapely

from icestake.field.links.stepped import Suspects
from icestake.field.survey import Moment, Survey
from icestake.field.zones.bars import link_bars
from icestake.field.zones.unanswered import opened_links
from icestake.stake.ports import DAY_S
from icestake.world.scenario import load_scenario


def shares(moment: Moment, xy: np.ndarray) -> dict[str, float]:
    """Of the stakes that truly stand at `xy`. Each counts under the first cause that holds for it."""
    ground, links, rows = moment.ground(), moment.survey.ranging.links, np.arange(len(xy))

    def under(*areas: shapely.Geometry) -> np.ndarray:
        return shapely.intersects_xy(shapely.union_all(areas), *xy.T)

    def beside(suspects: Suspects) -> np.ndarray:
        return under(*(bar.area for bar in link_bars(suspects, links, moment._trail, shapely.Polygon())))

    causes = {
        "clear": under(ground.clear),
        "vanished": np.isin(rows, moment.stakes.stake[moment.vanished]),
        "unusable": ~np.isin(rows, moment.stakes.stake[moment.usable]),
        "crevasses": under(*(each.area for each in ground.of_kind("crevasse"))),
        "steps": beside(moment._stepped),
        "spreading": under(moment._stretched),
        "alarms": beside(opened_links(moment._unanswered, moment._alarms, links, moment.stakes.names, moment.t_s)),
        "seams": beside(moment._widened[0]),
        "rough": beside(moment._widened[1]),
        "torn": under(*(bar.area for bar in moment._torn)),
        "lanes": under(ground.broken),
        "by vanished": under(*(each.area for each in ground.of_kind("vanished"))),
        "other": rows >= 0,
    }
    first = np.argmax([*causes.values()], axis=0)
    return dict(zip(causes, np.bincount(first, minlength=len(causes)) / len(xy), strict=True))


@click.command()
@click.argument("run", type=click.Path(exists=True, path_type=Path))
@click.argument("scenario", type=click.Path(exists=True, path_type=Path))
@click.option("--day", "days", type=float, multiple=True, required=True)
def main(run: Path, scenario: Path, days: tuple[float, ...]) -> None:
    """RUN may be an office's folder, or one that `field_seasons score --keep` staged. SCENARIO has the truth."""
    ice = load_scenario(scenario).ice
    for moment in Survey([run]).moments([day * DAY_S for day in sorted(days)]):
        own = shares(moment, ice.positions(moment.t_s))
        said = ", ".join(f"{cause} {share:.1%}" for cause, share in own.items() if share)
        click.echo(f"day {moment.t_s / DAY_S:g}: {said}")


if __name__ == "__main__":
    main()
