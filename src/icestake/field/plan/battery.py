"""How long a planned survey's batteries would last."""

from icestake.stake.ports import DAY_S, PowerSheet
from icestake.world.energy import MJ_PER_WH

MEDIAN_MW, WORST_MW = 26.9, 30.5  # in a calm survey, at the default prices: docs/power.md has the method


def battery_text() -> str:
    median, worst = (PowerSheet.battery_wh * MJ_PER_WH / mw / DAY_S for mw in (MEDIAN_MW, WORST_MW))
    return (
        f"On slow ice with no handheld near, a battery of {PowerSheet.battery_wh:g} Wh lasts about {median:.0f} days, "
        f"and a busy stake's {worst:.0f}. For this survey and your hardware, add [power] to the scenario and run it."
    )
