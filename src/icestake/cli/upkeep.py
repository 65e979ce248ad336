"""`icestake upkeep`"""

from pathlib import Path

import click

from icestake.cli._field import describe, progress, runs_argument
from icestake.errors import UserError

_COUNT = click.IntRange(0, 1000)

_NAMED = 20


@click.command()
@runs_argument
@click.option("--stakes", type=_COUNT, default=10, show_default=True, help="The most plain stakes to plant.")
@click.option("--receivers", type=_COUNT, default=2, show_default=True, help="The most GPS stakes.")
@click.option("--gateways", type=_COUNT, default=1, show_default=True, help="The most gateways.")
@click.option("--out", type=click.Path(file_okay=False, path_type=Path), help="A folder for sites.csv and sites.gpx.")
@click.option(
    "--fleet",
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="Add them to this folder from `provision`, with a file for each.",
)
@click.option("--at", metavar="TIME", help="Judge the survey as it was then. Default: the end of the record.")
def command(
    runs: tuple[Path, ...],
    stakes: int,
    receivers: int,
    gateways: int,
    out: Path | None,
    fleet: Path | None,
    at: str | None,
) -> None:
    """Rank where new stakes, receivers and gateways would win back the most clear ground.

    No stake opens barred ground. For that, see `inspect` and `writeoff`.
    """
    from icestake.api import open_run
    from icestake.field.briefing import low_batteries, place_text
    from icestake.field.gis.formats import write_layers
    from icestake.files import make_folder
    from icestake.fleet.additions import add_stakes, refuse_other_fleet
    from icestake.record.energy import LOW_DAYS
    from icestake.world.run_folder import load_run_scenario, refuse_own_file

    survey = (run := open_run(runs)).survey
    paths = [out / "sites.csv", *[out / "sites.gpx"] * bool(survey.crs)] if out else []
    for path in paths:
        refuse_own_file(path, runs)
    if fleet:
        refuse_other_fleet(fleet, load_run_scenario(runs[0]))
    with progress(survey, 2) as step:
        step("drawing zones")
        ground = (now := run.at(run.end_s if at is None else at)).ground
        step("trying sites")
        layer = now.site_layer(stakes, receivers, gateways)
    describe(now.moment, ground)
    if not (rows := layer.table.to_pylist()):
        click.echo("No new stake, receiver or gateway would win back any ground.")
    for row in rows:
        where = place_text(row) + ", NOT on clear ground" * (not row["on_clear_ground"])
        click.echo(f"{row['id']:<8} {row['kind']:<9}{row['hectares']:>7,.2f} ha  at {where}")
    if dead := sum(now.moment.gone[each.name] for each in ground.of_kind("vanished")):
        click.echo(f"{dead:,} vanished stakes bar their ground until a crew has seen them; see `icestake writeoff`.")
    if low := low_batteries(now.moment):
        names = ", ".join(low[:_NAMED])
        more = f" and {len(low) - _NAMED:,} more, which `icestake status --json` lists" * (len(low) > _NAMED)
        click.echo(f"{len(low):,} batteries have under {LOW_DAYS:.0f} days left: {names}{more}.")
    for path in paths:
        try:
            make_folder(path.parent)
        except OSError as error:
            raise UserError(f"cannot write {path}: {error.strerror}") from error
        brief = layer._replace(table=layer.table.select(["id", "kind", "hectares", "on_clear_ground"]))
        write_layers(path, [layer if path.suffix == ".csv" else brief], survey.crs, survey.box)
        click.echo(f"Wrote {path}.")
    if fleet and rows:
        click.echo(f"Wrote {', '.join(map(str, add_stakes(fleet, layer.table)))}.")
        click.echo(f"They are in the fleet's table and manifest. Import with {fleet / 'scenario.toml'} as before.")
        if survey.sheet.terrain.altimeter == "fixed":
            click.echo("Their altitudes are interpolated. Measure each as you plant it, and correct its altitude_m.")
