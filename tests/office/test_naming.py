"""A survey of release 0.9.0 may have no name, and gain one as it is upgraded."""

import pytest

from tests.office.desk import START, Desk, parcel, some, values


@pytest.fixture
def desk(tmp_path):
    """With a gateway's file and a list from before the name, and a file from after it."""
    desk = Desk(tmp_path, start=START)
    unnamed, desk.named = desk.told[0].survey.removeprefix("ours"), desk.path.read_text()
    desk.gateway("old", 0, 9000.0, parcel(some(0, 3)), survey=unnamed)
    desk.listing("old/list.csv", some(3, 5), unnamed)
    desk.gateway("new", 0, 19000.0, parcel(some(5, 8)))
    return desk


def name(desk, is_named):
    desk.path.write_text(desk.named if is_named else desk.named.replace('survey = "ours"', ""))


def test_an_office_keeps_its_past_when_its_survey_gains_a_name(desk):
    name(desk, False)
    assert desk.take("old").exit_code == 0
    assert 'survey = "ours"' in desk.take("new").output
    name(desk, True)
    for _ in range(2):
        assert desk.take("old", "new").exit_code == 0 and desk.held() == values(some(0, 8))
    name(desk, False)
    assert (result := desk.take("old")).exit_code == 2 and 'survey = "ours"' in result.output


def test_a_new_office_takes_what_had_no_name_only_on_the_users_word(desk):
    name(desk, False)
    desk.take("old", out="former")
    name(desk, True)
    result = desk.take("old", "former")
    assert result.exit_code == 1 and "--of-this-survey" in result.output and not desk.held()
    assert desk.take("new", more=["--of-this-survey", desk.root / "former"]).exit_code == 0
    assert desk.held() == values(some(0, 8))


def test_another_surveys_scenario_gives_an_office_no_name(desk):
    name(desk, False)
    desk.take("old")
    name(desk, True)
    rows = (f"s{n},{425_000 + 40 * n},5100000,2900,1\n" for n in range(4))
    desk.path.with_name("stakes.csv").write_text("id,x,y,z,gps\n" + "".join(rows))
    assert (result := desk.take("new")).exit_code == 2 and "is of the survey" in result.output


def test_a_mistyped_name_can_be_corrected_until_a_gateway_has_borne_it_out(desk):
    name(desk, False)
    desk.take("old")
    for code in 1, 2:
        desk.path.write_text(desk.named.replace('"ours"', '"Ours"'))
        assert desk.take("old", "new").exit_code == code
        name(desk, True)
        assert desk.take("old", "new").exit_code == 0 and desk.held() == values(some(0, 8))
