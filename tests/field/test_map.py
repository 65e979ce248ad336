import json
import os
import re
import sys
import time
from pathlib import Path
from urllib.parse import unquote

import numpy as np
import pyogrio.raw
import pyproj
import pytest
import shapely
from matplotlib.colors import to_rgb
from matplotlib.image import imread

from icestake.field.export import crevasse_facts
from icestake.field.ground import Ground
from icestake.field.handheld_map import Word
from icestake.field.map.frames import COLOURS, draw_frames
from icestake.field.map.page import _globe, write_ground_page, write_page
from icestake.field.routing.route import MARGIN_M, NoRouteError, find_route
from icestake.field.routing.shortest import shortest_way
from icestake.field.survey import Survey
from icestake.record.writer import RecordWriter
from tests.field.browser import CHROMIUM, browser
from tests.field.support import write
from tests.field.test_commands import icestake
from tests.field.zones.test_inspections import ACROSS, NOTE, ORIGIN, XY, gap_run, inspect

OLD_MAP = Path(__file__).parents[1] / "cases" / "release-0.9.0-handheld" / "map.json"


def share_of(picture, colour):
    """Left of the legend."""
    pixels = imread(picture)[:, :1050, :3]
    return (np.abs(pixels - to_rgb(COLOURS[colour])).max(axis=2) < 0.01).mean()


def test_the_picture_shows_zones_and_crevasses_as_of_the_time_asked(glacier, tmp_path):
    icestake("map", glacier.run, "--out", tmp_path / "now.png", "--truth")
    icestake("map", glacier.run, "--out", tmp_path / "start.png", "--at", "0")
    assert share_of(tmp_path / "now.png", "clear") > 0.2 and share_of(tmp_path / "now.png", "crevasse") > 1e-4
    assert share_of(tmp_path / "start.png", "clear") < 1e-3 and share_of(tmp_path / "start.png", "crevasse") == 0


@pytest.fixture(scope="module")
def chromium(glacier, tmp_path_factory):
    if CHROMIUM is None:
        pytest.skip("no Chromium on PATH")
    folder = tmp_path_factory.mktemp("page")
    icestake("map", glacier.run, "--out", folder / "map.html")
    with browser(folder / "profile") as running:
        yield running, folder / "map.html"


@pytest.fixture
def page(chromium):
    running, path = chromium
    running.resize(1400, 860)
    running.open(path)
    yield running
    assert not running.errors
    assert all(url.startswith(("file:", "data:")) for url in running.requests)


def pixel(page, xy):
    return page.run(f"[view.px({xy[0]} - view.survey.origin[0]), view.py({xy[1]} - view.survey.origin[1])]")


def slide_to(page, frame):
    page.run(f"$('slider').value = {frame}; $('slider').dispatchEvent(new Event('input'))")


def test_a_click_gives_epoch_age_and_region(page, glacier):
    page.click(*pixel(page, glacier.flow(glacier.end_s)[100]))
    assert page.text("info-title") == "S100"
    assert all(fact in page.text("info-facts") for fact in ("Epoch\n1039", "Age\n10,800 s", "2.40 m × 2.40 m"))  # noqa: RUF001
    slide_to(page, 4)
    assert "Epoch\n1004" in page.text("info-facts") and page.text("time") == "1 d 06 h"


def test_either_lobe_of_an_ambiguous_stake_can_be_clicked(page, glacier):
    for shift in ((0, 0), (0, 400)):
        page.click(*pixel(page, glacier.flow(glacier.end_s)[glacier.mirrored] + shift))
        assert page.text("info-title") == glacier.ids[glacier.mirrored] and "2 ellipses" in page.text("info-facts")
        page.run("$('close').click()")


def test_ids_stay_text(page, glacier):
    for stake_id in glacier.ids[:4]:
        page.run("$('find').focus(); $('find').select()")
        page.call("Input.insertText", text=stake_id)
        page.run("$('find').blur()")
        assert page.text("info-title") == stake_id
    assert page.run("document.images.length") == 0


def test_a_crevasse_appears_when_it_becomes_known(page, glacier):
    page.run("const [[x0, y0], [x1, y1]] = view.survey.crevassesAt(view.frame)[0].line")
    page.click(*page.run("[view.px((x0 + x1) / 2), view.py((y0 + y1) / 2)]"))
    assert page.text("count-crevasses") == "1"
    assert all(fact in page.text("info-facts") for fact in ("State\nopening", "Opened\n", "cm/day", "First seen\n"))
    high_m = page.run("Math.max(...view.survey.crevasses.flat().map((each) => each.opening_high_m))")
    assert page.text("chart-title") == f"Opening over time with its 95% interval, up to {high_m:.2f} m"
    slide_to(page, 0)
    assert page.text("count-crevasses") == "too few readings to tell"


@pytest.mark.parametrize("frame", [6, 9, 12, 21, 30])
def test_each_frame_shows_the_crevasses_that_the_command_lists_then(page, glacier, frame):
    slide_to(page, frame)
    shown, about = page.run("[view.survey.crevassesAt(view.frame), view.survey.frames[view.frame]]")
    moment = Survey([glacier.run]).at(about["t"])
    assert [(each["id"], each["state"]) for each in shown] == [(each.id, each.state) for each in moment.crevasses]
    widths_m = [each.opening_m.value for each in moment.crevasses]
    assert [each["opening_m"] for each in shown] == pytest.approx(widths_m, abs=0.001)
    assert about["clearKm2"] == pytest.approx(moment.ground().clear_km2)


def test_the_truth_is_off_until_switched_on(page):
    before = page.run("$('map').toDataURL()")
    assert not page.run("$('show-truth').checked")
    page.run("$('show-truth').click()")
    page.settle()
    assert page.run("$('map').toDataURL()") != before


def test_the_scale_bar_is_true_after_a_zoom_and_a_drag(page):
    page.run("$('zoom-in').click()")
    page.mouse("Pressed", 700, 400, button="left", clickCount=1)
    under = page.run("view.toWorld(700, 400)")
    page.mouse("Moved", 800, 450, button="left")
    page.mouse("Released", 800, 450, button="left", clickCount=1)
    length, unit = page.text("scale-text").split()
    assert page.run("view.toWorld(800, 450)") == pytest.approx(under)
    assert unit == "m" and page.run("$('scale-bar').offsetWidth / view.scale") == pytest.approx(float(length), rel=0.02)


@pytest.fixture
def phone(page, chromium):
    page.resize(390, 720)
    page.open(chromium[1])
    return page


def shows(page, xy):
    """Whether a place is on the screen, with no card over it."""
    page.settle()
    return page.run("document.elementFromPoint({}, {})?.id".format(*pixel(page, xy))) == "map"


def search(page, stake_id):
    page.run("$('find').focus(); $('find').select()")
    page.call("Input.insertText", text=stake_id)
    page.call("Input.dispatchKeyEvent", type="keyDown", key="Enter")


def route(page, *ends):
    page.run("$('route').click()")
    for xy in ends:
        page.settle()
        page.tap(*pixel(page, xy))


def test_two_taps_give_the_commands_route_round_the_crevasse_as_gpx(phone, glacier, tmp_path):
    line = np.array(phone.run("view.survey.crevassesAt(view.frame)[0].line")) + phone.run("view.survey.origin")
    ends = [np.add(line.mean(axis=0), (across, 0)) for across in (-90, 90)]
    slide_to(phone, 3)  # before the crevasse was known
    route(phone, *ends)
    (tmp_path / "page.gpx").write_text(unquote(phone.run("$('gpx').href").partition(",")[2]))
    places = [",".join(map(str, end)) for end in ends]
    icestake("route", glacier.run, "--from", places[0], "--to", places[1], "--out", tmp_path / "command.gpx")
    project = pyproj.Transformer.from_crs(4326, 32632, always_xy=True).transform
    ours, theirs = (
        shapely.transform(shapely.from_wkb(pyogrio.raw.read(path, layer="routes")[2][0]), project, interleaved=False)
        for path in (tmp_path / "page.gpx", tmp_path / "command.gpx")
    )
    assert ours.distance(shapely.LineString(line)) > 5 and ours.length > 250
    assert ours.length == pytest.approx(theirs.length, abs=1) and ours.hausdorff_distance(theirs) < 1
    assert phone.text("info-title") == f"Route: {ours.length:,.0f} m"
    assert all(shows(phone, corner) for corner in ours.coords)


def test_a_tap_on_a_hazard_or_off_the_survey_says_why_there_is_no_route(page, glacier):
    line = np.array(page.run("view.survey.crevassesAt(view.frame)[0].line")) + page.run("view.survey.origin")
    stakes = glacier.flow(glacier.end_s)
    route(page, stakes[100], line[:2].mean(axis=0))
    assert page.text("info-title") == "No route" and "destination is on or beside a crevasse" in page.text("info-facts")
    page.tap(*pixel(page, stakes[5 * 14] - (0, 45)))
    assert "the start is on uncertain ground" in page.text("info-facts") and page.run("$('gpx').hidden")


def reload(page):
    """As the page's own timer does."""
    page.events.clear()
    page.run("reload()")
    while not any(event["method"] == "Page.loadEventFired" for event in page.events):
        page.call("Log.enable")
    page.wait()


def test_a_watched_page_that_shows_the_past_stays_there_and_still_takes_the_news(page, tmp_path):
    survey, path = Survey([gap_run(tmp_path)]), tmp_path / "map.html"
    write_page(path, draw_frames(survey, [7200, 14_400, 21_600], str), None, False, 600)
    page.open(path)
    page.run("change({frame: 1})")
    write_page(path, draw_frames(survey, [7200, 14_400, 21_600, 86_400], str), None, False, 600)
    reload(page)
    assert page.run("[view.frame, $('slider').value]") == [1, "1"]
    route(page, *np.add(ORIGIN, [(60, 180), (440, 180)]))
    assert page.text("info-title") == "No route" and page.run("$('gpx').hidden")


def test_a_watched_page_keeps_its_view_finds_its_route_anew_and_says_when_it_is_stale(
    page, glacier, tmp_path, monkeypatch
):
    def draw(t_s):
        write_page(tmp_path / "map.html", draw_frames(Survey([glacier.run]), [t_s], str), None, False, 600)

    draw(glacier.end_s / 20)
    page.open(tmp_path / "map.html")
    crack = glacier.flow.line_at(glacier.end_s).centroid.coords[0]
    route(page, glacier.flow(0)[100], crack)
    assert page.text("info-title").startswith("Route: ") and page.run("$('stale').hidden")
    before = page.run("view.zoom(2), [view.x, view.y, view.scale]")
    with monkeypatch.context() as earlier:
        earlier.setattr(time, "time", lambda now_s=time.time(): now_s - 7200)  # noqa: B008
        draw(glacier.end_s)
    reload(page)
    assert "beside a crevasse" in page.text("info-facts") and page.run("[view.x, view.y, view.scale]") == before
    assert "no longer kept current" in page.text("stale") and not page.run("$('stale').hidden")


@pytest.mark.parametrize("states_its_date", [True, False])
@pytest.mark.parametrize(("minutes", "is_clear", "is_stale"), [(0, True, False), (20, True, True), (180, False, True)])
def test_the_watched_page_of_a_handheld_that_has_stopped_says_so_and_expires(
    page, tmp_path, monkeypatch, states_its_date, minutes, is_clear, is_stale
):
    """Release 0.9.0 saved the map, whose ground was then clear for 58 minutes."""
    saved, path, saved_s = json.loads(OLD_MAP.read_text()), tmp_path / "map.json", time.time() - 60 * minutes
    path.write_text(json.dumps(saved | ({"stamp": {"unix_s": saved_s, "every_s": 60}} if states_its_date else {})))
    os.utime(path, None if states_its_date else (saved_s, saved_s))
    with monkeypatch.context() as once:
        once.setattr(time, "sleep", lambda _: sys.exit(0))
        icestake("map", path, "--watch", "--out", tmp_path / "team.html")
    page.open(tmp_path / "team.html")
    shown = page.run("document.body.innerText")
    assert ("no ground is clear" not in shown, "no longer kept current" in shown) == (is_clear, is_stale)


@pytest.mark.parametrize("seed", range(3))
def test_the_pages_way_among_many_holes_is_the_shortest(page, seed):
    rng = np.random.default_rng(seed)
    holes = shapely.buffer(shapely.points(rng.uniform(60, 940, (120, 2))), rng.uniform(5, 45, 120), quad_segs=2)
    ground = shapely.box(0, 0, 1000, 1000).difference(shapely.union_all([*holes, shapely.box(480, 0, 500, 800)]))
    ground = shapely.orient_polygons(max(shapely.get_parts(ground), key=shapely.area))
    rings, ends = [shapely.get_coordinates(ring).tolist() for ring in shapely.get_rings(ground)], [[5, 5], [995, 200]]
    way = shapely.LineString(page.run(f"shortestWay({rings}, ...{ends})"))
    assert ground.contains(way)
    assert way.length == pytest.approx(shapely.LineString(shortest_way(ground, *np.array(ends))).length, abs=1)


def test_a_long_way_among_thousands_of_holes_is_no_longer_than_the_commands_and_takes_few_tests_of_sight(page):
    rng = np.random.default_rng(3)
    holes = shapely.buffer(shapely.points(rng.uniform(60, 5940, (5000, 2))), 14, quad_segs=2)
    walls = shapely.box(1900, 0, 2000, 4200), shapely.box(3900, 1800, 4000, 6000)
    ground = shapely.box(0, 0, 6000, 6000).difference(shapely.union_all([*holes, *walls]))
    ground = shapely.orient_polygons(max(shapely.get_parts(ground), key=shapely.area))
    rings, ends = [shapely.get_coordinates(ring).tolist() for ring in shapely.get_rings(ground)], [[5, 5], [5995, 5900]]
    page.run("var pairs = 0, plain = grazes; grazes = (a, b, c) => (pairs++, plain(a, b, c))")
    way = shapely.LineString(page.run(f"shortestWay({rings}, ...{ends})"))
    assert ground.contains(way) and page.run("pairs") < 3e8
    assert way.length < shapely.LineString(shortest_way(ground, *np.array(ends))).length + 2


@pytest.mark.parametrize("size", [(1400, 860), (390, 720)], ids=["desk", "phone"])
def test_a_handhelds_page_opens_on_its_ground_and_a_route_says_how_long_it_lasts(page, tmp_path, size):
    words = [
        Word(until_s=3600 * (3 - at), area=shapely.box(1000 + 200 * at, 1000, 1200 + 200 * at, 1300)) for at in (0, 1)
    ]
    ground = Ground(0, None, (0, 0, 2000, 2000), shapely.union_all([word.area for word in words]))
    write_ground_page(tmp_path / "team.html", ground, "team", "", (1100, 1100), words)
    page.resize(*size)
    page.open(tmp_path / "team.html")
    assert shows(page, (1000, 1000)) and shows(page, (1400, 1300)) and page.run("view.scale") > 0.5
    for x, until in ((1150, "3 h 00 min"), (1350, "2 h 00 min")):
        route(page, (1050, 1250), (x, 1250))
        assert f"until {until}" in page.text("info-facts") and "a slow crevasse under 0.5 m" in page.text("info-facts")
        page.run("$('close').click(); $('zoom-fit').click()")
    assert not page.run("$('key-handheld').hidden")


def test_a_start_just_inside_uncertain_ground_has_no_route(page, tmp_path):
    ground = Ground(0, None, (0, 0, 2000, 2000), shapely.box(1000.1, 1000, 1200, 1200))
    write_ground_page(tmp_path / "team.html", ground, "team", "", (1100, 1100))
    page.open(tmp_path / "team.html")
    found = [page.run(f"findRoute(view.survey, [[{x}, 1100], [1100, 1100]])") for x in (1000.04, 1000.098, 1000.14)]
    assert ["way" in each for each in found] == [False, False, True]


def test_a_routes_card_has_the_commands_cautions(page, glacier):
    page.run("view.survey.state[view.frame * view.survey.count + 100] = 1 + view.survey.states.indexOf('silent')")
    ends = glacier.flow(glacier.end_s)[[100, 102]]
    route(page, *ends)
    said = icestake("route", glacier.run, "--from", "{},{}".format(*ends[0]), "--to", "{},{}".format(*ends[1]))
    assert re.search("Open crevasses.*", said)[0] in page.text("info-facts")
    assert "passes 1 silent stakes" in page.text("info-facts")


def test_the_page_finds_a_route_wherever_the_command_does_from_the_margin_too(page, tmp_path):
    """On a handheld's cells, with holes, corners that touch, and a strip too narrow for the margin."""
    rng = np.random.default_rng(1)
    x, y = 1000.3 + 22.5 * np.argwhere(rng.random((10, 10)) < 0.75).T
    clear = shapely.union_all(
        [*shapely.box(x, y, x + 22.5, y + 22.5), shapely.box(950, 1100, 1030, 1108)], grid_size=0.1
    )
    ground = Ground(0, None, (0, 0, 2000, 2000), clear)
    write_ground_page(tmp_path / "cells.html", ground, "cells", "", (1100, 1100))
    page.open(tmp_path / "cells.html")
    places = rng.uniform(950, 1230, (600, 2))
    places = places[shapely.distance(shapely.points(places), clear.boundary) > 0.25]  # the page's own rounding
    pairs = np.stack([places[:-1], places[1:]], axis=1).tolist()
    from_the_margin = 0
    for ends, found in zip(pairs, page.run(f"{pairs}.map((ends) => findRoute(view.survey, ends))"), strict=True):
        try:
            theirs = find_route(ground, *ends)
        except NoRouteError:
            assert "way" not in found, ends
            continue
        assert "way" in found, (ends, found)
        ours = shapely.LineString(found["way"])
        assert [found["way"][0], found["way"][-1]] == ends and clear.covers(ours)
        assert ours.length == pytest.approx(theirs.length, abs=1)
        from_the_margin += shapely.MultiPoint(ends).distance(clear.boundary) < MARGIN_M
    assert from_the_margin > 20


def test_a_touch_gives_latitude_and_longitude(phone, glacier):
    xy = glacier.flow(glacier.end_s)[100]
    lon, lat = pyproj.Transformer.from_crs(32632, 4326, always_xy=True).transform(*xy)
    phone.tap(*pixel(phone, xy))
    for element, error_deg in (("cursor", 1e-5), ("info-facts", 1e-4)):
        shown = re.search(r"([\d.]+)°N, ([\d.]+)°E", phone.text(element)).groups()
        assert list(map(float, shown)) == pytest.approx([lat, lon], abs=error_deg)


@pytest.mark.parametrize(("crs", "x", "y"), [("EPSG:3031", -3e4, -2e4), ("EPSG:32660", 6.5e5, 7.2e6)])
def test_degrees_are_right_round_a_pole_and_across_180(page, crs, x, y):
    globe = _globe(Ground(0, crs, (x, y, x + 8e4, y + 6e4), shapely.Polygon()))
    for dx, dy in np.random.default_rng(1).uniform(0, 6e4, (10, 2)):
        lat, lon = page.run(f"Survey.prototype.degrees.call({{globe: {globe}}}, {dx}, {dy})")
        assert pyproj.Transformer.from_crs(4326, crs).transform(lat, lon) == pytest.approx((x + dx, y + dy), abs=0.01)


def test_on_a_phone_a_found_stake_is_clear_of_the_cards_each_time_it_is_sought(phone, glacier):
    stakes = glacier.flow(glacier.end_s)
    for _ in range(2):
        search(phone, "S100")
        assert phone.text("info-title") == "S100" and shows(phone, stakes[100])
        phone.run("$('close').click(); view.x += 5000")
    search(phone, glacier.ids[glacier.mirrored])
    assert all(shows(phone, stakes[glacier.mirrored] + shift) for shift in ((0, 0), (0, 400)))


def test_on_a_phone_the_whole_survey_shows_beside_the_open_legend_with_its_mirror_lobes(phone, glacier):
    phone.run("$('legend').open = true; $('zoom-fit').click()")
    stakes = glacier.flow(glacier.end_s)
    assert all(shows(phone, xy) for xy in (stakes[13], stakes[-1], stakes[glacier.mirrored] + (0, 402)))
    assert phone.run("$('side').getBoundingClientRect().bottom") < 0.4 * 720
    assert "strip avoided" in phone.text("legend")


@pytest.mark.parametrize("marker", [b"function tap", b'<script id="data"', b"</script>\n</body>"])
def test_a_file_that_is_cut_short_says_so(chromium, tmp_path, marker):
    whole = chromium[1].read_bytes()
    (tmp_path / "cut.html").write_bytes(whole[: whole.index(marker) - 1000 * marker.endswith(b"body>")])
    with browser(tmp_path / "profile") as page:
        page.call("Page.navigate", url=(tmp_path / "cut.html").as_uri())
        deadline = time.monotonic() + 60
        while "cut short" not in (page.run("document.readyState == 'complete' && document.body.innerText") or ""):
            assert time.monotonic() < deadline
            time.sleep(0.05)


def test_on_a_phone_a_tap_does_not_also_press_the_card_that_it_opens(phone, glacier):
    search(phone, "S100")
    x, y = phone.run("(({x, y}) => [x + 14, y + 14])($('close').getBoundingClientRect())")
    phone.run("$('find').blur(); $('close').click()")
    here = pixel(phone, glacier.flow(glacier.end_s)[100])
    phone.run(f"view.x += {here[0] - x} / view.scale; view.y -= {here[1] - y} / view.scale; redraw()")
    phone.settle()
    phone.run("var clicks = []; addEventListener('click', ({target}) => clicks.push(target.id), true)")
    phone.tap(x, y)
    assert phone.run("clicks") == ["map"]
    assert phone.text("info-title") == "S100" and not phone.run("$('info').hidden")


def is_on_top(page, element):
    page.settle()
    middle = f"(({{x, y, width, height}}) => [x + width / 2, y + height / 2])($('{element}').getBoundingClientRect())"
    return page.run(f"document.elementFromPoint(...{middle})?.id") == element


def test_on_a_phone_a_card_starts_at_its_top_and_hides_no_control(phone, glacier):
    search(phone, glacier.ids[glacier.mirrored])
    assert phone.run("$('info').scrollTop = 99, $('info').scrollTop") > 0
    search(phone, "S100")
    assert phone.run("$('info').scrollTop") == 0 and "grid bearing 90°" in phone.text("info-facts")
    search(phone, "nobody")
    assert phone.run("$('info').hidden")
    phone.run("$('find').value = ''; $('find').blur(); $('zoom-fit').click()")
    route(phone, *glacier.flow(glacier.end_s)[[100, 102]])
    assert all(is_on_top(phone, element) for element in ("gpx", "zoom-in", "zoom-fit"))
    assert phone.run("$('scale').getBoundingClientRect().bottom <= $('info').getBoundingClientRect().top")


def test_the_slider_says_why_a_route_has_gone_and_brings_it_back(page, glacier):
    route(page, *glacier.flow(glacier.end_s)[[100, 102]])
    title = page.text("info-title")
    slide_to(page, 3)
    assert page.text("info-title") == "No route at this time" and page.run("$('gpx').hidden")
    slide_to(page, 39)
    assert page.text("info-title") == title and title.startswith("Route: ")


def test_a_crevasse_is_followed_back_through_its_provisional_names(page):
    listed = page.run("view.survey.crevasses.flat().map(({id, key}) => [id, key])")
    assert len({name for name, _ in listed}) > 1 and {key for _, key in listed} == {"crevasse 1"}


def test_inspected_ground_is_outlined_with_its_note_and_a_route_over_it_says_so(page, tmp_path):
    inspect(run := gap_run(tmp_path), at=["--at", "16h"])
    icestake("map", run, "--out", tmp_path / "map.html")
    icestake("map", run, "--out", tmp_path / "map.png")
    assert share_of(tmp_path / "map.png", "inspected") > 1e-4
    page.open(tmp_path / "map.html")
    page.run("$('show-stakes').click(); view.survey.eachLobe = () => {}")
    page.click(*pixel(page, (425_130, 5_150_160)))
    assert NOTE in page.text("info-facts") and "found sound by a crew" in page.text("legend")
    slide_to(page, 2)
    assert "not in force" in page.text("info-facts")
    route(page, (425_060, 5_150_180), (425_440, 5_150_180))
    said = icestake("route", run, *ACROSS).splitlines()
    remarks = [line for line in said if line.startswith(("Readings along", "The way crosses"))]
    assert len(remarks) == 2 and all(line in page.text("info-facts") for line in remarks)


def test_ground_that_is_barred_again_since_its_inspection_is_not_called_sound(page, tmp_path):
    inspect(run := gap_run(tmp_path, lambda hour: 3 * (hour > 6) + 2 * (hour > 18)), at=["--at", "16h"])
    icestake("map", run, "--out", tmp_path / "map.html")
    page.open(tmp_path / "map.html")
    page.run("$('show-stakes').click(); view.survey.eachLobe = () => {}")
    page.click(*pixel(page, (425_270, 5_150_180)))
    assert page.text("info-title").startswith("crevasse")
    page.click(*pixel(page, (425_130, 5_150_160)))
    assert page.text("info-title") == "Found sound by a crew"


def test_the_page_agrees_with_the_commands_at_every_time_of_a_season_with_restarts_and_a_replanting(page, tmp_path):
    """Some stakes are off over the search of day 5, a group is replanted on day 7, and one stake is lost on day 2."""
    is_moved = np.hypot(*(XY - (247, 200)).T) < 110

    def track(hour):
        east_m = (0.3 + 0.3 * (XY[:, 0] > 247)) * hour / 24 - 25 * is_moved * (hour > 170)
        return ORIGIN + XY + np.outer(east_m, (1, 0))

    def runs(hour):
        return ~((XY[:, 1] < 100) & (100 < hour < 130)) & ((np.arange(len(XY)) != 85) | (hour < 48))

    run = write(tmp_path, track, 264, 12, runs, crs="EPSG:32632")
    icestake("map", run, "--out", tmp_path / "map.html")
    page.open(tmp_path / "map.html")
    frames, listed = page.run("[view.survey.frames, view.survey.crevasses]")
    assert {each["state"] for each in listed[-1]} == {"opening", "suspected"}
    for number, (about, shown) in list(enumerate(zip(frames, listed, strict=True)))[3::2]:
        moment = Survey([run]).at(about["t"])
        facts = [crevasse_facts(each, moment.survey) for each in moment.crevasses]
        for name in ("id", "state", "opening_m", "opening_low_m", "opening_high_m", "length_m"):
            assert [each[name] for each in shown] == [each[name] for each in facts]
        assert about["clearKm2"] == pytest.approx(moment.ground().clear_km2)
        assert bool(page.run(f"view.survey.vanishedRings({number}).length")) == moment.vanished.any()


def test_the_page_shows_a_recorded_hazard_and_a_possible_gap_and_routes_round_them(chromium, tmp_path):
    run, hole, (page, _) = gap_run(tmp_path, lambda hour: 0), (425_110, 5_150_180), chromium
    with RecordWriter(run, "alarmed") as writer:
        for row in range(72, 81):
            writer.alarm(22 * 3600, f"S{row}", f"S{row + 9}", "opening", True)
    icestake("hazard", run, "--point", "425110,5150180", "--note", NOTE, "--at", "12h")
    icestake("map", run, "--out", tmp_path / "map.html")
    icestake("map", run, "--out", tmp_path / "map.png")
    assert share_of(tmp_path / "map.png", "hazard") > 1e-4
    page.resize(1400, 860)
    page.open(tmp_path / "map.html")
    assert "a hazard that a crew saw" in page.text("legend") and "a possible gap" in page.text("legend")
    page.click(*pixel(page, ORIGIN + XY[[75, 76, 84, 85]].mean(axis=0)))
    assert page.text("info-title") == "A possible gap"
    page.run("$('zoom-fit').click()")
    page.click(*pixel(page, hole))
    assert NOTE in page.text("info-facts") and "12 h 00 min" in page.text("info-facts")
    slide_to(page, 2)
    assert "not seen yet" in page.text("info-facts")
    route(page, (425_060, 5_150_180), (425_160, 5_150_180))
    way = shapely.LineString(np.add(page.run("view.selected.route.way"), page.run("view.survey.origin")))
    assert way.distance(shapely.Point(hole)) > 10 and not page.errors
