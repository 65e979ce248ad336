"""Random numbers for a stake's own choices. Python's generator would take 2.5 kB in each stake."""

import hashlib

_BYTES = 6


class Dice:
    def __init__(self, seed: bytes) -> None:
        self._state = seed

    def roll(self) -> float:
        """From 0 to just under 1."""
        self._state = hashlib.blake2b(self._state, digest_size=_BYTES).digest()
        return int.from_bytes(self._state) / (1 << 8 * _BYTES)
