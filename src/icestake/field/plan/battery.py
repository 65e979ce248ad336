"""How long a planned survey's batteries would last."""

from icestake.stake.ports import DAY_S, PowerSheet
from icestake.world.energy import MJ_PER_WH

# At the default prices: docs/power.md has the method.
CALM_MW, BUSIEST_CALM_MW, BUSIEST_MW = 27.0, 36.0, 53.0


def battery_text() -> str:
    battery_mj = PowerSheet.battery_wh * MJ_PER_WH
    calm, busiest_calm, busiest = (int(battery_mj / mw / DAY_S) for mw in (CALM_MW, BUSIEST_CALM_MW, BUSIEST_MW))
    return (
        f"Expect the first batteries of {PowerSheet.battery_wh:g} Wh to be flat after about {busiest} days if a "
        f"handheld or a hazard stays near. At best, on calm, slow ice, that is {busiest_calm} days, and the median "
        f"stake lasts {calm}. For this survey and your hardware, add [power] to the scenario and run it."
    )
