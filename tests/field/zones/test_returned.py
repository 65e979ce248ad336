"""Stakes that are back from an outage vouch for no ground until they have had time to range their links."""

from dataclasses import replace

import numpy as np
import pytest

from benchmarks import staged
from icestake.field.survey import Survey
from tests.field.support import HOUR_S, clear_m, write
from tests.field.zones.test_bars import GAP, XY

BANKS = np.abs(XY[:, 0] - 247) < 100
BACK = 100


@pytest.mark.parametrize(
    ("outage", "rounds", "is_closed"), [("pause", 30, True), ("silence", 30, True), ("silence", 15, False)]
)
def test_ground_stays_closed_for_15_to_20_rounds_after_a_long_outage(tmp_path, outage, rounds, is_closed):
    run = write(tmp_path, lambda _: XY, 1, 0.25, round_s=60)
    for number in range(61, BACK + 23):
        rows = staged.estimates(XY, np.random.default_rng(6), 60.0 * number)
        if BACK - rounds <= number < BACK:
            silent = replace(rows, age_s=BANKS * 60.0 * (number - BACK + rounds))
            rows = rows.take(~BANKS) if outage == "pause" else silent
        staged.write_estimates(run, f"round{number}", rows)
    moments = Survey([run]).moments([60.0 * (BACK + each) for each in (-rounds, 1, 8, 14, 21)])
    before, *waiting, after = [clear_m(each.ground(), GAP) > 0 for each in moments]
    assert before and after and waiting == [not is_closed] * 3


def test_a_stake_that_had_yet_to_begin_is_back_from_no_outage(tmp_path):
    run = write(tmp_path, lambda _: XY, 1, 0.25, round_s=60)
    for number in range(61, 70):
        rows = staged.estimates(XY, np.random.default_rng(6), 60.0 * number)
        staged.write_estimates(run, f"round{number}", replace(rows, age_s=BANKS * 60.0 * number * (number < 67)))
    assert clear_m(Survey([run]).at(HOUR_S + 60 * 9).ground(), GAP)
