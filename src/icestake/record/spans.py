"""Reads a record in spans of rounds, side by side, and hands on what each shows in order. Memory goes with a span.

A span begins from every stake's newest row before it, however old, so no row need come in any given round.
"""

import math
from collections.abc import Iterator
from functools import partial
from typing import NamedTuple

import numpy as np

from icestake.cores import forked_map
from icestake.record.attendance import DECLARED_SLACK_ROUNDS
from icestake.record.estimates import Estimates
from icestake.record.promises.budget import Sent, sent_in, wakes_of
from icestake.record.promises.honest import check_form
from icestake.record.promises.widening import Widening, WideningState
from icestake.record.run import Run
from icestake.record.scores import Scores, round_totals
from icestake.record.verdict import Verdict
from icestake.world.dozing import longest_sleep_s

SPAN_STAKE_ROUNDS = 3_000_000  # at 19 bytes each
_WAVE_SPANS = 8  # for each worker: the spans whose last rows are found ahead


class Span(NamedTuple):
    first: int  # round, from 0
    scores: Scores
    totals: dict[str, np.ndarray]  # by round
    published: np.ndarray  # (rounds + 1, stakes), since a row at the span's very end is of the next round
    present: np.ndarray  # likewise: it has a row, or is asleep, and misses no `next_s`
    sent: Sent
    form: Verdict
    widening: WideningState
    has_rows: np.ndarray  # by stake
    newest: Estimates  # at its end


def span_rounds(run: Run) -> list[range]:
    step = max(SPAN_STAKE_ROUNDS // max(len(run.ids), 1), 1)
    return [range(first, min(first + step, run.rounds)) for first in range(0, max(run.rounds, 1), step)]


def read_spans(run: Run, workers: int = 1) -> Iterator[Span]:
    """A worker cannot know which stakes are still unheard since a restart, so it is given the latest word of that.

    If that turns out to have changed for a stake with rows in its span, the span is read again.
    """
    spans, newest, flags = span_rounds(run), Estimates.empty(run.record.names), Widening(run).state.flags
    if workers < 2 or len(spans) < 2:
        for rounds in spans:
            span = _read(run, rounds, newest, flags)
            newest, flags = span.newest, span.widening.flags
            yield span
        return

    def read(item: tuple[range, Estimates, np.ndarray]) -> tuple[Span, np.ndarray]:
        return _read(run, *item), item[2]

    run.record.newest_s("traffic")  # lists its row groups once, for all workers
    latest = [flags]
    for at in range(0, len(spans), _WAVE_SPANS * workers):
        wave, starts = spans[at : at + _WAVE_SPANS * workers], [newest]
        for last in forked_map(partial(_last_rows, run), wave[:-1], workers):
            starts.append(Estimates.concatenate([starts[-1], last]).newest())
        items = ((rounds, start, latest[0]) for rounds, start in zip(wave, starts, strict=True))
        for (span, guessed), rounds, start in zip(forked_map(read, items, workers), wave, starts, strict=True):
            if (guessed != latest[0])[:, span.has_rows].any():
                span = _read(run, rounds, start, latest[0])
            newest, latest[0] = span.newest, np.where(span.has_rows, span.widening.flags, latest[0])
            yield span


def _since_s(run: Run, rounds: range) -> float:
    return math.nextafter(run.ends_s[rounds.start - 1], math.inf) if rounds.start else -math.inf


def _last_rows(run: Run, rounds: range) -> Estimates:
    rows = run.record.last_rows(_since_s(run, rounds), run.ends_s[rounds.stop - 1])
    run.refuse_strangers()
    return rows


def _read(run: Run, rounds: range, newest: Estimates, flags: np.ndarray) -> Span:
    stakes, ends_s = len(run.ids), run.ends_s[rounds.start : rounds.stop]
    if rounds.stop == run.rounds:  # estimates after the last whole round must widen too
        ends_s = np.append(ends_s, np.finfo(float).max)
    scores, published = Scores.blank(len(rounds), stakes), np.zeros((len(rounds) + 1, stakes), bool)
    form, widening, has_rows = Verdict(), Widening(run), np.zeros(stakes, bool)
    widening.resume(newest, flags)
    wakes, (asleep, missed) = [wakes_of(newest)], np.zeros((2, *published.shape), bool)
    due_s = np.full(stakes, np.nan)
    due_s[newest.stake] = newest.next_s
    woke_s = np.zeros(stakes)
    woke_s[newest.stake] = newest.t_s

    def note_misses(stakes: np.ndarray, by_s: np.ndarray | float) -> None:
        late = stakes[(due_s[stakes] < by_s) & (due_s[stakes] >= rounds.start * run.round_s)]
        for _, fault, struck, _ in run.incidents if len(late) else ():
            if fault.acts_as == "crash":  # a new life owes a row in each round, and not at the old one's instant
                late = late[~(np.isin(late, struck) & (woke_s[late] <= fault.start_s) & (fault.start_s < due_s[late]))]
        place = (due_s[late] // run.round_s - rounds.start).clip(-1, len(rounds)).astype(np.int64)
        missed[place, late] = (place >= 0) & (place < len(rounds))

    for index, rows, done in run.record.windows(ends_s, _since_s(run, rounds)):
        run.refuse_strangers()
        check_form(run, rows, form)
        wakes.append(wakes_of(rows))
        place = np.floor(rows.t_s / run.round_s) - rounds.start
        within = (place >= 0) & (place <= len(rounds))
        published[place[within].astype(np.int64), rows.stake[within]] = has_rows[rows.stake] = True
        for turn in _turns(rows):
            note_misses(turn.stake, turn.t_s)
            due_s[turn.stake], woke_s[turn.stake] = turn.next_s, turn.t_s
            widening.see(turn, newest)
            newest = Estimates.concatenate([newest, turn]).newest()
        if done and index < len(rounds):
            note_misses(newest.stake, ends_s[index])
            asleep[index] = (due_s >= ends_s[index]) & ~_crashed_asleep(run, woke_s, ends_s[index])
            scores.score_round(run, index, float(ends_s[index]), newest)
    found = sent_in(run, rounds, np.concatenate(wakes)), form, widening.state, has_rows, newest
    return Span(rounds.start, scores, round_totals(run, scores), published, (published | asleep) & ~missed, *found)


def _crashed_asleep(run: Run, woke_s: np.ndarray, by_s: float) -> np.ndarray:
    """By stake, whether a crash or its host's boot has ended the sleep that began then."""
    has_crashed, since_s = np.zeros(len(woke_s), bool), by_s - longest_sleep_s(run.round_s)
    for _, fault, struck, declared in run.incidents:
        if since_s <= fault.start_s < by_s and fault.acts_as == "crash":
            has_crashed[struck] |= woke_s[struck] <= fault.start_s - declared * DECLARED_SLACK_ROUNDS * run.round_s
    for life in run.machines.lives:
        if since_s <= life.first_s < by_s <= life.last_s:
            has_crashed |= (run.machines.of_stake == life.host) & (woke_s < life.first_s)
    return has_crashed


def _turns(rows: Estimates) -> Iterator[Estimates]:
    """Each stake's first row, then its second, and so on."""
    while len(rows) and np.bincount(rows.stake).max() > 1:
        first = np.zeros(len(rows), bool)
        first[np.unique(rows.stake, return_index=True)[1]] = True
        yield rows.take(first)
        rows = rows.take(~first)
    if len(rows):
        yield rows
