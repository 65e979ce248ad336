"""What a real stake refuses to start with."""

import pytest

from icestake.engines.device import station
from icestake.engines.device.config import load_config
from icestake.engines.device.disk import own_disk
from icestake.engines.device.vetting import vet
from icestake.errors import UserError
from icestake.stake.stake import Stake
from icestake.storage.memory import MemoryDisk
from tests.engines.device.conftest import CONFIG
from tests.engines.device.test_station import icestake

NAME, SECRET, KEY = 'survey = "east"\n', f'secret = "{32 * "a"}"\n', f'office_key = "{64 * "a"}"\n'
SCARCE = "\n[radio]\nbudget_bytes_per_hour = 1200\n"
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
        (NAME + KEY + CONFIG, 'secret = "TEXT"'),
        (CONFIG, 'survey = "NAME"'),
        (NAME + udp("192.0.2.1"), "private_link"),
        (NAME + SECRET + CONFIG + SCARCE, "round_s = 120"),
    ],
    ids=["no name", "an address", "a host's name", "by 0.9.0", "written by hand", "by hand, an address", "scarce"],
)
def test_a_stake_refuses_unsafe_settings(start, text, remedy):
    for _ in range(2):
        assert (result := start(text)).exit_code == 2 and remedy in result.output


@pytest.mark.parametrize(
    "text",
    [
        NAME + "unsigned = true" + CONFIG,
        NAME + SECRET + udp("[::1]"),
        NAME + SECRET + udp("192.0.2.1") + "private_link = true",
        NAME + SECRET + "scarce_radio = true" + CONFIG + SCARCE,
    ],
    ids=["unsigned", "loopback", "private", "scarce"],
)
def test_it_starts_with_safe_ones_or_those_that_are_meant(start, text):
    assert start(text).exit_code == STARTED


def test_a_hand_written_file_without_a_secret_is_refused(start):
    assert (result := start(NAME + CONFIG)).exit_code == 2 and "no secret" in result.output


def test_a_file_that_names_its_secret_is_bound_like_any_other(path):
    (path.parent / "secret").write_text(32 * "a")
    path.write_text(CONFIG + 'secret = "secret"')
    with pytest.raises(UserError, match="no name"):
        vet(load_config(path), path, 1.0)
    path.write_text(NAME + CONFIG + 'secret = "secret"')
    assert vet(load_config(path), path, 1.0), "its radio must count its answers, or give none"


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
