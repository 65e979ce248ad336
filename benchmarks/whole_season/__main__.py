from pathlib import Path

import click

from benchmarks.whole_season.costs import run_noting_costs
from benchmarks.whole_season.ground import disc
from benchmarks.whole_season.measures import measures
from icestake.world.scenario import load_scenario


@click.group()
def main() -> None:
    """It has batteries, collisions, two gateways, storms, speed-ups, deaths, crevasses and monthly collections."""


@main.command()
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--seed", type=int, required=True)
@click.option("--stakes", type=click.IntRange(12), default=60, show_default=True)
@click.option("--days", type=click.IntRange(1), default=120, show_default=True)
@click.option("--round-s", default=60, show_default=True)
def run(folder: Path, seed: int, stakes: int, days: int, round_s: int) -> None:
    """On one core, at about 3 s for each stake and day. The same command resumes it."""
    run_noting_costs(load_scenario(disc(seed, stakes, days, round_s).write(folder)), folder / "run")


@main.command()
@click.argument("folder", type=click.Path(exists=True, path_type=Path))
@click.option("--day", "days", type=int, multiple=True, required=True, help="The last of a week to measure.")
def judge(folder: Path, days: tuple[int, ...]) -> None:
    """Usable and clear shares, crevasses, batteries and costs. `icestake check FOLDER/run` judges the promises."""
    for line in measures(folder, sorted(days)):
        click.echo(line)


if __name__ == "__main__":
    main()
