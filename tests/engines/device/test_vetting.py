"""What a real stake refuses to start with, and whom that spares."""

import pytest

from icestake.engines.device import station
from icestake.engines.device.config import load_config
from icestake.engines.device.disk import own_disk
from icestake.stake.stake import Stake
from icestake.storage.memory import MemoryDisk
from tests.engines.device.conftest import CONFIG
from tests.engines.device.test_station import icestake
from tests.open_bugs.marks import expect_failure

NAME, SECRET, KEY = 'survey = "east"\n', f'secret = "{32 * "a"}"\n', f'office_key = "{64 * "a"}"\n'
STARTED = 7


@pytest.fixture
def start(path, monkeypatch):
    def live(updates, *_, **__):
        with own_disk(updates.config):
            raise SystemExit(STARTED)

    monkeypatch.setattr(station, "_run_until_changed", live)
    return lambda text, *options: (path.write_text(text), icestake(path, *options))[1]


def udp(host):
    return CONFIG.replace('"radio"', f'"udp://{host}:7000"')


@pytest.mark.parametrize(
    ("text", "remedy"),
    [
        (SECRET + CONFIG, 'survey = "NAME"'),
        (NAME + SECRET + udp("192.0.2.1"), "private_link"),
        (NAME + SECRET + KEY + udp("radio.invalid"), "private_link"),
    ],
    ids=["no name", "an address", "a host's name"],
)
def test_a_new_stake_refuses_unsafe_settings(start, text, remedy):
    for _ in range(2):
        assert (result := start(text)).exit_code == 2 and remedy in result.output


@pytest.mark.parametrize(
    "text",
    [
        NAME + "unsigned = true" + CONFIG,
        NAME + SECRET + udp("[::1]"),
        NAME + SECRET + udp("192.0.2.1") + "private_link = true",
        KEY + udp("192.0.2.1"),
        CONFIG,
    ],
    ids=["unsigned", "loopback", "private", "provisioned by 0.9.0", "written by hand"],
)
def test_it_starts_with_safe_ones_or_those_that_are_meant(start, text):
    assert start(text).exit_code == STARTED


def test_a_hand_written_file_without_a_secret_is_refused(start, caplog, request):
    result = start(NAME + CONFIG)
    assert "no secret" in caplog.text + result.output
    expect_failure(request, "it may be a planted stake's, so it only warns")
    assert result.exit_code == 2


@pytest.mark.parametrize("rounds", [2, 16])
def test_a_real_stakes_budget_outlasts_the_loss_of_both_disk_and_clock(path, rounds):
    told, lent_bytes = load_config(path).told, 0
    for number in range(60):
        if not number % rounds:
            stake = Stake(told, MemoryDisk(told.id), 0.0)
        stake.listen(t_s := 60.0 * (1 + number % rounds), [], [], t_s)
        while stake.lend(1):
            lent_bytes += 1
        stake.speak([])
    assert 1000 < lent_bytes <= told.sheet.radio.budget_bytes_per_hour
