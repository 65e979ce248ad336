import pytest

from icestake.stake.hazard_map.amnesia import Amnesia


@pytest.fixture
def vouching_after_wipes(monkeypatch):
    """As stakes do a day later. Until then their ground is closed, whether or not any bar is remembered."""
    monkeypatch.setattr(Amnesia, "could_hide_gap", lambda *_: False)
