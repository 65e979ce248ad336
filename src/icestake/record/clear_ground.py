"""Judges the handhelds' maps by the stakes that truly stand on the ground which they show as clear."""

from typing import Any

import numpy as np
import shapely
from scipy.sparse import coo_array
from scipy.sparse.csgraph import shortest_path
from scipy.spatial import KDTree

from icestake.record.handhelds import read_handhelds
from icestake.record.promises.budget import WINDOW_S
from icestake.record.run import Run
from icestake.record.scores import Scores
from icestake.world.settings import HandheldTable

MOST_UNSAFE = 1e-3  # of the stake-rounds on a handheld's clear ground
NEWS_ROUNDS, HOPS_A_ROUND, MOST_NEWS_ROUNDS = 2, 2, 15  # that the news of an unusable stake may take to a handheld
NEARBY_M = 2000.0
_COUNTS = (
    "stake_rounds",  # on clear ground, without those that are `awaiting_news`
    "unsafe",  # unusable, or outside their regions
    "unusable",
    "restarted",
    "outside_region",
    "awaiting_news",
    "usable_nearby",
    "usable_nearby_shown",
)


def judge_handhelds(run: Run, scores: Scores) -> dict[str, Any] | None:
    """None unless the scenario has handhelds. Counts are of stakes in rounds, and need the truth."""
    if not (run.scenario.handhelds and run.rounds):
        return None
    rows, usable = read_handhelds(run.record.runs), scores.usable
    seeking = _seeking(run, usable)
    each: list[dict[str, Any]] = [
        {"id": table.id} | _judge(run, scores, usable, seeking, table, rows.get(table.id, []))
        for table in run.scenario.handhelds
    ]
    total = {name: sum(one[name] for one in each) for name in _COUNTS}
    return total | {
        "safe": all(one["safe"] for one in each),
        "within_budget": all(one["within_budget"] for one in each),
        "unchecked": _unchecked(run, each),
        "worst_unsafe_share": max(one["unsafe"] / max(one["stake_rounds"], 1) for one in each),
        "worst_unusable_share": max(one["unusable"] / max(one["stake_rounds"], 1) for one in each),
        "usable_outside_region_share": (usable & ~scores.covered).sum() / max(usable.sum(), 1),
        "each": each,
    }


def _unchecked(run: Run, each: list[dict[str, Any]]) -> list[str]:
    unchecked = [
        f"handheld {one['id']!r} has no row in {one['rounds_missing']:,} of its rounds"
        for one in each
        if one["rounds_missing"]
    ]
    return unchecked if run.has_truth else [*unchecked, "without the truth, the handhelds' ground cannot be judged"]


def _seeking(run: Run, usable: np.ndarray) -> np.ndarray:
    """By round and stake: it has restarted where it stood, and has not been usable since."""
    seeking = np.zeros_like(usable)
    for incident in run.incidents:
        if incident.fault.kind == "crash" and incident.fault.end_s < run.ends_s[-1]:
            first = run.rounds_by(incident.fault.end_s)
            seeking[first : first + 2, incident.stakes] = True  # its first wake is in one of the two
    seeking &= ~usable
    for index in range(1, run.rounds):
        seeking[index] |= seeking[index - 1] & ~usable[index]
    return seeking


def news_rounds(xy: np.ndarray, place: tuple[float, float], range_m: float) -> np.ndarray:
    """For each stake, by its fewest hops to a handheld at `place`. Links go by level distance, whatever the faults."""
    radios = np.vstack([xy, place])
    a, b = KDTree(radios).query_pairs(range_m, output_type="ndarray").T
    links = coo_array((np.ones(len(a)), (a, b)), shape=(len(radios),) * 2).tocsr()
    hops = shortest_path(links, directed=False, unweighted=True, indices=len(xy))[:-1]
    return np.minimum(NEWS_ROUNDS + np.floor(hops / HOPS_A_ROUND), MOST_NEWS_ROUNDS)


def _unusable_rounds(usable: np.ndarray, index: int, stakes: np.ndarray) -> np.ndarray:
    """For how many rounds, up to this one, each has been unusable. Infinite if it was not usable just before them."""
    recent = usable[max(index - MOST_NEWS_ROUNDS, 0) : index + 1, stakes][::-1]
    return np.where(recent.any(axis=0), recent.argmax(axis=0), np.inf)


def _judge(
    run: Run,
    scores: Scores,
    usable: np.ndarray,
    seeking: np.ndarray,
    table: HandheldTable,
    rows: list[dict[str, Any]],
) -> dict[str, Any]:
    scenario, counts = run.scenario, np.zeros(len(_COUNTS), np.int64)
    ice, drawn = scenario.ice, None
    for row in rows if run.has_truth else ():
        if (index := run.rounds_by(row["t_s"])) >= run.rounds:
            break
        if drawn != (drawn := row["clear"]):
            shapely.prepare(clear := shapely.from_wkb(drawn))
        xy = ice.positions(float(run.ends_s[index]))
        on_it = np.flatnonzero(shapely.contains_xy(clear, *xy.T))
        nearby = np.hypot(*(xy - (table.x, table.y)).T) <= NEARBY_M * scenario.map_scale
        shown = on_it[scores.counted[index, on_it]]
        unusable_rounds = _unusable_rounds(usable, index, shown)
        is_news = (unusable_rounds > 0) & scores.covered[index, shown]
        if (is_news & (unusable_rounds > NEWS_ROUNDS)).any():
            is_news &= unusable_rounds <= news_rounds(xy, (table.x, table.y), scenario.map_range_m)[shown]
        shown = shown[~is_news]
        sound, covered = usable[index, shown], scores.covered[index, shown]
        faults = (~sound | ~covered).sum(), (~sound).sum(), seeking[index, shown].sum(), (~covered).sum()
        near = (usable[index] & nearby).sum(), (sound & nearby[shown]).sum()
        counts += len(shown), *faults, is_news.sum(), *near
    t_s, spent = np.array([row["t_s"] for row in rows]), np.cumsum([0, *(row["bytes"] for row in rows)])
    peak = (spent[1:] - spent[np.searchsorted(t_s, t_s - WINDOW_S, side="right")]).max(initial=0)
    figures = dict(zip(_COUNTS, counts.tolist(), strict=True))
    return figures | {
        "rounds": len(rows),
        "rounds_missing": len(np.setdiff1d(np.arange(run.rounds_begun(table.at_s), run.rounds), t_s // run.round_s)),
        "peak_bytes_per_hour": int(peak),
        "safe": figures["unsafe"] <= MOST_UNSAFE * figures["stake_rounds"],
        "within_budget": bool(peak <= scenario.hardware.radio.budget_bytes_per_hour),
    }
