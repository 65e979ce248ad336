"""Writes a report's two files."""

from collections.abc import Callable
from pathlib import Path

import numpy as np

from icestake.errors import UserError
from icestake.field import export
from icestake.field.gis.earlier import refuse_others_work
from icestake.field.gis.formats import write_layers
from icestake.field.printed import refuse_other_page, write_page
from icestake.field.report.figures import Figures
from icestake.field.report.legends import styles
from icestake.field.report.text import report_parts
from icestake.files import make_folder
from icestake.world.run_folder import refuse_own_file

PAGE, LAYERS = "report.html", "survey.gpkg"
STEPS = 6


def write_report(out: Path, figures: Figures, title: str | None, step: Callable[[str], object]) -> None:
    """`step` is called as each of the `STEPS` begins. Nothing is replaced until all is worked out."""
    moment, survey = figures.moment, figures.survey
    for name in PAGE, LAYERS:
        refuse_own_file(out / name, survey.runs)
    try:
        make_folder(out)
        refuse_other_page(out / PAGE)
        refuse_others_work(out / LAYERS, {})
    except OSError as error:
        raise UserError(f"cannot write the report to {out}: {error.strerror}") from error
    if not out.is_dir():
        raise UserError(f"{out} is a file; give a folder for the report")
    step("looking for crevasses")
    ground = moment.ground(moment.crevasses)
    step("measuring each day")
    layers = [figures.crevasses, figures.crevasse_history]
    step("fitting strain")
    layers += [figures.strain_layer]
    step("following stakes")
    layers += [figures.velocities, export.stake_layer(moment), export.region_layer(moment), export.zone_layer(ground)]
    layers += [export.link_layer(moment), export.alarm_layer(moment)]
    layers += [export.hazard_layer(moment)] * bool(moment.seen)
    layers += [export.inspection_layer(ground, survey)] * bool(ground.inspected)
    step("drawing")
    parts = list(report_parts(figures, ground))
    step("writing")
    speeds = figures.velocities.table["speed_m_per_day"].to_numpy()
    legends = styles(float(np.median(speeds)) if len(speeds) else 0.0, survey.start is not None)
    write_layers(out / LAYERS, layers, survey.crs, survey.box, {layer.name: legends[layer.name] for layer in layers})
    write_page(out / PAGE, title or f"Survey report: {survey.name}", parts)
