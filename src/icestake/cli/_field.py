"""What the field teams' commands share: their run folders, the time asked for, and progress."""

import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Any

import click

from icestake.errors import UserError
from icestake.times import span_s, time_text

if TYPE_CHECKING:
    from icestake.field.ground import Ground
    from icestake.field.handheld_map import HandheldMap
    from icestake.field.survey import Moment, Survey

_LONG_WORK_STAKES = 2000
_NAMES_SHOWN = 5
_MISSED_MAPS = 3


class _Time(click.ParamType):
    name = "time"

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> float:
        try:
            return span_s(value)
        except UserError as error:
            self.fail(str(error), param, ctx)


class _Slope(click.ParamType):
    name = "degrees"

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> float:
        if not 0 < (degrees := click.FLOAT.convert(value, param, ctx)) <= 90:
            self.fail(f"{value!r} is not a slope above 0 and up to 90 degrees", param, ctx)
        return degrees


SLOPE, TIME = _Slope(), _Time()
runs_argument = click.argument("runs", metavar="RUN...", nargs=-1, required=True, type=click.Path(path_type=Path))
at_option = click.option(
    "--at",
    metavar="TIME",
    help="Since the start (seconds, 90m, 1.5h, 10d), from the present (+8h, -1d), or a date (2027-07-03T06:00+02:00). "
    "It may be later than the record. Default: the end of the newest round, or the present if the hosts have stopped.",
)
OUT_FILE = click.Path(dir_okay=False, path_type=Path)


@contextmanager
def progress(survey: "Survey", steps: int) -> Iterator[Callable[[str], None]]:
    """Yields a function to call with the name of each step as it starts."""
    from tqdm import tqdm

    delay_s = 0 if len(survey.planted_s) >= _LONG_WORK_STAKES else 2
    layout = "{desc} {bar:20} {n_fmt}/{total_fmt} {elapsed}"
    with tqdm(total=steps, file=sys.stderr, delay=delay_s, leave=False, mininterval=0, bar_format=layout) as bar:

        def step(name: str) -> None:
            bar.set_description_str(f"{name:<22}", refresh=False)
            bar.update()

        yield step


def describe(moment: "Moment", ground: "Ground | None" = None) -> None:
    """Says what time an answer is for, and what it could not take into account."""
    import numpy as np

    from icestake.field.briefing import staleness

    line = f"At {moment.survey.when(moment.t_s)}: {moment.usable.sum():,} of {moment.planted:,} stakes usable"
    click.echo(line + (f", {ground.clear_km2:,.2f} km² of ground clear." if ground else "."))
    for line in staleness(moment):
        click.echo(line)
    counts = ~np.isin(moment.stakes.stake, moment.written_off)
    if gone := moment.stakes.take(moment.vanished & ~moment.overdue & counts).ids:
        click.echo(f"Vanished while others carried on, and a hazard until heard again: {_some(gone)}.")
    if late := moment.stakes.take(moment.overdue & counts).ids:
        click.echo(f"Their reports are overdue, so their ground is closed until those arrive: {_some(late)}.")
    if ground and moment.forgotten:
        click.echo(
            "Some neighbours have all lost their disks, or may be back on old ones, or were started late without "
            "--planted. Their ground is closed until readings from before and since have come, or a crew has "
            "inspected it."
        )
    if len(moment.unpublished):
        click.echo(f"{len(moment.unpublished):,} planted stakes have no estimate in these folders.")
    if ground and (seen := ground.of_kind("hazard")):
        click.echo(f"Hazards that crews have recorded, whose ground is closed: {len(seen):,}.")
    if ground and ground.inspected:
        click.echo(f"Inspections in force, which lift older bars: {len(ground.inspected):,}.")
    if ground and moment.anywhere:
        where = "the fleet's folder, and import again" if moment.survey.news else "the run's scenario folder"
        click.echo(
            f"Never heard, and without x and y: {_some(moment.anywhere)}. They may stand anywhere, so only inspected "
            f"ground is clear. Add their x and y to the table of stakes in {where}."
        )
    if ground and ground.unplaced:
        click.echo(
            f"{ground.unplaced:,} stakes could be anywhere, so the widest gaps between stakes are uncertain too."
        )


def _some(ids: list[str]) -> str:
    return f"{len(ids):,} ({', '.join(map(printable, ids[:_NAMES_SHOWN]))}{', ...' * (len(ids) > _NAMES_SHOWN)})"


def saved_map(runs: tuple[Path, ...], is_live: bool = False) -> "HandheldMap | None":
    """A handheld's map, if a file stands in place of the run. One that `is_live` ages even if it states no date."""
    from icestake.field.handheld_map import Stamp, read_handheld_map

    if not (files := [path for path in runs if path.is_file()]):
        return None
    if len(runs) > 1:
        raise click.UsageError(f"{files[0]} is a file; give one handheld's map, or the folders of one run")
    saved = read_handheld_map(files[0])
    if is_live and not saved.stamp:
        return saved.model_copy(update={"stamp": Stamp(unix_s=files[0].stat().st_mtime)})
    return saved


def describe_saved(saved: "HandheldMap", ground: "Ground") -> None:
    import shapely

    x, y = saved.at
    click.echo(f"At {saved.when(ground.t_s)}, by the handheld at {x:.0f},{y:.0f}: {saved.summary(ground)}.")
    if (
        saved.stamp
        and (age_s := saved.present_s - saved.t_s) > _MISSED_MAPS * saved.stamp.every_s * saved.stamp.speedup
    ):
        click.echo(f"STOPPED {time_text(age_s)} ago: this file has had no news of hazards since.")
    for kind, what in (("hazard", "Recorded hazards"), ("crevasse", "Opening links"), ("vanished", "Vanished stakes")):
        if barred := shapely.union_all([hazard.area for hazard in ground.of_kind(kind)]):
            click.echo(f"{what} bar {max(barred.area / ground.map_scale**2 / 1e4, 0.1):,.1f} hectares.")
    for remark in (*saved.remarks, *[f"It last said: {saved.outlook}."] * bool(saved.outlook)):
        click.echo(remark)


def printable(name: str) -> str:
    return name if name.isprintable() else ascii(name)
