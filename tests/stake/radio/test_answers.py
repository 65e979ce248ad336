"""The far end of a ranging exchange pays for its answer, within its own budget."""

import numpy as np
import pytest

from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.record.promises.budget import exchanges_begun, read_traffic
from icestake.record.reader import Record
from icestake.record.run import open_run
from icestake.stake.ports import DataSheet, RadioSheet, RangingSheet
from icestake.stake.radio.answers import LATE_ANSWERS, Answers
from icestake.stake.radio.budget import Budget
from icestake.world.emulator import Emulator
from tests.world import support


@pytest.mark.parametrize(("hourly", "round_s"), [(9000, 60), (9000, 5), (9000, 3600), (3000, 600)])
@pytest.mark.parametrize("seed", range(3))
def test_frames_and_answers_together_keep_the_budget_however_many_ask(hourly, round_s, seed):
    sheet = DataSheet(RadioSheet(budget_bytes_per_hour=hourly), RangingSheet(answer_bytes=8))
    rng, sent, total, answers = np.random.default_rng(seed), [], 0, None
    for t_s in np.arange(0, max(12 * 3600, 200 * round_s), round_s).tolist():
        if answers is None or rng.random() < round_s / 20_000:
            answers = Answers(sheet, round_s, t_s == 0)
            budget = Budget(answers.radio, round_s, t_s)
        answers.count(total)
        budget.refill(t_s)
        answers.pay(budget)
        is_busy = t_s % 10_000 > 2000
        budget.spend(frames := budget.available * is_busy)
        answered = (answers.allowed + LATE_ANSWERS) * (answers.allowed > 0) * (is_busy and rng.random() < 0.3)
        total += answered
        sent += [(t_s, frames), (t_s + round_s * rng.random(), 8 * answered)]
    times_s, sizes = np.array(sent).T
    sums = np.r_[0, np.cumsum(sizes)]
    assert total and 0.5 * hourly < (sums[np.searchsorted(times_s, times_s + 3600)] - sums[:-1]).max() <= hourly


def test_a_crowds_radios_keep_the_budget_with_their_answers(tmp_path):
    jitter = np.random.default_rng(1).uniform(-1.6, 1.6, (100, 2)).tolist()
    stakes = [
        {"x": n % 10 * 8 + dx, "y": n // 10 * 8 + dy, "gps": int(n in (1, 8, 34, 66, 90, 99))}
        for n, (dx, dy) in enumerate(jitter)
    ]
    run_sim(
        support.make(tmp_path, stakes, {}, duration_s=4200, ranging={"answer_bytes": 7}), tmp_path / "run", workers=1
    )
    report, sizes = check_runs([tmp_path / "run"], central=False), Record(tmp_path / "run").table("traffic")["bytes"]
    questions, answers = (sizes.to_pylist().count(size) for size in (9, 7))
    assert questions > answers > 1000
    assert (
        all(each["holds"] for each in report.to_json()["promises"].values()) and report.scores.usable[-1].mean() > 0.9
    )


@pytest.mark.parametrize("round_s", [60, 7.3])
def test_check_takes_no_answer_for_a_question_of_the_same_size(tmp_path, monkeypatch, round_s):
    asked, measure = np.zeros(9, int), Emulator.measure

    def counting(emulator, rows, t_s, peers):
        asked[rows] += np.array([len(each) for each in peers], int)
        return measure(emulator, rows, t_s, peers)

    monkeypatch.setattr(Emulator, "measure", counting)
    stakes = [{"x": n % 3 * 40 + n, "y": n // 3 * 40, "gps": int(n in (0, 2, 7))} for n in range(9)]
    scenario = support.make(tmp_path, stakes, {}, duration_s=40 * round_s, round_s=round_s, ranging={"answer_bytes": 8})
    run_sim(scenario, tmp_path / "run", workers=1)
    assert Record(tmp_path / "run").table("traffic")["bytes"].to_pylist().count(8) > asked.sum() > 0
    run = open_run([tmp_path / "run"])
    rows = Record(tmp_path / "run").table("estimates").to_pylist()
    wakes = np.array([list(run.ids).index(row["stake"]) + 1j * row["t_s"] for row in rows])
    assert exchanges_begun(run, read_traffic(run), wakes).tolist() == asked.tolist()
