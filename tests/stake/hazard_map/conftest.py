import pytest

from icestake.stake.integrity.gaps.amnesia import Amnesia


@pytest.fixture
def vouching_after_wipes(monkeypatch):
    """As real stakes that are told of no planting do a day later. Others close that ground, remembered bar or not."""
    monkeypatch.setattr(Amnesia, "could_hide_gap", lambda *_: False)
