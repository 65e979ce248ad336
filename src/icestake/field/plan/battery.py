"""How long a planned survey's batteries would last."""

from icestake.stake.ports import DAY_S, PowerSheet
from icestake.world.energy import MJ_PER_WH

# The highest that were measured at the default prices, rounded up: docs/power.md has the surveys.
MEDIAN_MW, WORST_MW = 48.0, 53.0


def battery_text() -> str:
    median, worst = (int(PowerSheet.battery_wh * MJ_PER_WH / mw / DAY_S) for mw in (MEDIAN_MW, WORST_MW))
    return (
        f"How long this layout's batteries last is not known. In the busiest survey that was measured, the first of "
        f"{PowerSheet.battery_wh:g} Wh would be flat after {worst} days, and half after {median}. Crowds, gateways "
        "and fast ice may draw more. To find out, add [power] to the scenario and run it."
    )
