"""widening, with no slack at the edges of any fault."""

import numpy as np

from benchmarks.audit.findings import Findings
from benchmarks.audit.measures import Scores
from benchmarks.audit.record import Record, inside
from benchmarks.audit.truth import DOWN

SLACK_M = 1e-6
SLACK_S = 1e-3
_CIRCLE = np.exp(1j * np.linspace(0, 2 * np.pi, 90, endpoint=False))
_PROBES = np.concatenate([_CIRCLE, _CIRCLE[::6] / 2, [0]])  # points of the unit disc


def check_widening(record: Record, scores: Scores, found: Findings) -> None:
    truth, stake, t_s, column = record.truth, record.stake, record.t_s, record.columns
    follows = np.append(False, stake[1:] == stake[:-1])
    before_s = np.where(follows, np.roll(t_s, 1), -np.inf)
    found.add_where("widening.epoch", follows & (column["epoch"] < np.roll(column["epoch"], 1)), record.name)
    woken, wiped = np.zeros((2, len(stake)), bool)
    for fault in truth.of_kind(*DOWN):
        first = fault.stakes[stake] & (before_s < fault.end_s) & (fault.end_s <= t_s)
        first &= (truth.planted_s[stake] < fault.end_s) & (fault.is_real | (record.lost_until_s[stake] < fault.end_s))
        woken |= first
        wiped |= first & fault.loses_disk
    counting = column["age_s"] >= np.roll(column["age_s"], 1) + (t_s - before_s) - SLACK_S
    unheard = _lasting(woken, follows & counting)
    quiet = unheard | truth.struck(("silence",), stake, t_s, t_s)
    is_box = np.zeros(len(stake), bool)
    is_box[quiet] = _covers_box(record, np.flatnonzero(quiet))
    excused = _lasting(wiped, follows & quiet & is_box)
    found.add_where("widening.box", wiped & ~is_box, record.name)
    slow = column["growth_m_per_s"] < truth.bound_m_per_s / 10
    found.add_where("widening.growth", quiet & ~excused & slow, record.name)
    found.add_where("widening.age", quiet & follows & ~wiped & ~counting, record.name)
    rows = np.flatnonzero(quiet & follows & ~excused)
    dt = t_s[rows] - t_s[rows - 1]
    left_m = column["slack_m"][rows - 1] - (column["growth_m_per_s"][rows - 1] * dt - record.grown_m(rows - 1, dt))
    found.add_where("widening.slack", column["slack_m"][rows] > left_m + SLACK_M, lambda i: record.name(rows[i]))
    for part in np.array_split(rows, len(rows) // 5000 + 1):
        found.add_where("widening.containment", ~_contains_previous(record, part), lambda i, p=part: record.name(p[i]))
    found.figures["estimates without new evidence"] = int(quiet.sum())
    _check_partitions(record, scores, found)


def _lasting(begins: np.ndarray, goes_on: np.ndarray) -> np.ndarray:
    """True from each beginning for as long as `goes_on` is."""
    places = np.arange(len(begins))
    last_begun, last_ended = (np.maximum.accumulate(np.where(mask, places, -1)) for mask in (begins, ~goes_on))
    return (last_begun >= 0) & (last_begun >= last_ended)


def _covers_box(record: Record, rows: np.ndarray) -> np.ndarray:
    low, high = record.truth.box
    x, y = (grid.reshape(1, -1) for grid in np.meshgrid(*np.linspace(low, high, 3).T))
    return inside(record.regions(rows, record.t_s[rows]), x, y, SLACK_M).all(axis=1)


def _contains_previous(record: Record, rows: np.ndarray) -> np.ndarray:
    x, y, a, b, theta = np.moveaxis(record.regions(rows - 1, record.t_s[rows]), 2, 0)[..., None]
    points = x + 1j * y + (a * _PROBES.real + 1j * b * _PROBES.imag) * np.exp(1j * theta)
    points = points.reshape(len(rows), points.shape[1] * len(_PROBES))
    return inside(record.regions(rows, record.t_s[rows]), points.real, points.imag, SLACK_M).all(axis=1)


def _check_partitions(record: Record, scores: Scores, found: Findings) -> None:
    truth, spans = record.truth, 0
    for fault in truth.of_kind("partition"):
        receivers = np.flatnonzero(fault.stakes & truth.gps)
        reach_m = scores.median(scores.reach_m, fault.stakes)
        for index, (from_s, to_s) in enumerate(zip(truth.ends_s, truth.ends_s[10:], strict=False)):
            since_s = from_s - 30 * truth.round_s
            if fault.start_s <= since_s and to_s <= fault.end_s and np.isfinite(reach_m[index]):
                times_s = np.arange(since_s, to_s, truth.round_s)
                if all(truth.struck(("gps_outage", "silence", *DOWN), receivers, t, t).all() for t in times_s):
                    spans += 1
                    if not reach_m[index + 10] > reach_m[index]:
                        change = f"{reach_m[index]:.4f} m to {reach_m[index + 10]:.4f} m"
                        found.add("widening.partition", f"median reach went from {change} after round {index + 1}")
    found.figures["spans of 10 rounds in partitions without GPS"] = spans
