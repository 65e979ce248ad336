"""`icestake check`."""

import json
from pathlib import Path

import click


@click.command()
@click.argument("runs", metavar="RUN...", nargs=-1, required=True, type=click.Path(path_type=Path))
@click.option("--json", "as_json", is_flag=True, help="Print everything as JSON, with the figures of each round.")
@click.option(
    "--faults", type=click.Path(path_type=Path), help="A TOML file of [[fault]] tables for faults that really happened."
)
def command(runs: tuple[Path, ...], as_json: bool, faults: Path | None) -> None:
    """Judge a run's five promises and print its measures.

    Give the folders of all machines of one run together. Exits 0 if no promise is broken and no handheld is unsafe,
    1 otherwise, and 2 if the record is damaged, holds no round, or lacks a part, a folder or traffic that it needs.
    The last rows of a killed host, which are in its journal, are saved as Parquet if its folder is writable.
    """
    from icestake import api

    report = api.check(runs, faults)
    click.echo(json.dumps(report.to_json(), allow_nan=False) if as_json else report.text())
    raise SystemExit(1 if report.is_broken else 2 if report.unjudged else 0)
