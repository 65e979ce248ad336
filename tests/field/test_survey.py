"""What the field tools make of records that are written by hand."""

import math
import shutil
from contextlib import nullcontext
from itertools import combinations, product

import numpy as np
import pytest
import shapely

from icestake.errors import UserError
from icestake.field.handheld_map import vouched_xy
from icestake.field.survey import Survey
from icestake.stake.hazard_map.grid import Chart
from icestake.stake.ports import DAY_S
from tests.field.plan.test_terrain import CRS, save
from tests.record.planted import X0, Y0, Planted, place


def test_hazards_go_on_where_the_ice_has_carried_stakes_out_of_the_box(tmp_path):
    def carried(number, i, estimate):
        (lobe,), by_m = estimate.region, 400.0 * number
        return estimate._replace(x=estimate.x + by_m, region=(lobe._replace(x=lobe.x + by_m),))

    rock = shapely.box(X0 + 3500, Y0 - 100, X0 + 3510, Y0 + 200)
    save(tmp_path / "ice.gpkg", shapely.box(X0 - 200, Y0 - 200, X0 + 9000, Y0 + 300) - rock)
    settings = {"crs": CRS, "ground": {"outline": "ice.gpkg"}, "terrain": {"max_speed_m_per_day": 600_000}}
    ground = Survey(Planted(tmp_path, settings=settings).write(carried)).at().ground()
    assert ground.vouched.intersects(rock) and ground.clear.intersection(rock).area < 1e-3


def test_folders_may_have_saved_the_outline_again_but_must_agree_on_it(tmp_path):
    save(tmp_path / "ice.gpkg", ice := shapely.box(X0 - 200, Y0 - 200, X0 + 900, Y0 + 300))
    runs = Planted(tmp_path, machines=2, settings={"crs": CRS, "ground": {"outline": "ice.gpkg"}}).write()
    (copy := next((runs[1] / "scenario").glob("*.gpkg"))).unlink()
    save(copy, ice.reverse(), name=["again"])
    assert Survey(runs).terrain.ice.equals(Survey(runs[:1]).terrain.ice)
    copy.unlink()
    save(copy, ice - shapely.Point(X0, Y0).buffer(20))
    for order in (runs, runs[::-1]):
        with pytest.raises(UserError, match="show different ground"):
            Survey(order).at().ground()


def test_readings_whose_acknowledgements_are_held_back_count(tmp_path):
    planted = Planted(tmp_path, health={"acks_held_back": 1})
    planted.reading(1, 2, 60, [1, 2]).reading(1, 2, 300, [1, 2], held_m=43.0, wait_s=None)
    assert Survey(planted.write()).links.range_m.tolist() == [40.0, 43.0]


@pytest.mark.parametrize("rounds", [8, 40])
def test_overdue_readings_on_disks_that_are_out_of_reach_give_no_answer(tmp_path, rounds):
    (run,) = Planted(tmp_path, rounds=rounds, health={"acks_held_back": 1}).reading(1, 2, 60, [1, 2]).write()
    (run / "disks" / "planted.parquet").unlink()
    (run / "disks" / "host0.folder").write_text(str(tmp_path / "data"))
    with pytest.raises(UserError, match="may show a crevasse") if rounds > 30 else nullcontext():
        assert Survey([run]).links.range_m.tolist() == [40.0]


def holding_back(folder, held_s, round_s=60):
    """A host whose last acknowledgement is from round 2. Its disks, as dumped, also hold a later reading."""
    planted = Planted(folder, rounds=80, health={"acks_held_back": 1}, settings={"round_s": round_s})
    return planted.reading(1, 2, 60, [1, 2]).reading(1, 2, held_s, [1, 2], held_m=43.0, wait_s=None).write()[0]


@pytest.mark.parametrize("is_there", [False, True])
@pytest.mark.parametrize(("held_s", "is_old"), [(300, True), (4700, False), (90_000, True)])
def test_disks_that_an_earlier_stop_saved_stand_in_only_while_they_are_new(tmp_path, held_s, is_old, is_there):
    run = holding_back(tmp_path, held_s)
    (run / "disks" / "host0.folder").write_text(str(data := tmp_path / "data"))
    if is_there:
        data.mkdir()
    with pytest.raises(UserError, match="may show a crevasse") if is_old else nullcontext():
        assert Survey([run]).links.range_m.tolist() == [40.0, 43.0]


@pytest.mark.parametrize("round_s", [60, 1200])
def test_a_copy_without_the_disks_that_hold_overdue_readings_gives_no_answer(tmp_path, round_s):
    run = holding_back(tmp_path, 300, round_s)
    (run / "finished").touch()
    assert Survey([run]).links.range_m.tolist() == [40.0, 43.0]
    shutil.rmtree(run / "disks")
    with pytest.raises(UserError, match="may show a crevasse"):
        Survey([run]).at().ground()


def with_a_gap(folder, rounds):
    """Of 8 m, from round 16."""
    planted = Planted(folder, rounds=rounds)
    for (a, b), t_s in product(combinations(range(40), 2), (300, 600, 1500, 1800)):
        ends = [np.add(place(i), (8 * (i % 20 > 9 and t_s > 900), 0)) for i in (a, b)]
        if (range_m := math.dist(*ends)) < 90:
            planted.reading(a, b, t_s, [a, b], range_m, range_m)
    return planted


def test_a_crevasse_is_kept_if_its_stakes_die_before_the_next_search(tmp_path):
    def dying(number, i, estimate):
        return estimate if i == 0 else estimate._replace(growth_m_per_s=200 / DAY_S) if number <= 40 else None

    survey = Survey(with_a_gap(tmp_path, 400).write(dying))
    assert [len(survey.at(t_s).crevasses) for t_s in (2400, 21_000, 24_000, 30 * DAY_S)] == [1] * 4


@pytest.mark.parametrize("days", [15, 200])
def test_a_new_crevasse_is_still_listed_and_rides_on_when_every_region_has_widened(tmp_path, days):
    planted = with_a_gap(tmp_path, 40)
    survey = Survey(planted.write(lambda number, i, estimate: estimate._replace(vy=1 / DAY_S)))
    (now,), (later,) = (survey.at(t_s).crevasses for t_s in (2400, 2400 + days * DAY_S))
    assert later.state != "closed" and later.line.centroid.y - now.line.centroid.y == pytest.approx(days)


def test_with_a_daily_log_a_stake_beside_a_receiver_has_not_vanished(tmp_path):
    def aged(number, i, estimate):
        return estimate._replace(age_s=0.0 if i in (0, 19, 25) else 60.0 * number)

    planted = Planted(tmp_path, rounds=60, has_truth=False)
    for a, b in ((0, 1), (1, 2), (18, 19)):
        planted.reading(a, b, 0, [a, b])
    assert not Survey(planted.write(aged)).at().vanished.any()


def test_a_stake_that_vanished_before_its_machine_was_replaced_is_still_a_hazard(tmp_path):
    planted = Planted(tmp_path, rounds=40, health={"first_s": 1200})
    for other in (4, 6, 24, 26):
        range_m = math.dist(place(5), place(other))
        planted.reading(5, other, 60, [5, other], range_m, range_m)
    moment = Survey(planted.write(lambda number, i, estimate: estimate if number > 20 and i != 5 else None)).at()
    assert moment.stakes.take(moment.vanished).ids == ["s5"]
    assert moment.ground().clear.distance(shapely.Point(place(5))) > 35


def test_an_old_break_in_a_log_hides_no_vanished_stake(tmp_path):
    planted = Planted(tmp_path, rounds=200, settings={"readings": "log.csv"})
    rows = [(t_s, *pair) for t_s in [0, *range(9000, 12000, 300)] for pair in ((4, 5), (5, 6), (4, 24), (6, 26))]
    rows = [f"{t_s},s{a},s{b},{math.dist(place(a), place(b))}" for t_s, a, b in rows if t_s < 10200 or 5 not in (a, b)]
    (tmp_path / "log.csv").write_text("\n".join(["t_s,a,b,range_m", *rows]))
    planted.reading(4, 5, 60, [4, 5]).reading(5, 6, 60, [5, 6])
    runs = planted.write(lambda number, i, each: each._replace(age_s=60.0 * max(number - 170, 0) * (i == 5)))
    moment = Survey(runs).at()
    assert moment.stakes.take(moment.vanished).ids == ["s5"]


def test_slope_is_known_on_the_ground_that_a_handheld_hears_of(tmp_path):
    save(tmp_path / "ice.gpkg", shapely.box(X0 - 200, Y0 - 200, X0 + 4000, Y0 + 300))
    rows = [f"{X0 + x},{Y0 + y},2000" for x in range(-300, 4200, 100) for y in range(-300, 500, 100)]
    (tmp_path / "z.csv").write_text("\n".join(["x,y,z", *rows]))
    runs = Planted(tmp_path, settings={"crs": CRS, "ground": {"outline": "ice.gpkg", "elevation": "z.csv"}}).write()
    chart = Chart(complex(X0 + 3000, Y0), 20.0, np.ones((2, 2)), *np.zeros((2, 2, 2), bool), np.zeros((2, 2)))
    steep = [Survey(runs, also_xy=xy).terrain.steep(25.0) for xy in (None, vouched_xy(chart))]
    assert shapely.contains_xy(steep, X0 + 3020, Y0 + 20).tolist() == [True, False]
