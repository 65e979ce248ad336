"""A long sim leaves out the rows that only carry an estimate forward, and is judged as if it had them."""

import numpy as np
import pytest

from benchmarks.audit import record as audit
from benchmarks.audit.findings import Findings
from benchmarks.audit.truth import Truth
from icestake.engines.sim import carried_rows, run_sim
from icestake.field.survey import Survey
from icestake.record.check import check_runs
from icestake.stake.ports import DAY_S, Ellipse, Estimate, Output
from icestake.world.builtin.layout import Layout
from icestake.world.builtin.scenarios import survey
from icestake.world.scenario import load_scenario
from tests.engines.sim.test_run import table
from tests.stake.plots import Plot
from tests.world.support import fault, make, pairs


def test_a_survey_is_judged_alike_from_under_half_of_its_rows(tmp_path, monkeypatch):
    plan = survey(Layout(40, 4, 11, speed_m_per_day=2.0), 300)
    others, (x, y) = np.array(plan.stakes.ids)[~plan.stakes.gps].tolist(), plan.stakes.xy[0].tolist()
    kinds = [("pause", 130), ("crash", 130), ("silence", 2400), ("pause", 1500), ("crash", 9000)]
    plan.settings["handheld"] = [{"id": "team", "at_s": 9000, "x": x, "y": y}]
    plan.settings["fault"] = [
        fault(kind, 12_000 + 170 * n, span_s) | {"select": {"ids": others[n::15]}}
        for n, (kind, span_s) in enumerate(kinds)
    ]
    scenario, runs = load_scenario(plan.write(tmp_path)), (tmp_path / "whole", tmp_path / "thin")
    run_sim(scenario, runs[0], 1)
    monkeypatch.setattr(carried_rows, "WHOLE_ROUNDS", 20)
    run_sim(scenario, runs[1], 2)

    whole, thin = ({repr(row | {"next_s": None}) for row in table(run, "estimates")} for run in runs)
    assert thin < whole
    sprinted = [(row["stake"], row["t_s"] // 60) for row in table(runs[0], "estimates") if row["t_s"] < 600]
    quick = len(sprinted) - len(set(sprinted))  # rows of a sprint's further wakes, which both records have
    assert len(thin) - quick < (len(whole) - quick) / 2
    whole, thin = (check_runs(run, central=False) for run in runs)
    assert all(promise.holds for promise in thin.promises.values() if promise.checked)
    for name in ("error_m", "reach_m", "covered"):
        np.testing.assert_allclose(getattr(thin.scores, name), getattr(whole.scores, name), atol=2e-3)
    times_s = range(12_000, 15_600, 60)
    surveys = [Survey([run]) for run in runs]
    whole, thin = (np.array([each.vanished for each in one.moments(times_s)]) for one in surveys)
    assert whole[-1].any()
    assert whole.sum() - thin.sum() <= whole.any(axis=0).sum(), "stakes vanish over a round later, on average"
    assert (whole.sum(axis=0) - thin.sum(axis=0)).max() <= 1, "a stake vanishes over a round later"
    assert (thin <= whole).all()
    assert surveys[1].past.longest_sleep_s <= (carried_rows.PULSE_ROUNDS + 1) * scenario.round_s
    record, found = audit.Record([runs[1]], Truth(runs[1] / "scenario" / "scenario.toml")), Findings()
    audit.read_faults(record, None, found)
    audit.check_form(record, found)
    assert found.figures["stake-rounds with no row though running"] == 0


SLIPS = {
    "age": lambda estimate: estimate._replace(age_s=estimate.age_s - 0.1),
    "epoch": lambda estimate: estimate._replace(epoch=estimate.epoch - 100),
    "slack": lambda estimate: estimate._replace(slack_m=estimate.slack_m + 1e-5),
    "containment": lambda estimate: estimate._replace(region=(estimate.region[0]._replace(x=1e-5),)),
}


@pytest.mark.parametrize("clause", SLIPS)
def test_one_slip_among_carried_estimates_still_breaks_widening(tmp_path, monkeypatch, clause):
    class Carrier:
        def __init__(self, *_):
            self.first = Estimate(0, 0.0, 0.0, 0.0, 0.0, 0.0, 3 / DAY_S, (Ellipse(0.0, 0.0, 3.0, 2.0, 0.0),), 1.0)

        def listen(self, now_s, frames, fixes, timer_s):
            self.timer_s = timer_s
            return []

        def speak(self, ranges_m):
            estimate = self.first.carried(self.timer_s, 3 / DAY_S, 1e-7 * self.timer_s)
            estimate = estimate._replace(epoch=int(self.timer_s))
            return Output([], SLIPS[clause](estimate) if self.timer_s // 60 == 6 else estimate, [], [])

    monkeypatch.setattr(carried_rows, "WHOLE_ROUNDS", 0)
    keys = {"duration_s": 600, "fault": [fault("silence", 0, 600)], "terrain": {"max_speed_m_per_day": 3}}
    run_sim(make(tmp_path, pairs(1, 50), **keys), tmp_path / "run", 1, make_stake=Carrier)
    assert len(table(tmp_path / "run", "estimates")) <= 10
    breaches = check_runs(tmp_path / "run", central=False).promises["widening"].breaches
    assert {(each.clause, each.round) for each in breaches if each.round < 8} == {(clause, 7)}


def test_a_stake_that_dies_among_carried_rows_leaves_no_cut_unanswered(tmp_path, monkeypatch):
    """A map tells an alarm that was taken back from one that a restart forgot by the stake's row of that wake."""
    monkeypatch.setattr(carried_rows, "WHOLE_ROUNDS", 20)
    plot = Plot(5, 4, lambda z: 0 * z)
    run_sim(plot.scenario(tmp_path, 300, fault=[plot.fault("crash", 200, None, plot.select([9]))]), tmp_path / "run", 1)
    alarms = Survey([tmp_path / "run"]).link_alarms
    assert any(each.kind == "cut" for each in alarms.raised(300 * 60))
    assert not alarms.unanswered(300 * 60)
