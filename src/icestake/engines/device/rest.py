"""What a real stake's computer does between two wakes: it waits, and on a battery it may suspend itself."""

import logging
import math
import random
import subprocess
from collections.abc import Callable

from icestake.engines.device.clock import Clock
from icestake.engines.device.config import Config
from icestake.engines.device.radio import Radio
from icestake.engines.device.sleep_lines import Hold
from icestake.stake.ports import NOTICE_ROUNDS, Frame, Pattern, Sleep, Window
from icestake.world import dozing
from icestake.world.schedule import SLOTS

STALE_ROUNDS = 2  # an older frame or fix is no news, unless it was held for a sleeping stake
LEAD_S = 0.3  # the computer is up this long before a wake, for the radio to hand over its frames ...
SENSOR_LEAD_S = 1.3  # ... or this long, for a sentence from a sensor that speaks once a second
LEAST_SLEEP_S = 5.0  # a shorter one would not pay for suspending and resuming
VISIT_S = 60.0  # after a client's request, or if something else has woken it, the computer stays up this long
_LATE_TURN_S = 2.0  # a turn that passed while the computer was resuming is still taken
_HOOK_SLACK_S = 60.0

log = logging.getLogger(__name__)


class Rest:
    """`poll` serves the devices and clients for up to so long. `resumed` is called after each suspension.

    Times are by the computer's timer.
    """

    def __init__(
        self, config: Config, clock: Clock, radio: Radio, poll: Callable[[float], None], resumed: Callable[[], None]
    ) -> None:
        self._clock, self._radio, self._serve, self._resumed = clock, radio, poll, resumed
        self._round_s, self._has_battery = config.told.round_s, config.told.sheet.power is not None
        self._hook = config.devices.suspend
        self._lead_s = SENSOR_LEAD_S if config.devices.gps or config.devices.altimeter else LEAD_S
        self.stalled_s = -math.inf  # when the computer last ran again after a stop that it had not asked for
        self.hook_problem: str | None = None
        self.suspended_s = 0.0  # in all
        self.relay: Callable[[list[Frame]], None] = lambda frames: None
        self._relay_on: tuple[Pattern, ...] = ()
        self._relayed: set[Frame] = set()
        self._relay_s = math.inf
        self._sleep: Sleep | None = None
        self._woke_s = self._due_s = self._slot_s = self._up_until_s = -math.inf

    def begin(self, is_prompt: bool = False) -> None:
        """At a boot, after which a sprint's first wake `is_prompt`. The radio may have an earlier life's windows."""
        self._slot_s = self._clock.timer_s() + self._round_s * (random.random() * (not is_prompt) - 1)
        self._set_windows(None, None, 0.0)

    def news_from_s(self, timer_s: float) -> float:
        oldest_s = timer_s - STALE_ROUNDS * self._round_s
        return max(min(oldest_s, self._woke_s - self._round_s) if self._sleep else oldest_s, self.stalled_s)

    def take(self, sleep: Sleep | None, relay_on: tuple[Pattern, ...], woke_s: float, booted_s: float) -> None:
        """What the stake said at a wake, by its own timer, which counts from `booted_s`."""
        self._relay_on, self._relayed, self._relay_s = relay_on, set(), math.inf
        if self._sleep:  # the slots have gone by unused
            self._slot_s += (woke_s - self._slot_s) // self._round_s * self._round_s
        self._sleep, self._woke_s = sleep and dozing.shifted(sleep, booted_s), woke_s
        listen, answer = (self._sleep.listen, self._sleep.answer) if self._sleep else (None, None)
        self._set_windows(listen, answer, woke_s + NOTICE_ROUNDS * self._round_s - self._clock.timer_s())
        if self._sleep:
            self._due_s = dozing.due_s(self._sleep, woke_s, self._round_s)

    def rouse(self, at_s: float, is_urgent: bool = False) -> None:
        if self._sleep:
            roused_s = dozing.roused_s(self._sleep, max(at_s, self._woke_s), self._round_s, is_urgent)
            self._due_s = min(self._due_s, roused_s)

    def stay_up(self) -> None:
        self._up_until_s = self._clock.timer_s() + VISIT_S

    def until_due(self) -> None:
        if not self._sleep:
            return self._await_slot()
        clock, radio, sleep, notice_s = self._clock, self._radio, self._sleep, NOTICE_ROUNDS * self._round_s
        self._poll(0.0)
        while True:
            now_s = clock.timer_s()
            if calls := radio.calls(sleep.wake_on):
                self.rouse(max(calls[0].t_s, now_s - notice_s - _LATE_TURN_S))
            if urgent := radio.calls(sleep.tick_on):
                self.rouse(max(urgent[0].t_s, now_s - notice_s), is_urgent=True)
            up_s = self._due_s - self._lead_s
            if radio.is_holding and (radio.has_called or now_s >= up_s):
                self._fetch_frames()
            elif now_s >= self._due_s:
                break
            elif radio.is_holding:
                self._doze(up_s)
            elif self._has_battery and up_s - now_s > LEAST_SLEEP_S and radio.port.is_open:
                early = sleep._replace(wake_s=self._due_s)
                at_once = self._relay_on + (() if urgent else sleep.tick_on)  # a radio knows turns, but no ticks
                radio.hold(Hold(dozing.shifted(early, -self._lead_s), self._round_s, at_once))
            else:
                if now_s >= radio.greeted_s + self._round_s:
                    radio.greet()
                self._poll(min(self._due_s, radio.greeted_s + self._round_s) - now_s)
        if clock.timer_s() > self._due_s + self._round_s / 2:
            self.stalled_s = clock.timer_s()

    def _poll(self, most_s: float) -> None:
        """All who hear a frame hear it at once, so each relays it at a moment of its own."""
        self._serve(max(min(most_s, self._relay_s - self._clock.timer_s()), 0.0))
        if not self._relay_on:
            return
        now_s = self._clock.timer_s()
        calls = [each for each in self._radio.calls(self._relay_on) if each.t_s >= self.news_from_s(now_s)]
        if not (calls := [each for each in calls if each not in self._relayed]):
            self._relay_s = math.inf
        elif self._relay_s == math.inf:
            self._relay_s = calls[0].t_s + NOTICE_ROUNDS * self._round_s * random.uniform(0.5, 1)
        elif now_s >= self._relay_s:
            self._relay_s = math.inf
            self._relayed.update(calls)
            self.relay(calls)

    def _await_slot(self) -> None:
        """A fresh moment of a fixed slot, so that two stakes' frames do not always collide."""
        clock = self._clock
        while True:
            self._slot_s += self._round_s
            due_s = self._slot_s + self._round_s * random.random() / SLOTS
            if clock.timer_s() <= due_s + self._round_s / 2:
                break
            self.stalled_s = clock.timer_s()
        self._poll(0.0)
        while (left_s := due_s - clock.timer_s()) > 0:
            self._poll(left_s)

    def _set_windows(
        self, listen: tuple[Window, ...] | None, answer: tuple[Window, ...] | None, notice_s: float
    ) -> None:
        if self._has_battery:
            self._radio.set_windows("listen", 0.0, listen)
            self._radio.set_windows("answer", max(notice_s, 0.0), answer)

    def _fetch_frames(self) -> None:
        until_s = self._clock.timer_s() + NOTICE_ROUNDS * self._round_s
        self._radio.greet()
        while self._radio.is_awaited and (left_s := until_s - self._clock.timer_s()) > 0:
            self._poll(left_s)

    def _doze(self, until_s: float) -> None:
        clock, now_s = self._clock, self._clock.timer_s()
        if not (self._hook and self._radio.is_asleep) or until_s - now_s < LEAST_SLEEP_S or self._relay_s < math.inf:
            return self._poll(max(until_s - now_s, 0.0))
        if now_s < self._up_until_s:
            return self._poll(min(until_s, self._up_until_s) - now_s)
        assert self._sleep
        calls = self._radio.calls(patterns := self._sleep.wake_on + self._sleep.tick_on + self._relay_on)
        seconds, problem = (until_s - now_s) / clock.speedup, None
        try:
            command = [*self._hook, f"{seconds:.3f}"]
            subprocess.run(command, stdout=subprocess.DEVNULL, timeout=seconds + _HOOK_SLACK_S, check=True)
            self.suspended_s += clock.timer_s() - now_s
        except (OSError, subprocess.SubprocessError) as error:
            problem = f"devices.suspend failed, so the computer stays up: {error}"
            if not self.hook_problem:
                log.warning("%s", problem)
        self.hook_problem = problem
        self._resumed()
        self._fetch_frames()
        is_early = clock.timer_s() < until_s - LEAST_SLEEP_S and self._radio.calls(patterns) == calls
        if problem or is_early:
            self.stay_up()
