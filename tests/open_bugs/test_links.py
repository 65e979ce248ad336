"""Open bugs in what the links' readings are taken to show."""

import numpy as np

from icestake.field.links.histories import gather
from tests.field.crevasses.test_figures import cracked, listing
from tests.open_bugs.marks import expect_failure


def test_a_gap_of_just_over_a_metre_shows_on_a_link_that_was_never_taped_before(request):
    def grown_m(gap_m: float) -> float:
        by_radio = np.arange(8) < 6
        links = gather(np.zeros(8, int), np.ones(8, int), 3600.0 * np.arange(8), 50 + gap_m * ~by_radio, by_radio)
        return np.ptp(links.range_m)

    assert grown_m(2.0) == 2
    expect_failure(request, "a tape that reads up to 1.5 m longer than the radio is taken to show the radio's bias")
    assert grown_m(1.25) > 1


def test_a_crevasse_that_stopped_three_days_ago_is_not_opening(request):
    found = [each for seed in range(1, 5) for each in listing(cracked, (28,), seed)[0]]
    assert len(found) == 4
    expect_failure(request, "a rate is a mean over ten days until a change of pace is sure")
    assert all(each.state == "open" for each in found)
