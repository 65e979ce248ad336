import math

import pytest

from icestake.stake.integrity.gaps.amnesia import Amnesia


@pytest.fixture
def vouching_after_wipes(monkeypatch):
    """As if the office's file had reopened their ground, so that only a remembered crevasse can bar it."""
    monkeypatch.setattr(Amnesia, "forgotten_s", lambda *_: -math.inf)
