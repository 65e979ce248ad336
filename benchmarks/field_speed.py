"""Times the field commands on a record from `python -m benchmarks.field_seasons record RUN`.

It uses only the command line, so it can time any release: `OTHER/python benchmarks/field_speed.py RUN`.
"""

import csv
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click


@click.command()
@click.argument("record", type=click.Path(exists=True, resolve_path=True, path_type=Path))
@click.option("--only", multiple=True, help="A command to time. Default: all.")
def main(record: Path, only: tuple[str, ...]) -> None:
    """A first pass draws yesterday's map. Each command is then timed as the first of a new day, and again."""
    with tempfile.TemporaryDirectory(dir=record.parent) as folder:
        scratch = Path(folder)
        run, last_day = scratch / "run", max(path.name for path in (record / "acks").iterdir())
        shutil.copytree(record, run, copy_function=os.link, ignore=shutil.ignore_patterns(last_day, "kept"))
        click.echo("first pass: {:.1f} s, {:.1f} GB".format(*_timed("map", run, "--out", scratch / "map.html")))
        (run / "kept").mkdir(exist_ok=True)
        shutil.copytree(run / "kept", scratch / "yesterday", copy_function=os.link)
        for table in ("acks", "estimates"):
            os.link(record / table / last_day, run / table / last_day)
        start, end = _far_apart(run, scratch / "stakes.csv")
        commands = {
            "route": ["--from", start, "--to", end, "--out", scratch / "route.gpx"],
            "crevasses": [],
            "export": ["--out", scratch / "all.gpkg"],
            "map": ["--out", scratch / "map.html"],
            "status": ["--since", "24h"],
        }
        total_s = 0.0
        for name in only or commands:
            shutil.rmtree(run / "kept")
            shutil.copytree(scratch / "yesterday", run / "kept", copy_function=os.link)
            (new_s, new_gb), (again_s, again_gb) = (_timed(name, run, *commands[name]) for _ in range(2))
            click.echo(
                f"{name:10} with a new day {new_s:6.1f} s, {new_gb:.1f} GB; again {again_s:6.1f} s, {again_gb:.1f} GB"
            )
            total_s += new_s
        click.echo(f"{total_s:.1f} s in all with a new day")


def _timed(*arguments: str | Path) -> tuple[float, float]:
    """Wall seconds, and the memory of the largest process in GB."""
    began_s = time.monotonic()
    with tempfile.TemporaryFile("w+") as log:
        child = subprocess.Popen([sys.executable, "-m", "icestake", *arguments], stdout=log, stderr=log)
        _, status, used = os.wait4(child.pid, 0)
        if status:
            log.seek(0)
            raise click.ClickException(f"{arguments[0]} failed: {log.read()[-500:]}")
    return time.monotonic() - began_s, used.ru_maxrss * 1024 / 1e9


def _far_apart(run: Path, table: Path) -> list[str]:
    """The middles of the westernmost and easternmost squares of 200 m that are full of usable stakes."""
    _timed("export", run, "--out", table)
    squares: dict[tuple[float, float], list[dict[str, str]]] = {}
    with table.open(encoding="utf-8-sig") as file:
        for row in csv.DictReader(file):
            squares.setdefault((float(row["x"]) // 200, float(row["y"]) // 200), []).append(row)
    sound = [at for at, rows in squares.items() if len(rows) >= 19 and all(row["state"] == "usable" for row in rows)]
    return [f"{200 * x + 100:.0f},{200 * y + 100:.0f}" for x, y in (min(sound), max(sound))]


if __name__ == "__main__":
    main()
