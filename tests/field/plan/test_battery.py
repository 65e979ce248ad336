import re

from icestake.field.plan.battery import battery_text


def test_plan_names_no_more_days_than_the_busiest_measured_survey_had():
    first, half = map(int, re.findall(r"after (\d+)", battery_text()))
    assert first <= 80_000 / 52 / 24 and half <= 80_000 / 47 / 24
    assert "not known" in battery_text()
