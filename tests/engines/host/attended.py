"""`icestake run`, whose survey stands still while no client calls, until the round that `UNTIL` gives.

So a test that acts in certain rounds misses none, however long it is without a core.
"""

import os

from icestake.cli import main
from icestake.engines.host import supervisor
from icestake.engines.host.control.server import ControlServer
from icestake.engines.host.pace import Pace
from icestake.world.schedule import SLOTS
from tests.engines.host.patient import wait_for_stakes

MODULE, UNTIL = "tests.engines.host.attended", "ICESTAKE_TEST_UNTIL"
_UNATTENDED_ROUNDS = 2


class Attended(Pace):
    steps_left = 0

    def take(self, now_s):
        if not Attended.steps_left and self.next_step < int(os.environ[UNTIL]) * SLOTS:
            self._start_at = now_s - (self.next_step - 1) * self._slot_s
            return None
        if due := super().take(now_s):
            Attended.steps_left = max(Attended.steps_left - 1, 0)
        return due


def note_and_admit(desk, *call, admit=ControlServer._admit):
    Attended.steps_left = _UNATTENDED_ROUNDS * SLOTS
    admit(desk, *call)


if __name__ == "__main__":
    supervisor.Pace, ControlServer._admit = Attended, note_and_admit
    wait_for_stakes()
    main()
