import pytest

from icestake.stake.integrity.gaps.amnesia import Amnesia


@pytest.fixture
def vouching_after_wipes(monkeypatch):
    """As real stakes that are told of no planting do a day later. Others close that ground, remembered bar or not."""
    monkeypatch.setattr(Amnesia, "could_hide_gap", lambda *_: False)


@pytest.fixture
def never_told_of_planting(monkeypatch):
    """As real stakes without a head start, which vouch again a day after a wipe."""
    begin = Amnesia.__init__
    monkeypatch.setattr(Amnesia, "__init__", lambda self, *given: begin(self, *given[:3], may_be_new=True))
