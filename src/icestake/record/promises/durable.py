"""durable: every acknowledged reading is on the disks at both ends of its link, once, or else safe elsewhere."""

from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from icestake.cores import forked_map
from icestake.record.attendance import Attendance
from icestake.record.machines import UNKNOWN
from icestake.record.promises.racks import Racks, whole_hosts
from icestake.record.promises.reach import Reach
from icestake.record.promises.reading_rules import (
    ACK_ROUNDS,
    LoggedBefore,
    check_counts,
    check_in_use,
    check_normal_points,
    count_results,
    has_false_clock,
    is_measured,
    logged_before_losses,
)
from icestake.record.promises.survivors import must_have_copied
from icestake.record.run import DOWN, Incident, Run
from icestake.record.shards import Shards
from icestake.record.tables import SCHEMAS
from icestake.record.verdict import Verdict
from icestake.storage.collected import collected_parts
from icestake.storage.holdings import HELD, Holdings, holdings_in_parts
from icestake.storage.reading_ids import as_recorded, bare_rows
from icestake.world.ragged import spread

SHARD_ACKS = 200_000  # readings that are judged at a time; with all their copies they take about 1 GB
MOST_WORKERS = 6
REPAIR_ROUNDS = 50
TOLERANCE_M = 1e-9
FLIGHT_ROUNDS = 4  # the longest that one end's word may wait, on a late host, before the other acts on it


class _Acks(NamedTuple):
    t_s: np.ndarray
    reading: pa.ChunkedArray
    ends: np.ndarray  # (2, acks)
    range_m: np.ndarray
    stake: np.ndarray  # that acknowledged it


class _Copies(NamedTuple):
    """Each row of a table of held readings that has the id and the link of an acknowledged one."""

    ack: np.ndarray
    row: np.ndarray
    is_right: np.ndarray  # it has the acknowledged value


class Evidence(NamedTuple):
    """Dealt by the readings' ids, but for `by_asker`."""

    shards: int
    acks: Shards
    by_asker: Shards
    used: Shards
    disks: Shards
    collected: Shards
    unseen: np.ndarray | None  # by stake. None if the run has written no disks yet
    problems: list[str]  # what could not be read of the disks
    logged_before: LoggedBefore


def check_durable(
    run: Run, evidence: Evidence, attendance: Attendance, exchanges: np.ndarray, workers: int = 1
) -> Verdict:
    """`exchanges` counts those that each stake began."""
    verdict, shards = Verdict(), evidence.shards
    verdict.figures = dict.fromkeys(("exempt", "exempt_and_gone", "collected", "only_elsewhere", "partly_unchecked"), 0)
    verdict.figures |= {"acknowledged": 0, "unreadable_disks": evidence.problems}
    verdict.beyond.append("that readings delivered twice give the same estimates, which takes a second run")
    verdict.beyond.append("that estimates use readings alone, and no others than their stakes report in used/")
    results, judge = np.zeros((4, len(run.ids))), partial(_check_shard, run, attendance, evidence)
    for part, its_results in forked_map(judge, range(shards), min(workers, shards, MOST_WORKERS)):
        verdict.absorb(part)
        results += its_results
    check_counts(run, results, exchanges, verdict)
    if evidence.unseen is None:
        verdict.checked = False
        verdict.unchecked.append("the run has not ended and has written no disks")
    elif 2 * (unlisted := verdict.figures.pop("unlisted")) > verdict.figures.pop("at_both_ends"):
        verdict.unchecked.append(f"{unlisted:,} readings are on two disks and not in acks/, which may lack parts")
    if partly := verdict.figures["partly_unchecked"]:
        verdict.unchecked.append(f"{partly:,} acknowledged readings may be on a disk that is not in these folders")
    return verdict


def gather(run: Run, scratch: Path, workers: int = 1) -> Evidence:
    """It takes none of the estimates. A long record's is in files of the `scratch` folder."""
    record, found, shards = run.record, list[Holdings](), run.record.count("acks") // SHARD_ACKS + 1

    def on_disks() -> Iterator[pa.Table]:
        for part in holdings_in_parts(record.runs, run.ids, workers):
            found.append(part._replace(table=None))
            yield part.table

    def dealt(table: str, key: str) -> Shards:
        return Shards(record.batches(table), SCHEMAS[table], key, shards, scratch / f"{table}-{key}")

    acks, used = dealt("acks", "reading"), dealt("used", "reading")
    disks = Shards(on_disks(), HELD, "reading", shards, scratch / "disks")
    is_written = run.complete or any(part.stakes for part in found)
    collected = Shards(collected_parts(record.runs if is_written else []), HELD, "reading", shards, scratch / "crews")
    unseen = _unseen(run, found) if is_written else None
    by_asker = dealt("acks", "a") if shards > 1 else acks
    return Evidence(
        shards, acks, by_asker, used, disks, collected, unseen, found[-1].problems, logged_before_losses(run)
    )


def _check_shard(run: Run, attendance: Attendance, evidence: Evidence, shard: int) -> tuple[Verdict, np.ndarray]:
    reach, table = Reach(run), _distinct(evidence.acks[shard])
    verdict = Verdict(figures={"acknowledged": len(table)})
    ends = np.array([run.rows_of(table["a"]), run.rows_of(table["b"])])
    acks = _Acks(
        table["t_s"].to_numpy(), table["reading"], ends, table["range_m"].to_numpy(), run.rows_of(table["stake"])
    )
    _check_ids(run, acks, verdict)
    by_asker = table if evidence.by_asker is evidence.acks else _distinct(evidence.by_asker[shard])
    check_normal_points(run, by_asker, verdict)
    check_in_use(run, evidence.used[shard], table, reach, attendance, verdict)
    if evidence.unseen is not None:
        disks, collected = (as_recorded(each[shard], table) for each in (evidence.disks, evidence.collected))
        acked, on_disks, in_collected = _numbered([table, disks, collected])
        _check_once(run, disks, on_disks, verdict)
        at_both_ends = np.flatnonzero(np.bincount(on_disks) > 1)
        verdict.figures |= {"at_both_ends": len(at_both_ends), "unlisted": len(np.setdiff1d(at_both_ends, acked))}
        copies = _copies(run, acks, acked, disks, on_disks)
        handed_over = _copies(run, acks, acked, collected, in_collected)
        is_collected = np.zeros(len(table), bool)
        is_collected[handed_over.ack[handed_over.is_right]] = True
        _check_held(run, acks, disks, evidence.unseen, copies, is_collected, reach, attendance, verdict)
    return verdict, count_results(run, by_asker, attendance, evidence.logged_before)


def _distinct(acks: pa.Table) -> pa.Table:
    """Each reading with its first acknowledgement."""
    if len(bare := bare_rows(acks)):  # it may have been acknowledged again after an upgrade
        has_range = pc.match_substring(acks["reading"], "@")
        acks = pa.concat_tables([acks.filter(pc.invert(has_range)), as_recorded(acks.filter(has_range), bare)])
    picks = [("stake", "first"), *((name, "min") for name in ("t_s", "count", "first_s", "last_s"))]
    repeats = acks.sort_by("t_s").group_by(["reading", "a", "b", "range_m"], use_threads=False)
    return repeats.aggregate(picks).rename_columns({f"{name}_{how}": name for name, how in picks})


def _check_ids(run: Run, acks: _Acks, verdict: Verdict) -> None:
    """One id names one pair of stakes, either way round, and one value."""
    (number,) = _numbered([pa.table({"reading": acks.reading})])
    meanings = np.column_stack([number, np.sort(acks.ends, axis=0).T, acks.range_m])
    shared = np.flatnonzero(np.bincount(number)[number] > 1)
    shared = shared[np.argsort(acks.t_s[shared], kind="stable")]
    distinct = shared[np.sort(np.unique(meanings[shared], axis=0, return_index=True)[1])]
    reused = np.delete(distinct, np.unique(number[distinct], return_index=True)[1])
    verdict.figures["reused_ids"] = len(reused)
    for ack in reused[: verdict.room("reused_id", len(reused))]:
        message = f"acknowledged reading {acks.reading[ack]}, though that id named another pair or value"
        verdict.name("reused_id", run.round_of(acks.t_s[ack]), run.ids[acks.stake[ack]], message)


def _check_once(run: Run, disks: pa.Table, number: np.ndarray, verdict: Verdict) -> None:
    holder = run.rows_of(disks["stake"])
    keys = number * len(run.ids) + holder
    order = np.argsort(keys)
    twice = order[1:][np.diff(keys[order]) == 0]
    for row in twice[: verdict.room("twice", len(twice))]:
        message = f"holds reading {disks['reading'][row]} twice"
        verdict.name("twice", run.round_of(max(disks["t_s"][row].as_py(), 0)), run.ids[holder[row]], message)


def _check_held(
    run: Run,
    acks: _Acks,
    disks: pa.Table,
    unseen_stakes: np.ndarray,
    copies: _Copies,
    is_collected: np.ndarray,
    reach: Reach,
    attendance: Attendance,
    verdict: Verdict,
) -> None:
    ends = acks.ends
    at_end = run.rows_of(disks["stake"])[copies.row] == ends[:, copies.ack]
    held_m = np.full(ends.shape, np.nan)
    for end in (0, 1):
        held_m[end, copies.ack[at_end[end]]] = disks["range_m"].to_numpy()[copies.row[at_end[end]]]
    present, right = ~np.isnan(held_m), np.abs(held_m - acks.range_m) <= TOLERANCE_M
    is_copied = np.zeros(len(acks.t_s), bool)
    is_copied[copies.ack[copies.is_right & ~at_end.any(axis=0)]] = True

    unseen = unseen_stakes[ends] & ~present
    lost, losses = _disk_losses(run, acks, _taken_s(run, acks, disks, copies), attendance)
    exempt = _unprotected(run, reach, acks, lost, losses) & ~is_collected
    held, excused = right | unseen, np.asarray(lost.any(axis=0))
    is_elsewhere = is_collected | (excused.all(axis=0) & is_copied)
    is_gone = ~held.any(axis=0) & ~is_elsewhere
    may_be_copied = is_gone & excused.all(axis=0) & ~exempt & unseen_stakes.any()

    for clause, blamed in (
        ("value", present & ~right),
        ("lost", ~present & ~held & ~exempt & (~excused | (is_gone & ~may_be_copied))),
    ):
        broken = np.flatnonzero(blamed.any(axis=0))
        for ack in broken[: verdict.room(clause, len(broken))]:
            end = int(blamed[:, ack].argmax())
            has = f"holds {held_m[end, ack]} m for" if clause == "value" else "does not hold"
            link = " to ".join(run.ids[row] for row in ends[:, ack])
            message = f"{has} reading {acks.reading[ack]} ({link}), acknowledged as {acks.range_m[ack]} m"
            verdict.name(clause, run.round_of(acks.t_s[ack]), run.ids[ends[end, ack]], message)
    masks = {"exempt": exempt, "exempt_and_gone": exempt & is_gone, "collected": is_collected}
    masks |= {
        "only_elsewhere": is_elsewhere & ~held.any(axis=0),
        "partly_unchecked": unseen.any(axis=0) | may_be_copied,
    }
    verdict.figures |= {name: int(mask.sum()) for name, mask in masks.items()}


def _unseen(run: Run, parts: list[Holdings]) -> np.ndarray:
    """The stakes whose disks may well exist, though they are not in these folders."""
    is_read, is_backup = np.zeros((2, len(run.ids)), bool)
    for holdings in parts:
        for mask, ids in ((is_read, holdings.stakes), (is_backup, holdings.from_backup)):
            mask[run.rows_of(pa.chunked_array([ids], pa.string()))] = True
    unseen = (run.machines.of_stake == UNKNOWN) | (~is_read & (not run.complete))
    for incident in run.incidents:  # a machine that never came back has copied no disks into its folder
        is_down_at_end = incident.fault.acts_as in DOWN and incident.fault.end_s >= run.rounds * run.round_s
        if incident.declared and is_down_at_end and not incident.loses_disk:
            unseen[incident.stakes] |= (is_backup | ~is_read)[incident.stakes]
    return unseen


def _numbered(tables: list[pa.Table]) -> list[np.ndarray]:
    """For each table, a small number for each row's reading id, the same in all of them."""
    ids = pa.chunked_array([chunk for table in tables for chunk in table["reading"].chunks], pa.string())
    numbers = pa.chunked_array([chunk.indices for chunk in ids.dictionary_encode().chunks], pa.int32())
    return np.split(numbers.to_numpy().astype(np.int64), np.cumsum([len(table) for table in tables])[:-1])


def _copies(run: Run, acks: _Acks, acked: np.ndarray, held: pa.Table, number: np.ndarray) -> _Copies:
    """`acked` and `number` are the numbers of the two tables' ids."""
    by_number, sizes = np.argsort(acked), np.bincount(acked, minlength=number.max(initial=0) + 1)
    row, nth = spread(sizes[number])
    ack = by_number[(np.cumsum(sizes) - sizes)[number[row]] + nth]
    a, b = (pc.index_in(held[end], pa.array(run.ids, pa.string())).fill_null(-1).to_numpy()[row] for end in "ab")
    first, second = acks.ends[:, ack]
    on_link = ((a == first) & (b == second)) | ((a == second) & (b == first))
    ack, row = ack[on_link], row[on_link]
    return _Copies(ack, row, np.abs(held["range_m"].to_numpy()[row] - acks.range_m[ack]) <= TOLERANCE_M)


def _taken_s(run: Run, acks: _Acks, disks: pa.Table, copies: _Copies) -> np.ndarray:
    """The earliest that a loss of a disk can have mattered to each reading.

    One that was measured is on both disks shortly before it is acknowledged. A submitted one may be acknowledged
    long after it was stored, when its client asks again.
    """
    radio, lately_s = run.scenario.hardware.radio, acks.t_s - ACK_ROUNDS * run.round_s
    stored_s = np.full(len(acks.t_s), np.nan)
    error_s = radio.clock_error_s + 1e-6 * radio.clock_drift_ppm * run.scenario.duration_s + 1  # in whole seconds
    stored_s[copies.ack] = disks["last_s"].to_numpy()[copies.row] - error_s
    stored_s = np.where(np.isnan(stored_s) | has_false_clock(run, acks.ends[0], acks.t_s), lately_s, stored_s)
    return np.minimum(np.where(is_measured(acks.reading), np.maximum(stored_s, lately_s), stored_s), acks.t_s)


def _disk_losses(
    run: Run, acks: _Acks, taken_s: np.ndarray, attendance: Attendance
) -> tuple[np.ndarray, list[Incident]]:
    """(losses, 2, acks): whether that loss can have taken the reading from that end.

    One that never came cannot, nor one before the reading was stored, nor a return to an old disk that already held it.
    An acknowledgement says that both ends hold the reading: the one that makes it then, and the other by its last word.
    """
    losses = [incident for incident in run.incidents if incident.loses_disk and run.has_begun(incident)]
    radio, is_other_end = run.scenario.hardware.radio, acks.ends != acks.stake
    flight_s = FLIGHT_ROUNDS * run.round_s + radio.delay_s + radio.jitter_s
    may_be_old_news = is_other_end & ~is_measured(acks.reading)
    lost = np.zeros((len(losses), *acks.ends.shape), bool)
    before = np.zeros(acks.ends.shape, bool)
    for struck, (_, fault, stakes, declared) in zip(lost, losses, strict=True):
        if not declared:
            stakes = stakes[~attendance.was_machine_off(fault.start_s)[stakes]]
        struck[:] = np.isin(acks.ends, stakes, kind="table") & (taken_s <= fault.end_s)
        struck &= (acks.t_s <= fault.end_s + is_other_end * flight_s) | may_be_old_news
        if fault.disk == "old":
            struck &= before | (acks.t_s >= fault.start_s / 2)
        before |= struck
    return lost, losses


def _unprotected(run: Run, reach: Reach, acks: _Acks, lost: np.ndarray, losses: list[Incident]) -> np.ndarray:
    """The readings whose ends lost their disks too few connected rounds apart, other than with machines that the
    hosts' copies must outlive.

    The rounds in which a neighbour could have taken a copy count as connected.
    """
    ends, racks = acks.ends, Racks(run, losses, REPAIR_ROUNDS)
    is_unprotected = np.zeros(ends.shape[1], bool)
    both = np.flatnonzero(lost.any(axis=0).all(axis=0))
    machine, rounds = run.machines.of_stake, [run.rounds_by(loss.fault.start_s) for loss in losses]
    whole = [whole_hosts(run, loss) for loss in losses]
    for early, end in np.ndindex(len(losses), 2):
        struck = both[lost[early, end, both]]
        for late in (early + np.flatnonzero(lost[early:, 1 - end, struck].any(axis=1))).tolist():
            which = struck[lost[late, 1 - end, struck] & ~is_unprotected[struck]]
            first, second = ends[end, which], ends[1 - end, which]
            if losses[early].declared and losses[late].declared:
                is_whole = np.isin(machine[first], np.intersect1d(whole[early], whole[late]))
                kept = ~(is_whole & (machine[first] == machine[second]))
                if racks.must_outlive(losses[early], losses[late]):
                    went_whole = np.isin(machine[first], whole[early]) & np.isin(machine[second], whole[late])
                    kept &= ~(went_whole & racks.could_spread(acks.stake[which], acks.t_s[which]))
                which, first, second = which[kept], first[kept], second[kept]
            if len(which):
                codes, link = np.unique(first * len(machine) + second, return_inverse=True)
                links = np.array(np.divmod(codes, len(machine)))
                is_bare = _too_close(reach, links, rounds[early], rounds[late])[link]
                if is_bare.any():
                    is_bare[is_bare] = ~must_have_copied(run, reach, second[is_bare], losses[early], losses[late])
                is_unprotected[which] |= is_bare
    return is_unprotected


def _too_close(reach: Reach, links: np.ndarray, first: int, stop: int) -> np.ndarray:
    near = np.ones(links.shape[1], bool)
    if stop - first < REPAIR_ROUNDS:
        return near
    span = np.repeat([[first], [stop]], len(near), axis=1)
    near = ~reach.connected(links, span[0], span[1], REPAIR_ROUNDS)
    bare = near.copy()
    bare[near] = ~reach.protected(links[:, near], span[0, near], span[1, near], REPAIR_ROUNDS)
    return bare
