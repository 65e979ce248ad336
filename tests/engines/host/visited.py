"""Two hosts in lockstep, which also wait for each other's frames and for their visitors. So every run is the same.

A step hears all that the steps before it have sent, and no more. A host stands still before each of its rounds in
`STOPS`, until the next visitor has switched on there.
"""

import mmap
import struct

from icestake.cli import main
from icestake.engines import processes
from icestake.engines.host import supervisor
from icestake.engines.host.control.handheld import Visitors
from icestake.engines.host.share import STAKE_MODULE
from icestake.engines.host.transport.exchange import Exchange
from icestake.world.schedule import SLOTS
from tests.engines.host.lockstep import Lockstep, keep_in_step
from tests.engines.host.support import eventually, with_stakes

STOPS = [(160, 190, 220), (130,)]  # of each host. Nobody comes to the last of all
_STATE = struct.Struct("3q")  # one more than the step that is next, and the messages sent before even and odd steps
_visitors = {}  # by their callers' numbers, which are random. A visitor's lost frames follow from its own


class CountingExchange(Exchange):
    sent = heard = due = 0  # messages to and from the other host

    @property
    def has_all(self):
        return self.heard + len(self._remote) >= self.due

    def post(self, owner, message):
        self.sent += owner >= self._share.emulators
        super().post(owner, message)

    def collect(self):
        count, self.heard = self.due - self.heard, self.due
        self._remote, early = self._remote[:count], self._remote[count:]
        heard, self._remote = super().collect(), early
        return heard


class Waiting(Lockstep):
    host = None

    def __init__(self, share, counts):
        super().__init__(share, counts)
        with (share.out.parent / "states").open("a+b") as file:
            file.truncate(2 * _STATE.size)
            self._states = memoryview(mmap.mmap(file.fileno(), 0)).cast("q", (2, 3))

    def join(self, earliest_step):
        self._launched_at = self._start_at
        return super().join(earliest_step)

    def take(self, now_s):
        own, step, exchange = self._share.index, self.next_step, self.host.exchange
        if self.host.unposted or self.host._held:
            return None
        self._states[own, 1 + step % 2] = exchange.sent
        self._states[own, 0] = step + 1
        if self._states[1 - own, 0] <= step or step / SLOTS in STOPS[own][len(_visitors) :]:
            return None
        exchange.due = self._states[1 - own, 1 + step % 2]
        return super().take(now_s) if exchange.has_all else None


def await_stop(folder, round_number):
    def next_step():
        states = path.read_bytes() if (path := folder / "states").exists() else b""
        return min((step - 1 for step, *_ in _STATE.iter_unpack(states)), default=0)

    eventually(lambda: next_step() == round_number * SLOTS)


def _begin(host, *arguments, begin=supervisor.Supervisor.__init__):
    Waiting.host = host
    begin(host, *arguments)


def _visit(desk, number, *arguments, visit=Visitors.visit):
    visit(desk, place := _visitors.get(number, len(_visitors)), *arguments)
    _visitors[number] = place


if __name__ == "__main__":
    keep_in_step()
    supervisor.Pace, supervisor.Exchange = Waiting, CountingExchange
    supervisor.Supervisor.__init__, Visitors.visit = _begin, _visit
    processes.run_host = with_stakes(STAKE_MODULE, processes.run_host)
    main()
