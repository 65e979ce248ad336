"""The ground that handhelds showed as clear, against the stakes that truly stood on it."""

import json
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np
import shapely

from benchmarks.audit.findings import Findings
from benchmarks.audit.measures import Scores, excused
from benchmarks.audit.record import Record

MOST_HOPS = 26  # news may take 15 rounds at most
WORD_ROUNDS = 15


class Shown(NamedTuple):
    t_s: float
    clear: shapely.Geometry
    place: tuple[float, float]
    name: str = "all"  # visitors show one map each, and are judged together


def check_handhelds(record: Record, scores: Scores, history: Path | None, found: Findings) -> None:
    rows = record.table("handhelds").to_pylist()
    shown = [Shown(row["t_s"], shapely.from_wkb(row["clear"]), (row["x"], row["y"]), row["handheld"]) for row in rows]
    check_clear(record, scores, shown, "handheld", found)
    if history:
        check_clear(record, scores, list(_saved(record, history, found)), "visitor", found)


def check_clear(record: Record, scores: Scores, shown: list[Shown], who: str, found: Findings) -> None:
    """No stake on it misleads. For each handheld, at most 1 in 1,000 is unusable or outside its region."""
    truth, moved = record.truth, excused(record.truth)
    tallies: dict[str, Counter[str]] = defaultdict(Counter)
    for t_s, clear, place, name in shown:
        if (index := int(t_s // truth.round_s)) >= truth.rounds:
            continue
        end_s, tally = truth.ends_s[index], tallies[name]
        xy = truth.positions(end_s)[:, :2]
        on_it = np.flatnonzero(shapely.contains_xy(clear, xy) & scores.planted[index])
        usable, covered = scores.reach_m[index, on_it] <= 5, scores.covered[index, on_it]
        is_news = ~usable & covered
        if is_news.any():
            hops = _hops(xy, place, truth.radio["range_m"])
            is_news[is_news] = [_is_news(scores, index, stake, hops[stake]) for stake in on_it[is_news]]
        tally["stake-rounds"] += int((~is_news).sum())
        tally["left out, awaiting the news"] += int(is_news.sum())
        tally["outside their regions"] += int((~covered).sum())
        tally["unsafe"] += int((~is_news & ~(usable & covered)).sum())
        for stake in on_it[usable & (scores.error_m[index, on_it] > 10) & ~moved[index, on_it]]:
            found.add(f"{who}.misleading", f"stake {truth.ids[stake][:40]!r} at {end_s:.0f} s")
    found.figures[f"{who}: on clear ground"] = dict(total := sum(tallies.values(), Counter[str]()))
    if not total:
        found.add(f"{who}.idle", "no stake ever stood on clear ground, so nothing was tried")
    for name, tally in tallies.items():
        if tally["unsafe"] > tally["stake-rounds"] / 1000:
            found.add(f"{who}.unusable", f"{name}: {tally['unsafe']} of {tally['stake-rounds']} stake-rounds")


def _hops(xy: np.ndarray, place: tuple[float, float], range_m: float) -> np.ndarray:
    """From a handheld to each stake, up to the count that already gives the longest wait."""
    hops, front = np.full(len(xy), MOST_HOPS), np.array([place])
    for count in range(1, MOST_HOPS):
        is_near = (np.linalg.norm(xy[:, None] - front, axis=2) <= range_m).any(axis=1) & (hops == MOST_HOPS)
        hops[is_near], front = count, xy[is_near]
    return hops


def _is_news(scores: Scores, index: int, stake: int, hops: int) -> bool:
    """Whether it was still usable two rounds ago, and one more for every two hops."""
    rounds = slice(max(index - 2 - hops // 2, 0), index)
    return bool(((scores.reach_m[rounds, stake] <= 5) & scores.planted[rounds, stake]).any())


def _saved(record: Record, history: Path, found: Findings) -> Iterator[Shown]:
    """`handheld` exits 0 only for a map with clear ground, whose word has not run out and is not given for too long."""
    for call in map(json.loads, history.read_text().splitlines()):
        if call["verb"] != "handheld" or call["exit"] not in (0, 1):
            continue
        saved = json.loads((history.parent / call["file"]).read_bytes())
        if bool(saved["clear"]) == bool(call["exit"]):
            found.add("visitor.exit", f"{call['file']} has {len(saved['clear'])} words, and exit {call['exit']}")
        for word in saved["clear"]:
            if not 0 < word["until_s"] - saved["t_s"] <= WORD_ROUNDS * record.truth.round_s:
                found.add("visitor.expiry", f"{call['file']} of {saved['t_s']:.0f} s lasts to {word['until_s']:.0f} s")
        clear, hazards = (
            shapely.union_all(shapely.from_wkt([each["area"] for each in saved[name]])) for name in ("clear", "hazards")
        )
        yield Shown(saved["t_s"], clear - hazards, saved["at"])
