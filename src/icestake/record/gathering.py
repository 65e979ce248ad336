"""Every reading that a run's folders hold, with what could not be read, and whether a confirmed one may be missing."""

from collections.abc import Sequence
from functools import cache, partial
from pathlib import Path
from typing import NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from icestake.errors import noted_in
from icestake.files import STARTING_FILE
from icestake.record.accounting import ACKS, traces_in, unaccounted
from icestake.record.folders import refuse_other_runs
from icestake.record.namesakes import keys_granted_twice
from icestake.record.offers import open_offers
from icestake.record.office_moment import at_one_moment
from icestake.record.origin import SIMULATED, Origin
from icestake.record.reader import Record
from icestake.record.tables import SCHEMAS
from icestake.record.whole import open_record
from icestake.storage.accepted import note_accepted, read_accepted
from icestake.storage.collected import read_collected
from icestake.storage.copies import DISKS
from icestake.storage.holdings import not_in, read_holdings
from icestake.storage.reading_ids import as_recorded, bare_rows
from icestake.storage.releases import Name, Span, load_releases
from icestake.world.run_folder import RUN_FILE, load_run_scenario

_MOST_NAMED = 20


class Gathered(NamedTuple):
    on_disks: pa.Table  # `HELD`
    collected: pa.Table  # `HELD`
    logged: pa.Table  # `HELD`: in a host's log, and nowhere else
    stakes_read: int
    stakes: int
    notes: list[str]
    doubts: list[str]  # why confirmed readings may be missing
    survey: str
    losses: frozenset[str] = frozenset()  # of machines, which the operator has yet to accept


def gather(runs: Sequence[Path], accepts_loss: bool = False) -> Gathered:
    """If it `accepts_loss`, it notes in the folders that the machines which are lost by now leave no doubt."""
    runs = [run for run in runs if not _is_being_made(run)] or runs
    found = at_one_moment(runs, partial(_gather, runs, accepts_loss))
    if accepts_loss and found.losses:
        note_accepted(runs, found.losses)
    return found


def _gather(runs: Sequence[Path], accepts_loss: bool) -> Gathered:
    refuse_other_runs(runs)
    scenario = load_run_scenario(runs[0])
    acks, in_record, damage = SCHEMAS["acks"].empty_table(), list[str](), list[str]()
    record = None
    with noted_in(in_record):  # first, so that running stakes' disks are newer
        record = open_record(runs, ACKS, ACKS).record
    with noted_in(in_record):
        record = record or Record(runs)
        acks = record.table("acks")
    spans = cache(partial(_recorded_spans, [] if in_record else runs))
    traces = traces_in(runs)
    holdings = read_holdings(runs, scenario.stakes.ids, damage, acks, spans)
    collected = read_collected(runs, damage)
    logged = not_in(holdings.only_logged, collected)
    on_disks = pa.concat_tables([holdings.table, holdings.strangers])
    bare = [bare_rows(acks.sort_by("t_s")), bare_rows(collected)]
    bare[1:1] = [acks] * bool(len(bare[1]))  # it may have been measured before an upgrade, and acknowledged after
    acks, on_disks, collected, logged = (as_recorded(each, *bare) for each in (acks, on_disks, collected, logged))

    notes = [
        f"This cannot be read whole: {problem}" for problem in (*holdings.problems, *damage, *dict.fromkeys(in_record))
    ]
    notes += [f"{path} was set aside as {path.suffix[1:]}; its sound rows count." for path in holdings.set_aside]
    if holdings.from_backup:
        notes.append(f"{len(holdings.from_backup):,} disks are gone or out of date; the hosts' copies stand in.")
    if len(logged):
        notes.append(f"{len(logged):,} more rows, of source log, are readings that are now in the hosts' logs alone.")
    if strangers := pc.count_distinct(holdings.strangers["stake"]).as_py():
        notes.append(f"{strangers:,} disks are of stakes that {runs[0]}/scenario lacks; they go by their addresses.")
    accepted, met = read_accepted(runs), set[str]()

    def are_accepted(losses: set[str]) -> bool:
        met.update(losses)
        return accepts_loss or losses <= accepted

    doubts = unaccounted(holdings, traces, scenario, not in_record, are_accepted)
    if waived := sorted(met if accepts_loss else met & accepted):
        named = "; ".join(waived[:_MOST_NAMED]) + "; ..." * (len(waived) > _MOST_NAMED)
        notes.append(f"An operator has accepted that what only lost machines held is missing: {named}.")
    if damage or holdings.problems:
        doubts.append("the files named above cannot be read whole")
    unheld = not_in(acks, pa.concat_tables([on_disks, collected, logged]))
    if strangers:  # their rows name them otherwise than the record does
        unheld = unheld.filter(pc.invert(pc.is_in(unheld["reading"], on_disks["reading"].combine_chunks())))
    if lost := _count(unheld):
        doubts.append(f"{lost:,} acknowledged readings are on no disk that was read")
    if not (doubts or waived) and len(
        offers := open_offers(on_disks, [acks, collected, holdings.logged], holdings.found)
    ):
        on_disks = not_in(on_disks, offers)
        keys = ", ".join(map(repr, offers["reading"][:_MOST_NAMED].to_pylist())) + ", ..." * (len(offers) > _MOST_NAMED)
        notes.append(f"{len(offers):,} submissions that only one end had, and nobody confirmed, are left out: {keys}.")
    for key in keys_granted_twice([on_disks, collected, logged]):
        notes.append(f"The key {key!r} names more than one reading, as when all machines that knew it were lost.")
    counts = len(holdings.stakes), len(scenario.stakes)
    survey = scenario.designation + SIMULATED * Origin.of(runs[0]).is_simulated
    return Gathered(on_disks, collected, logged, *counts, notes, doubts, survey, frozenset(met - accepted))


def _is_being_made(run: Path) -> bool:
    """An empty machine's, in its host's first seconds. That host then counts as absent."""
    return (run / STARTING_FILE).exists() and not any((run / name).exists() for name in (RUN_FILE, DISKS, "acks"))


def _recorded_spans(runs: Sequence[Path]) -> dict[Name, list[Span]]:
    spans: dict[Name, list[Span]] = {}
    for run in runs:
        if (releases := load_releases(run)).rows <= Record(run).count("acks"):
            for name, recorded in releases.recorded.items():
                spans.setdefault(name, []).extend(recorded)
    return spans


def _count(acks: pa.Table) -> int:
    return int(pc.count_distinct(acks["reading"]).as_py())
