import re

import pytest

from tests.fleet.test_provision import provision


@pytest.mark.parametrize(
    ("radio", "words"), [({"budget_bytes_per_hour": 600}, "too few bytes"), ({"bandwidth_bps": 100}, "slow channel")]
)
def test_a_round_too_short_for_readings_is_refused_and_one_that_works_is_named(tmp_path, radio, words):
    result = provision(tmp_path, "--start", "2027-07-03", radio=radio)
    assert result.exit_code == 2 and words in result.output and not any(tmp_path.glob("fleet/*"))
    round_s = int(re.search(r"round_s = (\d+) would do", result.output)[1])
    codes = [
        provision(tmp_path, "--start", "2027-07-03", radio=radio, round_s=round_s - less).exit_code for less in (5, 0)
    ]
    assert codes == [2, 0]
