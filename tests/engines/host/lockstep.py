"""The `icestake` command, whose hosts wait for each other and not for the wall clock.

So a host that is short of CPU delays all, and loses no wake or frame. They share a file of their next steps.
"""

import mmap
import struct

from icestake.cli import main
from icestake.engines.host import supervisor
from icestake.engines.host.pace import Pace

_STEP, _POLL_S = struct.Struct("q"), 0.002


class Lockstep(Pace):
    def __init__(self, share, counts):
        super().__init__(share, counts)
        self._launched_at, self._at = self._start_at, share.index * _STEP.size
        with (share.out.parent / "steps").open("a+b") as file:
            file.truncate(share.host_count * _STEP.size)
            self._shared = mmap.mmap(file.fileno(), 0)

    def postpone(self, now_s):
        pass

    def observe(self, now_s):
        pass

    def wait_s(self, now_s):
        return max(super().wait_s(now_s), _POLL_S)

    def take(self, now_s):
        _STEP.pack_into(self._shared, self._at, self.next_step)
        slowest = min(step for (step,) in _STEP.iter_unpack(self._shared))
        if self.next_step > slowest or super().wait_s(now_s) > 0:
            return None
        self.next_step += 1
        return self.next_step - 1, False


if __name__ == "__main__":
    supervisor.Pace = Lockstep
    main()
