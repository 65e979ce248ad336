"""A survey's secret: a file that the operator gives to every machine, and with which they sign what they send."""

import codecs
import hmac
import logging
import secrets
import struct
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from icestake.errors import UserError
from icestake.files import write_whole
from icestake.world.document import read_bytes

log = logging.getLogger(__name__)

LEAST_BYTES = 16
_TAG_BYTES, _DATE_BYTES = 8, 2  # so much of a tag may depend on the period. A wrong guess at it uses the frame up
_COUNTER = struct.Struct("<IH")  # a series, which its sender draws at random, and the frame's number in it
SIGNATURE_BYTES = _COUNTER.size + _TAG_BYTES  # of a radio frame
_SERIES_FRAMES = 1 << 16
_WINDOW = 32  # frames of its own sender by which one may be overtaken
_MOST_SERIES = 4096  # that are remembered: 20 neighbours that restart daily for 200 days


def read_secret(path: Path) -> bytes:
    """Blanks and line ends around it do not count, and nor does a byte-order mark."""
    secret = read_bytes(path).removeprefix(codecs.BOM_UTF8).strip()
    if secret.count(0) > len(secret) / 3:
        raise UserError(f"{path}: the secret seems to be saved as UTF-16; save it as UTF-8")
    if len(secret) < LEAST_BYTES:
        raise UserError(f"{path}: a secret needs {LEAST_BYTES} bytes or more; make one with `openssl rand -hex 32`")
    return secret


class ReplayWindow:
    """The sequence numbers of one sender that have been taken, as in RFC 4303, section 3.4.3."""

    def __init__(self, size: int, highest: int = -1) -> None:
        """All up to `highest` count as taken."""
        self.highest, self._size = highest, size
        self._taken = self._all = (1 << size) - 1  # bit n is for the number that is n below the highest

    def take(self, sequence: int) -> bool:
        """False if it was taken before, or is too old to tell."""
        if sequence > self.highest:
            self._taken = self._taken << min(sequence - self.highest, self._size) & self._all
            self.highest = sequence
        if (age := self.highest - sequence) >= self._size or self._taken >> age & 1:
            return False
        self._taken |= 1 << age
        return True


class Signer:
    """Numbers and signs a stake's frames, and takes each of the others' once. Without a secret it does nothing.

    A sender keeps nothing: each boot begins a new series. A receiver keeps the highest number of each in a file.
    """

    def __init__(self, secret: bytes = b"", path: Path | None = None) -> None:
        self._secret, self._path = secret, path
        self._series = self._sent = 0
        self._windows: dict[int, ReplayWindow] = {}  # the least recently heard first
        self._is_saved, self._is_failing = True, False
        if secret and path:
            with suppress(OSError, struct.error):
                saved = _COUNTER.iter_unpack(path.read_bytes())
                self._windows = {series: ReplayWindow(_WINDOW, highest) for series, highest in saved}

    def sign(self, payload: bytes, period: int | None = None) -> bytes:
        """Without a period, the frame holds at any time."""
        if not self._secret:
            return payload
        if not (number := self._sent % _SERIES_FRAMES):
            self._series = secrets.randbits(32)
        self._sent += 1
        return self._tagged(payload + _COUNTER.pack(self._series, number), period)

    def take(self, frame: bytes) -> bytes | None:
        """The payload, or None if this frame was taken before. Raises `ValueError` unless `sign` made it."""
        if not self._secret:
            return frame
        undated = self._tagged(frame[:-_TAG_BYTES])[:-_DATE_BYTES]
        if len(frame) <= SIGNATURE_BYTES or not hmac.compare_digest(undated, frame[:-_DATE_BYTES]):
            raise ValueError("its frame is not signed with this survey's secret")
        series, number = _COUNTER.unpack_from(frame, len(frame) - SIGNATURE_BYTES)
        if not (window := self._windows.get(series) or ReplayWindow(_WINDOW)).take(number):
            return None
        self._windows.pop(series, None)
        self._windows[series], self._is_saved = window, False
        if len(self._windows) > _MOST_SERIES:
            del self._windows[next(iter(self._windows))]
        return frame[:-SIGNATURE_BYTES]

    def is_current(self, frame: bytes, periods: Sequence[int]) -> bool:
        """For a frame that was taken: whether it holds at any time, or was signed for one of these periods."""
        return not self._secret or any(self._tagged(frame[:-_TAG_BYTES], each) == frame for each in (None, *periods))

    def save(self) -> None:
        """Call it before acting on what was taken. A stake whose disk fails goes on hearing its neighbours."""
        if self._path and not self._is_saved:
            try:
                write_whole(self._path, b"".join(_COUNTER.pack(s, each.highest) for s, each in self._windows.items()))
                self._is_saved, self._is_failing = True, False
            except OSError as error:
                if not self._is_failing:
                    log.warning("cannot write to %s (%s); after a restart, recorded frames may pass", self._path, error)
                self._is_failing = True

    def _tagged(self, data: bytes, period: int | None = None) -> bytes:
        digest = hmac.digest(self._secret, data, "sha256")
        date = b"" if period is None else hmac.digest(digest, b"%d" % period, "sha256")[:_DATE_BYTES]
        return data + digest[: _TAG_BYTES - len(date)] + date
