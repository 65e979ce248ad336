"""`icestake inspect`"""

from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING

import click

from icestake.cli._field import TIME, describe, printable, progress, runs_argument
from icestake.errors import UserError

if TYPE_CHECKING:
    from icestake.field.ground import Inspection
    from icestake.field.survey import Moment


@click.command()
@runs_argument
@click.option(
    "--area",
    type=click.Path(exists=True, path_type=Path),
    help="A GeoJSON, GeoPackage, Shapefile or KML file of polygons: the ground that was found sound.",
)
@click.option("--note", help="Who looked, and what they found.")
@click.option("--for", "span_s", type=TIME, metavar="SPAN", help="How long it holds, as 12h or 30d.")
@click.option("--at", metavar="TIME", help="When the crew was there, as 10d, -3h, a date, or now.")
@click.option("--withdraw", metavar="ID", help="Take back that inspection, for good. It needs no other option.")
def command(
    runs: tuple[Path, ...],
    area: Path | None,
    note: str | None,
    span_s: float | None,
    at: str | None,
    withdraw: str | None,
) -> None:
    """Record that a crew found some ground sound. It takes --area, --note, --for and --at.

    That lifts its bars until the span ends, or there is newer evidence of opening. Recorded hazards, rock, steep ice
    and ground that no stake vouches for stay closed. To record a danger, use `hazard`.
    Give the folders of all machines: it is saved in each.
    """
    options = {"--area": area, "--note": note, "--for": span_s, "--at": at}
    missing = [name for name, value in options.items() if value is None]
    if withdraw is not None:
        if len(missing) < len(options):
            raise click.UsageError("--withdraw goes with no other option")
        _withdraw(runs, withdraw)
    elif area is None or note is None or span_s is None:
        raise click.UsageError(f"Missing option '{missing[0]}'.")
    elif at is None:
        raise click.UsageError("Missing option '--at'. Say when the crew was there, since a gap may have opened later.")
    else:
        _record(runs, area, note, span_s, at)


def _withdraw(runs: tuple[Path, ...], name: str) -> None:
    from icestake.field.zones.inspections import withdraw_inspection
    from icestake.world.run_folder import read_run

    for run in runs:
        read_run(run)  # refuses any other folder
    withdraw_inspection(runs, name)
    click.echo(f"Withdrew inspection {name}. It lifts no bar at any time.")


def _record(runs: tuple[Path, ...], area: Path, note: str, span_s: float, at: str) -> None:
    import shapely

    from icestake.api import open_run
    from icestake.field.gis.avoid import read_polygons
    from icestake.field.zones.inspections import check_note, record_inspection
    from icestake.times import survey_s

    check_note(note)
    if not span_s:
        raise UserError("--for must be longer than no time")
    survey = (run := open_run(runs)).survey
    sound = read_polygons(area, survey.crs, survey.box)
    t_s = survey_s(at, survey.start, survey.sure_s)
    if t_s > survey.sure_s:
        raise UserError(f"--at is in the future: the run has reached {survey.when(survey.sure_s)}")
    with progress(survey, 2) as step:
        step("drawing zones")
        before = run.at().ground
        name = record_inspection(runs, t_s, t_s + span_s, note, sound)
        step("drawing them again")
        after = (moment := open_run(runs).at(before.t_s).moment).ground()
    hectares = 1e-4 / survey.map_scale**2
    click.echo(
        f"Recorded inspection {name}: {sound.area * hectares:,.2f} hectares, "
        f"from {survey.when(t_s)} until {survey.when(t_s + span_s)}."
    )
    describe(moment, after)
    own = [each for each in after.inspected if each.name == name]
    closed = shapely.union_all([each.area for each in own]).difference(after.clear)
    if t_s + span_s <= after.t_s:
        click.echo("It has ended already, and counts only for earlier times.")
    else:
        click.echo(
            f"It opens {after.clear.difference(before.clear).area * hectares:,.2f} hectares; "
            f"{closed.area * hectares:,.2f} of it stay closed."
        )
    for line in (line for each in own for line in _lifted(moment, each)):
        click.echo(line)
    for seen in (seen for seen in moment.seen if any(seen.area.intersects(each.area) for each in own)):
        click.echo(f"It does not lift the hazard {printable(seen.hazard.name)}")
    click.echo(f"To take it back, run this command on the same folders with only --withdraw {name}.")


def _lifted(moment: "Moment", inspection: "Inspection") -> Iterator[str]:
    others_s = []
    for kind, name, bar in moment.lifted_by(inspection):
        if kind == "crevasse":
            yield f"It lifts the bar of {name}, first seen at {moment.survey.when(bar.since_s)}."
        elif kind == "vanished":
            yield f"It lifts the bar of the vanished stake {printable(name)}."
        else:
            others_s.append(bar.since_s)
    if others_s:
        newest = f", the newest from {moment.survey.when(max(others_s))}" if max(others_s) >= 0 else ""
        yield f"It lifts the bars of links that are torn or longer, or of stakes that were never heard{newest}."
