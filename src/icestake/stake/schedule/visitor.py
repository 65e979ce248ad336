"""When a radio that is no stake must send, so that stakes on batteries hear it."""

import math
from collections.abc import Sequence

from icestake.stake.model import model_of
from icestake.stake.ports import Frame, StakeConfig
from icestake.stake.radio import wire
from icestake.stake.radio.duplicates import longest_trip_s
from icestake.stake.schedule.mesh_time import AGREED_S, CYCLE_ROUNDS, PHASES, guard_s
from icestake.stake.schedule.timetable import TIME, has_windows
from icestake.stake.schedule.windows import common_window_s

FOLLOWING = 0.25  # of the gap to a frame's time, which the radio's jitter blurs
AIM = 0.25, 0.65  # of the common window: the part that it sends in
_GOLDEN = 0.618  # steps of this share never fall twice into one stake's turn for long


class Visitor:
    """It goes by its own clock until it hears a stake."""

    def __init__(self, config: StakeConfig) -> None:
        model, radio = model_of(config.sheet, config.box, config.round_s, config.replayed), config.sheet.radio
        self._round_s, self._trip_s = model.round_s, radio.delay_s + radio.jitter_s / 2
        self.window_s = common_window_s(model, guard_s(model)) if has_windows(model) else None
        self._deframer = wire.Deframer(0, wire.survey_seed(model, config.survey), longest_trip_s(radio))
        self._offset_s = 0.0  # of the mesh's time from its clock

    def hear(self, frames: Sequence[Frame]) -> None:
        cycle_s = CYCLE_ROUNDS * self._round_s
        for message in map(wire.without_head, self._deframer.messages(frames)) if self.window_s else ():
            if len(message.timetable) == TIME.size:
                mesh_s = TIME.unpack(message.timetable)[0] * cycle_s / PHASES + self._trip_s
                lead_s = math.remainder(mesh_s - message.t_s - self._offset_s, cycle_s)
                self._offset_s += lead_s if abs(lead_s) > AGREED_S else FOLLOWING * lead_s

    def send_s(self, from_s: float) -> float:
        """The first good instant from that one on."""
        if self.window_s is None:
            return from_s
        share = AIM[0] + (AIM[1] - AIM[0]) * (from_s // self._round_s * _GOLDEN % 1)
        return from_s + (share * self.window_s - self._offset_s - from_s) % self._round_s
