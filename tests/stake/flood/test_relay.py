"""A claim that one receiver makes at the end of a long strip, judged from the record."""

import numpy as np

from icestake.stake.gnss.beacons import Beacons
from icestake.stake.gnss.disputes import Disputes
from icestake.stake.gnss.verdict import Verdict
from icestake.stake.ports import address
from tests.stake.plots import Plot
from tests.stake.surveys.test_stake_in_the_sim import judged

CLAIMED = 30  # the round
DISPUTED = Verdict.of(True, False, 40.0, disputed=True)


def closing(folder, monkeypatch, rounds):
    """The share of the usable stakes that are still so, in each round from the claim on."""
    plot, announce = Plot(36, 3, lambda z: 0.5 + 0 * z, receivers=8), Disputes.announce

    def forced(self, *claim):
        is_wrong = self._own_tag == address("s0") & 0xFFFFFF and self._tick >= CLAIMED
        announce(self, *([DISPUTED] if is_wrong else claim))

    monkeypatch.setattr("icestake.stake.gnss.disputes.SMALL_SURVEY_M", np.inf)  # so that one claim is enough
    monkeypatch.setattr(Disputes, "announce", forced)
    monkeypatch.setattr(Beacons, "are_witnesses_proven", False)  # or the claim would be about other ground
    report = judged(plot.scenario(folder, CLAIMED + rounds), folder / "run")
    usable = report.scores.usable
    assert usable[CLAIMED - 1].mean() > 0.5 and report.promises["budget"].holds
    return np.mean(usable[CLAIMED:, usable[CLAIMED - 1]], axis=1)


def test_a_dispute_closes_a_strip_of_36_stakes_within_ten_rounds(tmp_path, monkeypatch):
    """It takes six or seven, and twelve if stakes pass it on only at their wakes."""
    assert not closing(tmp_path, monkeypatch, 10)[-1]
