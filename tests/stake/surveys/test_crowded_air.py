"""A real radio, a storm with a lossy fringe, handhelds and gateways together."""

from dataclasses import replace

import numpy as np

from icestake.stake.hazard_map import handheld
from icestake.world.builtin import Layout, survey
from icestake.world.builtin.layout import fastest
from icestake.world.builtin.scenarios import FAST_BOUND, FAST_ICE_M_PER_DAY, storm_fault
from icestake.world.scenario import load_scenario
from tests.stake.surveys.test_stake_in_the_sim import judged

STAKES, STORM_ROUND, STORM_ROUNDS, ROUNDS = 100, 50, 30, 130


def test_handhelds_and_gateways_that_ask_for_every_byte_do_not_close_the_survey(tmp_path, monkeypatch):
    """Each handheld floods a new booking in every round, and all the stakes sweep for both."""
    monkeypatch.setattr(handheld, "REBOOKING_ROUNDS", 1)
    monkeypatch.setattr(handheld, "RENEWAL_ROUNDS", 1)
    layout = Layout(STAKES, 6, storm=STAKES // 6, speed_m_per_day=FAST_ICE_M_PER_DAY)
    stakes = survey(layout, 1).stakes
    fringe = [stakes.ids[row] for row in np.flatnonzero(fastest(stakes, STAKES // 4) & ~stakes.in_group("storm"))]
    lossy = storm_fault("loss", STORM_ROUND, STORM_ROUNDS, loss=0.55) | {"select": {"ids": fringe}}
    plain = survey(
        layout,
        ROUNDS,
        terrain=FAST_BOUND,
        radio={"collisions": True, "max_frame_bytes": 128},
        fault=[storm_fault("silence", STORM_ROUND, STORM_ROUNDS), lossy],
        handheld=[{"id": f"t{x}", "at_s": 2400, "x": x, "y": y} for x, y in stakes.xy[[10, 60]].tolist()],
    )
    busy = replace(plain, stakes=replace(plain.stakes, gateway=np.isin(np.arange(STAKES), [30, 80])))
    report = judged(load_scenario(busy.write(tmp_path)), tmp_path / "run")
    assert all(report.promises[name].holds for name in ("honest", "budget", "durable", "widening")), report.text()
    assert "moved" not in report.run.record.table("alarms")["kind"].to_pylist()
    usable = report.scores.usable.mean(axis=1)
    assert usable[-20:].min() >= usable[35:40].min() - 0.02 > 0.9
    estimates = report.run.record.table("estimates")
    ages_s = estimates["age_s"].to_numpy()[estimates["t_s"].to_numpy() > 60 * (ROUNDS - 20)]
    assert np.quantile(ages_s, 0.9) < 60 * 20
