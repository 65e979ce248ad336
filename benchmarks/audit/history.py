"""What clients were told, against the record and the disks."""

import json
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from benchmarks.audit.clock import STALE_ROUNDS, Call, Clock
from benchmarks.audit.durable import (
    NO_COPIES,
    Copies,
    Disks,
    Reading,
    Told,
    check_durable,
    disk_losses,
    read_disks,
    says_only_lost,
)
from benchmarks.audit.findings import Findings
from benchmarks.audit.record import ELLIPSE, NUMBERS, Record
from benchmarks.audit.season import check_collection
from benchmarks.audit.truth import DOWN, Truth

Times = dict[Reading, float]
Replies = dict[Reading, Told]
REFUSED, COLLECT_FIRST, LATER = 2, 3, 75
BLANK = 1
EXITS = {verb: {0, REFUSED, LATER} for verb in ("ask", "collect", "status")}
EXITS |= {"submit": {0, REFUSED, COLLECT_FIRST, LATER}, "handheld": {0, BLANK, REFUSED, LATER}}


def check_history(
    record: Record, path: Path, acks: Times, disks: Disks, found: Findings, copies: Copies = NO_COPIES
) -> None:
    calls = sorted(map(json.loads, path.read_text().splitlines()), key=lambda call: call["ended"])
    found.figures["calls"] = dict(Counter(f"{call['verb']} exit {call['exit']}" for call in calls).most_common())
    for call in calls:
        if "Traceback" in call["stderr"] or (call["exit"] and not _reason(call)) or call["exit"] < 0:
            found.add("clients.message", f"{call['verb']} at {call['began_s']:.0f} s: {call['stderr'][-300:]!r}")
        if call["exit"] not in EXITS.get(call["verb"], {call["exit"]}):
            found.add("clients.exit", f"{call['verb']} exited {call['exit']}: {call['stderr'][-300:]!r}")
    done = [call for call in calls if not call["exit"] or says_only_lost(call["stderr"])]
    asks, submits, exports = ([call for call in done if call["verb"] == verb] for verb in ("ask", "submit", "readings"))
    _check_asks(record, asks, clock := Clock(record, asks), found)
    told: dict[Reading, Call] = {}
    for call in submits:
        told.setdefault(_reading(call), call)
    _check_keys(told, found)
    _check_refusals([call for call in calls if call["verb"] == "submit"], told, found)
    for reading, call in told.items():
        is_recorded = all(record.lost_until_s[record.truth.index[end]] == 0 for end in reading.ends)
        if reading not in acks and is_recorded:
            found.add("submit.unrecorded", f"{reading} was acknowledged at {call['ended_s']:.0f} s, and is not in acks")
    sent: dict[Reading, list[Call]] = defaultdict(list)
    for call in (call for call in calls if call["verb"] == "submit"):
        sent[_reading(call)].append(call)
    acked, last_told = _date(record.truth, sent, acks, disks, clock)
    check_durable(record.truth, acked, disks, found, "submit", last_told, copies)
    for reading in sent.keys() & (acks.keys() | disks.keys() | copies.collected | copies.kept):
        if all(call["exit"] in (REFUSED, COLLECT_FIRST) for call in sent[reading]):
            found.add("submit.refused_but_kept", f"{reading} got only {[call['stderr'] for call in sent[reading]]}")
    for call in (call for call in calls if call["verb"] == "collect" and not call["exit"]):
        visit = clock.earliest_s(call), clock.latest_s(call), np.ones(len(record.truth.ids), bool)
        check_collection(record, acks, copies, visit, found)
    keys = {reading.key for reading in sent}
    for reading in (acks.keys() | disks.keys()) - sent.keys():
        if reading.key in keys:
            found.add("submit.invented", f"nobody submitted {reading}")
    for call in exports:
        live = read_disks(path.parent / call["file"], found)
        dates = _date(record.truth, sent, acks, live, clock, call["began"], call["ended"])
        _check_live_disks(record.truth, *dates, live, clock.latest_s(call), call["file"], found)


def _reason(call: Call) -> str:
    """A blank map is a result, and is not told as an error."""
    return str(call["stdout" if (call["verb"], call["exit"]) == ("handheld", BLANK) else "stderr"])


def _reading(call: Call) -> Reading:
    return Reading(call["key"], frozenset((call["a"], call["b"])), call["range_m"])


def _check_keys(told: dict[Reading, Call], found: Findings) -> None:
    by_key = defaultdict(list)
    for reading in told:
        by_key[reading.key].append(reading)
    for key, (first, *rivals) in by_key.items():
        for rival in rivals:
            clause = ("key_on_two_links", "key_with_two_peers", "key_with_two_values")[len(first.ends & rival.ends)]
            both = [[told[one][name] for name in ("a", "b", "range_m", "ended_s")] for one in (first, rival)]
            found.add(f"submit.{clause}", f"{key[:40]!r} was acknowledged as both {both}")


def _check_refusals(submits: list[Call], told: dict[Reading, Call], found: Findings) -> None:
    """A key is called taken only if a rival was sent, and never to the reading that has been acknowledged under it."""
    by_key = defaultdict(list)
    for call in submits:
        by_key[call["key"]].append(call)
    for call in (call for call in submits if "another reading" in call["stderr"]):
        reading = _reading(call)
        if not any(_reading(other) != reading and other["began"] < call["ended"] for other in by_key[reading.key]):
            found.add("submit.refused_alone", f"{reading} had no rival at {call['ended_s']:.0f} s")
        elif reading in told and told[reading]["ended"] < call["began"]:
            found.add("submit.refused_again", f"{reading} was acknowledged, and refused at {call['ended_s']:.0f} s")


def _date(
    truth: Truth,
    sent: dict[Reading, list[Call]],
    acks: Times,
    disks: Disks,
    clock: Clock,
    began: float = np.inf,
    ended: float = np.inf,
) -> tuple[Times, Replies]:
    """When each reading was acknowledged, and when it last exited 0, for disks read from `began` to `ended`.

    `acks/` need only have a key's first acknowledgement. A copy that is newer came from a submission after the loss
    of a disk, and an exit 0 for that copy counts from its own time.
    """
    acked, told = {}, {}
    for reading, calls in sent.items():
        if not (done := [call for call in calls if not call["exit"] and call["ended"] < began]):
            continue
        last = max(done, key=lambda call: call["began"])
        acked[reading] = acks.get(reading, done[0]["ended_s"])
        told[reading] = Told(after_s := clock.earliest_s(last), clock.latest_s(last))
        if len(held := disks.get(reading, {})) == 1:
            [(holder, copy_s)] = held.items()
            wipes = [fault for fault in truth.faults if fault.loses_disk and fault.stakes[truth.index[holder]]]
            if all(call in done or call["ended"] < last["began"] or call["began"] > ended for call in calls):
                acked[reading] = max(acked[reading], copy_s)  # no later call can have made the copy
            elif not any(after_s <= fault.end_s and fault.start_s < copy_s for fault in wipes):
                acked[reading] = max(acked[reading], min(copy_s, after_s))
    return acked, told


def _check_live_disks(
    truth: Truth, acked: Times, told: Replies, disks: Disks, until_s: float, file: str, found: Findings
) -> None:
    """Once `submit` has exited 0, both disks hold the reading, unless one has been lost.

    A repeat may exit 0 while one end waits for a refill, but not while both do.
    """
    for reading, acked_s in acked.items():
        if lacking := reading.ends - set(held := disks.get(reading, {})):
            losses = [f for f in disk_losses(truth, reading, acked_s, held, told[reading]) if f.start_s <= until_s]
            is_explained = bool(held) or any(fault.end_s >= told[reading].after_s for fault in losses)
            for end in lacking:
                if not (is_explained and any(fault.stakes[truth.index[end]] for fault in losses)):
                    found.add("submit.early", f"{reading} was acknowledged, but not on {end!r} in {file}")


def _is_carried(record: Record, stake: int, answer: dict) -> bool:
    """Whether it is the row with which the stake fell asleep, carried forward."""
    rows = record.starts[stake] + np.flatnonzero(record.t_s[slice(*record.starts[stake : stake + 2])] < answer["t_s"])
    if not len(rows := rows[-1:]) or not answer["t_s"] <= record.next_s[rows[0]]:
        return False
    row = {name: record.columns[name][rows[0]] for name in NUMBERS}
    dt = answer["t_s"] - row["t_s"]
    absorbed_m = row["growth_m_per_s"] * dt - record.grown_m(rows, dt)[0]
    changes = {"t_s": dt, "age_s": dt, "x": row["vx"] * dt, "y": row["vy"] * dt, "slack_m": -absorbed_m}
    due = [*(row[name] + changes.get(name, 0) for name in NUMBERS), *record.regions(rows, answer["t_s"]).ravel()]
    given = [*(answer[name] for name in NUMBERS), *(lobe[name] for lobe in answer["region"] for name in ELLIPSE)]
    is_whole = answer["stake"] == record.truth.ids[stake] and len(given) == len(due)
    return is_whole and np.allclose(given, due, rtol=0, atol=1e-6)


def _check_asks(record: Record, asks: list[Call], clock: Clock, found: Findings) -> None:
    """An answer is a row of the record, is recent, and is never older than one given before it was asked for."""
    truth, given, oldest = record.truth, defaultdict(list), 0.0
    for call in asks:
        answer = json.loads(call["stdout"])
        stake, t_s, who = truth.index[call["stake"]], answer["t_s"], f"{call['stake'][:40]!r} at {answer['t_s']:.1f} s"
        rows = record.starts[stake] + np.flatnonzero(record.t_s[slice(*record.starts[stake : stake + 2])] == t_s)
        if not len(rows):
            if t_s >= record.lost_until_s[stake] and not _is_carried(record, stake, answer):
                found.add("ask.unrecorded", f"the answer of {who} is not in estimates")
        elif (
            answer["stake"] != call["stake"]
            or any(answer[name] != record.columns[name][rows[0]] for name in NUMBERS)
            or [[lobe[name] for name in ELLIPSE] for lobe in answer["region"]] != record.regions(rows, t_s)[0].tolist()
        ):
            found.add("ask.differs", f"the answer of {who} is not its row in estimates")
        if any(at < call["began"] and (t_s < was_s or answer["epoch"] < epoch) for at, was_s, epoch in given[stake]):
            found.add("ask.backwards", f"the answer of {who} is older than an earlier answer")
        given[stake].append((call["ended"], t_s, answer["epoch"]))
        known_s = clock.newest_answer_s(call)
        oldest = max(oldest, (known_s - t_s) / truth.round_s)
        if known_s - t_s > STALE_ROUNDS * truth.round_s:
            found.add("ask.stale", f"the answer of {who} was given after another's of {known_s:.0f} s")
        for fault in truth.of_kind(*DOWN):
            if (
                fault.is_real
                and fault.stakes[stake]
                and fault.start_s < call["began_s"] < call["ended_s"] < fault.end_s
            ):
                found.add("ask.stopped", f"{who} answered during a {fault.kind}")
    found.figures["oldest answer, in rounds"] = round(oldest, 1)
