"""What a stake's host makes of its answers to clients."""

from unittest.mock import Mock

import pytest

from icestake.engines.host.emulation.stake_handle import StakeHandle
from icestake.errors import CollectFirstError, OpenOutcomeError


def test_a_call_that_outlived_its_stake_is_not_told_that_nothing_was_kept(tmp_path):
    home = Mock()
    member = StakeHandle(home, 0, Mock(id="A"), Mock(), tmp_path)
    for member.pid, tickets in ((100, [1]), (200, [1, 2])):
        for ticket in tickets:
            member.submit(ticket, 0.0, "tape", 7, 40.0)
    for ticket in tickets:
        member.submitted(ticket, None, False, CollectFirstError("full"))
    assert [call.args[-1].exit_code for call in home.answer.call_args_list] == [75, 3]


@pytest.mark.parametrize(("refusal", "codes"), [(OpenOutcomeError, [75, 3]), (CollectFirstError, [3, 3])])
def test_a_call_whose_offer_an_earlier_life_of_the_other_end_may_hold_stays_open(tmp_path, refusal, codes):
    home = Mock()
    member = StakeHandle(home, 0, Mock(id="A"), Mock(), tmp_path)
    member.submit(1, 0.0, "tape", 7, 40.0)
    member.submitted(1, ("on offer",), False, None)
    for ticket in (1, 2):
        member.submit(ticket, 0.0, "tape", 7, 40.0)
        member.submitted(ticket, None, False, refusal("full"))
    assert [call.args[-1].exit_code for call in home.answer.call_args_list[1:]] == codes
