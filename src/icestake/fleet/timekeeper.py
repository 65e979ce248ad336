"""Whether a handheld's clock is good enough to book by, and to tell when the office's word runs out."""

import math
from collections.abc import Sequence

from icestake.engines.device.config import Config
from icestake.field.survey import time_text
from icestake.stake.flood import relay
from icestake.stake.model import model_of
from icestake.stake.ports import DAY_S, Frame
from icestake.stake.radio import wire

_DISAGREEING = 6  # frames in a row: one stake with a wrong clock does not do that
_SLACK_S = 600.0  # beyond the receiver's tolerance. Only the date is in question


class Timekeeper:
    """It has two witnesses. The receiver knows the time of day, and the stakes' floods carry their round."""

    def __init__(self, config: Config, most_lag_s: float) -> None:
        """The receiver's sentences may be so late."""
        told = config.told
        model = model_of(told.sheet, told.box, told.round_s)
        self._survey, self._round_s, self._disagreeing = wire.survey_seed(model, told.survey), told.round_s, 0
        self._start_s, self._tolerance_s = config.start.timestamp(), told.round_s + most_lag_s

    def hear(self, heard: Sequence[Frame]) -> None:
        """They are dated by the handheld's clock."""
        for t_s, frame in heard:
            if (urgent := relay.unpack(self._survey, frame)) and urgent.round:
                lead_s = math.remainder(urgent.round - t_s / self._round_s, relay.ROUNDS) * self._round_s
                self._disagreeing = 0 if abs(lead_s) <= 2 * self._tolerance_s + _SLACK_S else self._disagreeing + 1

    def problem(self, clock_s: float, day_s: float) -> tuple[str, str]:
        """And its details. `day_s` is the time since midnight, by the receiver."""
        fast_s = math.remainder(self._start_s + clock_s - day_s, DAY_S)
        if abs(fast_s) > self._tolerance_s:
            how = f"{time_text(abs(fast_s))} {'fast' if fast_s > 0 else 'slow'}"
            return "this computer's clock is wrong", f"by the GPS receiver, its time of day is {how}"
        if self._disagreeing >= _DISAGREEING:
            return "the stakes have another time", "check this computer's date"
        return "", ""
