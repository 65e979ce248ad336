"""A run as the checkers see it: the record, its scenario, every fault, and which rounds and stakes can be judged."""

import math
from collections.abc import Container, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from icestake.errors import UserError
from icestake.record.energy import Drawn, read_drawn
from icestake.record.folders import refuse_other_runs
from icestake.record.machines import UNKNOWN, Machines, read_machines
from icestake.record.office_moment import at_one_moment
from icestake.record.office_parts import is_office
from icestake.record.parts import written_by_all_s
from icestake.record.reader import Record
from icestake.record.tables import SCHEMAS
from icestake.record.whole import open_record
from icestake.world.dozing import longest_sleep_s
from icestake.world.faults import Fault, load_faults
from icestake.world.ice import make_ice
from icestake.world.run_folder import load_run_scenario, read_run
from icestake.world.scenario import Scenario

EPISODE_GAP_ROUNDS = 10
MOST_LAG_ROUNDS = 12  # a machine that is later than this skips ahead, so a longer lag was a freeze
DOWN = ("crash", "pause")


class Incident(NamedTuple):
    """A fault of the scenario, or one declared to have really happened, whose times are less exact."""

    name: str
    fault: Fault
    stakes: np.ndarray
    declared: bool

    @property
    def loses_disk(self) -> bool:
        return self.fault.kind == "crash" and self.fault.disk != "keep"


class FlatBatteries(Incident):
    """A crash for good, which the record shows and nobody declared."""


class Episode(NamedTuple):
    start_s: float
    end_s: float
    names: list[str]
    stakes: np.ndarray
    has_flat_batteries: bool


@dataclass(frozen=True, eq=False)
class Run:
    """Arrays over rounds are indexed from 0. People are shown round numbers from 1."""

    scenario: Scenario
    record: Record
    machines: Machines
    incidents: list[Incident]  # by start
    written_s: float = math.inf  # rows after this are on record for some stakes only
    missing: Sequence[tuple[str, str]] = ()  # the newest parts of a table, which a kill or a copy came just after
    drawn: Drawn | None = None  # from their batteries

    @property
    def ids(self) -> list[str]:
        return self.scenario.stakes.ids

    @property
    def round_s(self) -> float:
        return self.scenario.round_s

    @cached_property
    def has_truth(self) -> bool:
        return bool(np.isfinite(self.scenario.ice.xy).all())

    @cached_property
    def ran_s(self) -> float:
        """How far the run is known to have come."""
        return min(max(self.record.last_t_s or 0.0, self.machines.ran_s), self.written_s)

    @cached_property
    def rounds(self) -> int:
        """All the scenario's rounds, unless the run stops while stakes should still be publishing."""
        last_s, total = self.ran_s, self.scenario.rounds
        due_s = self.running_s(total * self.round_s) - self.running_s(last_s)
        overdue = (due_s >= 2 * self.round_s) & (self.machines.of_stake != UNKNOWN)
        if overdue.any() and total * self.round_s - last_s <= (longest_s := longest_sleep_s(self.round_s)):
            newest = self.record.last_rows(last_s - longest_s, last_s)
            overdue[newest.stake[newest.next_s >= total * self.round_s]] &= self.written_s < math.inf
        return min(total, self.rounds_by(last_s)) if overdue.any() else total

    @property
    def complete(self) -> bool:
        return self.rounds == self.scenario.rounds

    def has_begun(self, incident: Incident) -> bool:
        """A scenario's fault is yet to come if the run stopped before it."""
        return incident.declared or self.complete or incident.fault.start_s <= self.ran_s + self.round_s

    @cached_property
    def ends_s(self) -> np.ndarray:
        return np.arange(1, self.rounds + 1) * self.round_s

    @cached_property
    def recorded_from_s(self) -> np.ndarray:
        """When each stake's record begins: never if its folder is missing, late if only a replacement's is here."""
        of_stake = self.machines.of_stake
        from_s = np.where(of_stake == UNKNOWN, np.inf, 0.0)
        never_s = np.inf if self.machines.lives else 0.0  # a replacement that was refused or killed as it started
        for incident in self.incidents:
            if incident.declared and incident.loses_disk:
                first_s = np.array([self.machines.first_s.get(host, never_s) for host in of_stake[incident.stakes]])
                replaced = first_s > incident.fault.start_s
                from_s[incident.stakes[replaced]] = first_s[replaced]
        return from_s

    @cached_property
    def episodes(self) -> list[Episode]:
        """Faults are also judged without the flat batteries that prolong their episode, perhaps without end."""
        faults = self._merged([each for each in self.incidents if not isinstance(each, FlatBatteries)])
        flat = [each for each in self._merged(self.incidents) if each.has_flat_batteries]
        return sorted(faults + flat, key=lambda episode: episode.start_s)

    def _merged(self, incidents: Sequence[Incident]) -> list[Episode]:
        episodes: list[Episode] = []
        for incident in incidents:
            (name, fault, stakes, _), is_flat = incident, isinstance(incident, FlatBatteries)
            last_s = fault.start_s if fault.duration_s is None else fault.end_s
            episode = Episode(fault.start_s, last_s, [name], stakes, is_flat)
            if episodes and fault.start_s - episodes[-1].end_s <= EPISODE_GAP_ROUNDS * self.round_s:
                start_s, end_s, names, others, were_flat = episodes.pop()
                both = np.union1d(others, stakes)
                episode = Episode(start_s, max(end_s, last_s), [*names, name], both, were_flat or is_flat)
            episodes.append(episode)
        return episodes

    def in_force_until_s(self, incident: Incident, stakes: np.ndarray) -> np.ndarray:
        """A machine that runs late sees a real fault end that much earlier by its own rounds."""
        lag_s = np.minimum(self.machines.lag_s[stakes], MOST_LAG_ROUNDS * self.round_s)
        return incident.fault.end_s - incident.declared * lag_s

    @cached_property
    def misrecorded_faults(self) -> list[int]:
        """The scenario's faults whose rows in faults/ are not the stakes that they select."""
        table = self.record.table("faults")
        numbers, stakes, present = table["fault"].to_numpy(), self.rows_of(table["stake"]), self.recorded_from_s == 0
        return [
            number
            for number, (_, selected) in enumerate(self.scenario.faults)
            if present[np.setxor1d(selected, stakes[numbers == number])].any()
        ]

    def rounds_by(self, t_s: float) -> int:
        """How many rounds have ended by then."""
        return math.floor(t_s / self.round_s + 1e-9)

    def rounds_begun(self, t_s: float) -> int:
        """How many rounds have begun before then."""
        return math.ceil(t_s / self.round_s - 1e-9)

    def round_of(self, t_s: float) -> int:
        return self.rounds_by(t_s) + 1

    def struck(self, kinds: Sequence[str], t_s: float) -> np.ndarray:
        """Which stakes are under a fault of these kinds."""
        mask = np.zeros(len(self.ids), bool)
        for _, fault, stakes, _ in self.incidents:
            if fault.acts_as in kinds and fault.start_s <= t_s < fault.end_s:
                mask[stakes] = True
        return mask

    def running_s(self, t_s: float, since_s: np.ndarray | float = 0.0) -> np.ndarray:
        """How long each stake has been planted and neither crashed nor paused."""
        counted_s = np.minimum(np.maximum(self.scenario.stakes.planted_s, since_s), t_s)
        running_s = t_s - counted_s
        for _, fault, stakes, _ in self.incidents:
            if fault.acts_as in DOWN and fault.start_s < t_s:
                end_s = np.maximum(min(fault.end_s, t_s), counted_s[stakes])
                running_s[stakes] -= end_s - np.maximum(fault.start_s, counted_s[stakes])
                counted_s[stakes] = end_s
        return running_s

    def rows_of(self, ids: pa.ChunkedArray) -> np.ndarray:
        rows = self.record.places(ids)
        self.refuse_strangers()
        return rows

    def refuse_strangers(self) -> None:
        if len(self.record.names) > len(self.ids):
            raise UserError(
                f"the record names stake {self.record.names[len(self.ids)]!r}, which is not in its scenario"
            )


def open_run(
    runs: Sequence[Path], faults: Path | None = None, tables: Container[str] = SCHEMAS, current: Container[str] = ()
) -> Run:
    """Refuses a record that has lost rows of these tables, as `open_record` does."""
    return at_one_moment(runs, lambda: _open_run(runs, faults, tables, current))


def _open_run(runs: Sequence[Path], faults: Path | None, tables: Container[str], current: Container[str]) -> Run:
    refuse_other_runs(runs)
    scenario = load_run_scenario(runs[0])
    incidents = [Incident(f"fault {n}", *selected, False) for n, selected in enumerate(scenario.faults)]
    if faults is not None:
        declared = load_faults(faults, scenario.stakes, scenario.seed)
        incidents += [Incident(f"declared fault {n}", *selected, True) for n, selected in enumerate(declared)]
        scenario = replace(
            scenario, ice=make_ice(scenario.stakes, [*scenario.faults, *declared], scenario.ice.partings)
        )
    end_s = scenario.rounds * scenario.round_s
    # What the machines and writers say is read first, so that the record is at least as new.
    machines = read_machines(runs, scenario.stakes, end_s)
    written_s = written_by_all_s(runs) if read_run(runs[0]).get("engine") == "sim" else math.inf
    record, missing = open_record(runs, tables, current, scenario.stakes.ids, scenario.sheet)
    try:
        drawn = read_drawn(record, scenario)
    except UserError:
        if "energy" in tables:
            raise
        drawn = None
    if drawn:
        incidents += _flat_batteries(drawn.flat_s, scenario.round_s)
    incidents = [incident for incident in incidents if incident.fault.start_s < end_s]
    incidents.sort(key=lambda incident: incident.fault.start_s)
    if is_office(runs[0]):  # which lasts for as long as news comes
        scenario = replace(scenario, duration_s=math.ceil((record.last_t_s or 0) / scenario.round_s) * scenario.round_s)
    return Run(scenario, record, machines, incidents, written_s, missing, drawn)


def _flat_batteries(flat_s: np.ndarray, round_s: float) -> Iterator[Incident]:
    """Each is a crash for good. Those of one round count as one fault."""
    flat = np.flatnonzero(np.isfinite(flat_s))
    for index in np.unique(flat_s[flat] // round_s):
        stakes = flat[flat_s[flat] // round_s == index]
        fault = Fault.model_validate({"kind": "crash", "start_s": float(flat_s[stakes].min()), "select": {"all": True}})
        yield FlatBatteries(f"the flat batteries of round {index + 1:.0f}", fault, stakes, False)
