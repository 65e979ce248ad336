import random
from types import SimpleNamespace

import pytest

from icestake.engines.device import dating, rest, updates
from icestake.engines.device.config import load_config
from tests.engines.device.bench import Cable
from tests.engines.device.shared_clock import seed_of_the_draw

SAFE = 'survey = "east"\nunsigned = true\n'  # without which no stake starts on it
CONFIG = """
id = "S1"
altitude_m = 800
box = [499000, 5149000, 502000, 5152000]
crs = "EPSG:32632"
start = 2026-07-03T00:00:00Z

[devices]
radio = "radio"
gps = "gps"
data = "data"
"""


@pytest.fixture(autouse=True)
def seeded(monkeypatch):
    """When a device in this process wakes, relays and passes a notice on."""
    chance = random.Random(seed_of_the_draw())
    for module in dating, rest:
        monkeypatch.setattr(module, "random", chance)
    monkeypatch.setattr(updates, "random", SimpleNamespace(Random=lambda: random.Random(chance.random())))


@pytest.fixture
def path(tmp_path):
    (tmp_path / "stake.toml").write_text(CONFIG)
    return tmp_path / "stake.toml"


@pytest.fixture
def config(path):
    return load_config(path)


@pytest.fixture
def cable(tmp_path):
    cable = Cable(tmp_path / "port")
    yield cable
    cable.unplug()
