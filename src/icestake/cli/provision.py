"""`icestake provision`."""

import shlex
from datetime import UTC, datetime
from pathlib import Path

import click

from icestake.times import iso_date


def parse_date(text: str) -> datetime:
    try:
        time = iso_date(text)
    except ValueError:
        raise click.BadParameter(f"{text!r} is not a time such as 2027-07-03 or 2027-07-03T06:00Z") from None
    return time if time.tzinfo else time.replace(tzinfo=UTC)


@click.command()
@click.argument("scenario")
@click.option("--out", required=True, type=click.Path(file_okay=False, path_type=Path), help="A new folder.")
@click.option(
    "--start", type=parse_date, metavar="DATE", help="The day of planting, in UTC.  [default: the scenario's start]"
)
@click.option("--radio", metavar="PORT", help="Each stake's serial port, or udp://HOST:PORT.")
@click.option("--private-link", is_flag=True, default=None, help="Allow a UDP radio beyond loopback.")
@click.option("--gps", metavar="PORT", help="Each receiver's serial port.")
@click.option("--altimeter", metavar="PORT", help="Each live altimeter's serial port.")
@click.option("--data", metavar="DIR", help="The folder of each stake's disk.")
@click.option("--secret", metavar="FILE", help="Where each stake finds your own secret.  [default: one is drawn]")
@click.option("--no-secret", is_flag=True, help="Sign no frames. Stakes then believe any radio in range.")
@click.option("--head-start", is_flag=True, help="Stakes are switched on an hour before the start, or get --planted.")
@click.option("--suspend", type=shlex.split, metavar="COMMAND", help="Suspends the computer of a stake on a battery.")
@click.option(
    "--marks",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="The crew's fixes of GPS stakes that stand already, as for `icestake mark --from`.",
)
@click.option("--unmarked", is_flag=True, help="Use receivers without marks. An error that they share may go unseen.")
def command(
    scenario: str,
    out: Path,
    start: datetime | None,
    no_secret: bool,
    head_start: bool,
    marks: Path | None,
    unmarked: bool,
    **devices: object,
) -> None:
    """Write the file of every real stake, a handheld's file, a manifest and the planting waypoints."""
    from icestake.fleet.provision import provision
    from icestake.world.scenario import load_scenario

    if no_secret and devices["secret"]:
        raise click.UsageError("give only one of --secret and --no-secret")
    loaded = load_scenario(scenario)
    given = {key: name for key, name in devices.items() if name is not None}
    provision(loaded, out, start, given, not no_secret, head_start, marks, not unmarked)
    click.echo(f"Wrote ID/stake.toml for {len(loaded.stakes):,} stakes in {out}, with:")
    click.echo("  manifest.csv and planting.gpx  in the order of planting, receivers first")
    click.echo("  handheld.toml and ground.json  for each team's handheld")
    click.echo("  scenario.toml                  the survey as its stakes are told it, for the office")
    click.echo("  office.key                     signs changes of settings; keep it safe, and off the stakes")
    if not marks:
        click.echo("As you plant each GPS stake, enter your own receiver's fix of it with `icestake mark`.")
    if not unmarked:
        click.echo("A receiver gives no place until a mark has proven it.")
    if not (no_secret or devices["secret"]):
        click.echo("The stakes' and the handhelds' files hold the secret that signs their frames. Do not publish them.")
    if loaded.sheet.power and not devices["suspend"]:
        click.echo("Without --suspend, the stakes' computers stay up, and their batteries last only days.")
