"""The stake's side of the radio protocol of docs/radio.md."""

import logging
import math
import secrets
import zlib
from collections import deque
from collections.abc import Sequence

from icestake.engines.device.clock import Clock
from icestake.engines.device.dating import Dating
from icestake.engines.device.port import Port
from icestake.engines.device.sleep_lines import Hold, pack_sleep, pack_windows
from icestake.engines.secret import Signer
from icestake.stake.clock.slew import QUEUE_S
from icestake.stake.ports import Frame, Pattern, StakeConfig, Window, address, ranging_address
from icestake.stake.radio.answers import LATE_ANSWERS

HOUR_S = 3600.0
MOST_FRAMES = 4096  # kept for one wake
MOST_VOLTS = 1000.0
NO_LIMIT = 65535  # answers. A radio keeps the last limit that it was given, also through a change of settings
MOST_UNCOUNTED = 3  # lines of `ALLOW` without any count, after which a radio is given an address that nobody ranges
MOST_OVERTAKING = 256  # counts of answers that may arrive ahead of an earlier one

log = logging.getLogger(__name__)


def pack(*fields: object) -> bytes:
    body = ",".join(map(str, fields)).encode()
    return b"$%s*%08x\r\n" % (body, zlib.crc32(body))


def unpack(line: bytes) -> list[str]:
    """The fields of a line without its ending. Raises `ValueError` if it is damaged."""
    body, _, checksum = line[1:].rpartition(b"*")
    if checksum.lower() != b"%08x" % zlib.crc32(body):
        raise ValueError("wrong checksum")
    return body.decode("ascii").split(",")


class Meter:
    """The bytes handed over in the last hour.

    The stake pays for its bytes as a wake begins. A slow radio or a stalled computer hands them over later, which
    could crowd more than the budget into one hour.
    """

    def __init__(self, budget_bytes: int) -> None:
        self._budget_bytes, self._used_bytes = budget_bytes, 0
        self.total_bytes = 0
        self._spent: deque[tuple[float, int]] = deque()

    def used_bytes(self, timer_s: float) -> int:
        while self._spent and self._spent[0][0] < timer_s - HOUR_S - QUEUE_S:
            self._used_bytes -= self._spent.popleft()[1]
        return self._used_bytes

    def allows(self, timer_s: float, size_bytes: int) -> bool:
        """Counts the bytes if it does."""
        if is_allowed := size_bytes <= self.left_bytes(timer_s):
            self.add(timer_s, size_bytes)
        return is_allowed

    def left_bytes(self, timer_s: float) -> int:
        return self._budget_bytes - self.used_bytes(timer_s)

    def add(self, timer_s: float, size_bytes: int) -> None:
        self._spent.append((timer_s, size_bytes))
        self._used_bytes += size_bytes
        self.total_bytes += size_bytes


class Radio:
    """Frames are stamped by the boot timer."""

    def __init__(self, port: Port, config: StakeConfig, clock: Clock, signer: Signer | None = None) -> None:
        self.port, self._clock, self._sheet, self._signer = port, clock, config.sheet, signer or Signer()
        self._survey = config.survey
        own = ranging_address(address(config.id), config.survey)
        self._address, self._unlisted = f"{own:012x}", f"{own ^ 0xFFFFFFFFFFFF:012x}"
        self.must_count = False  # its answers, or give none
        self._allowances = 0  # lines of `ALLOW` so far
        self.meter = Meter(config.sheet.radio.budget_bytes_per_hour)
        self._frames: deque[Frame] = deque(maxlen=MOST_FRAMES)
        self._number = secrets.randbits(32)  # so that an answer to an earlier life is not taken for one to this
        self._awaited: dict[tuple[int, int], int] = {}  # the place in `_results` of each number and address
        self._results: list[float | None] = []
        self.answered_s = self.greeted_s = self._ranging_until_s = -math.inf
        self.is_holding = self._is_greeted = False  # it was sent `SLEEP`; it was sent `ADDR`, and has not answered
        self.is_asleep = self.has_called = False  # since that `SLEEP` it has said `ASLEEP`; and `WAKE`
        self.volts: float | None = None
        self.dating: Dating | None = None  # while a stake runs
        self.bad_lines = 0
        self.answers = 0  # to others' ranging, that the stake must pay for
        self._radios_count: int | None = None
        self._allowed = self._untold = 0  # answers: by the last `ALLOW`, and by all since the radio's last count
        self.unsigned = 0  # frames in a row that did not bear the survey's signature

    @property
    def is_ranging(self) -> bool:
        return bool(self._awaited) and self.port.is_open

    @property
    def is_awaited(self) -> bool:
        """It has been greeted, and may still be handing over what it held."""
        return self._is_greeted and self.port.is_open

    @property
    def hides_answers(self) -> bool:
        """Whether it fails to count its answers. The stake then pays for those that it asks of others."""
        return self._sheet.ranging.answer_bytes > 0 and self._radios_count is None

    @property
    def is_barred(self) -> bool:
        """From answering. It can still range those that count."""
        return self.must_count and self.hides_answers and self._allowances >= MOST_UNCOUNTED

    def allow(self, answers: int) -> None:
        if each_bytes := self._sheet.ranging.answer_bytes:
            self._allowed = max(min(answers, self.meter.left_bytes(self._clock.timer_s()) // each_bytes), 0)
            self._untold, self._allowances = self._untold + self._allowed, self._allowances + 1
        self.port.write(pack("ALLOW", self._allowed if each_bytes else NO_LIMIT))

    def greet(self) -> None:
        """Tells a radio that may have been reset who it is. One that stalled must not get a backlog to send."""
        self.port.discard_unsent()
        self.port.write(pack("ADDR", self._unlisted if self.is_barred else self._address))
        self.is_holding = self.is_asleep = self.has_called = False
        self._is_greeted, self.greeted_s = True, self._clock.timer_s()

    def set_windows(self, part: str, after_s: float, windows: Sequence[Window] | None) -> None:
        self.port.write(pack("WINDOWS", part, round(1000 * after_s), *pack_windows(windows, self._clock.timer_s())))

    def hold(self, hold: Hold) -> None:
        """Until the next greeting."""
        self.port.write(pack("SLEEP", *pack_sleep(hold, self._clock.timer_s())))
        self.is_holding = True

    def calls(self, patterns: Sequence[Pattern]) -> list[Frame]:
        """The waiting frames that fit one of these, oldest first."""
        return sorted(frame for frame in self._frames if any(each.fits(frame.payload) for each in patterns))

    def read(self) -> None:
        for line in self.port.read():
            try:
                self._take(unpack(line))
                self.answered_s = self._clock.timer_s()
            except ValueError as error:
                self.bad_lines += 1
                if self.bad_lines.bit_count() == 1:
                    log.warning(
                        "bad lines from the radio so far: %d; the last, %r: %s", self.bad_lines, line[:40], error
                    )

    def take_frames(self, since_s: float = -math.inf) -> list[Frame]:
        """Older ones are dropped."""
        self._signer.save()
        frames = sorted(frame for frame in self._frames if frame.t_s >= since_s)
        self._frames.clear()
        return frames

    def ask_ranges(self, peers: Sequence[int], until_s: float = math.inf) -> None:
        """Nothing is asked after `until_s`, and no answer that is read after it is taken."""
        self._results, self._ranging_until_s = [None] * len(peers), until_s
        if self._clock.timer_s() > until_s:
            return
        size_bytes = self._sheet.ranging.exchange_bytes if self.hides_answers else self._sheet.ranging.question_bytes
        for place, peer in enumerate(ranging_address(each, self._survey) for each in peers):
            self._number = (self._number + 1) & 0xFFFFFFFF
            if self._hand_over(size_bytes, "RANGE", self._number, f"{peer:012x}"):
                self._awaited[self._number, peer] = place
                self.answers += self.hides_answers

    def take_ranges(self) -> list[float | None]:
        """Any answer after this is ignored."""
        self._awaited.clear()
        return self._results

    def send(self, payload: bytes, is_dated: bool = True) -> None:
        own = Frame(self._clock.timer_s(), payload)
        frame = self._signer.sign(payload, self.dating.period_to_sign(own) if self.dating and is_dated else None)
        self._hand_over(len(payload) + self._sheet.radio.frame_overhead_bytes, "SEND", frame.hex())

    def _may_pass(self, signed: bytes, frame: Frame) -> bool:
        if not (dating := self.dating):
            return True
        return self._signer.is_current(signed, dating.periods_to_take(frame)) or dating.is_harmless(frame)

    def _hand_over(self, size_bytes: int, *fields: object) -> bool:
        if is_allowed := self.port.is_open and self.meter.allows(self._clock.timer_s(), size_bytes):
            self.port.write(pack(*fields))
        return is_allowed

    def _take_count(self, count: int) -> None:
        """A lower count is a line that came late, unless a radio that was reset could have reached it by now.

        No line is charged more than the radio may have answered, so that a wild one cannot silence the stake.
        """
        last, most = count if self._radios_count is None else self._radios_count, self._untold + LATE_ANSWERS
        if max(most, last - MOST_OVERTAKING) < count < last:
            return
        self._radios_count, self._untold = count, self._allowed
        if new := min(count - last if count >= last else count, most):
            self.answers += new
            self.meter.add(self._clock.timer_s(), new * self._sheet.ranging.answer_bytes)

    def _take(self, fields: list[str]) -> None:
        match fields:
            case ["HEARD", held_ms, digits]:
                frame, radio = bytes.fromhex(digits), self._sheet.radio
                if not 0 <= int(held_ms) < 1 << 32 or not 0 < len(frame) <= radio.max_frame_bytes:
                    raise ValueError("its age or its length is impossible")
                self.unsigned += 1
                payload, self.unsigned = self._signer.take(frame), 0
                heard_s = self._clock.timer_s() - int(held_ms) / 1000
                if payload and self._may_pass(frame, Frame(heard_s, payload)):
                    self._frames.append(Frame(heard_s, payload))
            case ["RANGED", number, peer, range_m]:
                if range_m and not math.isfinite(float(range_m)):
                    raise ValueError("the range is no number")
                place = self._awaited.pop((int(number), int(peer, 16)), None)
                if place is not None and range_m and self._clock.timer_s() <= self._ranging_until_s:
                    self._results[place] = float(range_m)
            case ["ANSWERED", digits]:
                if not 0 <= (count := int(digits)) < 1 << 32:
                    raise ValueError("its count is impossible")
                self._take_count(count)
            case ["READY", own] if own.lower() in (self._address, self._unlisted):
                self._is_greeted = False
            case ["ASLEEP"]:
                self.is_asleep = self.is_holding
            case ["WAKE"]:
                self.has_called = self.is_holding
            case ["BATTERY", volts] if 0 <= float(volts) <= MOST_VOLTS:
                self.volts = float(volts)
            case _:
                raise ValueError("it is not in the protocol, or is meant for another stake")
