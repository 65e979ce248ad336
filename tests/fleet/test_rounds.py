import re

import pytest

from tests.fleet.test_provision import provision
from tests.fleet.test_settings import settings


@pytest.mark.parametrize(
    ("radio", "words"),
    [
        ({"budget_bytes_per_hour": 600}, "too few bytes"),
        ({"bandwidth_bps": 100}, "slow channel"),
        ({"budget_bytes_per_hour": 2300}, "tightening in a partition"),
    ],
)
def test_a_round_too_short_for_readings_is_refused_and_one_that_works_is_named(tmp_path, radio, words):
    result = provision(tmp_path, "--start", "2027-07-03", radio=radio)
    assert result.exit_code == 2 and words in result.output and not any(tmp_path.glob("fleet/*"))
    round_s = int(re.search(r"round_s = (\d+) would do", result.output)[1])
    codes = [
        provision(tmp_path, "--start", "2027-07-03", radio=radio, round_s=round_s - less).exit_code for less in (5, 0)
    ]
    assert codes == [2, 0]


def test_so_is_a_change_of_settings_after_which_stakes_would_take_none(tmp_path):
    assert provision(tmp_path, "--start", "2026-07-03", radio={"range_m": 500}).exit_code == 0
    result = settings(tmp_path / "fleet", "radio.bandwidth_bps=200", "--collected")
    assert result.exit_code == 2 and "takes none" in result.output


def test_so_is_one_after_which_word_of_a_partition_would_travel_too_slowly(tmp_path):
    assert provision(tmp_path, "--start", "2026-07-03").exit_code == 0
    refused, taken = (
        settings(tmp_path / "fleet", f"radio.budget_bytes_per_hour={each}", "--collected") for each in (2399, 2400)
    )
    assert refused.exit_code == 2 and "tightening in a partition" in refused.output and taken.exit_code == 0
