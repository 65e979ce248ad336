"""Open bugs of real stakes and handhelds, by clocks that the tests turn."""

import select
import shutil
import socket
from contextlib import ExitStack, closing
from types import SimpleNamespace

from icestake.engines.device import planting
from icestake.engines.device.config import load_config
from icestake.engines.device.disk import own_disk
from icestake.engines.device.port import Port
from icestake.engines.device.radio import pack
from icestake.errors import noted_in
from icestake.stake.gnss.mark_check import MarkCheck
from icestake.stake.hazard_map.handheld import Handheld
from icestake.stake.ports import DAY_S, Mark
from tests.engines.device.conftest import CONFIG, SAFE
from tests.engines.device.test_first_start import switch_on
from tests.fleet.test_handheld import Team
from tests.open_bugs.marks import expect_failure
from tests.stake.net import MODEL


def stake_file(folder, radio="radio"):
    (folder / "stake.toml").write_text(f"head_start = true\n{SAFE}{CONFIG}".replace('"radio"', f'"{radio}"'))
    return load_config(folder / "stake.toml")


def test_an_image_of_a_card_that_was_told_it_is_new_does_not_make_a_later_life_new(tmp_path, monkeypatch, request):
    config, data, image = stake_file(tmp_path), tmp_path / "data", tmp_path / "image"
    switch_on(monkeypatch, 3700.0)
    planting.give_word(config)
    shutil.copytree(data, image)
    assert planting.take_word(config) == (True, True)
    shutil.rmtree(data)
    image.rename(data)
    (boot_id := tmp_path / "boot_id").write_text("a later boot")
    monkeypatch.setattr(planting, "BOOT_ID", boot_id)
    is_new, has_head_start = planting.take_word(config)
    assert not has_head_start
    expect_failure(request, "the word is a file on the card, and counts whatever its age or boot")
    assert not is_new


def test_no_head_start_is_granted_just_after_a_udp_radio_has_sent(tmp_path, monkeypatch, request):
    with ExitStack() as stack:
        radio = stack.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM))
        radio.bind(("127.0.0.1", 0))
        radio.settimeout(60)
        config = stake_file(tmp_path, f"udp://127.0.0.1:{radio.getsockname()[1]}")
        port = stack.enter_context(closing(Port("radio", config.devices.radio, 9600)))
        assert port.connect()
        port.write(line := pack("SEND", "10" * 20))
        assert radio.recv(999) == line
    switch_on(monkeypatch, 9e5)
    why_not = planting.give_word(config)
    expect_failure(request, "such a radio stamps no file, so the computer's uptime passes for silence")
    assert why_not


def test_every_datagram_that_waited_while_a_handheld_was_held_up_is_dated_from_before(tmp_path, monkeypatch, request):
    def poll():
        assert select.select([port], [], [], 60)[0]
        team.console._poll(0.0)

    with ExitStack() as stack:
        radio, heard = stack.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM)), []
        radio.bind(("127.0.0.1", 0))
        radio.settimeout(60)
        team, name = Team(tmp_path, stack), f"udp://127.0.0.1:{radio.getsockname()[1]}"
        team.ports["radio"] = port = stack.enter_context(closing(Port("radio", name, 9600)))
        team.switch_on()
        team.live(2)
        _, handheld = radio.recvfrom(999)
        monkeypatch.setattr(Handheld, "wake", lambda _, now_s, frames: heard.extend(frames) or [])
        for payload in "10", "11":
            radio.sendto(pack("HEARD", 0, payload * 20), handheld)
        came_s, team.t_s = team.t_s, team.t_s + 50
        while len(team.console._heard) < 2:
            poll()
        team.console._wake()
    first, second = heard
    assert first.t_s == came_s
    expect_failure(request, "a poll reads one datagram, and the rest pass for just heard")
    assert second.t_s == came_s


def test_a_stake_that_has_only_waited_in_camp_can_be_told_that_it_is_new(tmp_path, request):
    config = stake_file(tmp_path)
    with own_disk(config):  # as a stake does before it waits for the start
        assert config.disk.exists()
    with noted_in(refusals := []):
        planting.give_word(config)
    expect_failure(request, "any disk passes for one that has been in the survey")
    assert not refusals


def test_a_stake_that_counts_as_wiped_uses_no_receiver_that_its_mark_is_too_old_to_prove(request):
    config = SimpleNamespace(needs_mark=True, mark=Mark(-5 * DAY_S, 0.0, 0.0))
    (check := MarkCheck(MODEL, config.mark)).demand(config, is_new=True)
    assert check.is_awaited and not check.is_fresh(0.0)
    check.demand(config, is_new=False)
    expect_failure(request, "a blank disk with a mark is taken to have lost a proof that it may never have had")
    assert check.is_awaited
