"""`icestake map`"""

import time
from pathlib import Path
from typing import TYPE_CHECKING

import click

from icestake.cli._field import OUT_FILE, at_option, describe, describe_saved, progress, runs_argument, saved_map
from icestake.errors import UserError
from icestake.times import survey_s

if TYPE_CHECKING:
    from icestake.field.handheld_map import HandheldMap

WATCH_S = 30.0  # between two drawings, or as long as one takes


@click.command()
@runs_argument
@click.option("--out", default="map.html", show_default=True, type=OUT_FILE, help="An .html page or a .png picture.")
@click.option(
    "--truth/--no-truth",
    default=None,
    help="Show a simulated run's true positions, or leave them out of the file. Default: the page has a switch.",
)
@at_option
@click.option("--watch", is_flag=True, help="Keep the file current until Ctrl-C. An open page then reloads itself.")
def command(runs: tuple[Path, ...], out: Path, truth: bool | None, at: str | None, watch: bool) -> None:
    """Draw stakes, 95% regions, uncertain zones and crevasses.

    The page works offline, and its time slider ends at --at. RUN may be a file from `icestake handheld`.
    """
    from icestake.field.gis.formats import check_destination
    from icestake.world.run_folder import refuse_own_file

    refuse_own_file(out, runs)
    is_page = check_destination(out, [".html", ".htm", ".png"]) != ".png"

    def draw(every_s: float | None) -> None:
        if saved := saved_map(runs, is_live=watch):
            _draw_saved(saved, out, is_page, truth, at, every_s)
        else:
            _draw_run(runs, out, is_page, truth, at, every_s)
        click.echo(f"Wrote {out} ({out.stat().st_size / 1e6:.1f} MB).")

    began_s = time.monotonic()
    draw(WATCH_S if watch else None)
    while watch:
        time.sleep(wait_s := max(WATCH_S, time.monotonic() - began_s))
        began_s = time.monotonic()
        try:
            draw(2 * wait_s)
        except UserError as error:  # a folder may be in the middle of a copy
            click.echo(f"{out} is left as it was: {error}", err=True)


def _draw_run(
    runs: tuple[Path, ...], out: Path, is_page: bool, truth: bool | None, at: str | None, every_s: float | None
) -> None:
    from icestake.api import open_run
    from icestake.field.map.frames import draw_frames, frame_times, true_positions

    survey = (run := open_run(runs)).survey
    end_s = run.seconds(at)
    times_s = frame_times(survey, end_s) if is_page else [end_s]
    positions = true_positions(survey, times_s) if truth or (is_page and truth is None) else None
    if truth and positions is None:
        raise UserError(
            "--truth needs a simulated run, not an office's folder, whose scenario has x and y for every stake"
        )
    with progress(survey, 2 * len(times_s) + 2) as step:
        frames = draw_frames(survey, times_s, step)
        step("writing")
        if is_page:
            from icestake.field.map.page import write_page

            write_page(out, frames, positions, bool(truth), every_s)
        else:
            from icestake.field.map.picture import write_picture

            write_picture(out, frames[0], None if positions is None else positions[0])
    describe(frames[-1].moment, frames[-1].ground)


def _draw_saved(
    saved: "HandheldMap", out: Path, is_page: bool, truth: bool | None, at: str | None, every_s: float | None
) -> None:
    from icestake.field.map.page import write_ground_page
    from icestake.field.map.picture import write_ground_picture

    if truth:
        raise UserError("--truth needs the run: a handheld's map holds no truth")
    ground = saved.ground(survey_s(at, saved.start, saved.present_s))
    if is_page:
        write_ground_page(
            out, ground, saved.survey, saved.summary(ground), saved.at, saved.clear, every_s, saved.stamp, saved.start
        )
    else:
        write_ground_picture(out, ground, saved.survey, saved.summary(ground), saved.at, saved.start)
    describe_saved(saved, ground)
