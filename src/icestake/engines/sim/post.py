"""How the sim's workers hand each step's transmissions to their neighbours, with no parent in between.

A worker leaves its mail in a file in memory, and rings each neighbour's bell, which is a pipe. A ring is short, so
no sender ever waits. Neighbours are never two steps apart, so two files a worker are enough.
"""

import os
import resource
import select
import struct
from collections import defaultdict
from collections.abc import Mapping, Sequence

from icestake.engines.machine import raise_limit
from icestake.files import write_at

_RING = struct.Struct("<IIQQ")  # the sender, the step, and where the mail lies
_ORPHAN_MS = 15_000  # without its parent, a worker waits so long for a neighbour that may never have got its order


class Post:
    """Make it before the workers are forked."""

    def __init__(self, workers: int) -> None:
        self._bells: list[tuple[int, int]] = []
        self._files: list[int] = []
        self._rings: dict[int, list[tuple[int, int, int]]] = defaultdict(list)  # by step
        raise_limit(resource.RLIMIT_NOFILE)
        try:
            for _ in range(workers):
                self._bells.append(os.pipe())
                self._files += os.memfd_create("mail"), os.memfd_create("mail")
        except OSError:
            self.close()
            raise

    def exchange(
        self, own: int, step: int, mail: Mapping[int, bytes], peers: Sequence[int], parent: int
    ) -> list[bytes]:
        """Returns the mail of all `peers` for this step. Raises `EOFError` if none comes, and the `parent` is gone."""
        assert mail.keys() <= {*peers}, "a share sent to one that does not wait for it"
        at = 0
        for peer in peers:
            if blob := mail.get(peer, b""):
                write_at(self._files[2 * own + step % 2], blob, at)
            os.write(self._bells[peer][1], _RING.pack(own, step, at, len(blob)))
            at += len(blob)
        bell, waiting, patience_ms = self._bells[own][0], select.poll(), None
        waiting.register(bell, select.POLLIN)
        waiting.register(parent, select.POLLHUP)  # its next order may be waiting there
        while len(self._rings[step]) < len(peers):
            if not (ready := dict(waiting.poll(patience_ms))):
                raise EOFError
            if parent in ready:
                waiting.unregister(parent)
                patience_ms = _ORPHAN_MS
                continue
            for sender, number, at, size in _RING.iter_unpack(os.read(bell, 2 * len(peers) * _RING.size)):
                self._rings[number].append((sender, at, size))
        rings = sorted(self._rings.pop(step))
        return [os.pread(self._files[2 * sender + step % 2], size, at) for sender, at, size in rings if size]

    def close(self) -> None:
        for fd in (*self._files, *(end for bell in self._bells for end in bell)):
            os.close(fd)
        self._files, self._bells = [], []
