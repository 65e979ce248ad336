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


def usable_at_the_far_end(folder, monkeypatch, misfit_rounds):
    """In round 17, if the receiver at the other end of 1.7 km claims a misfit in those rounds."""

    def claim(station):
        track = station.receiver.track(station.receiver.fixed_s) if station.receiver else None
        is_at_the_end = track is not None and track.position.real < -850
        return Verdict(checked=False), 0j, is_at_the_end and station._state.rounds in misfit_rounds

    monkeypatch.setattr(Station, "claim", property(claim))
    run_sim(Plot(40, 4, lambda z: 0 * z, receivers=12).scenario(folder, 17), folder / "run", 1)
    report = check_runs(folder / "run", central=False)
    assert report.holds
    return np.mean(report.scores.usable[-1, -40:])


@pytest.mark.parametrize("has_misfit", [False, True])
def test_a_misfit_holds_the_first_map_where_its_claim_has_not_come_yet(tmp_path, monkeypatch, has_misfit):
    usable = usable_at_the_far_end(tmp_path, monkeypatch, range(8, 99) if has_misfit else ())
    assert usable == 0 if has_misfit else usable > 0.8


def test_a_misfit_that_is_withdrawn_holds_it_no_longer(tmp_path, monkeypatch):
    assert usable_at_the_far_end(tmp_path, monkeypatch, range(8, 11)) > 0.8


@pytest.mark.parametrize(
    "keys", [{}, {"collisions": True}, {"loss": 0.6}, {"budget_bytes_per_hour": 4000}, {"delay_s": 9}]
)
def test_no_stake_counts_on_a_halt_that_its_radio_might_not_relay_at_once(keys):
    sheet = DataSheet(radio=replace(RadioSheet(), **keys))
    halt = Halt(model_of(sheet, (0.0, 0.0, 9000.0, 9000.0), 60.0), Budget(sheet.radio, 60.0, 0.0), 1)
    assert (halt.until_s > 0) == (not keys)
