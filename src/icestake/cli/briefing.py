"""`icestake briefing`"""

from pathlib import Path

import click

from icestake.cli._field import TIME, at_option, describe, progress, runs_argument


@click.command()
@runs_argument
@click.option("--out", required=True, type=click.Path(file_okay=False, path_type=Path), help="A folder for the files.")
@click.option(
    "--since", "since_s", type=TIME, default="24h", show_default=True, metavar="SPAN", help="What counts as new."
)
@click.option("--from", "base", metavar="PLACE", help="Add a round trip from here: X,Y, LAT,LON or a stake.")
@click.option(
    "--visit",
    multiple=True,
    metavar="PLACE",
    help="A stop, which may be a dead stake. May be given several times. Default: the briefing's most urgent visits.",
)
@click.option("--stops", "most", type=click.IntRange(1, 100), default=10, show_default=True, help="The most of those.")
@click.option(
    "--for",
    "for_s",
    type=TIME,
    default="8h",
    show_default=True,
    metavar="SPAN",
    help="The trip must stay clear so long.",
)
@click.option("--margin", "margin_m", default=5.0, show_default=True, help="Metres to keep from all but clear ground.")
@at_option
def command(
    runs: tuple[Path, ...],
    out: Path,
    since_s: float,
    base: str | None,
    visit: tuple[str, ...],
    most: int,
    for_s: float,
    margin_m: float,
    at: str | None,
) -> None:
    """Write what a team takes onto the ice.

    \b
    briefing.html  a page to print: hazards first, then what has changed, and the stakes to visit
    ground.json    the newest hazards and bars, for the team's handheld
    trip.gpx       with --from, a round trip with named stops (trip.gpkg if the survey has no CRS)

    It exits with 1 if there is no trip from that place, or it cannot come near a --visit.
    """
    from icestake.api import open_run
    from icestake.field.briefing import describe_changes, with_trip
    from icestake.field.gis.coordinates import parse_stop
    from icestake.field.report.carried import trip_lines, write_briefing
    from icestake.field.routing.route import NoRouteError, check_margin

    if visit and base is None:
        raise click.UsageError("--visit needs --from")
    check_margin(margin_m, "--margin")
    survey = (run := open_run(runs)).survey
    known = survey.record.names, survey.crs, survey.box
    start = None if base is None else parse_stop(base, "--from", *known)
    stops = [parse_stop(each, "--visit", *known) for each in visit]
    trip, refusal = None, ""
    with progress(survey, 3) as step:
        step("comparing")
        found = (now := run.at(at)).changes(since_s)
        step("finding a trip")
        try:
            if start is not None:
                trip = now.round_trip(start, stops or None, most=len(stops) or most, lasting=for_s, margin_m=margin_m)
                found = with_trip(found, trip, survey)
        except NoRouteError as reason:
            refusal = f"No trip: {reason}."
        step("writing")
        written = write_briefing(out, now.moment, now.ground, found, trip, now.t_s + for_s, refusal)
    describe(now.moment, now.ground)
    click.echo(f"\n{describe_changes(found, survey.start)}\n")
    for line in trip_lines(trip, now.moment, now.ground, now.t_s + for_s) if trip else filter(None, [refusal]):
        click.echo(line)
    click.echo(f"Wrote {', '.join(map(str, written))}.")
    if refusal or (trip and stops and trip.left_out):
        raise SystemExit(1)
