from types import SimpleNamespace

import numpy as np
import pytest
import shapely

import icestake
from icestake.engines.sim import run_sim
from icestake.record.crevasse_scores import crevasse_scores
from icestake.stake.ports import DAY_S
from icestake.world.builtin import Layout, survey
from icestake.world.builtin.layout import CENTRE_M
from icestake.world.scenario import load_scenario

X, Y = CENTRE_M
TIPS = [[X - 100, Y], [X + 100, Y]]


def cracked(folder, days, m_per_day):
    table = {"line": TIPS, "start_s": DAY_S, "growth": [{"at_s": 101 * DAY_S, "opening_m": 100 * m_per_day}]}
    plan = survey(Layout(60, speed_m_per_day=2.0), days * 48, round_s=1800, crevasse=[table])
    return load_scenario(plan.write(folder))


def test_a_listing_counts_only_where_the_ice_has_carried_the_crevasse(tmp_path):
    scenario, t_s = cracked(tmp_path, 101, 0.02), 101 * DAY_S
    figures = {"first_seen_s": 8 * DAY_S, "opening_m": (2, 1.9, 2.1), "m_per_day": (0.04, 0.03, 0.05)}
    carried = SimpleNamespace(id="a", line=shapely.LineString(TIPS + scenario.ice.flowed_m(t_s).mean(0)), **figures)
    behind = SimpleNamespace(id="b", line=shapely.LineString(TIPS), **figures)
    scores = crevasse_scores(scenario, {t_s: [behind, carried]})
    assert (scores["found"], scores["false"], scores["widths_inside"], scores["rates_inside"]) == (1, ["b"], 1, 0)
    assert scores["each"][0]["days_to_find"] == 7
    assert crevasse_scores(scenario, {t_s: [behind]})["found"] == 0


def test_check_scores_what_real_stakes_show_of_a_stated_crevasse(tmp_path):
    run_sim(cracked(tmp_path, 5, 0.2), tmp_path / "run", 1)
    report = icestake.check(tmp_path / "run")
    (one,) = report.to_json()["crevasses"]["each"]
    assert "1 of 1 found, and 0 false" in report.text() and 0 < one["days_to_find"] <= 4
    assert np.array([one["opening_m"], one["listed_opening_m"][0]]) == pytest.approx(0.8, abs=0.2)
