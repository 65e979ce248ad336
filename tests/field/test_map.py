import numpy as np
import pytest
from matplotlib.colors import to_rgb
from matplotlib.image import imread

from icestake.field.map.frames import COLOURS
from tests.field.browser import CHROMIUM, browser
from tests.field.test_commands import icestake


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
    assert page.text("count-crevasses") == "1" and "cm/day" in page.text("info-facts")
    slide_to(page, 0)
    assert page.text("count-crevasses") == "0"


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
