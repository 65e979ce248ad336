"""The health of a network, from what its stakes publish. It reads only the end of a long record."""

import math
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from datetime import datetime
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from icestake.cores import cores, forked_map
from icestake.errors import UserError
from icestake.field.present import behind_s, is_abandoned, present_s
from icestake.field.unchecked import unproven_text
from icestake.field.zones.hazard_files import read_hazards
from icestake.field.zones.inspections import read_inspections
from icestake.field.zones.vouched import SILENT_ROUNDS, is_silent
from icestake.office.news import News
from icestake.record.alarms import standing_alarms
from icestake.record.causes import CAUSES
from icestake.record.energy import LOW_DAYS
from icestake.record.estimates import Estimates
from icestake.record.hazards import damage_text
from icestake.record.machines import Life
from icestake.record.office_parts import is_office
from icestake.record.promises.budget import WINDOW_S
from icestake.record.run import Run, open_run
from icestake.record.uncollected import LogFills
from icestake.stake.clock.logbook import UNKNOWN_DOWNTIME_S
from icestake.stake.ports import DAY_S
from icestake.times import Time, survey_s, time_text, when_text
from icestake.world.dozing import longest_sleep_s

MOST_STAKE_ROUNDS = 1_500_000  # that the mean share is taken over, though it always has `_LEAST_ROUNDS`
_LEAST_ROUNDS, _MOST_ROUNDS = 2 * SILENT_ROUNDS, 1440
NEARLY_FULL = 0.8
_NAMED = 5
_MANY_FOLDERS = 16  # with these, opening their small files takes far longer than a fork
UNABLE = (
    "can take no readings, and so map nothing: their radio could not refill a lost disk in time. "
    "Lengthen the rounds, raise the bandwidth, or thin the stakes."
)

Data = dict[str, Any]


def read_status(runs: Sequence[Path], at: Time | None = None) -> Data:
    """As `icestake status --json` prints it. It covers the stakes that are planted and in these folders.

    It is as of the last round that had ended by `at`.
    """
    now_s, abandoned = time.time(), all(map(is_abandoned, runs))
    run = open_run(runs, tables=("estimates", "alarms", "traffic", "uncollected", "energy"), current=("alarms",))
    if not run.rounds:
        raise UserError(f"{runs[0]} holds no whole round yet; try again after its first")
    end_s, start = run.rounds * run.round_s, run.scenario.start
    asked_s = end_s if at is None else survey_s(at, start, present_s(run, runs[0], now_s, end_s))
    rounds = min(max(run.rounds_by(asked_s), 1), run.rounds)
    t_s, lag_s = rounds * run.round_s, behind_s(run, runs[0], now_s) * (rounds == run.rounds)
    rows = np.flatnonzero(_counted(run, t_s))
    news = News(run) if is_office(runs[0]) else None
    (first_round, mean_usable, newest), sent_bytes, fill, alarms = _read_tables(run, rounds, bool(news))
    usable, silent = np.zeros(len(run.ids), bool), np.ones(len(run.ids), bool)
    silent[run.scenario.stakes.planted_s > t_s - SILENT_ROUNDS * run.round_s] = False
    usable[newest.stake], silent[newest.stake] = newest.usable, is_silent(newest, run.round_s)
    if news:
        silent = news.overdue(t_s)
        usable &= ~silent
    published_s, age_s, reach_m, next_s = np.full((4, len(run.ids)), np.nan)
    next_s[newest.stake] = newest.next_s
    published_s[newest.stake], age_s[newest.stake], reach_m[newest.stake] = newest.t_s, newest.age_s, newest.reach_m
    is_unable = np.isinf(fill)
    fill[is_unable] = np.nan
    columns = {"usable": usable, "silent": silent, "published_s": published_s, "age_s": age_s, "reach_m": reach_m}
    columns |= {"bytes_last_hour": sent_bytes * np.nan if news else sent_bytes, "uncollected": fill, "next_s": next_s}
    if run.drawn:
        columns |= {"mw": run.drawn.mw, "battery_days": np.maximum(run.drawn.empty_s - t_s, 0) / DAY_S}
    cells = zip(*(map(_finite, column[rows].tolist()) for column in columns.values()), strict=True)
    causes = _causes(run, t_s, newest, usable, silent, bool(news))[rows].tolist()
    names, budget = np.array(run.ids, object), run.scenario.hardware.radio.budget_bytes_per_hour

    def is_known(since_s: float) -> bool:
        """The newest news has all, as its map does."""
        return at is None or asked_s >= min(since_s, end_s)

    inspected, recorded = read_inspections(runs), read_hazards(runs)
    return {
        "t_s": t_s,
        "start": start and start.isoformat(),
        "round": rounds,
        "rounds": run.scenario.rounds,
        "office": news is not None,
        "stopped": bool(lag_s) or (abandoned and not run.complete),
        "behind_s": lag_s,
        "skipped_rounds": int(run.machines.totals.get("skipped_rounds", 0)),
        "missing_hosts": run.machines.missing,
        "short_of_copies": [life.host for life in _reporting(run) if life.is_short_of_copies],
        "hosts_with_failing_disks": [life.host for life in _reporting(run) if life.failing_disks],
        "open_share": {"now": _mean(usable[rows]), "mean": mean_usable, "from_round": first_round},
        "closed_by": dict(Counter(each for each in causes if each is not None).most_common()),
        "silent": names[rows[silent[rows]]].tolist(),
        "alarmed": names[news.alarmed(t_s)[: len(names)]].tolist() if news else [],
        "unable": names[is_unable].tolist(),
        "alarms": [alarm._asdict() for alarm in alarms],
        "hazards": [
            {"id": each.name, "t_s": each.t_s, "note": each.note} for each in recorded.standing if is_known(each.t_s)
        ],
        "damaged_hazards": [damage_text(*each) for each in recorded.damaged.items()],
        "inspections": [
            {"id": each.name, "t_s": each.t_s, "until_s": each.until_s, "note": each.note}
            for each in inspected
            if t_s < each.until_s and not each.stakes and (at is None or each.t_s <= asked_s)
        ],
        "written_off": [
            {"id": each.name, "t_s": each.t_s, "stakes": each.stakes, "note": each.note}
            for each in inspected
            if each.stakes and is_known(each.t_s)
        ],
        "budget": None
        if news
        else {
            "bytes_per_hour": budget,
            "mean_share": _mean(sent_bytes[rows] / budget),
            "most_share": float(sent_bytes.max() / budget),
        },
        "batteries": run.drawn
        and {"flat": names[run.drawn.flat_s <= t_s].tolist(), "low": names[run.drawn.are_low(t_s) & ~silent].tolist()},
        "collection": {
            "most_uncollected": _finite(float(np.fmax.reduce(fill))),
            "nearly_full": names[(fill >= NEARLY_FULL) & (fill < 1)].tolist(),
            "full": names[fill >= 1].tolist(),
            "no_room_for_spares": [alarm.stake for alarm in alarms if alarm.kind == "spares"],
        },
        "stakes": [
            {"id": name, **dict(zip(columns, row, strict=True)), "closed_by": cause}
            for name, row, cause in zip(names[rows], cells, causes, strict=True)
        ],
    }


def count_unable(runs: Sequence[Path]) -> int:
    """The stakes whose radios allow no reading at all, however often they are collected."""
    return int(np.isinf(_fills(open_run(runs, tables=("uncollected",)))).sum())


def _causes(
    run: Run, t_s: float, newest: Estimates, usable: np.ndarray, silent: np.ndarray, is_from_office: bool
) -> np.ndarray:
    """Of each stake's closed region, as a key of `CAUSES`; None where it is usable."""
    causes = np.full(len(run.ids), "overdue" if is_from_office else "off", object)
    is_running = is_from_office | (np.fmax(newest.t_s, newest.next_s) >= t_s - 2 * run.round_s)
    causes[newest.stake[is_running]] = np.array(list(CAUSES), object)[newest.cause[is_running]]
    causes[silent & (causes == "")] = "overdue" if is_from_office else "silence"
    causes[usable] = None
    return causes


def _reporting(run: Run) -> list[Life]:
    """The newest lives of the hosts that still report."""
    newest = {life.host: life for life in sorted(run.machines.lives, key=lambda life: (life.generation, life))}
    lately_s = max((life.counted_s for life in newest.values()), default=0.0)
    return [life for life in newest.values() if life.last_s >= lately_s]


def _counted(run: Run, t_s: float) -> np.ndarray:
    return (run.scenario.stakes.planted_s <= t_s) & (run.recorded_from_s <= t_s)


def _read_tables(run: Run, rounds: int, is_from_office: bool) -> Iterator[Any]:
    """As of so many rounds. Many folders' tables are read side by side."""
    news_s = math.inf if rounds == run.rounds else rounds * run.round_s
    readers: list[Callable[[], Any]] = [
        partial(_recent, run, rounds, math.inf if is_from_office else 2 * run.round_s),
        partial(_last_hour_bytes, run, rounds * run.round_s),
        partial(_fills, run, news_s),
        partial(standing_alarms, run.record, news_s),
    ]
    workers = min(cores(), len(readers)) if len(run.record.runs) >= _MANY_FOLDERS else 1
    return forked_map(lambda place: readers[place](), range(len(readers)), workers)


def _recent(run: Run, rounds: int, oldest_s: float) -> tuple[int, float | None, Estimates]:
    """The first of the latest rounds, the usable share of their stake-rounds, and the estimates at their end."""
    count = min(max(MOST_STAKE_ROUNDS // len(run.ids), _LEAST_ROUNDS), _MOST_ROUNDS, rounds)
    ends_s = np.arange(rounds - count + 1, rounds + 1) * run.round_s
    usable = counted = 0
    since_s = ends_s[0] - oldest_s
    for t_s, newest in zip(ends_s, run.record.snapshots(ends_s, since_s - longest_sleep_s(run.round_s)), strict=True):
        run.refuse_strangers()
        newest = newest.take(np.fmax(newest.t_s, newest.next_s) >= since_s)
        is_counted = _counted(run, t_s)
        usable, counted = usable + int(newest.usable[is_counted[newest.stake]].sum()), counted + int(is_counted.sum())
    return rounds - count + 1, usable / counted if counted else None, newest


def _last_hour_bytes(run: Run, t_s: float) -> np.ndarray:
    total = np.zeros(len(run.ids))
    for rows in run.record.batches("traffic", t_s - WINDOW_S):
        sent_s = rows["t_s"].to_numpy()
        size_bytes = rows["bytes"].to_numpy() * ((t_s - WINDOW_S < sent_s) & (sent_s <= t_s))
        total += np.bincount(run.rows_of(rows["stake"]), size_bytes, len(run.ids))
    return total.astype(np.int64)


def _fills(run: Run, t_s: float = math.inf) -> np.ndarray:
    """NaN for a stake that has never said, and infinite for one that can take no readings."""
    fill = LogFills(run.record).at(t_s)
    run.refuse_strangers()
    return fill


def _finite(value: float) -> float | None:
    return value if math.isfinite(value) else None


def _mean(values: np.ndarray) -> float | None:
    return float(values.mean()) if len(values) else None


def describe(status: Data) -> str:
    """The status, worded for a terminal."""
    stage = "the run is over" if status["round"] == status["rounds"] else f"of {status['rounds']:,}"
    stage = "the office's newest news" if status["office"] and status["round"] == status["rounds"] else stage
    lines = [f"{len(status['stakes']):,} stakes at {_when(status['t_s'], status)}, round {status['round']:,} ({stage})"]
    if status["stopped"]:
        when = f"{time_text(status['behind_s'])} ago" if status["behind_s"] else "before its end"
        cause = "no news has been imported" if status["office"] else "no host has published"
        lines.append(f"STOPPED {when}: {cause} since. All below is as of then.")
    if skipped := status["skipped_rounds"]:
        lines.append(f"Hosts that were frozen or overloaded have skipped {skipped:,} rounds in all.")
    if missing := status["missing_hosts"]:
        lines.append(f"The stakes of {len(missing):,} other hosts are left out; give their folders too.")
    if short := status["short_of_copies"]:
        lines.append(f"{_hosts(short)} reached too few others lately: readings may not outlive a rack or two machines.")
    if failing := {each["about"] for each in status["alarms"] if each["kind"] == "disk"}:
        lines.append(f"{len(failing):,} stakes take NO READINGS, since their disks are full or failing.")
    if hosts := status["hosts_with_failing_disks"]:
        lines.append(f"{_hosts(hosts)} cannot use its stakes' disks: make room in its --data, or replace the machine.")
    if unable := status["unable"]:
        lines.append(f"{len(unable):,} stakes {UNABLE}")
    lines += [f"WARNING: {each}." for each in status["damaged_hazards"]]
    if unproven := {each["about"] for each in status["alarms"] if each["kind"] == "unproven"}:
        lines.append(unproven_text(len(unproven)))
    if status["stakes"]:
        lines += ["", *(f"{name:<12}{value}" for name, value in _rows(status))]
    return "\n".join(lines)


def _hosts(hosts: list[int]) -> str:
    return f"Host {', '.join(map(str, hosts[:_NAMED]))}" + f" and {len(hosts) - _NAMED:,} more" * (len(hosts) > _NAMED)


def _rows(status: Data) -> Iterator[tuple[str, str]]:
    share, stakes, budget = status["open_share"], status["stakes"], status["budget"]
    if hazards := status["hazards"]:
        yield "hazards", f"{len(hazards):,} recorded by crews"
        yield from _some([f"{each['id']}: {each['note']!r}" for each in reversed(hazards)])
    when = "then" if status["stopped"] else "now"
    yield (
        "open share",
        f"{share['now']:.1%} usable {when}; {share['mean']:.1%} since round {share['from_round']:,}",
    )
    if status["office"]:
        ages_s = [status["t_s"] - each["published_s"] for each in stakes if each["published_s"] is not None] or [0]
        yield (
            "reports",
            f"half are under {time_text(np.median(ages_s))} old, and the oldest is {time_text(max(ages_s))}",
        )
    else:
        yield "", "by the stakes' own regions; `icestake check` holds those against the truth"
    yield from _closed(status["closed_by"], stakes)
    why = "whose word is overdue, or names news that has not come"
    why = why if status["office"] else f"with no evidence for {SILENT_ROUNDS} rounds"
    silent = sorted((each for each in stakes if each["silent"]), key=lambda each: -(each["age_s"] or math.inf))
    yield "silent", f"{len(silent):,} {why}" if silent else "none"
    yield from _some([f"{each['id']!r}: {_silence(each, status)}" for each in silent])
    if alarmed := status["alarmed"]:
        yield "alarmed", f"{len(alarmed):,} whose ground is closed until the details of their alarms arrive"
        yield from _some(list(map(repr, alarmed)))
    kinds = Counter(kind for kind, _ in {(each["kind"], each["about"]) for each in status["alarms"]})
    yield "alarms", ", ".join(f"{kind}: {count:,}" for kind, count in sorted(kinds.items())) or "none"
    if len(status["alarms"]) > kinds.total():
        yield "", f"that counts the stakes named, in {len(status['alarms']):,} alarms"
    yield from _some(
        [
            f"{each['kind']} about {each['about']!r}, raised by {each['stake']!r} at {_when(each['t_s'], status)}"
            for each in reversed(status["alarms"])
        ]
    )
    if inspections := status["inspections"]:
        yield "inspections", f"{len(inspections):,} in force"
        yield from _some(
            [f"{each['id']} until {_when(each['until_s'], status)}: {each['note']!r}" for each in inspections]
        )
    if written_off := status["written_off"]:
        yield "written off", f"{len({name for each in written_off for name in each['stakes']}):,} stakes"
        yield from _some([f"{each['id']}: {', '.join(map(repr, each['stakes']))}" for each in reversed(written_off)])
    if budget:
        busiest = max(stakes, key=lambda each: each["bytes_last_hour"])["id"]
        used = f"{budget['mean_share']:.0%} of {budget['bytes_per_hour']:,} bytes in the last hour"
        yield "budget", f"{used}; at most {budget['most_share']:.0%}, by {busiest!r}"
    if status["batteries"]:
        yield from _batteries(status["batteries"]["flat"], status["batteries"]["low"], stakes)
    if len(status["unable"]) < len(stakes):
        yield from _collection(status["collection"], stakes)


def _closed(counts: dict[str, int], stakes: list[Data]) -> Iterator[tuple[str, str]]:
    yield "closed", f"{sum(counts.values()):,} of the stakes" if counts else "none"
    examples = {each["closed_by"]: each["id"] for each in reversed(stakes)}
    for cause, count in counts.items():
        yield "", f"  {count:,} like {examples[cause]!r}: {CAUSES[cause]}"


def _when(t_s: float, status: Data) -> str:
    if status["start"]:
        return when_text(t_s, datetime.fromisoformat(status["start"]))
    return time_text(t_s) if t_s >= 3600 else f"{t_s:,.0f} s"


def _silence(stake: Data, status: Data) -> str:
    if status["office"]:
        last_s = stake["published_s"]
        return "no word of it has come" if last_s is None else f"its last place is of {_when(last_s, status)}"
    if stake["published_s"] is None:
        return "publishes nothing"
    if (stake["next_s"] or stake["published_s"]) < status["t_s"] * (1 - 2 / status["round"]):  # two rounds ago
        return f"last published at {_when(stake['published_s'], status)}"
    if stake["age_s"] >= UNKNOWN_DOWNTIME_S:
        return "runs, but has heard nothing since it restarted"
    return f"runs, but has heard nothing for {time_text(stake['age_s'])}"


def _batteries(flat: list[str], low: list[str], stakes: list[Data]) -> Iterator[tuple[str, str]]:
    left = sorted((each["battery_days"], each["id"]) for each in stakes if each["battery_days"])
    said = [f"{len(flat):,} are FLAT"] * bool(flat) + [f"{len(low):,} have under {LOW_DAYS:.0f} days left"] * bool(low)
    if left:
        median, (least, stake) = left[len(left) // 2][0], left[0]
        said.append(f"at their mean power so far, half have {median:.1f} days left, and {stake!r} has {least:.1f}")
    yield "batteries", "; ".join(said) or "no stake has reported its charge"
    yield from _some([f"{each!r} is flat" for each in flat] + [f"{each!r} is low" for each in low])


def _collection(collection: Data, stakes: list[Data]) -> Iterator[tuple[str, str]]:
    if collection["most_uncollected"] is None:
        yield "collection", "the stakes do not say how much they hold"
        return
    full, nearly = len(collection["full"]), len(collection["nearly_full"])
    needs = [f"NEEDED: {full:,} full, and taking no more readings"] if full else []
    needs += [f"{nearly:,} at {NEARLY_FULL:.0%} or more"] if nearly else []
    if short := len(collection["no_room_for_spares"]):
        needs.append(f"NEEDED: {short:,} have no room for spare copies, so lost stakes' readings are on fewer disks")
    yield (
        "collection",
        "; ".join(needs) or f"not needed yet; the fullest stake is {collection['most_uncollected']:.0%} full",
    )
    fullest = sorted(
        (each for each in stakes if (each["uncollected"] or 0) >= NEARLY_FULL), key=lambda each: -each["uncollected"]
    )
    yield from _some([f"{each['id']!r}: {each['uncollected']:.0%}" for each in fullest])


def _some(lines: list[str]) -> Iterator[tuple[str, str]]:
    yield from (("", f"  {line}") for line in lines[:_NAMED])
    if len(lines) > _NAMED:
        yield "", f"  and {len(lines) - _NAMED:,} more, which --json lists"
