"""A stake that has restarted gives an age of over a year until its time is proven. That is no year of silence."""

from icestake.engines.sim import run_sim
from icestake.field.survey import Survey
from icestake.field.zones.vanished import _has_widened
from icestake.stake.ports import DAY_S
from tests.stake.net import ROUND_S
from tests.stake.plots import Plot


def test_neither_a_crevasses_drift_nor_a_vanished_stakes_place_goes_by_it(tmp_path):
    plot, everyone = Plot(4, 3, lambda z: 0.5 + 0 * z), {"all": True}
    faults = [plot.fault("silence", 30, None, everyone), plot.fault("crash", 32, 1, everyone)]
    run_sim(plot.scenario(tmp_path, 40, fault=faults, terrain={"max_speed_m_per_day": 8.0}), tmp_path / "run", 1)
    survey = Survey([tmp_path / "run"])
    stakes = survey.past.snapshot(39 * ROUND_S)
    assert (stakes.age_s > 365 * DAY_S).all()
    assert (survey.published(39 * ROUND_S).age_s < DAY_S).all() and not _has_widened(stakes).any()
