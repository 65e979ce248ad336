"""`icestake mark`."""

from contextlib import nullcontext, suppress
from datetime import datetime, timedelta
from pathlib import Path

import click

from icestake.cli.provision import parse_date
from icestake.errors import LaterError, UserError


@click.command(context_settings={"ignore_unknown_options": True})  # or -46.5 would be taken for an option
@click.argument("target", metavar="CONFIG.toml|FLEET", type=click.Path(exists=True, path_type=Path))
@click.argument("latitude", required=False)
@click.argument("longitude", required=False)
@click.option(
    "--time", type=parse_date, metavar="TIME", help="When it was taken, in UTC.  [default: now, at a running stake]"
)
@click.option(
    "--from",
    "source",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="GPX waypoints that are named after stakes, or a CSV file with id, latitude, longitude and time.",
)
def command(
    target: Path, latitude: str | None, longitude: str | None, time: datetime | None, source: Path | None
) -> None:
    """Enter the crew's own fix of a GPS stake, which checks the stake's receiver.

    \b
    icestake mark /etc/icestake/stake.toml 46.501234 8.031234
    icestake mark /etc/icestake/stake.toml "N 46 30.0740" "E 8 01.8740"
    icestake mark fleet --from marks.gpx

    A running stake takes it at once. The command fails if the stake's receiver does not fit it.
    """
    from icestake.engines.device import control_socket
    from icestake.engines.device.config import load_config
    from icestake.fleet.marks import parse_mark, read_marks, write_marks
    from icestake.fleet.provision import mark_fleet

    if (latitude or time) if source else not (longitude and target.is_file()):
        raise click.UsageError("give a stake's file with LATITUDE and LONGITUDE, or give --from FILE without them")
    if source and target.is_dir():
        count, kept = mark_fleet(target, read_marks(source), source)
        for why in kept:
            click.echo(f"{why}.")
        return click.echo(f"Wrote {count:,} marks in {target}. Copy each of those stakes' files to it, and restart it.")
    config = load_config(target)
    stakes_time = None
    if is_running := control_socket.is_there(config.disk):
        with suppress(LaterError) if time or source else nullcontext():
            t_s = control_socket.request(config.disk, do="status")["t_s"]
            stakes_time = config.start + timedelta(seconds=round(t_s))
    if source:
        if (mark := read_marks(source).get(config.told.id)) is None:
            raise UserError(f"{source} has no mark for stake {config.told.id!r}")
    elif time := time or stakes_time:
        mark = parse_mark(str(latitude), str(longitude), time)
    else:
        raise UserError("no running stake can be reached to date the mark by; give --time, or run this as root")
    (config,) = write_marks({target: mark}, stakes_time)
    click.echo(f"Wrote the mark in {target}.")
    try:
        answer = control_socket.request(config.disk, do="mark", mark=config.told.mark) if is_running else None
    except LaterError as error:
        raise LaterError(f"the stake takes it at its next start, or if you repeat this: {error}") from error
    if answer is None:
        click.echo("The stake takes it at its next start. `icestake stake --status` then says whether it fits.")
    elif answer["is_refuted"] or answer.get("awaits_mark"):
        raise UserError(f"the mark {answer['mark']}")
    else:
        click.echo(f"The mark {answer['mark']}.")
    return None
