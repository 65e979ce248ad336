import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import click

from benchmarks.survey_work import hazards, intervals
from benchmarks.survey_work.seasons import season

PARTS = {"hazards": (hazards, 0.08), "intervals": (intervals, 0.0)}  # and the share of witnesses that each needs


@click.command()
@click.argument("part", type=click.Choice(list(PARTS)))
@click.option("--seed", default=1, show_default=True)
@click.option("--seeds", default=6, show_default=True)
@click.option("--stakes", default=600, show_default=True)
@click.option("--days", default=40, show_default=True)
@click.option("--data", type=click.Path(exists=True, path_type=Path), help="A glacier's outline.geojson and field.csv.")
@click.option("--round-s", type=float, help="Run real stakes with such rounds. Default: stage their record.")
@click.option("--keep", type=click.Path(path_type=Path), help="Leave the runs in this folder, and use those it has.")
@click.option("--jobs", default=2, show_default=True)
def main(part: str, seed: int, seeds: int, keep: Path | None, jobs: int, **settings: Any) -> None:
    """Seasons have shear margins, crevasses, speed-ups, storms, deaths and replanting."""
    with tempfile.TemporaryDirectory() as scratch, ProcessPoolExecutor(jobs) as pool:
        judged = pool.map(partial(_judged, part, keep or Path(scratch), **settings), range(seed, seed + seeds))
        click.echo(PARTS[part][0].table([row for rows in judged for row in rows]))


def _judged(part: str, folder: Path, seed: int, **settings: Any) -> list[dict[str, Any]]:
    module, witnesses = PARTS[part]
    return module.judge(*season(folder, seed, witnesses=witnesses, **settings))


if __name__ == "__main__":
    main()
