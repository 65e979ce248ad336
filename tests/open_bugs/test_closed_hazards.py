"""Open bugs that let a known hazard out of its closed ground."""

import cmath
import math

import numpy as np
import shapely

from icestake.field.survey import Survey
from icestake.record.writer import RecordWriter
from icestake.stake.ports import Reading, address
from tests.field.support import HOUR_S, write
from tests.field.test_office_file import written
from tests.field.test_speed_bound import alarmed
from tests.field.zones.test_hazards import DAY, HOLE, closed, flowing, record
from tests.field.zones.test_inspections import ORIGIN, XY
from tests.open_bugs.marks import expect_failure

SLAB = XY[:, 0] > 150


def hole_after(*by_m):
    return shapely.Point(HOLE + by_m)


def test_a_hazard_stays_closed_where_it_slid_to_though_its_slab_is_replanted(tmp_path, request):
    run = flowing(tmp_path, days=6, moved=lambda hour: np.outer(SLAB * (50 < hour < 100), (30, 0)))
    record(run, at="1d")
    assert closed(run, "96h").contains(hole_after(30, 0))
    expect_failure(request, "the stakes' second jump cancels their first")
    assert closed(run).contains(hole_after(30, 0))


def test_a_hazard_goes_with_a_slab_that_turns_as_it_slides(tmp_path, request):
    by_m = 25 + (ORIGIN + XY - HOLE) @ (1, 1j) * (cmath.rect(1, math.radians(12)) - 1)
    by_m = np.column_stack([by_m.real, by_m.imag]) * SLAB[:, None]
    run = flowing(tmp_path, days=4, moved=lambda hour: by_m * (hour > 50))
    record(run, at="1d")
    assert closed(run, "48h").contains(hole_after(0, 0))
    expect_failure(request, "jumps that differ by over 5 m each pass for a lone replanting")
    assert closed(run).contains(hole_after(25, 0))


def test_a_hazard_stays_on_its_ice_though_stakes_are_replanted_on_the_day_of_its_sighting(tmp_path, request):
    def replanted(hour):
        return 0, 14 * (hour > 28)

    run = flowing(tmp_path, lambda xy: (0, -4.5), 3, replanted, terrain={"max_speed_m_per_day": 6})
    record(run, at="27h")
    assert closed(run, "27h").contains(hole_after(0, 0))
    expect_failure(request, "the trail has one stop a day, and its first step may be a day's flow at the bound")
    assert closed(run).contains(hole_after(0, -4.5 * (69 - 27) / DAY))


def test_a_handhelds_bar_holds_a_hazard_on_ice_that_stakes_say_outruns_its_bound(tmp_path, request):
    run = alarmed(flowing(tmp_path / "run", lambda xy: (12, 0), 3, terrain={"max_speed_m_per_day": 3}))
    record(run)
    file, survey = written(run), Survey([run])
    assert survey.sheet.terrain.max_speed_m_per_day >= 12
    (bar,) = file.carried(file.t_s + 2 * DAY * HOUR_S, survey.stated).ground().of_kind("hazard")
    expect_failure(request, "the office's file does not carry the raised bound")
    assert bar.area.contains(hole_after(24, 0))


def test_a_tape_that_shows_a_growth_of_nearly_2_m_bars_its_link_on_the_first_day(tmp_path, request):
    def until_the_second_hour(links):
        return links.without(links.t_s > 2 * HOUR_S)

    run, ends = write(tmp_path, lambda hour: XY, 8, 0.5, means=until_the_second_hour), [49, 58]
    before, middle = Survey([run]), shapely.Point(XY[ends].mean(axis=0))
    assert before.at().ground().clear.contains(middle)
    names = {address(f"S{row}"): f"S{row}" for row in ends}
    tape = Reading(*names, 7.5 * HOUR_S, math.dist(*XY[ends]) + 1.8, "tape")
    with RecordWriter(run, "taped") as writer:
        writer.acknowledged(tape.t_s, names[tape.a], tape, names)
    is_clear = Survey([run]).at().ground().clear.contains(middle)
    expect_failure(request, "a young link is allowed twice the speed bound")
    assert not is_clear
