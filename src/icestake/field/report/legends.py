"""How QGIS draws each layer of a report's GeoPackage."""

from itertools import pairwise

from matplotlib import colormaps
from matplotlib.colors import to_rgba

from icestake.field.gis.styles import Rule, qml
from icestake.field.ground import KINDS
from icestake.field.map.frames import COLOURS
from icestake.field.survey import STATES

STRAIN_STEPS = 0.01, 0.03, 0.1, 0.3, 1.0  # a year
STRAIN_COLOURS = colormaps["YlOrRd"].resampled(len(STRAIN_STEPS) + 1)
_OPENING_STEPS_M = 0.5, 1.0, 2.0


def styles(usual_m_per_day: float, is_dated: bool) -> dict[str, str]:
    """By layer. Arrows are scaled to the usual speed."""
    zones, colours = (
        {"uncertain": "uncertain ground", **KINDS},
        COLOURS | {"uncertain": COLOURS["steep"], "steep": COLOURS["wide"]},
    )
    fills = [
        Rule(what, f"state = '{kind}'", "fill", _fill(colours[kind])) for kind, what in zones.items() if kind in COLOURS
    ]
    dots = [Rule(state, f"state = '{state}'", "marker", _dot(COLOURS[state], 1.2)) for state in STATES]
    widths = [
        Rule(f"opened {label} m", test, "line", _line(COLOURS["crevasse"], 0.3 + 0.4 * rank))
        for rank, (label, test) in enumerate(_classes("opening_m", _OPENING_STEPS_M))
    ]
    strain = [
        Rule(f"stretches {label} a year", test, "fill", _fill(STRAIN_COLOURS(rank), 0.7))
        for rank, (label, test) in enumerate(_classes("e1_per_year", STRAIN_STEPS))
    ]
    arrow = {
        "angle": "degrees(atan2(vx_m_per_day, vy_m_per_day))",
        "size": f"min(1 + 2 * speed_m_per_day / {max(usual_m_per_day, 0.01):.3g}, 8)",
    }
    links = [
        Rule("across a crevasse", "crevasse != ''", "line", _line(COLOURS["crevasse"], 0.15)),
        Rule("others", "ELSE", "line", _line(COLOURS["lost"], 0.05)),
    ]
    crevasses = [
        Rule("measured", "ELSE", "line", _line(COLOURS["crevasse"], 0.9)),
        Rule("suspected", "state = 'suspected'", "line", _line(COLOURS["crevasse"], 0.6) | {"line_style": "dash"}),
        Rule("closed", "state = 'closed'", "line", _line(COLOURS["lost"], 0.6)),
    ]
    return {
        "stakes": qml(dots),
        "regions": qml([Rule("95% region", "", "fill", _fill(COLOURS["usable"], 0.0))]),
        "zones": qml(fills),
        "links": qml(links),
        "alarms": qml([Rule("alarm", "", "marker", _dot(COLOURS["silent"], 2) | {"name": "triangle"})]),
        "crevasses": qml(crevasses, "id || ': ' || format_number(opening_m, 2) || ' m'"),
        "crevasse_history": qml(widths, day_field="date" * is_dated),
        "strain": qml(strain),
        "velocities": qml([Rule("velocity", "", "marker", _dot(COLOURS["ink"], 3) | {"name": "arrow"}, arrow)]),
        "hazards": qml([Rule(KINDS["hazard"], "", "fill", _fill(COLOURS["hazard"], 0.6))], "note"),
        "inspections": qml([Rule("found sound", "", "fill", _fill(COLOURS["inspected"], 0.1))], "note"),
    }


def _classes(field: str, steps: tuple[float, ...]) -> list[tuple[str, str]]:
    """The label and the filter of each."""
    between = [(f"{low:g} to {high:g}", f"{field} >= {low} AND {field} < {high}") for low, high in pairwise(steps)]
    return [
        (f"under {steps[0]:g}", f"{field} < {steps[0]}"),
        *between,
        (f"over {steps[-1]:g}", f"{field} >= {steps[-1]}"),
    ]


def _rgba(colour: str | tuple, alpha: float = 1.0) -> str:
    return ",".join(str(round(255 * part)) for part in to_rgba(colour, alpha))


def _fill(colour: str | tuple, alpha: float = 0.35) -> dict[str, object]:
    return {"color": _rgba(colour, alpha), "outline_color": _rgba(colour, 0.7), "outline_width": 0.1}


def _line(colour: str, width_mm: float) -> dict[str, object]:
    return {"line_color": _rgba(colour), "line_width": round(width_mm, 2), "capstyle": "round"}


def _dot(colour: str, size_mm: float) -> dict[str, object]:
    return {"name": "circle", "color": _rgba(colour), "outline_style": "no", "size": size_mm}
