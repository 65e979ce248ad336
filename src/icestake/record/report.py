"""The outcome of a check: verdicts, measures and the figures of each round."""

from collections import Counter
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np

from icestake.record.alarms import standing_alarms
from icestake.record.central import Central
from icestake.record.energy import power_figures
from icestake.record.machines import UNKNOWN
from icestake.record.promises.budget import WINDOW_S
from icestake.record.run import Run
from icestake.record.scores import Scores, rounds_to_map
from icestake.record.spans import read_spans
from icestake.record.text import describe
from icestake.record.verdict import Verdict

VERSION = 1


@dataclass(frozen=True, eq=False)
class Report:
    run: Run
    promises: dict[str, Verdict]
    totals: dict[str, np.ndarray]  # by round
    settled_round: int  # the last of a fault-free stretch; the central bound is for its end
    settled_scores: Scores  # of that round
    central: Central | None
    handhelds: dict[str, Any] | None
    kept_scores: Scores | None
    clear_share: dict[str, Any] | None = None  # it takes the field tools, so only `api.check` gives it
    crevasses: dict[str, Any] | None = None  # likewise, if the scenario states any

    @cached_property
    def scores(self) -> Scores:
        """Every stake in every round, at 18 bytes each. A long run's record is read again for them."""
        return self.kept_scores or Scores.joined([span.scores for span in read_spans(self.run)])

    @property
    def sent_bytes(self) -> np.ndarray:
        return self.totals["bytes"]

    @property
    def holds(self) -> bool:
        """Nothing is broken, and no missing row keeps a breach from being ruled out."""
        return not self.is_broken and not self.unjudged

    @property
    def is_broken(self) -> bool:
        """A promise is broken, or a handheld is unsafe or over its budget."""
        is_safe = not self.handhelds or (self.handhelds["safe"] and self.handhelds["within_budget"])
        return not (self.keeps_promises and is_safe)

    @property
    def unjudged(self) -> list[str]:
        of_handhelds = self.handhelds["unjudged"] if self.handhelds else []
        return [what for verdict in self.promises.values() for what in verdict.unjudged] + of_handhelds

    @property
    def keeps_promises(self) -> bool:
        return all(verdict.holds for verdict in self.promises.values())

    @cached_property
    def series(self) -> dict[str, np.ndarray]:
        """One value for each round. Those that need the truth are left out without it."""
        totals = self.totals
        with np.errstate(invalid="ignore"):
            shares = {name: totals[name] / totals["stakes"] for name in ("usable", "covered", "open")}
        series = {
            "t_s": self.run.ends_s,
            "stakes": totals["stakes"],
            "usable_share": shares["usable"],
            "median_reach_m": totals["median_reach_m"],
            "bytes": self.sent_bytes,
        }
        if self.run.has_truth:
            series |= {"coverage": shares["covered"], "open_share": shares["open"]}
            series |= {name: totals[name] for name in ("median_error_m", "misleading")}
        return series

    @cached_property
    def measures(self) -> dict[str, Any]:
        run, series = self.run, self.series
        stake_rounds = int(series["stakes"].sum())
        if not stake_rounds:
            return {}
        per_hour = self.sent_bytes.sum() / stake_rounds * WINDOW_S / run.round_s
        measures: dict[str, Any] = {
            "usable_share": self.totals["usable"].sum() / stake_rounds,
            "rounds_to_map": rounds_to_map(run, self.totals["mapped"]),
            "rounds_to_reopen": [each["rounds_to_reopen"] for each in self.promises["recovery"].figures["episodes"]],
            "bytes_sent": self.sent_bytes.sum(),
            "bytes_per_stake_hour": per_hour,
            "settled": self.at_round(self.settled_round),
            "final": self.at_round(run.rounds),
            "alarms": self._alarms(),
        }
        if run.has_truth:
            measures |= {
                "open_share": self.totals["open"].sum() / stake_rounds,
                "open_share_counts": self.keeps_promises,
                "coverage": self.totals["covered"].sum() / stake_rounds,
                "worst_coverage": np.nanmin(series["coverage"]),
                "worst_coverage_round": np.nanargmin(series["coverage"]) + 1,
                "most_misleading": series["misleading"].max(),
            }
        if run.drawn:
            measures["power"] = power_figures(run.drawn, run.ids, run.struck(("crash",), run.ran_s))
        if self.central is not None:
            measures["central_bound"] = self._against(self.central)
        return _plain(measures)

    def _alarms(self) -> dict[str, dict[str, int]]:
        """For each kind, how many stakes were ever named, and how many still are."""
        rows = self.run.record.table("alarms").group_by(["kind", "about"]).aggregate([])
        standing = Counter(kind for kind, _ in {(each.kind, each.about) for each in standing_alarms(self.run.record)})
        named = sorted(Counter(rows["kind"].to_pylist()).items())
        return {kind: {"named": count, "standing": standing[kind]} for kind, count in named}

    def at_round(self, number: int) -> dict[str, Any]:
        return {"round": number} | {name: values[number - 1] for name, values in self.series.items()}

    def _against(self, central: Central) -> dict[str, Any]:
        """The central bound, and the ratios to it of the same stakes' medians in the settled round."""
        figures: dict[str, Any] = {"round": self.settled_round, "mirror_ambiguous": central.ambiguous.sum()}
        if medians_m := central.medians_m():
            now = self.settled_scores.part(stakes=central.network.rows[~central.ambiguous])
            for name, bound_m, values in zip(("error", "reach"), medians_m, (now.error_m, now.reach_m), strict=True):
                figures[f"median_{name}_m"] = bound_m
                figures[f"{name}_ratio"] = now.median(values)[0] / bound_m if bound_m else None
        return figures

    @property
    def notes(self) -> list[str]:
        """What limits the whole check."""
        run, notes = self.run, []
        if not run.complete:
            notes.append(
                f"The record stops after round {run.rounds} of {run.scenario.rounds}: the run is in progress or was "
                "cut short. Only those rounds are judged."
            )
        if unknown := int((run.machines.of_stake == UNKNOWN).sum()):
            machines = ", ".join(map(str, run.machines.missing)) or "unknown"
            notes.append(
                f"No folder was given for machine {machines}. Its {unknown:,} stakes are left out of every measure and "
                "promise: their estimates, traffic, acknowledgements and disks are unchecked."
            )
        if late := int(((run.recorded_from_s > 0) & (run.machines.of_stake != UNKNOWN)).sum()):
            notes.append(
                f"{late:,} stakes ran on a machine that was replaced, and only the replacement's folder was given. "
                "What they published, sent and acknowledged before is unchecked."
            )
        if run.complete and run.misrecorded_faults:
            numbers = ", ".join(map(str, run.misrecorded_faults))
            notes.append(f"faults/ does not list the stakes that fault {numbers} selects. The scenario's are used.")
        if not run.has_truth:
            notes.append("Some stakes have no true position, so measures that need the truth are left out.")
        return notes

    def to_json(self) -> dict[str, Any]:
        """Plain data. A value that is infinite or undefined becomes None."""
        run = self.run
        return _plain(
            {
                "version": VERSION,
                "holds": self.holds,
                "seed": run.scenario.seed,
                "stakes": len(run.ids),
                "rounds": run.rounds,
                "complete": run.complete,
                "notes": self.notes,
                "promises": {name: verdict.to_json() for name, verdict in self.promises.items()},
                "measures": self.measures,
                "machines": {"missing": run.machines.missing, **run.machines.totals},
                "series": self.series,
            }
            | ({"handhelds": self.handhelds} if self.handhelds else {})
            | ({"clear_share": self.clear_share} if self.clear_share else {})
            | ({"crevasses": self.crevasses} if self.crevasses else {})
        )

    def text(self) -> str:
        return describe(self.to_json())


def _plain(value: Any) -> Any:
    if isinstance(value, np.ndarray | np.generic):
        value = value.tolist()
    if isinstance(value, dict):
        return {key: _plain(item) for key, item in value.items()}
    if isinstance(value, list):
        return [_plain(item) for item in value]
    return None if isinstance(value, float) and not np.isfinite(value) else value
