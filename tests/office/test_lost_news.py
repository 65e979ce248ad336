"""An office that lacks news which once had its receipt: it was restored, or is a copy, or another took the parcels."""

import shutil

import pytest

from icestake.engines import backhaul
from icestake.engines.sim import run_sim
from icestake.field.survey import Survey
from icestake.record.alarms import standing_alarms
from icestake.record.reader import Record
from icestake.stake.core.alarms import Alarms
from icestake.world.scenario import load_scenario
from tests.office.surveys import gap, grid, icestake, route, rows_of

HOUR_S = 3600


def simulate(folder, monkeypatch, hours, restored_h=None, **keys):
    """The office is backed up just before a gap opens, after six hours, beyond the fourth of six columns."""
    path = grid(folder, 6, 4, (0, 3, 5, 18, 21, 23), [6], duration_s=hours * HOUR_S, fault=[gap(6 * HOUR_S, 3)], **keys)
    office, backup, receipts = folder / "run" / "office", folder / "backup", backhaul.Backhaul.receipts
    steps = [
        (5.9, office, backup),
        *([(restored_h, backup, office), (restored_h + 9, office, folder / "then")] if restored_h else []),
    ]

    def meddling(self, t_s):
        if steps and t_s >= steps[0][0] * HOUR_S:
            self.flush()
            _, source, target = steps.pop(0)
            shutil.rmtree(target, ignore_errors=True)
            shutil.copytree(source, target)
        return receipts(self, t_s)

    monkeypatch.setattr(backhaul.Backhaul, "receipts", meddling)
    run_sim(load_scenario(path), folder / "run", 1)
    return office


@pytest.mark.parametrize("has_alarms", [True, False], ids=["alarms", "readings alone"])
def test_a_restored_office_closes_the_ground_until_the_stakes_have_told_it_again(tmp_path, monkeypatch, has_alarms):
    if not has_alarms:
        monkeypatch.setattr(Alarms, "take", lambda _: [])
    office, then = simulate(tmp_path, monkeypatch, 36, restored_h=14, round_s=120), tmp_path / "then"
    banks = [row for row in range(24) if row % 6 in (3, 4)]
    assert not rows_of(then, "alarms") and Survey([then]).at().vanished[banks].all()
    assert (route(then, 0.5, 1), route(then, 0.5, 4.5)) == (0, 1)
    assert not Survey([office]).at().vanished.any()
    assert (route(office, 0.5, 2), route(office, 0.5, 4.5)) == (0, 1)
    full, told = ({each[1:] for each in standing_alarms(Record(each))} for each in (office.parent, office))
    assert told == full and bool(full) == has_alarms


def test_a_copy_whose_estimates_are_newer_than_its_hazards_is_refused(tmp_path, monkeypatch):
    office = simulate(tmp_path, monkeypatch, 9, round_s=120)
    for number, late in enumerate([("acks",), ("alarms",), ("acks", "alarms", "reported", "collected", "parts.txt")]):
        laptop = shutil.copytree(tmp_path / "backup", tmp_path / str(number))
        shutil.copytree(office, laptop, dirs_exist_ok=True, ignore=shutil.ignore_patterns(*late))
        assert route(laptop, 0.5, 4.5) == 2 and str(laptop / late[0]) in icestake("status", laptop).output
    listing = icestake("readings", laptop, "--out", tmp_path / "readings.csv")
    assert listing.exit_code and "lacks rows" in listing.output
