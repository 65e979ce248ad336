"""Plans for a number of days."""

import json
from dataclasses import replace

import numpy as np
import pytest
import shapely

from icestake import api
from icestake.errors import UserError
from icestake.field.plan import battery
from icestake.field.plan.season import Season
from icestake.record.energy import read_drawn
from icestake.record.reader import Record
from icestake.world.builtin import Layout, survey
from icestake.world.scenario import load_scenario


def test_a_plan_names_no_fewer_watt_hours_than_its_whole_run_draws_and_not_a_third_more(tmp_path):
    (ice := tmp_path / "ice.geojson").write_text(json.dumps(shapely.box(8.0, 46.5, 8.002, 46.5015).__geo_interface__))
    plan = api.plan(ice, stakes=14, gps=4, gateways=1, days=0.75, battery_wh=2)
    scenario = load_scenario(plan.write(tmp_path / "plan"))
    assert (scenario.duration_s, scenario.hardware.power.battery_wh) == (64_800, 2)
    run = api.simulate(scenario, tmp_path / "run", workers=1)
    wh = read_drawn(Record([run], scenario.stakes.ids), scenario).last.wh
    assert wh.max() <= max(plan.endurance.needed_wh.values()) <= 1.33 * wh.max()
    assert plan.endurance.lasts and "2 Wh should last 0.75 days" in plan.endurance.text()
    assert "would not all last" in plan.endurance._replace(battery_wh=0.9 * wh.max()).text()


def test_the_sample_stands_on_the_fastest_ice_and_has_receivers_and_a_gateway():
    made = survey(Layout(400, 5, 1), 10)
    stakes = replace(made.stakes, gateway=np.arange(400) == 0)
    sample = battery._sample(replace(made, stakes=stakes)).stakes
    assert (len(sample), sample.gps.sum(), sample.gateway.sum()) == (battery.SAMPLED, battery.RECEIVERS, 1)
    assert stakes.ids[np.hypot(stakes.vx_m_per_day, stakes.vy_m_per_day).argmax()] in sample.ids


def test_it_warns_of_stakes_that_the_ice_carries_off_and_of_an_office_that_would_starve():
    stakes = survey(Layout(100, 5, 1), 10).stakes
    stakes = replace(stakes, vx_m_per_day=np.ones(100), vy_m_per_day=np.zeros(100), gateway=np.arange(100) == 0)
    gentle = shapely.box(*stakes.xy.min(axis=0) - 1, np.sort(stakes.x)[-8:-6].mean() + 100, stakes.y.max() + 1)
    assert not Season(1, 300, 80).warnings(stakes, gentle.buffer(100))
    carried, starved = Season(100, 3600, 80).warnings(stakes, gentle)
    assert "carries 7 stakes" in carried and "days late" in starved
    assert "no --gateways" in Season(1, 60, 80).warnings(replace(stakes, gateway=None), gentle.buffer(100))[0]


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"days": 0}, "--days must be over 0"),
        ({"days": float("nan")}, "--days must be over 0"),
        ({"days": 5, "battery_wh": 0}, "--battery-wh must be a positive"),
        ({"round_s": 300}, "go with --days"),
        ({"width_m": 100}, "--within"),
    ],
)
def test_options_that_make_no_sense_are_refused_before_any_work(options, message):
    with pytest.raises(UserError, match=message):
        api.plan("missing.geojson", stakes=20, gps=4, **options)
