"""Whether a handheld's clock is good enough to read the stakes' news by, and to tell when their word runs out."""

import math
from collections.abc import Sequence

from icestake.engines.device.config import Config
from icestake.field.survey import time_text
from icestake.stake.hazard_map import frames
from icestake.stake.hazard_map.calendar import Calendar
from icestake.stake.model import model_of
from icestake.stake.ports import DAY_S, Frame
from icestake.stake.radio import wire

_NEWS = frames.TILES, frames.WORD, frames.ALERT, frames.RUMOUR  # what stakes alone send, under an edition's checksum
_EDITIONS_AHEAD = 3  # a clock that is slower than this can read no map at all
_UNREAD_FRAMES = 12  # in a row, and none read for an edition: damage does not do that


class Timekeeper:
    """It has two witnesses. The receiver knows the time of day, and each frame's checksum is of its edition."""

    def __init__(self, config: Config, most_lag_s: float) -> None:
        """The receiver's sentences may be so late."""
        told = config.told
        model = model_of(told.sheet, told.box, told.round_s)
        self._calendar, self._survey = Calendar(model), wire.survey_seed(model, told.survey)
        self._start_s, self._tolerance_s = config.start.timestamp(), told.round_s + most_lag_s
        self.lead_s = 0.0  # of the stakes over the clock, within the tolerance. The handheld goes by the sum
        self._missed_until_s = -math.inf  # it has dropped news of the edition that begins then
        self._unread, self._read_edition = 0, -math.inf

    def sift(self, clock_s: float, heard: Sequence[Frame]) -> list[Frame]:
        """Returns those of this survey. Any others would pass for a sign that news could come."""
        return [frame for frame in heard if self._reads(clock_s, frame.payload)]

    def _reads(self, clock_s: float, frame: bytes) -> bool:
        if frame < frames.FIRST:
            return wire.is_sound(frame, self._survey)
        newest = self._calendar.edition(clock_s + self.lead_s)
        later = range(newest, newest + _EDITIONS_AHEAD + 1)
        edition = next((each for each in later if frames.Editions(self._survey, each).is_sound(frame)), None)
        if frames.kind_and_edition(frame, newest)[0] in _NEWS:
            self._note_news(clock_s, edition)
        return edition is not None

    def _note_news(self, clock_s: float, edition: int | None) -> None:
        if edition is None:
            self._unread += 1
            return
        self._unread, self._read_edition = 0, edition
        if (early_s := self._calendar.time_s(edition) - clock_s) <= self._tolerance_s:
            self.lead_s = max(self.lead_s, math.ceil(early_s))
        else:
            self._missed_until_s = max(self._missed_until_s, clock_s + early_s)

    def problem(self, clock_s: float, day_s: float) -> tuple[str, str]:
        """And its details. `day_s` is the time since midnight, by the receiver."""
        fast_s = math.remainder(self._start_s + clock_s - day_s, DAY_S)
        if abs(fast_s) > self._tolerance_s:
            how = f"{time_text(abs(fast_s))} {'fast' if fast_s > 0 else 'slow'}"
            return "this computer's clock is wrong", f"by the GPS receiver, its time of day is {how}"
        if clock_s < self._missed_until_s:
            return "the stakes' news cannot be read", "their time is ahead of this computer's"
        if self._unread >= _UNREAD_FRAMES and self._read_edition < self._calendar.edition(clock_s) - 1:
            return "the stakes' news cannot be read", "check this computer's date, and that it has their settings"
        return "", ""
