"""`icestake handheld`"""

import logging
import signal
import sys
from contextlib import suppress
from pathlib import Path

import click

from icestake.cli._field import OUT_FILE, describe_saved
from icestake.engines.host import client
from icestake.errors import UserError


@click.command()
@click.argument("run", metavar="RUN|CONFIG.toml", type=click.Path(path_type=Path))
@click.option("--at", metavar="X,Y", help="Where it stands: in the survey's metres, or LAT,LON.")
@click.option("--out", type=OUT_FILE, help="A JSON file, for `map` and `route`.")
@click.option("--ground", type=OUT_FILE, help="Only write RUN's bars, as the ground.json that real handhelds load.")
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
    run: Path, at: str | None, out: Path | None, ground: Path | None, rounds: int | None, timeout: float | None
) -> None:
    """Join a running network as one more radio, and save the map that the stakes there pass on.

    It holds the clear ground and the hazards within about 22 radio ranges, and RUN's own bars. If no ground is clear,
    this exits with 1.

    With the handheld.toml that `provision` wrote, and no options, it runs on a real radio until it is stopped.
    """
    if run.suffix.lower() == ".toml" and not run.is_dir():
        return _run_for_real(run)
    if ground:
        _refuse(("at", "out", "rounds", "timeout"), "does not go with --ground, which uses no radio")
        return _write_ground(run, ground)
    if at is None or out is None:
        raise click.UsageError(f"Missing option '{'--at' if at is None else '--out'}'.")
    from icestake.engines.handhelds import rounds_for_a_map
    from icestake.engines.host.control.handheld import unpacked
    from icestake.field.gis.coordinates import parse_point
    from icestake.field.handheld_map import from_chart, vouched_xy
    from icestake.field.survey import Survey
    from icestake.world.run_folder import load_run_scenario, refuse_own_file

    if not out.parent.is_dir():
        raise UserError(f"cannot write {out}: there is no folder {out.parent}")
    refuse_own_file(out, [run])
    scenario = load_run_scenario(run)
    place = parse_point(at, "--at", scenario.crs, scenario.box)
    heard = client.handheld(run, *place, rounds or rounds_for_a_map(scenario, *place), timeout)
    chart = unpacked(heard["chart"])
    saved = from_chart(chart, heard["t_s"], place, Survey([run], also_xy=vouched_xy(chart)))
    saved.save(out)
    describe_saved(saved, shown := saved.ground())
    click.echo(f"Wrote {out}.")
    if shown.clear.is_empty:
        click.echo("No stake may be in range, or none has a map yet: the first whole one takes about 90 rounds.")
        raise SystemExit(1)


def _refuse(names: tuple[str, ...], why: str) -> None:
    for name in names:
        if click.get_current_context().get_parameter_source(name) is not click.core.ParameterSource.DEFAULT:
            raise click.UsageError(f"--{name} {why}")


def _write_ground(run: Path, path: Path) -> None:
    from icestake.field.gis.formats import check_destination
    from icestake.field.handheld_map import with_bars
    from icestake.field.survey import Survey
    from icestake.world.run_folder import load_run_scenario, refuse_own_file

    check_destination(path, [".json"])
    refuse_own_file(path, [run])
    ground = with_bars(Survey([run])).model_copy(update={"box": load_run_scenario(run).box})
    ground.save(path)
    bars = sum(each.is_loaded for each in ground.hazards)
    click.echo(f"Wrote {path}, with {bars:,} bar{'s' * (bars != 1)} as of {ground.when(ground.t_s)}.")


def _run_for_real(path: Path) -> None:
    why = f"goes with a RUN; a real handheld takes all its settings from {path}"
    _refuse(("at", "out", "ground", "rounds", "timeout"), why)
    from icestake.engines.device.printer import Printer
    from icestake.fleet.handheld import run

    logging.basicConfig(format="%(message)s", stream=Printer(sys.stderr))
    out = Printer(sys.stdout)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with suppress(KeyboardInterrupt):
        run(path, lambda line: out.write(line + "\a" * ("WARNING" in line and sys.stdout.isatty()) + "\n"))
