"""Stakes that restart together. Editions begin in rounds 40 and 76, and the first of them expires in round 104."""

from dataclasses import replace
from types import SimpleNamespace

import pytest
from hypothesis import given
from hypothesis import strategies as st

from icestake.stake.core.alarms import Alarms
from icestake.stake.hazard_map import tiles
from icestake.stake.hazard_map.alert import Alerts, sound_cells
from icestake.stake.hazard_map.frames import ALERT, ASK, BODY, RECANT, RUMOUR, TILES, WORD, Editions
from icestake.stake.hazard_map.grid import Grid
from icestake.stake.hazard_map.handheld import Handheld
from icestake.stake.hazard_map.mapper import Mapper
from icestake.stake.hazard_map.sheet import Sheet
from icestake.stake.hazard_map.vicinity import NO_PLACE, VOUCHES, Vicinity, pack_place, word
from icestake.stake.integrity.gaps.records import gap
from icestake.stake.model import model_of
from icestake.stake.ports import DataSheet, Ellipse, Estimate, Frame, StakeConfig
from icestake.stake.radio.budget import Budget
from icestake.stake.radio.demands import Priority
from icestake.stake.radio.neighbours import Neighbours
from icestake.stake.radio.wire import survey_seed
from icestake.storage.memory import MemoryDisk
from tests.stake.hazard_map.bench import LOST_M, ROUND_S, Bench
from tests.stake.hazard_map.test_map_by_radio import COLUMNS, ROWS, WEST, fault, inland

EAST = range(19, COLUMNS)  # from 770 m away
CONFIG = StakeConfig("team", 0.0, (-1e3, -1e3, 1e3, 1e3), ROUND_S, DataSheet())
SEED = survey_seed(model_of(CONFIG.sheet, CONFIG.box, ROUND_S))
NEAR_WEST = inland(range(2, 12))


def lost_after_a_restart(column, row, number, rounds_up):
    return LOST_M if number > 60 and rounds_up < 30 else 2.5


def restart(cells, first=66):
    ids = [f"s{column * ROWS + row}" for column, row in cells]
    return {"kind": "crash", "start_s": first * ROUND_S, "duration_s": ROUND_S, "select": {"ids": ids}}


def columns_on(bench, name, number):
    return {column for column, _ in bench.on(name, number)}


def test_a_patch_that_restarts_is_off_the_map_at_the_speed_of_a_flood_and_stays_off(tmp_path):
    handhelds = WEST | {"late": ((3, 6), 77)}
    bench = Bench(tmp_path, COLUMNS, ROWS, 104, handhelds, lost_after_a_restart, fault=[fault("crash", 66, 1, EAST)])
    assert bench.on("west", 66) >= inland(range(2, 24))
    for name, first in (("west", 72), ("late", 77)):
        assert not any(columns_on(bench, name, number) & set(EAST) for number in range(first, 104))
    assert bench.on("west", 78) >= NEAR_WEST <= bench.on("late", 86)


def test_a_patch_that_restarts_with_wrong_clocks_is_off_the_map_too(tmp_path):
    faults = [fault("crash", 66, 1, EAST), fault("clock", 66, 0, EAST, step_s=500 * ROUND_S)]
    bench = Bench(tmp_path, COLUMNS, ROWS, 80, WEST, lost_after_a_restart, fault=faults)
    assert not any(columns_on(bench, "west", number) & set(EAST) for number in range(72, 80))
    assert bench.on("west", 78) >= NEAR_WEST


def test_a_handheld_that_was_cut_off_learns_of_the_restart_before_it_shows_anything(tmp_path):
    faults = [fault("crash", 64, 1, EAST), fault("silence", 62, 12, range(7))]
    bench = Bench(tmp_path, COLUMNS, ROWS, 90, {"west": ((2, 4), 50)}, lost_after_a_restart, fault=faults)
    assert bench.on("west", 61) >= inland(range(2, 24))
    assert not any(columns_on(bench, "west", number) & set(EAST) for number in range(78, 90))
    assert bench.on("west", 89) >= NEAR_WEST


@pytest.mark.parametrize("cells", [[(14, 5)], [(14, 5), (15, 5)]])
def test_one_or_two_stakes_that_restart_close_only_their_own_ground(tmp_path, cells):
    bench = Bench(tmp_path, COLUMNS, ROWS, 82, WEST, lost_after_a_restart, fault=[restart(cells)])
    assert not any(bench.on("west", number) & set(cells) for number in range(75, 82))
    assert bench.on("west", 81) >= NEAR_WEST | inland(range(19, 24))
    assert any(bench.shown("west", number).is_empty for number in range(66, 81)) == (len(cells) > 1)


def test_when_all_stakes_restart_a_handheld_shows_nothing_from_that_round_on(tmp_path):
    bench = Bench(tmp_path, 12, ROWS, 70, WEST, lost_after_a_restart, fault=[fault("crash", 66, 1, range(12))])
    assert bench.on("west", 65) and all(bench.shown("west", number).is_empty for number in range(67, 70))


def shows(handheld, number, *frames):
    """Wakes it in that round. Returns whether it then shows any ground."""
    now_s, editions = (
        (number + 0.9) * ROUND_S,
        Editions(SEED, 1, number),
    )
    handheld.wake(now_s, [Frame(now_s, b"\1"), *(Frame(now_s, editions.seal(kind, 1, body)) for kind, body in frames)])
    return bool((handheld.chart().until_s > now_s).any())


def handheld_and_map(stakes=13):
    handheld = Handheld(CONFIG, 0.0, 0.0, 43.0 * ROUND_S)
    handheld._listener.is_answered = lambda _: True  # with real pulses, their lapse would hide every other rule
    assert not any(shows(handheld, number) for number in range(43, 55))
    sheet = Sheet(Grid(model_of(CONFIG.sheet, CONFIG.box, ROUND_S)).place(0.0, 0.0))
    near = sheet.marks[tiles.NEARNESS] == tiles.HOME
    sheet.tiles[near, : tiles.CLEAR_LEAVES], sheet.marks[tiles.OWED, near] = 0xFFFF, 1
    ground = TILES, sheet.compose(tiles.FAR, 600, 600, 17, 238)[0]
    words = [(WORD, word(tag, VOUCHES, 0j)) for tag in range(1, stakes + 1)]
    assert all(shows(handheld, number, ground, *words) for number in range(55, 61))
    return handheld, ground


def recant(tag):
    return RECANT, word(tag, NO_PLACE, 0j)


@pytest.mark.parametrize("news", [recant(1), (RUMOUR, bytes(4) + b"\2")], ids=["a recant", "a rumour"])
def test_after_news_of_a_restart_ground_is_clear_again_only_when_stakes_say_so(news):
    handheld, ground = handheld_and_map()
    assert not any(shows(handheld, number, *[news] * (number == 61)) for number in range(61, 72))
    assert shows(handheld, 72, ground)


def test_a_handheld_that_was_paused_shows_ground_only_when_stakes_say_so_again():
    handheld, ground = handheld_and_map()
    stale = Frame(61.0 * ROUND_S, Editions(SEED, 1, 61).seal(ground[0], 1, ground[1]))
    handheld.wake(70.9 * ROUND_S, [stale, *[Frame(70.5 * ROUND_S, b"\1")] * 20])
    assert not shows(handheld, 71)
    assert shows(handheld, 72, ground)


def test_two_restarts_in_range_take_back_the_edition_though_no_alert_comes():
    handheld, ground = handheld_and_map()
    news = {61: [recant(1)], 66: [recant(2)]}
    shown = [shows(handheld, number, ground, *news.get(number, [])) for number in range(61, 76)]
    assert shown[4] and not any(shown[5:])


@pytest.mark.parametrize(("speaking", "is_shown"), [(2, False), (8, True)])
def test_a_handheld_most_of_whose_stakes_fall_silent_cannot_count_on_hearing_alerts(speaking, is_shown):
    handheld, ground = handheld_and_map()
    assert all(shows(handheld, number, ground) for number in range(61, 76))
    now_s, editions = 76.9 * ROUND_S, Editions(SEED, 2)
    words = [editions.seal(WORD, 2, word(tag + 1, VOUCHES, 0j)) for tag in range(speaking)]
    handheld.wake(now_s, [Frame(now_s, each) for each in words])
    assert [shows(handheld, number, ground) for number in range(77, 84)][2:] == [is_shown] * 5


def test_a_handheld_that_loses_most_frames_cannot_count_on_hearing_alerts():
    handheld, _ = handheld_and_map()
    for number in range(61, 73):
        now_s = (number + 0.9) * ROUND_S
        handheld.wake(now_s, [Frame(now_s, b"\1")] * (number % 3 == 0))
        assert number < 68 or not (handheld.chart().until_s > now_s).any()


def test_a_handheld_that_has_had_one_stakes_word_does_not_outwait_a_heartbeat():
    handheld, _ = handheld_and_map(stakes=1)
    for number in range(61, 80):
        handheld.wake(now_s := (number + 0.9) * ROUND_S, [])
        assert number == 71 or (handheld.chart().until_s > now_s).any() == (number < 71)


def test_a_stake_that_has_restarted_says_so_again_to_a_handheld_that_asks():
    model, now_s = model_of(CONFIG.sheet, CONFIG.box, ROUND_S), 60.0 * ROUND_S
    budget, survey = Budget(CONFIG.sheet.radio, ROUND_S, 0.0), SEED
    mapper = Mapper(Neighbours(1, 0, model), Alarms(), budget, MemoryDisk("s0"), model, survey)
    estimate = Estimate(1, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, (Ellipse(0.0, 0.0, LOST_M, LOST_M, 0.0),))
    sent = []
    for number in range(4):
        budget.refill(wake_s := now_s + number * ROUND_S)
        mapper.sift([Frame(wake_s, Editions(survey, 1).seal(ASK, 1, bytes(2)))] * (number == 3))
        sent.append([frame[0] for frame in mapper.speak(wake_s, estimate)])
    assert sent == [[RECANT], [RECANT], [], [RECANT]]


def test_a_stake_with_no_place_recants_to_a_handheld_that_asks_though_it_holds_a_far_alert():
    model, now_s = model_of(CONFIG.sheet, CONFIG.box, ROUND_S), 60.0 * ROUND_S
    budget, editions = Budget(CONFIG.sheet.radio, ROUND_S, 0.0), Editions(SEED, 1)
    mapper = Mapper(Neighbours(1, 0, model), Alarms(), budget, MemoryDisk("s0"), model, SEED)
    estimate = Estimate(1, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, (Ellipse(0.0, 0.0, LOST_M, LOST_M, 0.0),))
    for number, heard in enumerate([[], [(ALERT, bytes(4))], [], [(ASK, bytes(2))]]):
        budget.refill(wake_s := now_s + number * ROUND_S)
        mapper.sift([Frame(wake_s, editions.seal(kind, 1, body)) for kind, body in heard])
        kinds = {frame[0] for frame in mapper.speak(wake_s, estimate)}
    assert kinds == {RECANT, ALERT + 1}


def test_a_stake_that_has_restarted_answers_a_handheld_with_an_alert_from_its_own_place():
    """The far alert that it holds is from the rim of its patch, and would leave the ground here clear."""
    model, now_s = model_of(CONFIG.sheet, CONFIG.box, ROUND_S), 60.0 * ROUND_S
    budget, editions, grid = Budget(CONFIG.sheet.radio, ROUND_S, 0.0), Editions(SEED, 1), Grid(model)
    mapper = Mapper(Neighbours(1, 0, model), Alarms(), budget, MemoryDisk("s0"), model, SEED)
    estimate = Estimate(1, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, (Ellipse(0.0, 0.0, 7.0, 7.0, 0.0),))
    for number, heard in enumerate([[], [(ALERT, pack_place(grid.place(400.0, 0.0)))], [], [(ASK, bytes(2))]]):
        budget.refill(wake_s := now_s + number * ROUND_S)
        mapper.sift([Frame(wake_s, editions.seal(kind, 1, body)) for kind, body in heard])
        origins = [frame[BODY] for frame in mapper.speak(wake_s, estimate) if frame[0] == ALERT + 1]
    assert origins == [pack_place(grid.place(0.0, 0.0))]


@pytest.mark.parametrize(("has_open_link", "is_barred"), [(True, True), (False, False)])
def test_a_stake_bars_the_triangle_that_it_makes_with_an_open_link(has_open_link, is_barred):
    model, budget = model_of(CONFIG.sheet, CONFIG.box, ROUND_S), Budget(CONFIG.sheet.radio, ROUND_S, 0.0)
    mapper, grid = Mapper(Neighbours(1, 0, model), Alarms(), budget, MemoryDisk("s0"), model, SEED), Grid(model)
    words = [word(2, VOUCHES, grid.place(60.0, 35.0)), word(3, VOUCHES, grid.place(60.0, -35.0))]
    words[1] += gap(2, 6000) * has_open_link
    estimate = Estimate(1, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, (Ellipse(0.0, 0.0, 2.0, 2.0, 0.0),))
    handheld = Handheld(CONFIG, 0.0, 0.0, 0.0)
    for number in range(1, 46):
        budget.refill(now_s := number * ROUND_S)
        mapper.sift([Frame(now_s, Editions(SEED, 1).seal(WORD, 1, body)) for body in words] * (number == 41))
        handheld.wake(now_s, [Frame(now_s, frame) for frame in mapper.speak(now_s, estimate)])
    chart = handheld.chart()
    cell = (20 - chart.corner) / chart.cell_m
    assert chart.opening[int(cell.imag), int(cell.real)] == is_barred


def test_a_stake_recants_though_its_readings_need_a_channel_whose_frames_collide():
    sheet = DataSheet(radio=replace(CONFIG.sheet.radio, collisions=True))
    model, budget, sent = model_of(sheet, CONFIG.box, ROUND_S), Budget(sheet.radio, ROUND_S, 0.0), {}
    mapper = Mapper(Neighbours(1, 0, model), Alarms(), budget, MemoryDisk("s0"), model, SEED)
    for number in range(1, 51):
        reach_m, is_at_risk = (2.0, False) if number < 50 else (12.0, True)
        budget.agenda.post_bytes(Priority.RESCUE, 60 * is_at_risk)
        budget.refill(now_s := number * ROUND_S)
        estimate = Estimate(1, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, (Ellipse(0.0, 0.0, reach_m, reach_m, 0.0),))
        sent[number] = [frame[0] & ~1 for frame in mapper.speak(now_s, estimate)]
    assert sent[40] == [WORD] and RECANT in sent[50]


def test_a_rumour_that_cannot_be_paid_for_at_once_goes_later():
    model, now_s = model_of(CONFIG.sheet, CONFIG.box, ROUND_S), 60.0 * ROUND_S
    budget, survey = (
        Budget(CONFIG.sheet.radio, ROUND_S, now_s),
        SEED,
    )
    mapper = Mapper(Neighbours(1, 0, model), Alarms(), budget, MemoryDisk("s0"), model, survey)
    estimate = Estimate(1, 0.0, 0.0, 0.0, 0.0, 0.0, 0.0, (Ellipse(0.0, 0.0, 2.0, 2.0, 0.0),))
    body = pack_place(Grid(model).place(200.0, 0.0)) + b"\2"
    mapper.sift([Frame(now_s, Editions(survey, 1).seal(RUMOUR, 1, body))])
    assert not mapper.speak(now_s, estimate)
    budget.refill(now_s + ROUND_S)
    assert body in [frame[BODY] for frame in mapper.speak(now_s + ROUND_S, estimate)]


def test_each_handheld_is_safe_when_a_far_patch_restarts_at_once(tmp_path):
    bench = Bench(tmp_path, COLUMNS, ROWS, 104, WEST, lost_after_a_restart, fault=[fault("crash", 66, 1, EAST)])
    judged = bench.check().handhelds
    assert judged["safe"] and judged["awaiting_news"] > 0


def test_each_handheld_is_safe_when_far_stakes_widen_at_once(tmp_path):
    def reach_m(column, row, number, _):
        return 12.0 if number >= 66 and column in EAST else 2.5

    judged = Bench(tmp_path, COLUMNS, ROWS, 76, WEST, reach_m).check().handhelds
    assert judged["safe"] and judged["awaiting_news"] > 0


@pytest.mark.parametrize(("quiet", "unheard", "origin"), [(5, 5, 10.25 + 0j), (4, 8, None), (8, 4, None)])
def test_five_peers_that_give_no_word_and_send_nothing_else_are_suspect(quiet, unheard, origin):
    model, now_s = model_of(DataSheet(), (0.0, 0.0, 1e3, 1e3), ROUND_S), 78.0 * ROUND_S
    peers = {tag: SimpleNamespace(heard_s=now_s - ROUND_S * (9 if tag <= unheard else 1)) for tag in range(1, 12)}
    around = Vicinity(99, SimpleNamespace(peers=peers), Grid(model), model)
    for tag in peers:
        around.hear(1 if tag <= quiet else 2, word(tag, VOUCHES, 10 + tag / 4))
    assert around.silent_side(2, 10 + 0j, now_s) == origin


places = st.complex_numbers(max_magnitude=60, allow_nan=False)


@given(st.lists(places, min_size=1, max_size=8), places, st.randoms())
def test_no_alerted_place_is_within_the_sound_ground_whatever_the_order(origins, own, random):
    alerts = Alerts(ROUND_S)
    for origin in random.sample(origins * 2, 2 * len(origins)):
        alerts.take(3, origin, own / 4)
    assert sound_cells(alerts.held[3].origin, own / 4) <= min(abs(origin - own / 4) for origin in origins) + 1e-9
