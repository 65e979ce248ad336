"""With a secret, a frame holds only at about the time at which it was signed."""

import pytest

from icestake.engines.device.dating import Dating
from icestake.engines.device.radio import Radio, pack, unpack
from icestake.engines.secret import Signer
from icestake.stake.ports import DataSheet, StakeConfig
from icestake.stake.stake import Stake
from icestake.storage.memory import MemoryDisk
from tests.stake.net import BOX
from tests.stake.test_clock import TURN_S


class Device:
    """A stake with a new disk, and its radio. It is that radio's clock and port."""

    is_open = True

    def __init__(self, name, clock_s):
        self._clock_s, self._timer_s, self.sent, self.heard = clock_s, 0.0, [], []
        self.stake = stake = Stake(told := StakeConfig(name, 0.0, BOX, 60.0, DataSheet()), MemoryDisk(name), clock_s)
        self.radio = Radio(self, told, self, Signer(b"the survey's secret"))
        self.radio.dating = Dating(stake.clock, stake.seed, 0.0)

    def timer_s(self):
        return self._timer_s

    def write(self, line):
        self.sent.append(unpack(line.strip())[1])

    def read(self):
        return [pack("HEARD", 0, digits).strip() for digits in self.heard]

    def wake(self, heard=()):
        self._timer_s, self.heard, self.sent = self._timer_s + 60, heard, []
        self.radio.read()
        frames = [each._replace(t_s=each.t_s + self._clock_s) for each in self.radio.take_frames()]
        peers = self.stake.listen(self._clock_s + self._timer_s, frames, [], self._timer_s)
        for payload in self.stake.speak([None] * len(peers)).payloads:
            self.radio.send(payload)
        return self.sent


@pytest.mark.parametrize("turns", [0, 1, 7, -1])
def test_recorded_frames_are_not_taken_when_their_ticks_come_round(turns):
    sender, later = Device("a", 1.5 * TURN_S), Device("b", (1.5 + turns) * TURN_S)
    for _ in range(7):
        later.wake(sender.wake())
    assert bool(later.stake.neighbours.peers) == (turns == 0)


@pytest.mark.parametrize("turns", [0.4, 300.3, 2])
def test_stakes_whose_clocks_differ_still_come_to_agree(turns):
    one, other, said = Device("a", 1.5 * TURN_S), Device("b", (1.5 + turns) * TURN_S), []
    for _ in range(40):
        said = other.wake(one.wake(said))
    assert one.stake.now_s == pytest.approx(other.stake.now_s, abs=70)
    assert one.stake.neighbours.peers and other.stake.neighbours.peers


def test_a_notice_passes_between_any_two_times():
    sender, receiver = Device("a", TURN_S), Device("b", 9 * TURN_S)
    sender.radio.send(b"a notice", is_dated=False)
    sender.radio.send(b"a parcel")
    receiver.heard = sender.sent
    receiver.radio.read()
    assert [each.payload for each in receiver.radio.take_frames()] == [b"a notice"]


@pytest.mark.parametrize("later_s", [1800, 5 * TURN_S])
def test_a_recorded_claim_does_not_win_at_a_stake_that_has_booted_alone(later_s):
    one, other, said, recorded = Device("a", TURN_S), Device("b", 300 * TURN_S), [], []
    for _ in range(12):
        one.wake()
    for _ in range(12):
        recorded.append(one.wake(said))
        said = other.wake(recorded[-1])
    assert other.stake.now_s == pytest.approx(one.stake.now_s, abs=70)
    alone = Device("c", boot_s := one.stake.now_s + later_s)
    for frames in recorded:
        alone.wake(frames)
    assert alone.stake.now_s == boot_s + 60 * len(recorded)
