"""The office's clear ground rests on word of a bounded age, and what would bar it travels at once."""

import shutil

import numpy as np
import pytest
import shapely

from icestake.engines.firmware import Stake
from icestake.engines.sim import run_sim
from icestake.field.survey import Survey
from icestake.office import spool
from icestake.office.folder import adding
from icestake.office.intake import Intake
from icestake.office.spool import Arrival
from icestake.stake.core.alarms import Alarms
from icestake.stake.ports import Ellipse, address
from icestake.stake.uplink import standings, words
from icestake.stake.uplink.parcels import READ, SWEPT, Item
from icestake.stake.uplink.words import Label
from icestake.world.instruments import stake_configs
from icestake.world.scenario import load_scenario
from tests.draws import progress
from tests.office.desk import ESTIMATE, READINGS, B, parcel
from tests.office.surveys import X, Y, gap, grid, icestake, losing, route, rows_of, unheard

HOUR_S = 3600
LEASE_H = 0.375


def gapped(folder, hours, make_stake=Stake, silenced=()):
    """A gap opens after three hours, beyond the sixth of eight columns."""
    path = grid(folder, 8, 4, (0, 4, 7, 24, 28, 31), [8], duration_s=hours * HOUR_S, fault=[gap(3 * HOUR_S, 5)])
    scenario = load_scenario(path)
    run_sim(scenario, folder / "run", 1, make_stake=unheard(scenario, silenced, 3 * HOUR_S) if silenced else make_stake)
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
    run = gapped(tmp_path, 3.4 + LEASE_H, losing(lambda t_s, parcel: t_s > 3 * HOUR_S and parcel[0] != SWEPT))
    assert not any(row["t_s"] > 3 * HOUR_S for table in ("alarms", "acks") for row in rows_of(run / "office", table))
    assert (route(run / "office", 1, 2), route(run / "office", 1, 6.5)) == (0, 1)


def is_closed(desk, t_s, *sent):
    desk.gateway("west", 0, t_s, *sent)
    assert desk.take("west").exit_code == 0
    return Survey([desk.root / "office"]).news.overdue(t_s)[0]


@pytest.mark.parametrize("is_sweep", [True, False], ids=["sweep", "flare"])
def test_ground_is_closed_from_a_word_that_names_missing_news_until_that_comes(desk, is_sweep):
    first, second = desk.standing(1100.0, Item(900.0, B, "opening", True), Item(950.0, B, "cut", True), most_bytes=30)
    sent = desk.standing(600.0)[0], desk.swept(1200.0, Label(1024, True), is_sweep), first, second
    assert [is_closed(desk, 1300.0, each) for each in sent] == [False, True, True, False]


@pytest.mark.parametrize("is_sweep", [True, False], ids=["sweep", "flare"])
def test_a_later_bit_takes_back_a_sweeps_label_but_not_a_flares(desk, is_sweep):
    assert is_closed(desk, 1200.0, *desk.standing(600.0), desk.swept(1200.0, Label(1024), is_sweep))
    assert is_closed(desk, 1800.0, desk.swept(1800.0, Label())) != is_sweep


def test_a_standing_that_names_a_reading_counts_only_once_that_has_come(desk):
    sent = desk.standing(900.0, Item(READINGS[0].t_s, B, READ, True))[0], parcel(READINGS[:1])
    assert [is_closed(desk, 1000.0, each) for each in sent] == [True, False]


def test_news_is_of_any_link_until_all_its_items_have_come_and_then_of_those_that_they_name(desk):
    items = Item(READINGS[0].t_s, B, READ, True), Item(850.0, B, "lost", True)
    known = []
    for each in *desk.standing(900.0, *items, most_bytes=30), parcel(READINGS[:1]):
        is_closed(desk, 1000.0, each)
        news = Survey([desk.root / "office"]).news
        known.append((news.untold_s(1000.0)[0], news.stepped(1000.0)[0].tolist()))
    assert known == [(900.0, [[0, 1]]), (-np.inf, [[0, 1]]), (-np.inf, [])]


def test_only_a_fresh_bit_and_a_standing_of_the_last_two_days_keep_ground_clear(desk):
    assert not is_closed(desk, 600.0, *desk.standing(600.0))
    assert is_closed(desk, 600.0 + 1360)
    assert is_closed(desk, 9000.0, desk.swept(9000.0, Label(0, True), is_sweep=False))
    assert not is_closed(desk, 47 * HOUR_S + 1340, desk.swept(47 * HOUR_S, Label()), parcel(READINGS))
    assert is_closed(desk, 47 * HOUR_S + 1360)
    assert is_closed(desk, 49 * HOUR_S, desk.swept(49 * HOUR_S, Label()))


def test_status_says_that_it_is_the_office_which_lacks_a_stakes_word(desk):
    assert is_closed(desk, 9000.0, *desk.standing(600.0), *desk.standing(8000.0, Item(7000.0, B, READ, True)))
    said = icestake("status", desk.root / "office").output
    assert "4 like 's0': the office lacks its newest word" in said and "'s1': no word of it has come" in said
    assert "heard nothing" not in said and "publishes nothing" not in said


def test_a_standing_under_another_stakes_number_is_named_and_not_taken(desk):
    desk.gateway("west", 0, 700.0, *desk.standing(600.0, number=desk.told[1].number))
    result = desk.take("west")
    assert result.exit_code == 1 and "`number`" in result.output and not desk.rows()["estimates"]


def test_the_office_bars_a_gap_within_the_hour_though_its_news_is_held_up(tmp_path):
    run = gapped(tmp_path, 4.1, losing(lambda t_s, parcel: t_s > 3 * HOUR_S and parcel[0] != SWEPT))
    assert (route(run, 1, 6.5), route(run / "office", 1, 2)) == (1, 0)
    assert route(run / "office", 1, 6.5) == 1


@pytest.fixture(scope="module")
def calm_office(tmp_path_factory):
    folder = tmp_path_factory.mktemp("calm")
    scenario = load_scenario(grid(folder, 8, 4, (0, 4, 7, 24, 28, 31), [8], duration_s=2 * HOUR_S))
    run_sim(scenario, folder / "run", 1)
    return scenario, folder / "run" / "office"


def after_parcel(scenario, office, parcel):
    intake = Intake({address("s13"): "s13"}, (), scenario.by_number)
    intake.add_parcels(spool.Label.of(stake_configs(scenario, np.array([13]))[0]), [Arrival(2.0 * HOUR_S, parcel)])
    with adding(office) as tables:
        for name, rows in intake.tables().items():
            tables.add(name, rows)
    return Survey([office]).at(2 * HOUR_S)


def test_all_links_of_a_stake_are_closed_from_its_alarms_bit_until_the_details_come(calm_office, tmp_path):
    """A gap may cross any of them, further out than the ground of the stake itself."""
    scenario, office = calm_office[0], shutil.copytree(calm_office[1], tmp_path / "office")
    xy, told = scenario.stakes.xy, stake_configs(scenario, np.array([13]))[0]
    links = [shapely.LineString(xy[[13, row]]) for row in np.flatnonzero(np.hypot(*(xy - xy[13]).T) < 80) if row != 13]
    middles, calm = shapely.centroid(links), Survey([office]).at(2 * HOUR_S)
    assert shapely.contains(calm.ground().clear, middles).all()
    flare = words.pack(words.Swept(2 * HOUR_S - 60, False, {Label(7104, True): 1 << told.number}))
    clear = after_parcel(scenario, office, flare).ground().clear
    assert clear.contains(shapely.Point(xy[9])) and not shapely.dwithin(clear, middles, 25).any()
    (x, y), model = calm.places[13], spool.Label.of(told).model
    estimate = ESTIMATE._replace(x=x, y=y, region=(Ellipse(x, y, 2.0, 2.0, 0.0),))
    details = standings.pack(
        standings.rounded(2 * HOUR_S - 30, estimate, model), address("s13"), told.number, model, 99
    )
    assert shapely.contains(after_parcel(scenario, office, details[0]).ground().clear, middles).all()


def test_a_link_is_closed_while_both_its_ends_have_news_that_is_no_alarm(calm_office, tmp_path):
    """That is all that a step in one link shows of itself, until a standing comes."""
    scenario, office = calm_office[0], shutil.copytree(calm_office[1], tmp_path / "office")
    apart_m = np.hypot(*((xy := scenario.stakes.xy) - xy[13]).T)
    ends = [13, int(np.where(apart_m < 88, apart_m, 0).argmax())]
    bits, middle = sum(1 << each for each in scenario.stakes.numbers[ends].tolist()), shapely.Point(xy[ends].mean(0))
    assert Survey([office]).at(2 * HOUR_S).ground().clear.contains(middle)
    swept = words.pack(words.Swept(2 * HOUR_S - 1, True, {Label(7168): bits}))
    clear = after_parcel(scenario, office, swept).ground().clear
    assert clear.contains(shapely.Point(xy[9])) and not clear.dwithin(middle, 25)


def test_the_office_has_the_readings_that_would_show_a_steady_crevasse_within_three_hours(tmp_path):
    crevasse = {"line": [[X + 66, Y - 300], [X + 66, Y + 400]], "growth": [{"at_s": 9 * HOUR_S, "opening_m": 0.03}]}
    path = grid(tmp_path, 4, 3, (0, 3, 5, 8, 11), [4], duration_s=9 * HOUR_S, crevasse=[crevasse])
    run_sim(load_scenario(path), run := tmp_path / "run", 1)
    due = {row["reading"] for row in rows_of(run, "acks") if row["t_s"] < 6 * HOUR_S}
    assert due and rows_of(run / "office", "estimates")
    late = due - {row["reading"] for row in rows_of(run / "office", "acks")}
    progress("all arrive", not late, f"{len(late)} of {len(due)} did not")


def test_the_office_bars_a_gap_within_half_an_hour_though_nothing_arrives_from_its_banks(tmp_path):
    run = gapped(tmp_path, 3.5, silenced=[f"s{n}" for n in range(32) if n % 8 > 2])
    assert (route(run, 1, 6.5), route(run / "office", 1, 2)) == (1, 0)
    assert route(run / "office", 1, 6.5) == 1


def test_a_gateway_that_was_paused_does_not_date_an_old_sweep_anew(tmp_path):
    """It stops just before a sweep's end, with all that sweep's words unread, and the other stakes die meanwhile."""
    others = {"ids": [f"s{n}" for n in range(6) if n != 1]}
    pause = {"kind": "pause", "start_s": 2995, "duration_s": 1500, "select": {"ids": ["s1"]}}
    faults = [pause, {"kind": "crash", "start_s": 3100, "select": others}]
    path = grid(tmp_path, 3, 2, (0, 2, 3, 5), [1], duration_s=4800, fault=faults)
    run_sim(load_scenario(path), tmp_path / "run", 1)
    news = Survey([tmp_path / "run" / "office"]).news
    assert not news.overdue(2900.0).any() and np.delete(news.overdue(4800.0), 1).all()
