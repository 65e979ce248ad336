"""What a scenario must be before a run or a fleet begins with it. One that has begun goes on as it is."""

import numpy as np

from icestake.errors import UserError
from icestake.stake.gnss.speedometer import FASTEST_ICE_M_PER_S
from icestake.stake.ports import BEACON_FRAME_BYTES, DAY_S
from icestake.world.faults import Fault
from icestake.world.scenario import Scenario

STALE_M = 1.0  # a fixed altitude may go wrong by this much in a run: the default altimeter's own error
PARTITION_ROUNDS = 30  # `widening` judges a partition from then on
BEFORE_ROUNDS, AFTER_ROUNDS = 10, 60  # `recovery` judges a fault that has so many rounds on each side
SWING_M = 2.0  # reach that swings by more between two fixes cannot stay within a quarter of its mean
OFF_ICE_M = 100.0  # an outline can be some decades old, and a receiver may stand on the bank


def refuse_to_run(scenario: Scenario) -> None:
    """With some rounds and fixes, no stake could keep the promise by which the scenario's faults are judged."""
    hardware, round_s = scenario.hardware, scenario.round_s
    _refuse_fixed_altitudes(scenario, STALE_M * DAY_S / scenario.duration_s)
    if scenario.ground.outline:
        _read_ice(scenario)
    faults = [each.fault for each in scenario.faults]
    budget = scenario.sheet.radio.budget_bytes_per_hour
    parted_s = [min(each.end_s, scenario.duration_s) - each.start_s for each in faults if each.kind == "partition"]
    if 0 < budget * round_s < BEACON_FRAME_BYTES * 3600 and max(parted_s, default=0) > PARTITION_ROUNDS * round_s:
        raise UserError(
            f"{scenario.name}: a round of {round_s:g} s pays for {budget * round_s / 3600:.0f} bytes, and a beacon "
            f"takes {BEACON_FRAME_BYTES}, so stakes could not learn of a partition within {PARTITION_ROUNDS} "
            f"rounds. Set round_s to {np.ceil(BEACON_FRAME_BYTES * 3600 / budget):g} or more, "
            "or raise radio.budget_bytes_per_hour"
        )
    bound_m_per_s = min(scenario.sheet.terrain.max_speed_m_per_day / DAY_S, FASTEST_ICE_M_PER_S)
    is_judged = any(_may_be_judged(each, scenario) for each in faults)
    if is_judged and bound_m_per_s * (hardware.gps.interval_s - round_s) > SWING_M:
        raise UserError(
            f"{scenario.name}: the ice may move {bound_m_per_s * hardware.gps.interval_s:.3g} m between two fixes, so "
            "regions would swing too much to recover from a fault. "
            f"Set gps.interval_s to {np.floor(SWING_M / bound_m_per_s + round_s):g} or less"
        )


def refuse_to_plant(scenario: Scenario) -> None:
    import shapely

    from icestake.field.plan.joints import refuse_weak_joints

    stakes = scenario.stakes
    _refuse_fixed_altitudes(scenario, 0.0)
    if scenario.ground.outline:
        off_m = np.nan_to_num(shapely.distance(_read_ice(scenario), shapely.points(stakes.xy))) * ~stakes.gps
        if off_m[row := int(off_m.argmax())] > OFF_ICE_M:
            raise UserError(
                f"{scenario.name}: stake {stakes.ids[row]!r} is {off_m[row]:,.0f} m off the ice of ground.outline; "
                "check its x and y"
            )
    refuse_weak_joints(stakes, scenario.sheet.link_range_m * scenario.map_scale, scenario.name)


def _may_be_judged(fault: Fault, scenario: Scenario) -> bool:
    end_s = fault.start_s if fault.kind == "crash" and fault.duration_s is None else fault.end_s
    round_s = scenario.round_s
    return fault.start_s >= BEFORE_ROUNDS * round_s and end_s + AFTER_ROUNDS * round_s <= scenario.duration_s


def _refuse_fixed_altitudes(scenario: Scenario, most_m_per_day: float) -> None:
    climbs = scenario.stakes.vz_m_per_day
    if scenario.hardware.terrain.altimeter == "fixed" and climbs is not None and abs(climbs).max() > most_m_per_day:
        raise UserError(
            f"{scenario.name}: stakes rise or sink by up to {abs(climbs).max():.3g} m a day, so fixed altitudes would "
            'misplace them; set terrain.altimeter = "live"'
        )


def _read_ice(scenario: Scenario) -> object:
    """As `plan` reads an outline: each of several polygons must show that it is ice."""
    from icestake.field.plan.terrain import read_terrain  # slow to load

    return read_terrain(scenario.sources["ground.outline"], None, scenario.crs, lambda: scenario.stakes.xy, ()).ice
