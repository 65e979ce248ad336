from unittest.mock import MagicMock

from icestake.engines.host.emulation.air import Air
from icestake.engines.host.emulation.emulator_process import EmulatorProcess
from icestake.stake.ports import Ellipse, Estimate
from icestake.world.schedule import SLOTS
from icestake.world.transmissions import Transmissions, blank_headers, objects
from tests.world.support import make, pairs


def test_a_handheld_is_not_given_frames_that_came_rounds_late(tmp_path):
    air, headers = MagicMock(_unrouted=[]), blank_headers(2)
    air._share.scenario = make(tmp_path, pairs(1, 50))
    headers["start_s"], headers["length"] = (8 * 60, 19 * 60), 3
    Air.wake(air, 20 * SLOTS, Transmissions(headers, objects([b"old", b"new"])), ())
    assert air.handhelds.step.call_args.args[1].payloads.tolist() == [b"new"]


def test_answers_do_not_go_back_while_a_stake_is_late_for_its_wake(tmp_path):
    emulator, member = MagicMock(_spoken=[]), MagicMock(published_s=100.0, promised_s=220.0)
    emulator._share.scenario = make(tmp_path, pairs(1, 50))
    for now_s in (100.0, 210.0, 230.0):
        emulator._step_s = now_s
        EmulatorProcess.answered(emulator, member, 1, Estimate(0, 0, 0, 0, 0, 0, 1, (Ellipse(0, 0, 1, 1, 0),)), {})
    assert [call.args[2] for call in emulator._supervisor.send.call_args_list] == [100, 210, 220]
