"""Open bugs of a handheld's map."""

from tests.open_bugs.marks import expect_failure
from tests.stake.hazard_map.test_cracks import HOUR_S, LINE, Glacier


def test_a_handheld_bars_a_slow_crevasse_by_the_time_it_is_30_cm_wide(tmp_path, request):
    crevasse = {"line": [[187, -300], [187, 520]], "growth": [{"at_s": 96 * HOUR_S, "opening_m": 0.3}]}
    glacier = Glacier(tmp_path, 96, [], columns=6, round_s=1200, crevasse=[crevasse])
    assert glacier.clear(90)[-1].area
    expect_failure(request, "a link must grow by about 0.5 m")
    assert not glacier.clear(90)[-1].intersection(LINE).length
