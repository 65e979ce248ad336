"""`icestake export`"""

from pathlib import Path
from typing import TYPE_CHECKING

import click

from icestake.cli._field import OUT_FILE, at_option, describe, progress, runs_argument
from icestake.errors import UserError

if TYPE_CHECKING:
    from icestake.field.survey import Survey


@click.command()
@runs_argument
@click.option("--out", required=True, type=OUT_FILE, help="A .gpkg, .geojson, .gpx or .csv file.")
@click.option("--tracks", is_flag=True, help="Export each stake's track and velocity, with 95% intervals, instead.")
@at_option
def command(runs: tuple[Path, ...], out: Path, tracks: bool, at: str | None) -> None:
    """Export stakes, regions, uncertain zones and crevasses.

    \b
    .gpkg     the layers stakes, regions, zones, crevasses, links, alarms and any hazards and inspections
    .geojson  the same but for links and alarms, in WGS84, each feature with its layer's name
    .gpx      stakes as waypoints; zone borders, crevasses and inspections as tracks
    .csv      one row a stake
    """
    from icestake.api import open_run
    from icestake.field import export
    from icestake.field.gis.formats import SUFFIXES, check_destination, write_layers
    from icestake.world.run_folder import refuse_own_file

    survey = (run := open_run(runs)).survey
    refuse_own_file(out, runs)
    suffix = check_destination(out, SUFFIXES, survey.crs)
    if tracks:
        _export_tracks(survey, out, suffix, run.seconds(at))
        return
    ground = None
    with progress(survey, 2 if suffix == ".csv" else 4) as step:
        step("reading estimates")
        moment = run.at(at).moment
        layers = [export.waypoint_layer(moment) if suffix == ".gpx" else export.stake_layer(moment)]
        if suffix in (".gpkg", ".geojson"):
            layers.append(export.region_layer(moment))
        if suffix != ".csv":
            step("looking for crevasses")
            crevasses = moment.crevasses
            step("drawing zones")
            ground = moment.ground()
            layers += [export.zone_layer(ground), export.crevasse_layer(crevasses, survey)]
            layers += [export.inspection_layer(ground, survey)] * bool(ground.inspected)
            layers += [export.hazard_layer(moment)] * (bool(moment.seen) and suffix != ".gpx")
        if suffix == ".gpkg":
            layers += [export.link_layer(moment), export.alarm_layer(moment)]
        step("writing")
        write_layers(out, layers, survey.crs, survey.box)
    describe(moment, ground)
    if ground:
        click.echo(f"Open crevasses: {moment.crevasse_count(moment.crevasses)}.")
    if left_out := len(moment.stakes) - len(layers[0].table):
        click.echo(f"{left_out:,} lost stakes have no waypoint.")
    click.echo(
        f"Wrote {out}: {', '.join(f'{len(layer.table):,} {layer.name}' for layer in layers if len(layer.table))}."
    )


def _export_tracks(survey: "Survey", out: Path, suffix: str, end_s: float) -> None:
    from icestake.field.export import track_layers
    from icestake.field.gis.earlier import layers_in
    from icestake.field.gis.formats import write_layers
    from icestake.field.tracks import read_tracks

    if suffix == ".gpkg" and "crevasses" in layers_in(out):
        raise UserError(f"{out} holds crevasses and zones, which the tracks would replace; choose another --out")
    with progress(survey, 2) as step:
        step("reading estimates")
        positions, tracks = track_layers(read_tracks(survey, end_s), survey)
        step("writing")
        write_layers(
            out, {".csv": [positions], ".gpkg": [tracks, positions]}.get(suffix, [tracks]), survey.crs, survey.box
        )
    click.echo(f"Wrote {out}: the tracks of {len(tracks.table):,} stakes.")
    if missing := len(survey.planted_s) - len(tracks.table):
        click.echo(f"{missing:,} stakes have none, since they were not placed and heard twice.")
