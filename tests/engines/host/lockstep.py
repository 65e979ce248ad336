"""The `icestake` command, whose hosts wait for each other and for their stakes, and not for the wall clock.

So a host that is short of CPU delays all, and loses no wake, frame or range. They share a file of their next steps.
"""

import mmap
import struct

from icestake.cli import main
from icestake.engines import processes
from icestake.engines.host import supervisor
from icestake.engines.host.emulation import emulator_process
from icestake.engines.host.pace import Pace
from icestake.engines.host.share import STAKE_MODULE, Share
from icestake.engines.host.transport.exchange import Exchange
from icestake.world.schedule import step_start_s
from tests.engines.host.patient import wait_for_stakes
from tests.engines.host.support import with_stakes

_STEP, _POLL_S = struct.Struct("q"), 0.002


class Lockstep(Pace):
    def __init__(self, share, counts):
        super().__init__(share, counts)
        self._launched_at, self._at, self._share = self._start_at, share.index * _STEP.size, share
        with (share.out.parent / "steps").open("a+b") as file:
            file.truncate(share.host_count * _STEP.size)
            self._shared = mmap.mmap(file.fileno(), 0)
        Share.age_s = self._age_s  # or a host that lags the wall clock would call every estimate too old to give

    def postpone(self, now_s):
        pass

    def observe(self, now_s):
        pass

    def wait_s(self, now_s):
        return max(super().wait_s(now_s), _POLL_S)

    def join(self, earliest_step):
        """A host that has lost its record goes on where it was."""
        return super().join(max(earliest_step, *_STEP.unpack_from(self._shared, self._at)))

    def take(self, now_s):
        _STEP.pack_into(self._shared, self._at, self.next_step)
        if self.next_step > self._slowest or super().wait_s(now_s) > 0:
            return None
        self.next_step += 1
        return self.next_step - 1, False

    @property
    def _slowest(self):
        return min(step for (step,) in _STEP.iter_unpack(self._shared))

    def _age_s(self, t_s):
        return (step_start_s(self._slowest, self._share.scenario.round_s) - t_s) / self._share.speedup


def keep_in_step():
    supervisor.Pace, Exchange.silent_hosts = Lockstep, lambda _: []
    wait_for_stakes()
    emulator_process._LEAST_PATIENCE_S = emulator_process._LONG_PATIENCE_S


if __name__ == "__main__":
    keep_in_step()
    processes.run_host = with_stakes(STAKE_MODULE, processes.run_host)
    main()
