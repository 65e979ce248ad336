"""A team's handheld on a real radio. It follows its own receiver, and rewrites its map in every round."""

import logging
import math
import select
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Self

from pydantic import Field, model_validator

from icestake.engines.device.clock import Clock
from icestake.engines.device.config import StakeFile, config_of, load_config
from icestake.engines.device.gps import Receiver
from icestake.engines.device.port import RETRY_S, Port
from icestake.engines.device.radio import Radio
from icestake.engines.device.rest import STALE_ROUNDS
from icestake.engines.device.updates import Updates
from icestake.engines.secret import Signer, read_secret
from icestake.errors import UserError
from icestake.field.gis.formats import check_destination
from icestake.field.handheld_map import HandheldMap, read_handheld_map
from icestake.field.map.page import write_ground_page
from icestake.field.survey import time_text
from icestake.fleet.proximity import RouteWatch, nearby
from icestake.stake.hazard_map.handheld import Handheld
from icestake.stake.ports import DAY_S, DataSheet, Fix
from icestake.stake.schedule.visitor import Visitor
from icestake.world.document import Table, read_document
from icestake.world.run_folder import refuse_own_file

FIX_EVERY_S = 1.0  # a snowmobile covers the 50 m of a warning in about five seconds
NO_FIX_S = 30.0
INHERITED_ROUNDS = 120  # stakes that all started again with it have drawn a whole map by then

log = logging.getLogger(__name__)


class MapTable(Table):
    ground: str = Field(min_length=1)  # the blank map that `provision` writes
    file: str = Field(default="map.json", min_length=1)
    page: str = Field(default="map.html", min_length=1)
    route: str = Field(default="route.gpx", min_length=1)


class HandheldFile(StakeFile):
    altitude_m: float = 0.0
    map: MapTable

    @model_validator(mode="after")
    def _check_altimeter(self) -> Self:
        """It needs none, whatever the stakes have."""
        return self

    @model_validator(mode="after")
    def _check_receiver(self) -> Self:
        if not self.devices.gps:
            raise ValueError("a handheld needs its receiver's port in devices.gps")
        return self


def run(path: Path, say: Callable[[str], None]) -> None:
    """Never returns."""
    file = read_document(path, HandheldFile)
    config, paths = config_of(file, path), {key: path.parent / name for key, name in file.map.model_dump().items()}
    blank, devices = read_handheld_map(paths["ground"]), config.devices
    if blank.box != config.told.box:
        raise UserError(f"{paths['ground']} is of another survey than {path}")
    for key, suffixes in (("file", [".json"]), ("page", [".html", ".htm"])):
        check_destination(paths[key], suffixes)
        refuse_own_file(paths[key], [], [path, paths["ground"], paths["route"]])
    clock = Clock(config.start, devices.speedup)
    signer = Signer(read_secret(Path(devices.secret)) if devices.secret else b"", path.with_suffix(".heard"))
    updates = Updates(partial(load_config, path, model=HandheldFile), clock)
    with ExitStack() as stack:
        radio_port = stack.enter_context(closing(Port("radio", devices.radio, devices.radio_baud)))
        gps_port = stack.enter_context(closing(Port("GPS receiver", devices.gps or "", devices.gps_baud)))
        sheet = replace(config.told.sheet, gps=replace(config.told.sheet.gps, interval_s=FIX_EVERY_S))
        receiver = Receiver(gps_port, config._replace(told=replace(config.told, sheet=sheet)), clock)
        while True:
            radio = Radio(radio_port, updates.config.told, clock, signer)
            Console(updates, clock, radio, receiver, blank, paths, say).live()


def with_saved_bars(blank: HandheldMap, path: Path, now_s: float, sheet: DataSheet) -> HandheldMap:
    """Adds the hazards of a map that was saved within a day, widened by what the ice may have done since."""
    with suppress(UserError):
        if (saved := read_handheld_map(path)).box == blank.box and (days := abs(now_s - saved.t_s) / DAY_S) < 1:
            drift_m = days * sheet.terrain.max_speed_m_per_day
            heard = (each for each in saved.hazards if each.kind in ("crevasse", "vanished"))
            bars = [each.model_copy(update={"area": each.area.buffer(drift_m, join_style="mitre")}) for each in heard]
            return blank.model_copy(update={"hazards": [*bars, *blank.hazards]})
    return blank


class Console:
    def __init__(
        self,
        updates: Updates,
        clock: Clock,
        radio: Radio,
        receiver: Receiver,
        blank: HandheldMap,
        paths: dict[str, Path],
        say: Callable[[str], None],
    ) -> None:
        self._updates, config = updates, updates.config
        self._told, self._clock, self._radio, self._receiver = config.told, clock, radio, receiver
        self._blank, self._paths, self._say = blank, paths, say
        self._route = RouteWatch(paths["route"], config.crs, config.told.box)
        self._handheld: Handheld | None = None
        self._inherited, self._inherited_until_s = blank, 0.0
        self._fix: Fix | None = None
        self._ground, self._woke_s = blank.ground(), -math.inf
        self._timing = Visitor(self._told)
        self._said: dict[str, str] = {}  # by topic

    def live(self) -> None:
        """Until the fleet's settings change."""
        clock, round_s = self._clock, self._told.round_s
        while not self._updates.apply():
            due_s = clock.timer_s() + round_s * (1 if self._handheld else 1 / 6)
            self._wake()
            if self._timing.window_s and self._handheld:
                due_s = clock.timer_s() + self._timing.send_s(clock.now_s() + round_s / 2) - clock.now_s()
            while (left_s := due_s - clock.timer_s()) > 0:
                self._poll(left_s)

    def _poll(self, most_s: float) -> None:
        clock, readers = self._clock, {self._radio.port: self._radio.read, self._receiver.port: self._receiver.read}
        if self._radio.port.connect():
            self._radio.greet()
        self._receiver.port.connect()
        before_s, wait_s = clock.timer_s(), min(most_s / clock.speedup, RETRY_S)
        for port in select.select([port for port in readers if port.is_open], [], [], wait_s)[0]:
            if clock.timer_s() - before_s > wait_s * clock.speedup + self._told.round_s:
                port.close()  # the computer was suspended, so what waits would pass for news
            else:
                readers[port]()
        x0, y0, x1, y1 = self._told.box
        if fixes := [fix for fix in self._receiver.take_fixes() if x0 <= fix.x <= x1 and y0 <= fix.y <= y1]:
            self._fix = fixes[-1]
            self._warn("place", *nearby(self._ground, self._fix.x, self._fix.y))
        elif not self._fix or clock.timer_s() - self._fix.t_s > NO_FIX_S:
            why = self._receiver.port.problem or self._receiver.problem or "it has fallen silent"
            self._warn("place", "no GPS fix, so no hazard can be warned of", f": {why}")

    def _wake(self) -> None:
        radio, now_s, timer_s = self._radio, self._clock.now_s(), self._clock.timer_s()
        radio.greet()
        heard = self._updates.sift(radio.take_frames(timer_s - STALE_ROUNDS * self._told.round_s))
        for payload in self._updates.speak(lambda size: size <= radio.meter.left_bytes(timer_s) / 2):
            radio.send(payload)
        if now_s < 0:
            self._tell("map", "this computer's clock is before the survey's start")
        if now_s < 0 or not (fix := self._fix):
            return
        if not self._handheld or now_s < self._woke_s:  # to a clock that was set back, old news seems fresh
            self._handheld = Handheld(self._told, fix.x, fix.y, now_s)
            self._inherited = with_saved_bars(self._blank, self._paths["file"], now_s, self._told.sheet)
            self._inherited_until_s = now_s + INHERITED_ROUNDS * self._told.round_s
        self._handheld.move_to(fix.x, fix.y)
        self._timing.hear(dated := [each._replace(t_s=each.t_s + now_s - timer_s) for each in heard])
        for payload in self._handheld.wake(now_s, dated):
            radio.send(payload)
        self._woke_s = now_s
        carried = self._inherited if now_s < self._inherited_until_s else self._blank
        self._show(carried.with_chart(self._handheld.chart(), now_s, (fix.x, fix.y)))

    def _show(self, saved: HandheldMap) -> None:
        self._ground = ground = saved.ground()
        self._tell("map", summary := saved.summary(ground))
        self._warn("route", *self._route.problem(ground))
        try:
            saved.save(self._paths["file"])
            write_ground_page(self._paths["page"], ground, saved.survey, summary, saved.at, saved.clear)
            self._warn("files", "")
        except UserError as error:
            self._warn("files", "the saved map is out of date", f": {error}")

    def _warn(self, topic: str, problem: str, detail: str = "") -> None:
        """Once when a problem begins or changes, and once when it ends."""
        if problem:
            self._tell(topic, f"WARNING: {problem}", detail)
        elif said := self._said.pop(topic, ""):
            self._print(said.replace("WARNING", "Ended", 1))

    def _tell(self, topic: str, text: str, detail: str = "") -> None:
        if self._said.get(topic) != text:
            self._said[topic] = text
            self._print(text + detail)

    def _print(self, text: str) -> None:
        self._say(f"{time_text(max(self._clock.now_s(), 0.0))}: {text}.")
