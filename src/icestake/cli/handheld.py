"""`icestake handheld`"""

import logging
import math
import signal
import sys
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING

import click

from icestake.cli._field import OUT_FILE, describe_saved
from icestake.engines.host import client
from icestake.errors import UserError

if TYPE_CHECKING:
    from icestake.field.team_way import TeamWay
    from icestake.world.scenario import Scenario

_BESIDE_M = 45.0  # of a route: a disc that stands for it holds so much more, and a handheld so near is at its start
_STRAIGHT_M = 5.0
_BY_RADIO = "at", "radius", "route", "out", "rounds", "timeout"


@click.command()
@click.argument("run", metavar="RUN|CONFIG.toml", type=click.Path(path_type=Path))
@click.option("--at", metavar="X,Y", help="Where it stands, in metres or as LAT,LON.  [default: the route's start]")
@click.option(
    "--radius",
    type=click.FloatRange(0, client.MOST_RADIUS_M, min_open=True),
    default=client.RADIUS_M,
    metavar="M",
    help="How far round it the ground is mapped.  [default: 500; at most 2000]",
)
@click.option(
    "--route",
    type=click.Path(exists=True, dir_okay=False, path_type=Path),
    metavar="FILE",
    help="Map the ground along this way instead: a GPX file, or any other that `route` writes.",
)
@click.option("--out", type=OUT_FILE, help="A JSON file, for `map` and `route`.")
@click.option(
    "--ground",
    type=OUT_FILE,
    help="Only write RUN's bars and sound ground, as the ground.json that real handhelds load.",
)
@click.option(
    "--rounds",
    type=click.IntRange(1, client.MOST_LISTENING_ROUNDS),
    help="How long it listens.  [default: until the furthest stakes can have answered]",
)
@click.option(
    "--timeout",
    type=click.FloatRange(0, 1e9, min_open=True),
    metavar="SECONDS",
    help="How long to wait.  [default: a minute, or twice the rounds and ten more]",
)
def command(
    run: Path,
    at: str | None,
    radius: float,
    route: Path | None,
    out: Path | None,
    ground: Path | None,
    rounds: int | None,
    timeout: float | None,
) -> None:
    """Join a running network as one more radio, and save the map that the stakes there pass on.

    It books the ground round it, or along a way, and adds RUN's own bars. With --route it says how far that way is
    clear. If no ground is clear, this exits with 1.

    With the handheld.toml that `provision` wrote, and no options, it runs on a real radio until it is stopped.
    """
    if run.suffix.lower() == ".toml" and not run.is_dir():
        return _run_for_real(run)
    if ground:
        _refuse(_BY_RADIO, "does not go with --ground, which uses no radio")
        return _write_ground(run, ground)
    if out is None or not (at or route):
        raise click.UsageError(f"Missing option '{'--out' if at or route else '--at'}'.")
    if route:
        _refuse(("radius",), "does not go with --route")
    if math.isnan(radius):
        raise click.UsageError("--radius takes metres")
    from icestake.engines.handhelds import told
    from icestake.engines.host.control.handheld import unpacked
    from icestake.field.gis.coordinates import parse_point
    from icestake.field.handheld_map import from_chart, vouched_xy
    from icestake.field.survey import Survey
    from icestake.field.team_way import TeamWay
    from icestake.stake.hazard_map.handheld import listening_s
    from icestake.world.run_folder import load_run_scenario, refuse_own_file

    if not out.parent.is_dir():
        raise UserError(f"cannot write {out}: there is no folder {out.parent}")
    refuse_own_file(out, [run], [route] if route else [])
    scenario = load_run_scenario(run)
    way = TeamWay.read(route, scenario.crs, scenario.box) if route else None
    x, y = way.ahead.coords[0] if way and not at else parse_point(at or "", "--at", scenario.crs, scenario.box)
    radius, points = _booking_for(way, (x, y), scenario) if way else (radius, [])
    rounds = rounds or math.ceil(listening_s(told(scenario, "visitor"), radius) / scenario.round_s) + 1
    heard = client.handheld(run, x, y, rounds, timeout, radius, points)
    chart = unpacked(heard["chart"])
    saved = from_chart(chart, heard["t_s"], (x, y), Survey([run], also_xy=vouched_xy(chart)))
    saved.save(out)
    describe_saved(saved, shown := saved.ground())
    if way:
        ahead = way.look(shown)
        click.echo(f"From its start, {ahead.text}" + f"; {ahead.barred_by} bars it there" * bool(ahead.barred_by) + ".")
    click.echo(f"Wrote {out}.")
    if shown.clear.is_empty:
        click.echo("No stake may be in range, or none is sure of its place yet.")
        raise SystemExit(1)


def _booking_for(way: "TeamWay", place: tuple[float, float], scenario: "Scenario") -> tuple[float, list[list[float]]]:
    """A radius, and the way's points. A corridor's words come only so far, so a longer way takes a disc."""
    import shapely

    from icestake.stake.hazard_map.area import AHEAD_CELLS
    from icestake.stake.hazard_map.grid import RANGE_CELLS

    here, line = shapely.Point(place), way.ahead
    radius_m = max(math.dist(place, each) for each in line.coords) / scenario.map_scale + _BESIDE_M
    is_short = line.length <= (AHEAD_CELLS / RANGE_CELLS - 1) * scenario.map_range_m
    if is_short and here.distance(line.interpolate(0)) <= _BESIDE_M:
        return line.length / scenario.map_scale, shapely.get_coordinates(line.simplify(_STRAIGHT_M)).round(1).tolist()
    if radius_m > client.MOST_RADIUS_M:
        click.echo(f"Only the part of the way within {client.MOST_RADIUS_M:,.0f} m of the handheld can be mapped.")
    return min(radius_m, client.MOST_RADIUS_M), []


def _refuse(names: tuple[str, ...], why: str) -> None:
    for name in names:
        if click.get_current_context().get_parameter_source(name) is not click.core.ParameterSource.DEFAULT:
            raise click.UsageError(f"--{name} {why}")


def _write_ground(run: Path, path: Path) -> None:
    from icestake.field.gis.formats import check_destination
    from icestake.field.handheld_map import office_file
    from icestake.field.survey import Survey
    from icestake.world.run_folder import refuse_own_file

    check_destination(path, [".json"])
    refuse_own_file(path, [run])
    ground = office_file(Survey([run]))
    ground.save(path)
    bars = sum(each.is_loaded for each in ground.hazards)
    click.echo(f"Wrote {path}, with {bars:,} bar{'s' * (bars != 1)} as of {ground.when(ground.t_s)}.")
    if ground.is_simulated:
        click.echo(f"It is of {'a part of ' * ground.is_partial}a simulated survey, so a real handheld refuses it.")
    if (sound := ground.ruled_out) and sound.area and sound.until_s > ground.t_s:
        km2 = sound.area.area / ground.map_scale**2 / 1e6
        click.echo(f"It rules out a gap on {km2:,.2f} km², until {ground.when(sound.until_s)} at the latest.")


def _run_for_real(path: Path) -> None:
    why = f"goes with a RUN; a real handheld takes all its settings from {path}"
    _refuse((*_BY_RADIO, "ground"), why)
    from icestake.engines.device.printer import Printer
    from icestake.fleet.handheld import run

    logging.basicConfig(format="%(message)s", stream=Printer(sys.stderr))
    out = Printer(sys.stdout)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with suppress(KeyboardInterrupt):
        run(path, lambda line: out.write(line + "\a" * ("WARNING" in line and sys.stdout.isatty()) + "\n"))
