"""A stake with the real ledger and budget, which publishes what it was given instead of a position.

x is its process id, y the number of frames in this wake, vx the age of the oldest of them, vy its boot time.
In the second wake of each life it raises an alarm about itself. On a battery, it wakes 45 s into each round
of its timer, and answers ranging for the 10 s around that. One named "echo" relays every frame as one byte,
and a "dormouse" sleeps for 50 rounds.
Once it is half full it ranges seldom, as a real stake stores less, so that a slow test does not find it full.
"""

import os
import time

from icestake.engines.script import Script
from icestake.stake import past
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.ports import (
    ADDRESS_BYTES,
    Alarm,
    DataSheet,
    Ellipse,
    Estimate,
    Explanation,
    Output,
    Pattern,
    Sleep,
    StakeConfig,
    Window,
    address,
)
from icestake.stake.radio.budget import Budget


def warm_up():
    return Script(StakeConfig("rehearsal", 0.0, (0.0, 0.0, 1.0, 1.0), 60.0, DataSheet()), [(60.0, [], [])])


class Stake:
    def __init__(self, config, disk, now_s):
        self._config, self._address, self._boot_s = config, address(config.id), now_s
        is_restart = past.at_boot(past.found_on(disk), config, now_s).may_be_known
        self._ledger = Ledger(self._address, disk, config.round_s, now_s, is_restart=is_restart)
        self._budget = Budget(config.sheet.radio, config.round_s, now_s)
        self._peers, self._wakes = [], 0
        if config.id == "slow to boot":
            time.sleep(4)
        self.submit, self.restore = self._ledger.submit, self._ledger.restore
        self.uncollected, self.collected = self._ledger.uncollected, self._ledger.collected

    def read_gauges(self, gauges):
        pass

    def listen(self, now_s, frames, fixes, timer_s):
        self._now_s, self._wakes, self._frames = now_s, self._wakes + 1, frames
        self._timer_s = timer_s
        if self._config.id == "faulty" and self._wakes == 3:
            raise RuntimeError("a bug in the stake")
        if self._config.id == "sleepy" and self._wakes == 3:
            time.sleep(3600)
        if self._config.id == "slow once" and self._wakes == 3:
            time.sleep(1)
        for t_s, payload in frames:
            sender = int.from_bytes(payload[:ADDRESS_BYTES], "little")
            self._ledger.hear(sender, payload[ADDRESS_BYTES:], t_s)
            if sender not in self._peers:
                self._peers.append(sender)
        self._synced = self._ledger.sync(now_s)
        every = 4 if self._ledger.load.fill < 0.5 else 4 * 17  # a prime, so that each peer still has its turn
        is_due = self._peers and self._wakes % every == 0 and self._budget.refill(now_s) >= 100
        self._asked = [self._peers[self._wakes // 4 % len(self._peers)]] if is_due else []
        self._budget.spend(len(self._asked) * self._config.sheet.ranging.exchange_bytes)
        return self._asked

    def relay(self, now_s, frames, timer_s):
        return [b"e" for _ in frames]

    def explain(self):
        return Explanation("mesh", {"particles": 0.5})

    def speak(self, ranges_m):
        now_s, ledger, radio = self._now_s, self._ledger, self._config.sheet.radio
        for peer, range_m in zip(self._asked, ranges_m, strict=True):
            if range_m is not None:
                ledger.measured(peer, now_s, range_m)
        synced = ledger.sync(now_s)
        room = min(200, self._budget.refill(now_s) - radio.frame_overhead_bytes - ADDRESS_BYTES)
        payloads = []
        if room >= ledger.least_room(now_s):
            payloads = [self._address.to_bytes(ADDRESS_BYTES, "little") + ledger.compose(now_s, room)]
            self._budget.spend(len(payloads[0]) + radio.frame_overhead_bytes)
        oldest_s = now_s - self._frames[0].t_s if self._frames else 0.0
        lobe = Ellipse(0.0, 0.0, 1e9, 1e9, 0.0)
        estimate = Estimate(int(now_s), 0.0, os.getpid(), len(self._frames), oldest_s, self._boot_s, 1.0, (lobe,))
        alarms = [Alarm(self._address, "gps", True)] if self._wakes == 2 else []
        acks, notes = self._synced.acks + synced.acks + ledger.take_said().acks, self._synced.notes + synced.notes
        sleep = self._config.sheet.power and Sleep(self._timer_s // 60 * 60 + 105, answer=(Window(40, 10, 60),))
        sleep = Sleep(self._timer_s + 3000) if self._config.id == "dormouse" else sleep
        news = {"fill": ledger.load.fill, "lone": ledger.take_lone(), "sleep": sleep}
        news["relay_on"] = (Pattern(0, b"", b""),) * (self._config.id == "echo")
        return Output(payloads, estimate, acks, notes, alarms, **news)
