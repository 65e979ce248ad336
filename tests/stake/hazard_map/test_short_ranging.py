"""Radios whose frames carry further than their ranging."""

import pytest

from tests.stake.hazard_map.test_cracks import Glacier, move


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a link counts as torn only when its frames stop")
def test_a_gap_that_ends_all_ranging_is_barred_though_frames_still_cross_it(tmp_path):
    glacier = Glacier(tmp_path, 3.8, [move([65, 0], hour=2.6)], radio={"range_m": 120}, ranging={"range_m": 90})
    glacier.assert_barred_from(3.6)
