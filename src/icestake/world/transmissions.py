"""What stakes put on the air, in the form in which shares hand it to each other."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np

HEADER = np.dtype(
    [
        ("sender", "<u4"),
        ("start_s", "<f8"),
        ("air_bytes", "<u4"),
        ("reading", "<i8"),
        ("answerer", "<i4"),
        ("length", "<u4"),
    ]
)
NO_READING = -1
NO_ANSWER = -1
CLOSED, OPENED, WINDOWS, FLAT = -2, -3, -4, -5  # in place of an answerer: see `answers` and `radio_windows`
_COUNT_BYTES = 4


def blank_headers(count: int) -> np.ndarray:
    headers = np.zeros(count, HEADER)
    headers["reading"], headers["answerer"] = NO_READING, NO_ANSWER
    return headers


def objects(items: Sequence[object]) -> np.ndarray:
    return np.fromiter(items, object, len(items))


@dataclass(frozen=True, eq=False)
class Transmissions:
    """Frames, and ranging exchanges where other shares need to know of them. An exchange has an empty payload.

    `sender` is a row of the table of stakes, `air_bytes` includes the radio's overhead, `reading` is the field
    reading that an exchange used up, `answerer` is the row that sent its `answer_bytes`, and `length` is the payload's.
    """

    headers: np.ndarray
    payloads: np.ndarray

    def __len__(self) -> int:
        return len(self.headers)

    @property
    def take_air(self) -> np.ndarray:
        """The others are only a share's word of its radios."""
        return self.headers["answerer"] >= NO_ANSWER

    def take(self, which: np.ndarray | slice) -> "Transmissions":
        return Transmissions(self.headers[which], self.payloads[which])

    @staticmethod
    def join(parts: Sequence["Transmissions"]) -> "Transmissions":
        if len(parts := [part for part in parts if len(part.headers)]) < 2:
            return parts[0] if parts else NOTHING
        headers = np.frombuffer(b"".join(part.headers.tobytes() for part in parts), HEADER)
        return Transmissions(headers, np.concatenate([part.payloads for part in parts]))

    def to_bytes(self) -> bytes:
        return b"".join([len(self).to_bytes(_COUNT_BYTES, "little"), self.headers.tobytes(), *self.payloads])

    @staticmethod
    def from_bytes(blobs: Iterable[bytes]) -> "Transmissions":
        """Joins any number of results of `to_bytes`. Raises ValueError if one is malformed."""
        heads, bodies = [], []
        for blob in blobs:
            body_at = _COUNT_BYTES + HEADER.itemsize * int.from_bytes(blob[:_COUNT_BYTES], "little")
            if len(blob) < body_at:
                raise ValueError("transmissions cut short")
            heads.append(blob[_COUNT_BYTES:body_at])
            bodies.append(blob[body_at:])
        if not heads:
            return NOTHING
        headers, body = np.frombuffer(b"".join(heads), HEADER), b"".join(bodies)
        ends = [0, *np.cumsum(headers["length"], dtype=np.int64).tolist()]
        if ends[-1] != len(body) or not (headers["start_s"] >= 0).all():
            raise ValueError("transmissions malformed")
        return Transmissions(headers, objects([body[ends[n] : ends[n + 1]] for n in range(len(headers))]))


NOTHING = Transmissions(blank_headers(0), objects([]))
