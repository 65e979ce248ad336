import math
from collections import Counter
from unittest.mock import MagicMock

import pytest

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


@pytest.mark.parametrize(
    ("next_s", "next_step", "lost"), [(math.nan, 9, 0), (68.0, 9, 0), (59.0, 9, 1), (61.0, 9, 1), (59.0, 25, 3)]
)
def test_a_stake_that_speaks_too_late_to_be_woken_when_it_promised_has_lost_wakes(next_s, next_step, lost):
    emulator = MagicMock(counts=Counter(), _round_s=60.0, _next_step=next_step, _acks=[])
    EmulatorProcess.spoke(emulator, MagicMock(next_s=next_s), [], Estimate(0, 0, 0, 0, 0, 0, 1, ()), [], [])
    assert emulator.counts["skipped_wakes"] == lost
