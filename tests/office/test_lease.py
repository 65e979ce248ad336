"""The office's clear ground rests on word of a bounded age, and what would bar it travels at once."""

import numpy as np
import pytest
import shapely

from icestake.engines.firmware import Stake
from icestake.engines.sim import run_sim
from icestake.field.survey import Survey
from icestake.stake.core.alarms import Alarms
from icestake.stake.ports import Alarm, address
from icestake.stake.uplink import parcels, renewals
from icestake.stake.uplink.account import Account
from icestake.stake.uplink.parcels import Report, needs_receipt
from icestake.world.scenario import load_scenario
from tests.office.desk import ESTIMATE, A, B
from tests.office.surveys import X, Y, gap, grid, losing, route, rows_of

HOUR_S = 3600
LEASE_H = 1


def gapped(folder, hours, make_stake=Stake):
    """A gap opens after three hours, beyond the sixth of eight columns."""
    path = grid(folder, 8, 4, (0, 4, 7, 24, 28, 31), [8], duration_s=hours * HOUR_S, fault=[gap(3 * HOUR_S, 5)])
    run_sim(load_scenario(path), folder / "run", 1, make_stake=make_stake)
    return folder / "run"


def clear_only_in_the_office(run):
    full, office = (Survey([each]).at() for each in (run, run / "office"))
    middles = (full.places[full.survey.links.a] + full.places[full.survey.links.b]) / 2
    is_clear = [
        shapely.contains_xy(each.ground().clear.buffer(by), *middles.T) for each, by in ((office, 0), (full, 3))
    ]
    return int(np.sum(is_clear[0] & ~is_clear[1]))


def test_a_gap_that_raises_no_alarm_is_barred_within_the_hour(tmp_path, monkeypatch):
    monkeypatch.setattr(Alarms, "take", lambda _: [])
    run = gapped(tmp_path, 4)
    assert not rows_of(run, "alarms") and route(run, 1, 6.5) == 1
    assert (route(run / "office", 1, 2), route(run / "office", 1, 6.5), clear_only_in_the_office(run)) == (0, 1, 0)


@pytest.mark.parametrize("has_alarms", [True, False], ids=["alarms", "readings alone"])
def test_ground_closes_within_the_lease_while_its_news_is_held_up(tmp_path, monkeypatch, has_alarms):
    if not has_alarms:
        monkeypatch.setattr(Alarms, "take", lambda _: [])
    run = gapped(tmp_path, 3.4 + LEASE_H, losing(lambda t_s, parcel: t_s > 3 * HOUR_S and needs_receipt(parcel)))
    assert not any(row["t_s"] > 3 * HOUR_S for table in ("alarms", "acks") for row in rows_of(run / "office", table))
    assert (route(run / "office", 1, 2), route(run / "office", 1, 6.5)) == (0, 1)


@pytest.mark.parametrize("word", ["report", "renewal"])
def test_ground_is_closed_from_a_word_that_names_missing_news_until_that_comes(desk, word):
    def is_closed(*sent):
        desk.gateway("west", 0, 1300.0, *sent)
        assert desk.take("west").exit_code == 0
        return Survey([desk.root / "office"]).news.overdue(1300.0)[0]

    account, first = Account(A, 120), Report(A, 600.0, ESTIMATE, 0.1, [], False)
    news = account.with_alarms(desk.report(900.0, Alarm(B, "opening", True)))
    renewal = renewals.pack(first._replace(t_s=1200.0, serial=account.serial), first)
    later = renewal if word == "renewal" else account.with_alarms(desk.report(1200.0))
    assert [is_closed(each) for each in (desk.report(600.0), later, news)] == [False, True, False]


def test_the_office_bars_a_gap_within_the_hour_though_its_news_is_held_up(tmp_path):
    run = gapped(tmp_path, 4.1, losing(lambda t_s, parcel: t_s > 3 * HOUR_S and needs_receipt(parcel)))
    assert (route(run, 1, 6.5), route(run / "office", 1, 2)) == (1, 0)
    assert route(run / "office", 1, 6.5) == 1


def test_the_office_has_the_readings_that_would_show_a_steady_crevasse_within_three_hours(tmp_path):
    crevasse = {"line": [[X + 66, Y - 300], [X + 66, Y + 400]], "growth": [{"at_s": 9 * HOUR_S, "opening_m": 0.03}]}
    path = grid(tmp_path, 4, 3, (0, 3, 5, 8, 11), [4], duration_s=9 * HOUR_S, crevasse=[crevasse])
    run_sim(load_scenario(path), run := tmp_path / "run", 1)
    due = {row["reading"] for row in rows_of(run, "acks") if row["t_s"] < 6 * HOUR_S}
    assert due and rows_of(run / "office", "estimates")
    assert due <= {row["reading"] for row in rows_of(run / "office", "acks")}


def test_the_office_bars_a_gap_within_the_hour_though_nothing_arrives_from_its_banks(tmp_path):
    near = {renewals.name_of(address(f"s{n}")) for n in range(32) if n % 8 > 2}

    def is_lost(t_s, parcel):
        sender = renewals.unpack(parcel)[1] if parcel[0] == parcels.RENEWALS else parcels.origin_of(parcel)
        return t_s > 3 * HOUR_S and renewals.name_of(sender) in near

    run = gapped(tmp_path, 4.1, losing(is_lost))
    assert (route(run, 1, 6.5), route(run / "office", 1, 2)) == (1, 0)
    assert route(run / "office", 1, 6.5) == 1
