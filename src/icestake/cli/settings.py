"""`icestake settings`."""

import tomllib
from datetime import timedelta
from pathlib import Path

import click

from icestake.cli._field import TIME
from icestake.cli.provision import parse_date


@click.command()
@click.argument("fleet", type=click.Path(path_type=Path))
@click.argument("changes", metavar="[TABLE.KEY=VALUE]...", nargs=-1)
@click.option("--release", metavar="VERSION", help="Switch to this release, which crews have installed.")
@click.option("--at", default="+24h", show_default=True, help="A time in UTC, as in 2027-07-10T03:00, or +SPAN.")
@click.option("--collected", is_flag=True, help="Allow a change under which stakes can protect fewer readings.")
def command(fleet: Path, changes: tuple[str, ...], release: str | None, at: str, collected: bool) -> None:
    """Sign a change of a running fleet's settings, such as terrain.max_speed_m_per_day=6.

    FLEET is the folder that `provision` wrote. With no change, it calls off one that is not yet in force.
    """
    from icestake.field.survey import time_text
    from icestake.fleet.settings import issue

    values = {"release": release} if release else {}
    for change in changes:
        name, _, text = change.partition("=")
        try:
            values[name.strip()] = tomllib.loads(f"value = {text}")["value"]
        except tomllib.TOMLDecodeError:
            raise click.UsageError(f"{change!r} is not TABLE.KEY=VALUE, with a number, true or false") from None
    when = timedelta(seconds=min(TIME.convert(at[1:], None, None), 1e10)) if at.startswith("+") else parse_date(at)
    path, notice = issue(fleet, values, when, collected)
    listed = ", ".join(f"{name} = {value}" for name, value in notice.after.items())
    click.echo(f"From {time_text(notice.at_s)} after the start: {listed or 'the settings that were provisioned'}.")
    click.echo(f"Wrote {path}. Copy it into any gateway's receipts/, or any stake's data folder. It spreads by radio.")
