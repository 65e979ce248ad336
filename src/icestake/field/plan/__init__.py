"""Plans a survey on a real outline: where the stakes go, which carry GPS, and what will be weak."""

from icestake.field.plan.outline import Outline, read_outline
from icestake.field.plan.planner import Plan, plan_survey

__all__ = ["Outline", "Plan", "plan_survey", "read_outline"]
