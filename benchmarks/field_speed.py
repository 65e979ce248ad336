"""Times the field commands on a record from `python -m benchmarks.field_seasons record RUN`.

It uses only the command line, so it can time any release: `OTHER/python benchmarks/field_speed.py RUN`.
"""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click

ENDS_FILE = "route-ends.txt"


@click.command()
@click.argument("record", type=click.Path(exists=True, resolve_path=True, path_type=Path))
@click.option("--only", multiple=True, help="A command to time. Default: all.")
def main(record: Path, only: tuple[str, ...]) -> None:
    """A first pass draws yesterday's map. Each command is then timed as the first of a new day, and again."""
    with tempfile.TemporaryDirectory(dir=record.parent) as folder:
        scratch = Path(folder)
        run, last_day = scratch / "run", max(path.name for path in (record / "acks").iterdir())
        shutil.copytree(record, run, copy_function=os.link, ignore=shutil.ignore_patterns(last_day, "kept"))
        click.echo(f"first pass: {_timed('map', run, '--out', scratch / 'map.html')}")
        (run / "kept").mkdir(exist_ok=True)
        shutil.copytree(run / "kept", scratch / "yesterday", copy_function=os.link)
        for table in ("acks", "estimates"):
            os.link(record / table / last_day, run / table / last_day)
        start, end = (record / ENDS_FILE).read_text().split()
        commands = {
            "route": ["--from", start, "--to", end, "--out", scratch / "route.gpx"],
            "crevasses": [],
            "export": ["--out", scratch / "all.gpkg"],
            "map": ["--out", scratch / "map.html"],
            "status": ["--since", "24h"],
            "briefing": ["--out", scratch / "briefing"],
            "upkeep": ["--out", scratch / "sites"],
            "report": ["--out", scratch / "report"],
            "hazard": ["--point", end, "--width", "3", "--note", "a hole", "--at=-1h"],
        }
        for name in only or commands:
            shutil.rmtree(run / "kept")
            shutil.copytree(scratch / "yesterday", run / "kept", copy_function=os.link)
            new, again = (_timed(name, run, *commands[name]) for _ in range(2))
            click.echo(f"{name:10} with a new day {new}; again {again}")


def _timed(*arguments: str | Path) -> str:
    """The memory is that of the largest process."""
    began_s = time.monotonic()
    with tempfile.TemporaryFile("w+") as log:
        child = subprocess.Popen([sys.executable, "-m", "icestake", *arguments], stdout=log, stderr=log)
        _, status, used = os.wait4(child.pid, 0)
        log.seek(0)
        if status and "No route" not in (said := log.read()):
            raise click.ClickException(f"{arguments[0]} failed: {said[-500:]}")
        if status:
            click.echo("There is no route, so the search for one was not timed.")
    wall_s, cpu_s = time.monotonic() - began_s, used.ru_utime + used.ru_stime
    return f"{wall_s:6.1f} s, {cpu_s:6.1f} CPU s, {used.ru_maxrss * 1024 / 1e9:.1f} GB"


if __name__ == "__main__":
    main()
