"""One stake with six links, of which only the first changes. Its far end suspects it too, and says so at every look."""

from types import SimpleNamespace

import numpy as np

from icestake.stake.core.alarms import Alarms
from icestake.stake.hazard_map.vicinity import VOUCHES, standing
from icestake.stake.integrity.gaps.cracks import CrackWatch
from icestake.stake.integrity.gaps.records import gap, gaps_in, suspicion
from icestake.stake.integrity.gaps.suspicions import Suspicions
from icestake.stake.model import model_of
from icestake.stake.ports import DAY_S, DataSheet, Reading
from icestake.storage.memory import MemoryDisk

MODEL = model_of(DataSheet(), (0.0, 0.0, 1e3, 1e3), 60.0)
OWN, FAR_END, PEERS, HERE = 99, 1, range(1, 7), 10 + 10j
BESIDE_A_CRACK = standing(2, VOUCHES, HERE) + gap(77, 4000)


def suspicions():
    return Suspicions(lambda now_s: now_s + 64 * MODEL.round_s)


class End:
    def __init__(self):
        self.alarms, self.days = Alarms(), 0
        peers = dict.fromkeys(PEERS)
        neighbours = SimpleNamespace(address=OWN, peers=peers, round=9, plausible=bool, crowded=False)
        self.watch = CrackWatch(neighbours, suspicions(), self.alarms, MemoryDisk("s"), MODEL)

    def read(self, t_s, range_m, count, half_s, told=b""):
        readings = [Reading(OWN, peer, t_s, 50.0, "", count, half_s, half_s) for peer in PEERS]
        self.watch.take([readings[0]._replace(range_m=range_m), *readings[1:]], now_s := t_s + half_s)
        for body in filter(None, (told, standing(FAR_END, VOUCHES, HERE) + suspicion(OWN, 2))):
            self.watch.hear(now_s, body)
            self.watch.look(now_s, {peer: 2.5 * np.exp(1j * peer) for peer in PEERS}, 0.0)
        return self

    def follow(self, ranges_m, told=b""):
        """A day from each range to the next."""
        for days in np.arange(0, len(ranges_m) - 1, 1 / 8):
            self.read((self.days + days) * DAY_S, np.interp(days, range(len(ranges_m)), ranges_m), 4, 3000.0, told)
        self.days += len(ranges_m) - 1
        return self

    @property
    def is_barred(self):
        return (FAR_END, "opening") in self.alarms.standing


def test_one_noisy_mean_on_calm_ice_is_no_crack():
    """The means are a still link's, from a calm survey. The last is 0.26 m long, which passes for a new rate."""
    means = [(3760, 38.95, 1, 0), (11700, 39.0, 2, 3700), (26100, 38.74, 2, 3700), (47400, 38.79, 4, 10800)]
    means += [(83400, 38.83, 6, 18000), (150900, 39.07, 11, 40000), (205800, 38.82, 4, 10800)]
    means += [(232967, 38.8, 13, 18000), (299400, 38.74, 12, 39600), *[(387300, 39.0, 11, 40000)] * 2]
    end = End()
    assert not any(end.read(*each).is_barred for each in means)
    assert End().follow(39 + 0.22 * np.arange(6)).is_barred


def test_a_link_that_shrinks_beside_a_known_crack_is_barred_until_it_is_as_long_as_before():
    assert not End().follow([50, 50, 49.3, 48.6, 47.9]).is_barred
    end = End().follow([50, 50, 49.3, 48.6, 47.9], BESIDE_A_CRACK)
    assert end.is_barred and end.follow([47.9] * 9).is_barred
    assert not end.follow([47.9, 48.6, 49.3, *[50] * 20]).is_barred


def test_an_end_that_has_lost_its_disk_learns_from_the_other_that_their_link_has_shrunk():
    records = End().follow([50, 50, 49.3, 48.6, 47.9], BESIDE_A_CRACK).watch.gaps(6)
    told = standing(FAR_END, VOUCHES, HERE) + gap(OWN, gaps_in(standing(OWN, VOUCHES, HERE) + records)[FAR_END])
    assert End().follow([47.9] * 2, told).follow([47.9] * 4).is_barred


def test_a_crack_that_closes_leaves_no_shrunken_link():
    end = End().follow([50, 50, 50.7, 51.4, 52.1], BESIDE_A_CRACK)
    assert end.is_barred and not end.follow([52.1, 51.4, 50.7, *[50] * 9], BESIDE_A_CRACK).is_barred


def test_an_end_with_too_few_links_to_suspect_any_bars_one_that_has_slipped_on_its_far_ends_word(monkeypatch):
    monkeypatch.setattr(CrackWatch, "_breaking", lambda *_: {})
    assert not End().follow([50, 50, 50.3, 50.6]).watch.slipped
    assert End().follow([50, 50, 50.5, 51, 51.5]).watch.slipped == {FAR_END}
