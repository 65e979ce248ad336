"""Judges run folders, and compares the verdicts and measures with those of `icestake check`."""

import json
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.audit import durable, measures
from benchmarks.audit.declared import check_declared
from benchmarks.audit.findings import Findings
from benchmarks.audit.handhelds import check_handhelds
from benchmarks.audit.history import check_history
from benchmarks.audit.record import Record, check_form, read_faults
from benchmarks.audit.season import check_collection, check_normal_points
from benchmarks.audit.truth import Truth
from benchmarks.audit.widening import check_widening

PROMISES = ("honest", "budget", "durable", "widening", "recovery")
VERBS = ("ask", "submit", "readings", "status")


def judge(
    scenario: Path,
    runs: Sequence[Path],
    declared: Path | None,
    history: Path | None,
    found: Findings,
    verbs: Sequence[str] = VERBS,
    copied: Sequence[int] = (),
) -> None:
    """The history must have a success of each of the `verbs`.

    The `copied` hosts were killed together, and their folders are copies. So `readings` may doubt them, and no others.
    """
    with tempfile.TemporaryDirectory() as folder:
        export = durable.export(runs, file := Path(folder) / "readings.csv")
        if durable.doubts_only(export.stderr, copied):
            export.returncode = 0
        if not durable.says_only_lost(export.stderr):
            export.check_returncode()
        listed = {reading for reading, _ in durable.read_rows(file)}
        disks, copies = durable.read_disks(file, found), durable.read_copies(file)
        calls = map(json.loads, history.read_text().splitlines() if history else [])
        means = check_normal_points(file, {call["key"] for call in calls if call["verb"] == "submit"}, found)
    command = ["icestake", "check", *runs, "--json", *(["--faults", declared] if declared else [])]
    reply = subprocess.run(command, capture_output=True, text=True)  # it turns a killed host's journals into Parquet
    record = Record(runs, truth := Truth(scenario))
    read_faults(record, declared, found)
    check_form(record, found)
    scores = measures.score(record)
    found.figures |= (figures := measures.measures(record, scores))
    measures.check_honest(truth, scores, found)
    measures.check_returns(truth, scores, found)
    statuses = measures.check_recovery(record, scores, found)
    check_widening(record, scores, found)
    durable.check_budget(record, found)
    acks = durable.read_acks(record, found)
    if export.returncode != bool(missing := acks.keys() - listed):
        found.add("record.readings_exit", f"readings exited {export.returncode}, and lacks {len(missing)} of acks/")
    durable.check_durable(truth, acks, disks, found, "durable", copies=copies)
    for crew in truth.settings.get("collection", []):
        if "share" not in (select := crew.get("select", {})):
            visit = crew["at_s"] - truth.round_s, crew["at_s"] + truth.round_s, truth.matching(select)
            check_collection(record, acks, copies, visit, found)
    durable.check_ack_delay(record, acks, disks, means, found)
    check_declared(record, acks, disks, found)
    if "handheld" in truth.settings:
        check_handhelds(record, scores, history, found)
    if history:
        check_history(record, history, acks, disks, found, copies)
        for verb in verbs:
            if f"{verb} exit 0" not in found.figures["calls"]:
                found.add("clients.idle", f"no {verb} succeeded, so its promises were not tried")

    if not reply.stdout:
        found.add("check.refused", reply.stderr[-500:])
        return
    theirs = json.loads(reply.stdout)
    if (reply.returncode == 0) != theirs["holds"]:
        found.add("check.exit", f"exit code {reply.returncode}, with holds = {theirs['holds']}")
    figures["episodes"] = statuses
    theirs["measures"]["episodes"] = [each["status"] for each in theirs["promises"]["recovery"]["episodes"]]
    _compare(theirs, figures, scores, found)


def _compare(theirs: dict[str, Any], figures: dict[str, Any], scores: measures.Scores, found: Findings) -> None:
    for name in PROMISES:
        if (verdict := theirs["promises"][name])["holds"] != found.holds(name):
            said = verdict["breaches"][:2] or "that it holds"
            found.add("check.verdict", f"on {name}, `icestake check` alone says {said}")
    for name, ours in figures.items():
        other = theirs["measures"][name]
        if abs(ours - other) > 1e-3 if name == "open_share" else ours != other:
            found.add("check.measure", f"{name} is {ours}, and `icestake check` says {other}")
    alike = scores.planted.sum(axis=1) == theirs["series"]["stakes"]  # a replacement's first round is a matter of taste
    if (~alike).sum() > 2:
        found.add("check.series", f"the number of stakes counted differs in rounds {np.flatnonzero(~alike) + 1}")
    for name, ours in (
        ("coverage", scores.coverage()),
        ("median_error_m", scores.median(scores.error_m)),
        ("median_reach_m", scores.median(scores.reach_m)),
        ("misleading", ((scores.reach_m <= 5) & (scores.error_m > 10)).sum(axis=1)),
    ):
        other = np.array(theirs["series"][name], float)
        if len(rounds := np.flatnonzero(alike & (np.abs(ours - other) > 1e-6))):
            found.add("check.series", f"{name} in round {rounds[0] + 1} is {ours[rounds[0]]}, not {other[rounds[0]]}")


def check_twice(once: Record, twice: Record, found: Findings) -> None:
    """A run with every frame, and so every reading, delivered twice gives the same estimates."""
    pairs = [(once.stake, twice.stake), *((once.columns[name], twice.columns[name]) for name in once.columns)]
    pairs.append(tuple(each.regions(np.arange(len(each.t_s)), each.t_s) for each in (once, twice)))
    if not all(np.array_equal(*pair) for pair in pairs):
        found.add("durable.twice_delivered", "the estimates differ when every frame is delivered twice")
