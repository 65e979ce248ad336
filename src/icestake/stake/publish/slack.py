"""From a covariance to a region. The slack depends on the evidence, and never on what teams can use.

An exact 95% ellipse spans 2.45 standard deviations. But neighbours share their error, and would leave such ellipses
together, and any district may be all that a team cares about. So a region holds a rare error and a district's bias in
quadrature, and at least a common error beside the whole bias.
"""

import math

from icestake.stake.bp.error_model import DILUTION, LEAST_FREEDOM
from icestake.stake.gnss.raim import SMALL_SURVEY_M
from icestake.stake.gnss.receiver import district_m2
from icestake.stake.model import Model
from icestake.stake.ports import TerrainSheet

RISK = 0.015  # that the error is beyond the radius
BIAS = 2.4  # standard deviations of one fix and one range (journal/localization/a-dense-net-errs-as-one.md)
SHARED = 3.0  # deviations of the error that all receivers share, which would take every stake out of its region at once
BESIDE_BIAS = 1.5  # standard deviations: so large a bias is rare, and seldom meets an error that is rare too
MOTION_SHARE = 0.4  # of a semi-axis of 3 deviations. The ice moves one way, and 1.8 hold 95% of the error on that side
MOTION_BIAS_SHARE = 0.17  # of the bias too, in a survey of many districts (journal/faults/slack-in-a-silence.md)
HELD_M = 0.75  # of a tilt's error, which every region's slack holds anyway: a quarter of a usual semi-axis
LOOSE = 0.9, 1.3  # of a diluted error: over these widths a mode comes to rest on too few links to outvote its image


def bias_m(model: Model, track_m2: float = math.inf) -> float:
    """What one bad fix or tie can do to a district: the few that it rests on do not average out.

    `track_m2` is the variance of the anchors' tracks, which falls as their fixes are averaged.
    """
    own_m = math.sqrt(district_m2(model, track_m2) + model.link_sigma_m**2)
    return math.hypot(BIAS * own_m, SHARED * model.sheet.gps.shared_sigma_m)


def tilt_m(terrain: TerrainSheet, travel_m: float) -> float:
    """What altitudes that were told at planting can do to a place, once the ice may have travelled so far.

    A link that has tilted to the angle a is levelled too long by a share of up to sec a - 1, and no range shows it.
    Only the last d of any slope holds links that were not on it before, so these errors sum to d (sec a - 1) at most.
    """
    if terrain.altimeter == "live":
        return 0.0
    return max((1.0 / math.cos(math.radians(terrain.max_slope_deg)) - 1.0) * travel_m - HELD_M, 0.0)


def unchecked_m(model: Model, width_m: float, image_m: float, is_spanned: bool) -> float:
    """The least semi-axis where a district shares one error that no spare link checks. It has the heaviest tail.

    Between anchors in a line that is the span's bend. A mode whose links' errors are much magnified hangs on a weak
    joint, and its particles show only the layout that it began in. The image allows for a fault at every joint.
    """
    low, high = (each * DILUTION * model.link_sigma_m for each in LOOSE)
    looseness = min(max((width_m - low) / (high - low), 0.0), 1.0)
    return radius(LEAST_FREEDOM) * max(width_m * is_spanned, image_m * looseness)


def for_motion_m(model: Model, semi_axis_m: float, bias_m: float) -> float:
    """How much of a region's shorter semi-axis the worst motion may use up before the region must grow."""
    districts = 1.0 - min(SMALL_SURVEY_M / model.box_radius_m, 1.0) ** 2
    own_m = math.sqrt(max(bias_m**2 - (SHARED * model.sheet.gps.shared_sigma_m) ** 2, 0.0))
    return MOTION_SHARE * semi_axis_m + MOTION_BIAS_SHARE * districts * min(own_m, semi_axis_m)


def radius(freedom: float) -> float:
    """In standard deviations: the quantile of a Student-t distribution in two dimensions."""
    return math.sqrt(freedom * (RISK ** (-2.0 / freedom) - 1.0))
