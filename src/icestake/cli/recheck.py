"""`icestake recheck`"""

from pathlib import Path

import click

from icestake.cli._field import TIME, at_option, describe, describe_saved, progress, runs_argument, saved_map
from icestake.times import survey_s


@click.command()
@runs_argument
@click.option(
    "--route",
    "paths",
    required=True,
    multiple=True,
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    help="A file from `route` or `briefing`, or any GPX or GIS file of lines. May be given several times.",
)
@click.option("--for", "for_s", type=TIME, default=0, metavar="SPAN", help="It must stay clear so long, as 8h.")
@at_option
def command(runs: tuple[Path, ...], paths: tuple[Path, ...], for_s: float, at: str | None) -> None:
    """Check saved routes against the newest map.

    It exits with 0 only if all of each lies on clear ground, with 1 if one is cut, and with 2 if it cannot tell.
    RUN may be a file from `icestake handheld`.
    """
    from icestake.api import open_run
    from icestake.field.briefing import place_of, place_text
    from icestake.field.gis.avoid import read_way
    from icestake.field.lasting_route import lasting_ground, throughout
    from icestake.field.routing.cuts import cuts_of

    survey = (saved := saved_map(runs)) or (run := open_run(runs)).survey
    ways = [read_way(path, survey.crs, survey.box) for path in paths]
    if saved:
        describe_saved(saved, ground := saved.ground(survey_s(at, saved.start, saved.present_s)))
        ground = throughout([ground, saved.ground(ground.t_s + for_s)])
    else:
        with progress(run.survey, 1) as step:
            step("drawing zones")
            ground = lasting_ground((now := run.at(at)).moment, now.ground, now.t_s + for_s)
        describe(now.moment, now.ground)
    until = f" until {survey.when(ground.t_s + for_s)}" * bool(for_s)
    found = [cuts_of(way, ground) for way in ways]
    for path, way, cuts in zip(paths, ways, found, strict=True):
        length_m = way.length / ground.map_scale
        click.echo(f"CUT: {path} is not clear{until}." if cuts else f"{path}: all {length_m:,.0f} m are clear{until}.")
        if len(way.geoms) > 1:
            click.echo(f"  It has {len(way.geoms):,} separate lines, and the ground between them is not checked.")
        for cut in cuts:
            where = f"{cut.along_m:,.0f} m along, at {place_text(place_of(cut.start, ground))}"
            click.echo(f"  {cut.what} takes {cut.length_m:,.0f} m of it, from {where}")
    if any(found):
        raise SystemExit(1)
