"""A halt crosses a survey between its wakes, and lets a first map that hears none open sooner."""

from dataclasses import replace

import numpy as np
import pytest

from icestake.engines.sim import run_sim
from icestake.record.check import check_runs
from icestake.stake.gnss.station import Station
from icestake.stake.gnss.verdict import Verdict
from icestake.stake.integrity.halt import Halt
from icestake.stake.model import model_of
from icestake.stake.ports import DataSheet, RadioSheet
from icestake.stake.radio.budget import Budget
from tests.stake.plots import Plot


@pytest.mark.parametrize("has_misfit", [False, True])
def test_a_misfit_holds_the_first_map_where_its_claim_has_not_come_yet(tmp_path, monkeypatch, has_misfit):
    """The receiver at one end of 1.7 km claims it from round 8."""

    def claim(station):
        track = station.receiver.track(station.receiver.fixed_s) if station.receiver else None
        is_at_the_end = track is not None and track.position.real < -850
        return Verdict(checked=False), 0j, has_misfit and is_at_the_end and station._state.rounds >= 8

    monkeypatch.setattr(Station, "claim", property(claim))
    run_sim(Plot(40, 4, lambda z: 0 * z, receivers=12).scenario(tmp_path, 17), tmp_path / "run", 1)
    report = check_runs(tmp_path / "run", central=False)
    usable = np.mean(report.scores.usable[-1, -40:])
    assert report.holds and (usable == 0 if has_misfit else usable > 0.8)


@pytest.mark.parametrize(
    "keys", [{}, {"collisions": True}, {"loss": 0.6}, {"budget_bytes_per_hour": 4000}, {"delay_s": 9}]
)
def test_no_stake_counts_on_a_halt_that_its_radio_might_not_relay_at_once(keys):
    sheet = DataSheet(radio=replace(RadioSheet(), **keys))
    halt = Halt(model_of(sheet, (0.0, 0.0, 9000.0, 9000.0), 60.0), Budget(sheet.radio, 60.0, 0.0), 1)
    assert (halt.until_s > 0) == (not keys)
