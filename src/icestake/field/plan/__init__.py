"""Plans a survey on a real outline: where the stakes go, which carry GPS, and what will be weak."""

from icestake.field.plan.battery import endurance
from icestake.field.plan.outline import Outline, read_outline
from icestake.field.plan.part import read_part
from icestake.field.plan.planner import Plan, plan_survey
from icestake.field.plan.season import season_of

__all__ = ["Outline", "Plan", "endurance", "plan_survey", "read_outline", "read_part", "season_of"]
