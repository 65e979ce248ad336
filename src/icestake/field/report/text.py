"""What a report says, and in which order."""

import math
from collections.abc import Iterator, Sequence

import numpy as np

from icestake.field.briefing import hazard_rows, pieces_text, place_of, place_text, possible_gaps
from icestake.field.cores import on_cores
from icestake.field.export import unmeasured_text
from icestake.field.ground import Ground
from icestake.field.printed import bullets, image, table, tag
from icestake.field.report import charts
from icestake.field.report.figures import Figures
from icestake.field.report.growth import Growth
from icestake.field.survey import sensitivity_text

_CHART_S = 0.3  # roughly, to draw one
_STATES = {
    "suspected": "Replanted stakes, rough ice or a brink would give the same readings, so its width may be none.",
    "closed": "It has closed again.",
}
_READING = (
    "Figures in brackets, and the shade in charts, are 95% intervals.",
    "An opening is how far the banks have parted at the widest since the first readings across it. A crevasse that "
    "was open before then is wider by that much.",
    "The table's rate is the mean of the last ten days, and a chart's of about three days to either side. A crevasse "
    "is called opening only if its last three days alone show that it moves.",
    "A line on the map is the stretch that stands out in the readings. A length is from tip to tip.",
    "Strain rates come from the ranges between stakes, and include the opening of any crevasse. Velocities come from "
    "the stakes' places.",
    "Stakes show only ice that moves. Clear ground says nothing of snow bridges, or of crevasses that have not moved "
    "since the stakes were planted. This report is no route: ground can close within minutes.",
    "survey.gpkg, which comes with this report, has all these figures for QGIS, with a row for each crevasse and day.",
)


def report_parts(figures: Figures, ground: Ground) -> Iterator[str]:
    survey, moment = figures.survey, figures.moment
    grid = f" Maps are in {survey.crs}, with grid north up." if survey.crs else ""
    yield tag("p", f"From {survey.when(figures.from_s)} to {survey.when(moment.t_s)}.{grid}")
    yield bullets(_summary(figures, ground))
    yield image(charts.overview(moment, ground), "Map of stakes, crevasses and closed ground")
    if hazards := hazard_rows(moment):
        rows = [(row["note"], row["seen"], pieces_text(row), row["id"]) for row in hazards]
        yield from (tag("h2", "Hazards that crews saw"), table(("Note", "Seen", "Now near", "Id"), rows))
    if growth := figures.growth:
        heads = "Crevasse", "State", "First seen", "Opening, m", "Rate, cm a day", "Length, m", "Middle"
        yield from (tag("h2", "Crevasses"), table(heads, (_crevasse_row(figures, each) for each in growth)))
        for each, chart in zip(
            growth, on_cores(lambda one: charts.growth_chart(figures, one), growth, _CHART_S), strict=True
        ):
            name, remarks = each.crevasse.id, _remarks(each, ground)
            yield tag("section", tag("h3", name.capitalize()), *remarks, image(chart, f"Opening and rate of {name}"))
    strain, flow = tag("p", "Too few links were read over this span."), tag("p", "No stake was placed twice.")
    if len(figures.strain.corner):
        strain = image(charts.strain_map(figures, ground), "Map of the greatest strain rate")
    if len(figures.velocities.table):
        flow = image(charts.flow_map(figures, ground), "Map of the stakes' velocities")
    yield from (tag("section", tag("h2", "Strain"), strain), tag("section", tag("h2", "Flow"), flow))
    yield tag("section", tag("h2", "How to read this"), bullets([sensitivity_text(moment.slowest_shown), *_READING]))


def _summary(figures: Figures, ground: Ground) -> Iterator[str]:
    moment, survey = figures.moment, figures.survey
    text = f"Open crevasses: {moment.crevasse_count(moment.crevasses)}."
    rates = {
        each.id: rate for each, _, _, rate in figures.growth if rate and rate.low > 0 and each.state != "suspected"
    }
    suspected = sum(each.state == "suspected" for each in moment.crevasses)
    text += f" Of those, {len(rates):,} grew in the last ten days." * bool(rates)
    text += f" Only suspected: {suspected:,}." * bool(suspected)
    yield text
    if measured := [each for each in moment.crevasses if each.state not in ("closed", "suspected")]:
        widest = max(measured, key=lambda each: each.opening_m.value)
        text = f"The widest is {widest.id}, which has opened by {_interval(widest.opening_m, 2, unit=' m')}."
        if fastest := max(rates, key=rates.__getitem__, default=None):
            text += f" The fastest is {fastest}, at {_interval(rates[fastest], 1, 100, ' cm a day')}."
        yield text
    if gaps := possible_gaps(ground, survey.range_m):
        hectares = sum(each.area for each in gaps) / survey.map_scale**2 / 1e4
        yield f"Possible gaps, where links have grown but no width is measured: {len(gaps):,}, on {hectares:,.1f} ha."
    if moment.seen:
        yield f"Hazards that crews have recorded: {len(moment.seen):,}."
    if len(speeds := figures.velocities.table["speed_m_per_day"].to_numpy()):
        low, usual, high = np.quantile(speeds, [0.05, 0.5, 0.95])
        yield f"The ice moved {usual:.2f} m a day at the median stake, and {low:.2f} to {high:.2f} at nine in ten."
    if len(figures.strain.first):
        usual, high = np.quantile(figures.strain.first[:, 0], [0.5, 0.95])
        yield f"It stretched by {usual:.3f} a year at the median, and by over {high:.3f} on a twentieth of its area."
    usable = f"{moment.usable.sum():,} of {moment.planted:,}"
    yield f"At the end, {usable} stakes were usable, and {ground.clear_km2:,.2f} km² were clear."


def _crevasse_row(figures: Figures, growth: Growth) -> list[str]:
    crevasse, survey = growth.crevasse, figures.survey
    length_m, least_m, most_m = growth.length_m or (0, 0, math.inf)
    at_least = f"{least_m:,.0f} or more" if least_m >= 1 else "not known"
    return [
        crevasse.id.split()[-1],
        crevasse.state,
        survey.when(crevasse.first_seen_s)[: 10 if survey.start else None],
        _interval(crevasse.opening_m, 2),
        _interval(growth.lately_m_per_day, 1, 100) if growth.lately_m_per_day else "not known",
        _interval((length_m, least_m, most_m), 0) if math.isfinite(most_m) else at_least,
        place_text(place_of(crevasse.line.interpolate(0.5, normalized=True), survey)).replace(",", ", "),
    ]


def _remarks(growth: Growth, ground: Ground) -> list[str]:
    crevasse = growth.crevasse
    remarks = [_STATES.get(crevasse.state, "")]
    remarks += [f"It was {unmeasured_text(crevasse.unmeasured_s)}."] * bool(crevasse.unmeasured_s)
    if crevasse.state != "closed" and ground.opened_by(crevasse.hazard):
        remarks.append("A crew has inspected it, and opened some of its ground to routes.")
    return [tag("p", " ".join(remarks))] * any(remarks)


def _interval(interval: Sequence[float], digits: int, scale: float = 1.0, unit: str = "") -> str:
    value, low, high = (f"{scale * each:z,.{digits}f}" for each in interval)
    return f"{value}{unit} ({low} to {high})"
