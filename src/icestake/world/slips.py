"""Refusals of tables that parse but cannot mean what they say: a wrong unit, a mistyped position, another calendar."""

import re
from collections import defaultdict
from datetime import UTC, datetime
from pathlib import Path

import numpy as np
from scipy.spatial import KDTree

from icestake.errors import UserError
from icestake.stake.ports import address
from icestake.stake.radio.range_list import LISTED_BITS
from icestake.world.settings import ALTITUDES_M, Settings
from icestake.world.tables import UNIX_FROM_S, Readings, Stakes

MAX_RADIUS_M = 1_000_000.0  # positions on air are then rounded to a third of a metre
STRAY_M, STRAY_STAKES = 100_000.0, 3  # so few stakes, so far from all others, are typing errors
LONE_GROUP = "lone"  # says that a stake far from all others is meant to stand there
LONE_M, LONE_RANGES = 1000.0, 10  # "far" is over both; the second counts radio ranges
TWIN_RANGES = 5  # radio ranges: a patch is four across, and one more allows for drift
MAX_RATIO = 1.5  # of ranges to distances, either way; feet give 3.3
_UNIX_UNTIL_S = 4e9
_SERIAL_DAYS = (36_526, 62_093)  # 2000 to 2070, as spreadsheets count
_MOST_RUNS = 100  # a log this many times as long as the run, with few of its pairs in it, may be in milliseconds
DEGREE_M = 111_000.0
_LEAST_SPACING_M = 0.25
_WILD_RANGES, _WILD_SHARE = 10, 0.1
_HEIGHT = re.compile(r"(h|alt(itude)?|ele(v(ation)?)?|height|(ortho|ellipsoidal)_height)s?([_(\[].*)?")
_CLIMB = re.compile(r"vz(s|mperday)?([_(\[].*)?")
_UNITS = {"millimetres": 1000.0, "centimetres": 100.0, "inches": 39.37, "feet": 3.281, "kilometres": 0.001}


def check_stakes(stakes: Stakes, path: Path, settings: Settings) -> None:
    if not stakes.z.any() and (heights := list(filter(_HEIGHT.fullmatch, stakes.ignored))):
        raise UserError(
            f"{path}: the column {heights[0]!r} is unknown, so the ice would be level; name it z or remove it"
        )
    if stakes.vz_m_per_day is None and (climbs := list(filter(_CLIMB.fullmatch, stakes.ignored))):
        raise UserError(f"{path}: the column {climbs[0]!r} is unknown; name it vz_m_per_day or remove it")
    rows = np.flatnonzero(~np.isnan(stakes.x))
    xy = stakes.xy[rows]
    far_m = np.hypot(*(xy - np.median(xy, axis=0)).T)
    stray = far_m > MAX_RADIUS_M
    if far_m.max() > STRAY_M / 2 and (few := min(STRAY_STAKES, (len(xy) - 1) // 3)):
        stray |= KDTree(xy).query(xy, [few + 1])[0][:, 0] > STRAY_M
    if stray.any():
        place = int((far_m * stray).argmax())
        cause = f"lies {far_m[place] / 1000:,.0f} km from the middle of the survey; check its x and y"
        raise _refusal(stakes, path, rows[place], cause)
    for row in rows[is_lone(xy, settings.radio.range_m)].tolist():
        if LONE_GROUP not in stakes.groups[row]:
            cause = f"is far from every other; check its x and y. If they are right, give it the group {LONE_GROUP!r}"
            raise _refusal(stakes, path, row, cause)
    for row in np.flatnonzero((stakes.z < ALTITUDES_M[0]) | (stakes.z > ALTITUDES_M[1])).tolist():
        raise _refusal(stakes, path, row, f"has a z of {stakes.z[row]:g}, which is no altitude in metres")
    if np.abs(xy).max() > 20_000 or len(places := np.unique(xy, axis=0)) < 2:
        return
    spacing = np.median(KDTree(places).query(places, [2])[0])
    if np.abs(xy).max() <= 360 and spacing * DEGREE_M < 10 * settings.radio.range_m:
        unit = "degrees"
    elif settings.crs and spacing < _LEAST_SPACING_M:
        unit = "degrees" if np.abs(xy).max() <= 360 else "kilometres"
    else:
        return
    raise UserError(
        f"{path}: neighbouring stakes are {spacing * 1000:.3g} mm apart, so x and y look like {unit}; "
        "are x and y in metres? Give them in a projected system such as UTM"
    )


def check_names(stakes: Stakes, path: Path, range_m: float) -> None:
    """Two stakes with one name in range lists would be one point of a patch, and fold it."""
    rows_by_name, xy = defaultdict[int, list[int]](list), stakes.xy
    for row, stake in enumerate(stakes.ids):
        twins = rows_by_name[address(stake) & LISTED_BITS]
        for twin in twins:
            if not np.hypot(*(xy[row] - xy[twin])) > TWIN_RANGES * range_m:  # an unknown place may be near
                cause = f"has nearly the radio address of {stakes.ids[twin]!r}, and may be taken for it; rename one"
                raise _refusal(stakes, path, row, cause)
        twins.append(row)


def is_lone(xy: np.ndarray, range_m: float) -> np.ndarray:
    """The stakes that are as far from all others as a mistyped digit would put them, where most are not."""
    is_far = KDTree(xy).query(xy, [2])[0][:, 0] > max(LONE_M, LONE_RANGES * range_m)
    return is_far & (2 * is_far.sum() < len(xy))


def check_times(readings: Readings, path: Path, settings: Settings) -> None:
    """A log may outlast the run. Some of it must fall within it."""
    unix = (readings.t_s >= UNIX_FROM_S) & (readings.t_s < _UNIX_UNTIL_S)
    if settings.start is None and unix.any() and settings.duration_s < UNIX_FROM_S:
        row = int(np.where(unix, readings.t_s, np.inf).argmin())
        t_s = readings.t_s[row]
        raise UserError(
            f"{path}, line {readings.lines[row]}: t_s is {t_s:.0f}, a Unix time. Say when the survey began, "
            f"at the top of the scenario: start = {datetime.fromtimestamp(t_s, UTC):%Y-%m-%dT%H:%M:%SZ}"
        )
    first, last = readings.t_s.min(), readings.t_s.max()
    if _SERIAL_DAYS[0] < first <= last < min(first + 1000, _SERIAL_DAYS[1]) and (readings.t_s % 1).any():
        raise UserError(
            f"{path}: t_s runs from {first:.10g} to {last:.10g}, like a spreadsheet's count of days; "
            "save it as times such as 2024-07-03 09:30:00"
        )
    if not ((readings.t_s > -settings.duration_s) & (readings.t_s <= settings.duration_s)).any():
        since = f"start ({settings.start.isoformat()})" if settings.start else "its start"
        raise UserError(
            f"{path}: no reading falls within the run's {settings.duration_s:g} s; they are from "
            f"{first:,.0f} to {last:,.0f} s after {since}. "
            "Check start and duration_s, and that t_s is in seconds"
        )
    if last > _MOST_RUNS * settings.duration_s:
        pairs = np.sort(np.column_stack([readings.a, readings.b]), axis=1)
        early, in_ms = (len(np.unique(pairs[readings.t_s <= unit * settings.duration_s], axis=0)) for unit in (1, 1000))
        if 2 * early < in_ms:
            raise UserError(
                f"{path}: t_s runs to {last:,.0f}, and only {early:,} pairs have a reading within the run's "
                f"{settings.duration_s:g} s. Check that t_s is in seconds and not milliseconds, and check duration_s"
            )


def check_ranges(readings: Readings, stakes: Stakes, paths: dict[str, Path], radio_m: float) -> None:
    """Compares ranges with the stakes' positions, where those are known, and with the radio's range."""
    path, range_m = paths["readings"], readings.range_m
    a, b = (np.array([stakes.index[stake] for stake in ends]) for ends in (readings.a, readings.b))
    xyz = np.column_stack([stakes.xy, stakes.z])
    distance_m = np.linalg.norm(xyz[a] - xyz[b], axis=1)
    known = (distance_m > 1) & (range_m > 0)
    compared = len(np.unique(np.minimum(a, b)[known] * len(stakes) + np.maximum(a, b)[known])) >= 3
    if compared:
        ratio = float(np.median(range_m[known] / distance_m[known]))
        if not 1 / MAX_RATIO < ratio < MAX_RATIO and np.median(np.abs(range_m - distance_m)[known]) > 2:
            raise UserError(
                f"{path}: ranges are {ratio:.4g} times the distances in {paths['stakes'].name}{_guess(ratio)}; "
                "give range_m, x and y in metres"
            )
    typical_m = np.quantile(range_m[range_m > 0], 0.5, method="lower") if (range_m > 0).any() else radio_m
    if not _LEAST_SPACING_M <= typical_m <= (3 if compared else MAX_RATIO) * radio_m:
        raise UserError(
            f"{path}: the median range_m is {typical_m:g}, but radio.range_m is {radio_m:g}; "
            "give ranges in metres, and the radio's true range"
        )
    wild = range_m > _WILD_RANGES * radio_m
    if wild.sum() > max(_WILD_SHARE * len(wild), 10):
        raise UserError(
            f"{path}, line {readings.lines[int(wild.argmax())]}: this and {wild.sum() - 1:,} more ranges are over "
            f"{_WILD_RANGES} times radio.range_m; give all of them in metres"
        )
    drift_m = np.hypot(stakes.vx_m_per_day, stakes.vy_m_per_day).max() * np.abs(readings.t_s) / 43200
    ends, too_far = np.append(a[known], b[known]), np.tile((distance_m > range_m + 3 * radio_m + drift_m)[known], 2)
    count, misfits = (np.bincount(ends, weights, len(stakes)) for weights in (None, too_far))
    if (misplaced := (misfits == count) & (count >= 3)).any():
        cause = f"is far out of range of every stake that it ranges in {path.name}; check its x, y and z"
        raise _refusal(stakes, paths["stakes"], int((count * misplaced).argmax()), cause)


def check_errors(errors_m: np.ndarray, path: Path, radio_m: float) -> None:
    if (typical_m := np.median(np.abs(errors_m))) > max(0.1 * radio_m, 5):
        raise UserError(f"{path}: the median size of error_m is {typical_m:g}; give measured minus true, in metres")


def _guess(ratio: float) -> str:
    for unit, factor in _UNITS.items():
        for what, fit in (("ranges", ratio / factor), ("x and y", ratio * factor)):
            if 0.8 < fit < 1.25:
                return f", as if {what} were in {unit}"
    return ""


def _refusal(stakes: Stakes, path: Path, row: int, cause: str) -> UserError:
    return UserError(f"{path}, line {stakes.lines[row]}: stake {stakes.ids[row]!r} {cause}")
