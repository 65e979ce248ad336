"""The part of durable that says what a reading is, and how soon one that is in use must be acknowledged."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from icestake.record.attendance import DECLARED_SLACK_ROUNDS, Attendance
from icestake.record.promises.budget import MUTE_ROUNDS
from icestake.record.promises.reach import Reach
from icestake.record.run import Incident, Run
from icestake.record.verdict import Verdict
from icestake.stake.clock.logbook import MOST_CLOCK_ERROR_S
from icestake.stake.ports import DAY_S
from icestake.storage import reading_ids

ACK_ROUNDS = 30

LoggedBefore = list[tuple[Incident, np.ndarray]]  # each declared loss of disks, and its stakes' last traffic by then


def is_measured(ids: pa.ChunkedArray) -> np.ndarray:
    """False for the keys of submitted readings."""
    return reading_ids.is_measured(ids).to_numpy()


def has_false_clock(run: Run, askers: np.ndarray, t_s: np.ndarray) -> np.ndarray:
    """Whether a reading of each of these stakes, acknowledged then, may bear any time."""
    from_s = np.full(len(run.ids), np.inf)
    for _, fault, stakes, _ in run.incidents:
        if fault.kind == "clock":
            from_s[stakes] = np.minimum(from_s[stakes], fault.start_s)
    return t_s >= from_s[askers]


def check_normal_points(run: Run, acks: pa.Table, verdict: Verdict) -> None:
    """`acks` has each acknowledged reading of some askers once."""
    a, b, measured = run.rows_of(acks["a"]), run.rows_of(acks["b"]), is_measured(acks["reading"])
    t_s, count, first_s, last_s = (acks[name].to_numpy() for name in ("t_s", "count", "first_s", "last_s"))
    is_point, overlaps = count != 1, np.zeros(len(acks), bool)
    verdict.figures["normal_points"] = int(is_point.sum())
    # Stakes with poor clocks take single readings before they have agreed on a time.
    is_single = measured & (run.scenario.hardware.radio.clock_error_s <= MOST_CLOCK_ERROR_S)
    dated = np.flatnonzero((is_single | is_point) & (first_s <= last_s) & ~has_false_clock(run, a, t_s))
    overlaps[dated] = _overlaps((a * len(run.ids) + b)[dated], first_s[dated], last_s[dated])
    for clause, broken, why in (
        ("interval", is_point & ~((count > 1) & (first_s <= last_s)), "has no count, or no first and last time"),
        ("interval", last_s - first_s > DAY_S, "spans more than a day"),
        ("interval", overlaps, "overlaps an earlier one on its link"),
        (
            "one_for_one",
            is_point & (~measured | (run.scenario.readings is not None)),
            "stands for submitted or replayed readings",
        ),
    ):
        rows = np.flatnonzero(broken)
        for row in rows[: verdict.room(clause, len(rows))]:
            message = f"has a {'normal point' if is_point[row] else 'reading'}, {acks['reading'][row]}, that {why}"
            verdict.name(clause, run.round_of(t_s[row]), run.ids[a[row]], message)


def _overlaps(link: np.ndarray, first_s: np.ndarray, last_s: np.ndarray) -> np.ndarray:
    """Whether each interval begins inside an earlier one of its link."""
    order = np.lexsort((last_s, first_s, link))
    times_s, ranks = np.unique([first_s[order], last_s[order]], return_inverse=True)
    first, last = ranks.reshape(2, -1) + link[order] * len(times_s)  # so that no link's times reach the next's
    overlaps = np.zeros(len(link), bool)
    overlaps[order[1:]] = first[1:] < np.maximum.accumulate(last)[:-1]
    return overlaps


def logged_before_losses(run: Run) -> LoggedBefore:
    """In one pass over the traffic, however many losses there are."""
    losses = [each for each in run.incidents if each.declared and each.loses_disk]
    if not losses:
        return []
    keys = [loss.stakes + 1j * loss.fault.start_s for loss in losses]  # which sort by stake, and then by time
    ends = np.unique(np.concatenate([*keys, [np.inf]]))
    since_last_s = np.full(len(ends), -np.inf)  # each stake's newest row from one of its losses to the next
    for rows in run.record.batches("traffic", until_s=losses[-1].fault.start_s):
        stakes, t_s = run.rows_of(rows["stake"]), rows["t_s"].to_numpy()
        is_own = ends.real[following := ends.searchsorted(stakes + 1j * t_s)] == stakes
        np.maximum.at(since_last_s, following[is_own], t_s[is_own])
    logged_s, found = np.full(len(run.ids), -np.inf), []
    for loss, own in zip(losses, keys, strict=True):
        np.maximum.at(logged_s, loss.stakes, since_last_s[ends.searchsorted(own)])
        found.append((loss, logged_s[loss.stakes]))
    return found


def count_results(run: Run, acks: pa.Table, attendance: Attendance, logged_before: LoggedBefore) -> np.ndarray:
    """Four sums by asker, for `check_counts`.

    They are the results in its readings; those whose traffic should be on record; those of them that touch no round
    in which its machine was off; and its readings that were taken while it was.
    """
    measured = acks.filter(is_measured(acks["reading"]))
    askers, counts = run.rows_of(measured["a"]), measured["count"].to_numpy()
    if run.scenario.readings is not None:  # a row's ends are in a fixed order. The one that did not ask acknowledges
        askers = np.where(askers == run.rows_of(measured["stake"]), run.rows_of(measured["b"]), askers)
    touches, is_witness = _in_forgotten_rounds(run, askers, measured, attendance)
    logged = counts * ~_may_be_unlogged(run, askers, measured, logged_before)
    sums = [np.bincount(askers, each, len(run.ids)) for each in (counts, logged, logged * ~touches, is_witness)]
    return np.array(sums, float)


def check_counts(run: Run, results: np.ndarray, exchanges: np.ndarray, verdict: Verdict) -> None:
    """Results are not recorded, but no stake can have had more of them than it began exchanges.

    Nothing else shows a result that went into two normal points, so a hole in the traffic leaves those unjudged.
    """
    if not ((has_points := verdict.figures["normal_points"] > 0) or run.complete):
        return
    (claimed, logged, remembered, witnesses), hosts = results, run.machines.of_stake
    counted = np.where(np.isin(hosts, hosts[witnesses > 0]), remembered, logged)
    is_over = (counted > exchanges) & np.isfinite(run.recorded_from_s)
    is_forgotten = (logged > exchanges) & np.isfinite(run.recorded_from_s)
    is_open = ((claimed > exchanges) & (run.recorded_from_s == 0) | is_forgotten) & ~is_over
    if is_open.any():
        what = f"{is_open.sum():,} stakes have results from a time whose traffic their folder lacks"
        if has_points or is_forgotten[is_open].any():
            verdict.unjudged.append(
                f"{what}, so some may be counted twice. The folder was restored or replaced; give the former one too"
            )
        else:
            verdict.unchecked.append(what)
    over = np.flatnonzero(is_over)
    for row in over[: verdict.room("counted_twice", len(over))]:
        message = f"has readings made of {claimed[row]:.0f} results, but {exchanges[row]} exchanges on record"
        verdict.name("counted_twice", run.rounds, run.ids[row], message)


def _in_forgotten_rounds(run: Run, askers: np.ndarray, measured: pa.Table, attendance: Attendance) -> np.ndarray:
    """A restore that nobody declared: the folder has a machine off in rounds in which its stakes took readings.

    Returns whether each reading touches such rounds, and whether it surely ends in one.
    """
    t_s = measured["t_s"].to_numpy()
    if not attendance.excused_total:
        return np.zeros((2, len(askers)), bool)
    spans_s = np.nan_to_num([np.fmin(measured[name].to_numpy(), t_s) for name in ("first_s", "last_s")])
    first, last = np.clip(spans_s // run.round_s, 0, run.rounds - 1).astype(np.int64)
    near = np.clip(last[:, None] + (-1, 0, 1), 0, run.rounds - 1)  # clocks err, and a kill takes a round's last rows
    is_witness = attendance.is_excused(askers[:, None], near).all(axis=1) & ~has_false_clock(run, askers, t_s)
    return np.array([attendance.count_excused(askers, first, np.maximum(first, near[:, -1]) + 1) > 0, is_witness])


def _may_be_unlogged(run: Run, askers: np.ndarray, measured: pa.Table, logged_before: LoggedBefore) -> np.ndarray:
    """A folder that really was lost or restored lacks some traffic, but gets its acknowledgements of that time back."""
    t_s, machines = measured["t_s"].to_numpy(), run.machines
    slack_s = DECLARED_SLACK_ROUNDS * run.round_s + run.scenario.hardware.radio.clock_error_s
    first_s = np.where(has_false_clock(run, askers, t_s), t_s, np.fmin(measured["first_s"].to_numpy(), t_s))
    may = t_s < np.array([machines.first_s.get(host, 0.0) for host in machines.of_stake.tolist()])[askers]
    for (_, fault, stakes, _), last_s in logged_before:
        logged_s = np.full(len(run.ids), np.inf)
        logged_s[stakes] = last_s
        own = np.flatnonzero(t_s > logged_s[askers])
        # A lost folder that has turned up leaves no hole.
        is_short = (fault.disk == "old") | (logged_s[askers[own]] < fault.start_s - MUTE_ROUNDS * run.round_s)
        may[own] |= is_short & (first_s[own] <= np.maximum(fault.end_s, run.recorded_from_s[askers[own]]) + slack_s)
    return may


def check_in_use(
    run: Run, used: pa.Table, acks: pa.Table, reach: Reach, attendance: Attendance, verdict: Verdict
) -> None:
    """A reading is no longer in use once its asker has lost its disk."""
    used = used.group_by(["reading", "stake", "b"], use_threads=False).aggregate([("t_s", "min")])
    if not len(used):
        return
    place = pc.index_in(reading_ids.stems(used["reading"]), reading_ids.stems(acks["reading"]).combine_chunks())
    used_s, until_s = used["t_s_min"].to_numpy(), acks["t_s"].take(place).fill_null(np.inf).to_numpy()
    links = np.array([run.rows_of(used["stake"]), run.rows_of(used["b"])])
    for incident in run.incidents:
        if incident.loses_disk and run.has_begun(incident):
            is_gone = np.isin(links[0], incident.stakes) & (used_s <= incident.fault.end_s)
            until_s = np.where(is_gone, np.minimum(until_s, incident.fault.start_s), until_s)
    first = np.floor(used_s / run.round_s).astype(np.int64) + 1
    stop = np.floor(np.minimum(until_s / run.round_s, run.rounds)).astype(np.int64)
    slow = np.flatnonzero((stop - first >= ACK_ROUNDS) & (used_s >= run.recorded_from_s[links[1]]))
    late = slow[reach.connected(links[:, slow], first[slow], stop[slow], ACK_ROUNDS)]
    is_excused, counts = attendance.is_excused, []
    for row in late:  # a host that skipped rounds did not run its stakes in them, though no fault says so
        a, b = links[:, row]
        rounds = np.arange(first[row], stop[row])
        counts.append(reach.live(a, b, rounds[~is_excused(a, rounds) & ~is_excused(b, rounds)]).sum())
    late = late[np.array(counts) >= ACK_ROUNDS]
    for row in late[: verdict.room("late", len(late))]:
        message = f"used reading {used['reading'][row]} for {ACK_ROUNDS} connected rounds without an acknowledgement"
        verdict.name("late", first[row], run.ids[links[0, row]], message)
