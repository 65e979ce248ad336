"""Fixes in the survey's metres, from a receiver's NMEA 0183 sentences."""

import math
from collections import deque
from contextlib import suppress
from datetime import UTC, date, datetime
from typing import NamedTuple

from pynmeagps import GET, NMEAMessage, NMEAMessageError, NMEAParseError, NMEATypeError, calc_checksum, get_parts

from icestake.engines.device.clock import Clock
from icestake.engines.device.config import Config
from icestake.engines.device.port import Port
from icestake.stake.ports import DAY_S, Fix
from icestake.world.datum import from_degrees

MEASURED = (1, 2, 3, 4, 5, 9)  # qualities: plain, differential, precise, RTK fixed and float, and NovAtel's SBAS
_NOT_MEASURED = {0: "it has no fix", 6: "it is dead reckoning", 7: "its position is manual", 8: "it is simulating"}
LEAST_SATELLITES = 4  # with three, a receiver assumes its height, and an error in that moves it sideways
_FIELDS = 8  # up to the HDOP
_RMC_FIELDS = 9  # up to the date
_AGE_FIELD, _MODE_FIELD = 12, 11  # of `GGA`'s corrections, and of `RMC` since NMEA 2.3. Either may be left out
MOST_CORRECTION_AGE_S = 60.0  # u-blox's default, after which its receivers stop using them
_MEASURED_MODES = "", "A", "D", "F", "P", "R"  # autonomous, differential, RTK float, precise and RTK fixed
_UNREAL_MODES = {"M": _NOT_MEASURED[7], "S": _NOT_MEASURED[8]}
NO_DATE = "it gives no date, and no stake takes a reading until a receiver has; switch on its RMC sentence"
_DATE_S = 3600.0  # a date counts if its own time of day is so near that of the fixes
_PACE_S = 30.0  # within this span a backlog has drained, or has run ahead of the timer by more than ...
_JITTER_S = 1.5  # ... a current sentence may
_LATE_FIXES = 3  # a backlog of so many intervals between fixes is too long
_DRIFT_S = 6 * 3600.0  # a timer may gain that much in this time: 140 ppm on a handheld, and more on a stake that sleeps
_SILENCE_S = 3600.0  # no backlog outlasts this, and a timer may have slipped in so long a sleep
BEHIND = "its sentences come late, as when it says more than its line can carry; switch off all but GGA and RMC"


class Gga(NamedTuple):
    lon: float
    lat: float
    day_s: float  # since midnight, by the receiver


def _parsed(sentence: bytes, count: int, place: int = 0) -> tuple[NMEAMessage, str]:
    """Its first fields, since makers differ in the later ones. Also the text at that place, if it has any."""
    with suppress(NMEAMessageError, NMEAParseError, NMEATypeError):
        content, talker, kind, fields, checksum = get_parts(sentence)
        if len(fields) >= count and checksum.upper() == calc_checksum(content):
            return NMEAMessage(talker, kind, GET, payload=fields[:count]), "".join(fields[place : place + 1])
    raise ValueError("its sentence is damaged")


def read_rmc(sentence: bytes) -> tuple[datetime | None, str | None]:
    """The date, if the receiver vouches for it, and anything that speaks against its fixes. May raise `ValueError`."""
    rmc, mode = _parsed(sentence, _RMC_FIELDS, _MODE_FIELD)
    is_dated = rmc.status == "A" and mode in _MEASURED_MODES and "" not in (rmc.date, rmc.time)
    return datetime.combine(rmc.date, rmc.time, UTC) if is_dated else None, _UNREAL_MODES.get(mode)


def read_dtm(sentence: bytes) -> str | None:
    """What speaks against its fixes. Another datum can be hundreds of metres off. May raise `ValueError`."""
    datum = _parsed(sentence, 1)[1]
    return None if datum == "W84" else f"its datum is {datum!r}; set it to WGS84, and restart this device"


def read_gga(sentence: bytes, max_hdop: float) -> Gga:
    """Raises `ValueError`, with the cause, if the sentence is not to be used."""
    gga, age_s = _parsed(sentence, _FIELDS, _AGE_FIELD)
    if gga.quality not in MEASURED:
        raise ValueError(_NOT_MEASURED.get(gga.quality, f"its fix has the unknown quality {gga.quality!r}"))
    if gga.quality != 1 and not float(age_s or 0) <= MOST_CORRECTION_AGE_S:
        raise ValueError(f"its corrections are over {MOST_CORRECTION_AGE_S:g} s old")
    if "" in (gga.numSV, gga.HDOP):
        raise ValueError("its sentence does not give the satellites and the HDOP")
    if gga.numSV < LEAST_SATELLITES:
        raise ValueError(f"it uses only {gga.numSV} satellites")
    if not 0 < gga.HDOP <= max_hdop:
        raise ValueError(f"its HDOP is 0, or over {max_hdop:g}")
    if "" in (gga.lon, gga.lat) or gga.NS not in ("N", "S") or gga.EW not in ("E", "W"):
        raise ValueError("its sentence has no position")
    if gga.time == "":
        raise ValueError("its sentence has no time")
    return Gga(gga.lon, gga.lat, (datetime.combine(date.min, gga.time) - datetime.min).total_seconds())


class Freshness:
    """Tells a current sentence from one that waited in a buffer: its time has kept pace with the boot timer.

    The stake's own clock is no judge of that, since it may be wrong, and a sentence has no date. A backlog that grows
    slowly nearly keeps pace, so each sentence is also measured against the promptest so far.
    """

    def __init__(self, config: Config) -> None:
        self._most_delay_s, speedup = config.told.round_s, config.devices.speedup
        self.most_lag_s = _LATE_FIXES * max(config.told.sheet.gps.interval_s, speedup)  # and as many real seconds
        self._prompt_s = min(_JITTER_S * speedup, self._most_delay_s)
        self._marks: deque[tuple[float, float]] = deque(maxlen=2)  # the timer and the sentence's time, `_PACE_S` apart
        self._last_s = -math.inf
        self.midnight_s: float | None = None  # by the timer, according to the promptest sentence

    def problem(self, timer_s: float, day_s: float) -> str | None:
        """None if the sentence is current."""
        has_pace, passed_s, self._last_s = self._keeps_pace(timer_s, day_s), timer_s - self._last_s, timer_s
        if passed_s > _SILENCE_S:
            self.midnight_s = None
        if self.midnight_s is None:
            self.midnight_s = timer_s - day_s if has_pace else None
        else:
            lag_s = math.remainder(timer_s - day_s - self.midnight_s, DAY_S)
            if lag_s > 0 or has_pace:
                self.midnight_s += min(lag_s, self.most_lag_s * min(passed_s, _PACE_S) / _DRIFT_S)
            if lag_s > self.most_lag_s:
                return BEHIND
            has_pace |= abs(lag_s) <= self._prompt_s  # then it was the mark that came late, or was damaged
        return None if has_pace else "the times in its sentences have not shown that they are current"

    def _keeps_pace(self, timer_s: float, day_s: float) -> bool:
        if not self._marks or timer_s - self._marks[-1][0] >= _PACE_S:
            self._marks.append((timer_s, day_s))
        if len(self._marks) < 2:
            return False
        passed_s, told_s = timer_s - self._marks[0][0], (day_s - self._marks[0][1]) % DAY_S
        return passed_s - min(self._most_delay_s, passed_s / 2) <= told_s <= 1.01 * passed_s + _JITTER_S


class Receiver:
    """Keeps one fix in each `interval_s`, stamped by the boot timer.

    The stake takes the noise of each fix to be fresh. Fixes a second apart share nearly all of it.
    """

    def __init__(self, port: Port, config: Config, clock: Clock) -> None:
        self.port, self._clock = port, clock
        self._interval_s, self._max_hdop = config.told.sheet.gps.interval_s, config.devices.gps_max_hdop
        self._project = from_degrees(config.crs, config.told.box).transform
        self._box, self._start_s = config.told.box, config.start.timestamp()
        self._epoch_s: float | None = None  # Unix time less the timer, by the last `RMC`
        self.freshness = Freshness(config)
        self._fixes: list[Fix] = []
        self._due_s = -math.inf
        self.fixed_s = -math.inf
        self.problem: str | None = "it has sent no GGA sentence"
        self.date_problem: str | None = None  # of the last fix
        self._unreal: str | None = None  # by the last `RMC`
        self._foreign: str | None = None  # by the last `DTM`

    def read(self) -> None:
        for sentence in self.port.read():
            if sentence[3:7] == b"RMC,":
                with suppress(ValueError):
                    dated, self._unreal = read_rmc(sentence)
                    self._epoch_s = dated.timestamp() - self._clock.timer_s() if dated else self._epoch_s
            elif sentence[3:7] == b"DTM,":
                with suppress(ValueError):
                    self._foreign = read_dtm(sentence)
            elif sentence[3:7] == b"GGA,":
                timer_s = self._clock.timer_s()
                try:
                    self._consider(timer_s, read_gga(sentence, self._max_hdop))
                except ValueError as error:
                    self.problem = str(error) if timer_s >= self._due_s else self.problem

    def take_fixes(self, since_s: float = -math.inf) -> list[Fix]:
        """Older ones are dropped, and the next sentence makes up for them."""
        fixes = [fix for fix in self._fixes if fix.t_s >= since_s]
        if self._fixes and not fixes:
            self._due_s = -math.inf
        self._fixes = []
        return fixes

    def _consider(self, timer_s: float, gga: Gga) -> None:
        problem = self._unreal or self._foreign or self.freshness.problem(timer_s, gga.day_s)
        if timer_s >= self._due_s:
            if problem:
                raise ValueError(problem)
            x, y = self._project(gga.lon, gga.lat)
            self._take(Fix(timer_s, x, y, self._sky_s(timer_s)))

    def _sky_s(self, timer_s: float) -> float | None:
        """`RMC` gives the day, and the promptest `GGA` the time of it."""
        if self._epoch_s is None or self.freshness.midnight_s is None:
            return None
        late_s = math.remainder(-self.freshness.midnight_s - self._epoch_s, DAY_S)
        return timer_s + self._epoch_s + late_s - self._start_s if abs(late_s) < _DATE_S else None

    def _take(self, fix: Fix) -> None:
        if not math.isfinite(fix.x + fix.y):
            raise ValueError("its position is outside the survey's CRS")
        x0, y0, x1, y1 = self._box
        is_inside = x0 <= fix.x <= x1 and y0 <= fix.y <= y1  # the stake judges the others, and raises the alarm
        self.problem = None if is_inside else f"its position, {fix.x:.0f}, {fix.y:.0f}, is outside the survey's box"
        self._fixes.append(fix)
        # One an interval on average, yet none is lost from a receiver that speaks only that often, give or take.
        self._due_s = max(self._due_s + self._interval_s, fix.t_s + 0.9 * self._interval_s)
        self.fixed_s, self.date_problem = fix.t_s, NO_DATE if fix.sky_s is None else None
