"""The ground of a map's earlier frames, which is kept from day to day. No route or handheld ever gets one of these."""

import hashlib
from collections.abc import Sequence
from dataclasses import fields
from typing import Any

import shapely

from icestake.field.crevasses.inventory import Crevasse
from icestake.field.ground import Ground
from icestake.field.survey import Moment
from icestake.record.alarms import standing_alarms

_TABLES = "alarms", "uncollected"  # beside the estimates and the readings
_MOST_KEPT = 150  # a map has up to 120 frames


def earlier_ground(moment: Moment, crevasses: Sequence[Crevasse]) -> Ground:
    """As `Moment.ground`. An office's and a field log's go by more than the record's tables, and are drawn afresh."""
    survey = moment.survey
    if survey.news or survey.log is not None or moment.t_s >= survey.latest_s or not survey.kept.applies():
        return moment.ground(crevasses)

    def draw() -> tuple[list[Any], shapely.MultiPolygon]:
        ground = moment.ground(crevasses)
        return [getattr(ground, each.name) for each in fields(ground)], ground.clear

    parts, clear = survey.kept.value("frames", moment.t_s, _sources(moment, crevasses), draw, _MOST_KEPT)
    vars(ground := Ground(*parts))["clear"] = clear  # as its cached property would hold it
    return ground


def _sources(moment: Moment, crevasses: Sequence[Crevasse]) -> bytes:
    survey, t_s = moment.survey, moment.t_s
    plan = survey.gps, survey.planted_s, survey.waypoints, survey.due_s
    inspections = [each for each in survey.inspections if each.t_s <= t_s]
    hazards = [*(each.hazard for each in moment.seen), *survey.fixed_hazards]
    sources = (
        (survey.sources(t_s), survey.links.digest(t_s), survey.past.longest_sleep_s),
        [[mark for first_s, mark in survey.record.marks(table) if first_s <= t_s] for table in _TABLES],
        standing_alarms(survey.record, t_s),
        [each._replace(area=each.area.wkb) for each in inspections],
        [(kind, name, area.wkb) for kind, name, area in hazards],
        [(each.id, each.state, each.first_seen_s, each.hazard.wkb) for each in crevasses],
        [survey.links.pairs[each.links].tobytes() for each in crevasses],
        ([each.tobytes() for each in plan], survey.crs, survey.box, survey.map_scale),
        survey.terrain.ice and survey.terrain.ice.wkb,
    )
    return hashlib.sha256(repr(sources).encode()).digest()
