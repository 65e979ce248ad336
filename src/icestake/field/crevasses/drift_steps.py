"""The compiled steps by which a `Drift` follows the ice. A season's map takes a quarter of a million of them.

Shifts and velocities are complex here, and NaN if unknown.
"""

import math
from typing import NamedTuple

import numpy as np

from icestake.kernel_cache import cached_kernel
from icestake.stake.ports import DAY_S

SLACK_M = 5.0  # for the errors of two places of one stake
JUMP_M = 2.5  # the same for the median of many stakes, which share about half of their error
FAR_M = 15.0  # under half of a bar's half-width: a hazard that is drawn so far off is still barred
STEADY_DAYS = 5.0  # any shorter drift is mostly error, and is not continued unless it went far
FLOW_DAYS = 10.0  # the flow is the mean velocity of about this long
CREEP_STEPS = 10  # that are compared with each other
DOUBT_CORNERS = 11
_CREEP_DAYS = 0.4  # the shortest of those that counts
_USUAL_STEPS = 6  # of those, the nearest to their median give the flow
_FLOW_ERROR_M_PER_DAY = 0.1  # a metre in `FLOW_DAYS`
_LEAST_TURN = math.radians(10)  # by which unseen ice may leave its course, however well that was measured
_RIM_CORNERS = DOUBT_CORNERS - 2
_SHEAR = 0.1  # of the speed bound: how fast an unseen stake may part from the others

_compiled = cached_kernel(nogil=True, error_model="numpy")


class Pace(NamedTuple):
    """What all the stakes together have shown of the ice."""

    flow: complex = 0j  # in metres a day, with no jump of the stakes in it
    timed_days: float = 0.0  # that the flow was measured over
    has_jumped: bool = False  # in the last step
    lately: int = 0  # how many of the newest steps that were no jumps are held
    crept_m: complex = 0j  # the sum of what earlier ones had beyond the usual step of their time


class Riders(NamedTuple):
    """The arrays of a `Drift`, which each step changes in place."""

    ice_m: np.ndarray
    replanted_m: np.ndarray
    unseen_days: np.ndarray
    away_days: np.ndarray
    lately_days: np.ndarray
    lately_m: np.ndarray


@_compiled
def follow(
    pace: Pace,
    riders: Riders,
    spans_days: np.ndarray,
    shifts_m: np.ndarray,
    m_per_day: float,
    slips_m: np.ndarray,
    doubts_m: np.ndarray,
) -> Pace:
    """Takes a step for each row of `shifts_m`. One that leaves a slip or a doubt writes it in its row of those."""
    ice_m, replanted_m, unseen_days, away_days = riders[0], riders[1], riders[2], riders[3]
    count = len(ice_m)
    steps_m, rides, leads = np.empty(count, np.complex128), np.empty(count, np.bool_), np.empty(count, np.bool_)
    for step, days in enumerate(spans_days):
        shift_m, flow, is_first = shifts_m[step], steady_flow(pace), True
        for stake in range(count):
            steps_m[stake] = shift_m[stake] - replanted_m[stake] - ice_m[stake]
            is_first &= math.isnan(steps_m[stake].real)
        for stake in range(count):
            if is_first:  # none had a place of its own at the sighting, so this is the first comparison
                steps_m[stake] = shift_m[stake] - ice_m[stake]
            rides[stake] = abs(steps_m[stake]) <= m_per_day * (days + _SHEAR * unseen_days[stake]) + SLACK_M
            leads[stake] = rides[stake] and unseen_days[stake] == 0
        slip_m = 0j
        if leads.any():
            pace, slip_m = _led(pace, riders, days, _median(steps_m, leads))
        else:
            slip_m = _came_back(steps_m, unseen_days, days, flow, m_per_day, rides, leads, doubts_m[step])
        if abs(slip_m) > JUMP_M:
            slips_m[step] = slip_m
        is_led = leads.any()
        usual_m = _median(steps_m, leads) if is_led else flow * days
        for stake in range(count):
            own_m, since_days = steps_m[stake], unseen_days[stake] + days
            away_days[stake] += days
            # A gap's own jump may take a bank further than the ice goes.
            may_be_bank = is_led and abs(own_m) <= m_per_day * (days + _SHEAR * unseen_days[stake]) + FAR_M
            if math.isfinite(own_m.real) and not (rides[stake] or may_be_bank or away_days[stake] > since_days):
                away_days[stake] = since_days
            ice_m[stake] += own_m if rides[stake] else usual_m
            unseen_days[stake] = since_days
            if math.isfinite(shift_m[stake].real):
                replanted_m[stake], unseen_days[stake] = shift_m[stake] - ice_m[stake], 0.0
    return pace


@_compiled
def steady_flow(pace: Pace) -> complex:
    return pace.flow if pace.timed_days >= STEADY_DAYS or abs(pace.flow) * pace.timed_days > FAR_M else 0j


@_compiled
def unseen_reach_m(flow: complex, days: float, m_per_day: float) -> np.ndarray:
    """Corners of where unseen ice may be, from where its `flow` would have it.

    It may have stood still, or gone on at the speed bound. The slower it was, the less is known of its course.
    """
    speed, corners_m = abs(flow), np.full(_RIM_CORNERS + 1, -days * flow)
    turn = max(math.asin(_FLOW_ERROR_M_PER_DAY / speed), _LEAST_TURN) if speed > _FLOW_ERROR_M_PER_DAY else math.pi
    between = 2 * turn / (_RIM_CORNERS - 1)
    for corner in range(_RIM_CORNERS):
        angle = math.atan2(flow.imag, flow.real) + (corner * between - turn)
        rim = max(m_per_day, speed) / math.cos(between / 2) * complex(math.cos(angle), math.sin(angle))
        corners_m[corner] = days * (rim - flow)
    return corners_m


@_compiled
def _came_back(
    steps_m: np.ndarray,
    unseen_days: np.ndarray,
    days: float,
    flow: complex,
    m_per_day: float,
    rides: np.ndarray,
    leads: np.ndarray,
    doubt_m: np.ndarray,
) -> complex:
    """If unseen stakes are back while none leads, those that may have ridden with the ice do. Returns their slip."""
    is_back, could_ride, blind_days = np.empty_like(rides), np.empty_like(rides), math.inf
    for stake, step_m in enumerate(steps_m):
        is_back[stake] = math.isfinite(step_m.real) and unseen_days[stake] > 0
        could_ride[stake] = is_back[stake] and abs(step_m) <= m_per_day * (unseen_days[stake] + days) + SLACK_M
        blind_days = min(blind_days, unseen_days[stake] + days)
    if not is_back.any():
        return 0j
    off_m = _median(steps_m, is_back) - flow * days
    has_ridden = could_ride.any() and _keeps_course(off_m + flow * blind_days, flow)
    for stake in range(len(rides)):
        rides[stake] = leads[stake] = could_ride[stake] and has_ridden
    reach_m, furthest_m = unseen_reach_m(flow, blind_days, m_per_day), abs(off_m)
    for corner_m in reach_m:
        furthest_m = max(furthest_m, abs(corner_m.real), abs(corner_m.imag))
    if furthest_m > FAR_M:
        for corner, corner_m in enumerate(reach_m):
            doubt_m[corner] = corner_m - off_m * has_ridden
        doubt_m[-1] = off_m * could_ride.any() - off_m * has_ridden
    elif has_ridden and flow != 0:
        error_m = blind_days * min(_FLOW_ERROR_M_PER_DAY, abs(flow) / 4)
        return -off_m * (1 - error_m / max(abs(off_m), error_m))
    return 0j


@_compiled
def _keeps_course(gone_m: complex, flow: complex) -> bool:
    """Whether ice could have gone so, at any speed. With no `flow` known, it could."""
    if flow == 0:
        return True
    turned_m = gone_m * abs(flow) / flow
    return turned_m.real >= -FAR_M and abs(turned_m.imag) <= FAR_M + max(turned_m.real, 0.0) / 2


@_compiled
def _led(pace: Pace, riders: Riders, days: float, step_m: complex) -> tuple[Pace, complex]:
    """A jump may be a crew's short move, so it is a slip and no part of the flow. A second in a row is a new pace."""
    flow, timed_days, has_jumped, lately, crept_m = pace
    off_m, is_young = step_m - flow * days, timed_days < STEADY_DAYS  # the flow's own error then counts too
    if not abs(off_m) * timed_days <= JUMP_M * (timed_days + days * is_young):
        if has_jumped:
            flow, timed_days = _per(step_m, days), STEADY_DAYS
        return Pace(flow, timed_days, True, lately, crept_m), -off_m
    if days >= _CREEP_DAYS:
        riders.lately_days[lately], riders.lately_m[lately] = days, step_m
        lately = (lately + 1) % CREEP_STEPS
        if not lately:
            crept_m += _crept_m(riders.lately_days, riders.lately_m)
    whole_days = max(timed_days + days, 1 / DAY_S)
    return Pace(_per(flow * timed_days + step_m, whole_days), min(whole_days, FLOW_DAYS), False, lately, crept_m), 0j


@_compiled
def _crept_m(days: np.ndarray, steps_m: np.ndarray) -> complex:
    """A crew's moves that are each lost in the places' errors add up, while those errors cancel."""
    flows, off_m = np.empty_like(steps_m), np.empty_like(days)
    for step, step_m in enumerate(steps_m):
        flows[step] = _per(step_m, days[step])
    flow, usual_m, usual_days = _median(flows, np.ones(len(days), np.bool_)), 0j, 0.0
    for step, step_m in enumerate(steps_m):
        off_m[step] = abs(step_m - days[step] * flow)
    for _ in range(_USUAL_STEPS):
        nearest = off_m.argmin()
        usual_m, usual_days, off_m[nearest] = usual_m + steps_m[nearest], usual_days + days[nearest], math.inf
    return complex(steps_m.sum() - _per(days.sum() * usual_m, usual_days))


@_compiled
def _median(shifts_m: np.ndarray, is_counted: np.ndarray) -> complex:
    """Of x and of y, each by itself."""
    rising, count = np.empty((2, len(shifts_m))), 0
    for row, shift_m in enumerate(shifts_m):
        if is_counted[row]:
            for axis, value in enumerate((shift_m.real, shift_m.imag)):
                at = count
                while at and rising[axis, at - 1] > value:  # an insertion sort
                    rising[axis, at], at = rising[axis, at - 1], at - 1
                rising[axis, at] = value
            count += 1
    low, high = (count - 1) // 2, count // 2
    return complex((rising[0, low] + rising[0, high]) / 2, (rising[1, low] + rising[1, high]) / 2)


@_compiled
def _per(shift_m: complex, days: float) -> complex:
    """A complex division would raise an error for no days."""
    return complex(shift_m.real / days, shift_m.imag / days)
