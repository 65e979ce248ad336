"""What a stake's host makes of its answers to clients, and what it tells it at a boot."""

from unittest.mock import Mock

import pytest

from icestake.engines.host.emulation import emulator_process, stake_handle
from icestake.engines.host.emulation.stake_handle import StakeHandle
from icestake.engines.host.replication.spent import Spent
from icestake.engines.host.share import Share
from icestake.errors import CollectFirstError, OpenOutcomeError
from icestake.stake.ports import Sleep
from icestake.world.energy import MJ_PER_WH, PARTS
from icestake.world.schedule import SLOTS
from tests.world.support import make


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


@pytest.mark.parametrize(("step", "may_have_run", "told"), [(0, False, "ab"), (3, False, "ab"), (3, True, "b")])
def test_only_one_boot_on_one_life_of_a_host_is_told_of_a_planting(tmp_path, monkeypatch, step, may_have_run, told):
    scenario = make(tmp_path, [{"id": "a"}, {"id": "b", "planted_s": 600}], duration_s=3600)
    monkeypatch.setattr(stake_handle, "Channel", channel := Mock())
    monkeypatch.setattr(emulator_process, "Channel", Mock())
    nursery = Mock(spawn=lambda: (1, None))
    host = emulator_process.EmulatorProcess(Share(scenario, tmp_path / "run"), 0, tmp_path, Mock(), nursery)
    monkeypatch.setattr(host, "report", Mock())
    host.prepare(step, may_have_run, not may_have_run, Spent([], None, list).accounts)
    host._apply_events(900.0, {})
    for member in host._members.values():  # as after an unexpected death
        member.boot(900.0)
    configs = [call.args[1] for call in channel.return_value.send.call_args_list if call.args[0] == "boot"]
    assert len(configs) == 4 and "".join(each.id for each in configs if each.was_silent) == told


def test_a_radio_that_was_told_to_rest_just_before_a_skip_is_not_charged_for_it(tmp_path, monkeypatch):
    scenario = make(tmp_path, [{"id": "a"}], duration_s=3600, power={})
    monkeypatch.setattr(stake_handle, "Channel", Mock())
    monkeypatch.setattr(emulator_process, "Channel", supervisor := Mock())
    nursery = Mock(spawn=lambda: (1, None))
    host = emulator_process.EmulatorProcess(Share(scenario, tmp_path / "run"), 0, tmp_path, Mock(), nursery)
    monkeypatch.setattr(host, "report", Mock())
    monkeypatch.setattr(host, "_turns", Mock())
    host.prepare(SLOTS, False, True, Spent([], None, list).accounts)
    host.world.rest(0, 61.0, 1.0, Sleep(60.0, answer=()))
    host.step(20 * SLOTS, True, [message for _, message in host._air.send([0], [61.0], [[]])], [])
    *_, accounts = (call.args[1] for call in supervisor.return_value.send.call_args_list if call.args[0] == "drew")
    assert accounts.t_s == [1200] and accounts.parts_wh[0, PARTS.index("answer")] < 210 * 120 / MJ_PER_WH


@pytest.mark.parametrize("is_late", [False, True])
def test_a_wake_that_ends_after_a_skip_does_not_switch_its_radio_off_in_the_past(tmp_path, is_late):
    member = StakeHandle(home := Mock(), 0, Mock(id="A"), Mock(), tmp_path)
    if is_late:
        member.go_away()
    member.rests(sleep := Sleep(60.0, answer=()), 0)
    assert home.world.rest.call_args.args[3] == (None if is_late else sleep)
