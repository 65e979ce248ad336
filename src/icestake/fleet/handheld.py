"""A team's handheld on a real radio. It follows its own receiver, books the team's way, and keeps its map fresh."""

import math
import secrets
import select
import time
from collections.abc import Callable
from contextlib import ExitStack, closing
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Self

import numpy as np
from pydantic import Field, model_validator

from icestake.engines.device.clock import Clock
from icestake.engines.device.config import Config, StakeFile, config_of, load_config, read_device_file
from icestake.engines.device.gps import BEHIND, Receiver
from icestake.engines.device.port import RETRY_S, Port
from icestake.engines.device.radio import Radio
from icestake.engines.device.rest import STALE_ROUNDS
from icestake.engines.device.updates import Updates
from icestake.engines.device.vetting import vet
from icestake.engines.secret import Signer
from icestake.errors import UserError
from icestake.field.gis.formats import check_destination
from icestake.field.ground import Ground
from icestake.field.handheld_map import UNPROVEN, HandheldMap, Stamp, read_handheld_map
from icestake.field.map.page import write_ground_page
from icestake.field.survey import time_text
from icestake.field.team_way import OFF_M, TeamWay
from icestake.fleet.outlook import advice
from icestake.fleet.proximity import Lapses, RouteWatch, has_closed_near, nearby
from icestake.fleet.saved_bars import KEPT_ROUNDS, SavedBars
from icestake.fleet.timekeeper import Timekeeper
from icestake.record.origin import CLOCKS_DIFFER_S
from icestake.stake.hazard_map.handheld import MOST_RADIUS_M, RADIUS_M, Handheld, Waiting
from icestake.stake.ports import DAY_S, Fix, Frame
from icestake.world.document import Table, read_bytes
from icestake.world.run_folder import refuse_own_file

FIX_EVERY_S = 1.0  # a snowmobile covers the 50 m of a warning in about five seconds
NO_FIX_S = 30.0
WAKES = 4  # in a round, since the words for the nearest ground last under two
PAGE_EVERY_S = 10.0  # an open page reloads itself after every wake, but no more often than this
HELD_ROUNDS = 4  # what has waited so long in a port is of no use
UNANSWERED_ROUNDS = 6
LAPSED_ROUNDS = 30  # see journal/handhelds/a-newcomers-first-handheld.md
LISTED_S = 2 * DAY_S  # an office needs so long to list a slow crevasse
CAMP_S, CAMP_M = 7200.0, 100.0  # a handheld that moves so little in that time is draining stakes for nothing
AREA_CHANGE = 0.25  # of the clear ground, that is worth another line
_OLDER = "its ground.json is older than one that it has had, whose bars it keeps"
_LACKING = "its ground.json lacks a recorded hazard that it has had, which it keeps"
_NO_FIX = "no GPS fix, so no hazard can be warned of"


class MapTable(Table):
    ground: str = Field(min_length=1)  # the blank map that `provision` writes, or the office's with its bars
    file: str = Field(default="map.json", min_length=1)
    page: str = Field(default="map.html", min_length=1)
    route: str = Field(default="route.gpx", min_length=1)
    speed_kmh: float = Field(default=30.0, gt=0, le=200)  # at which the route is booked
    radius_m: float = Field(default=RADIUS_M, gt=0, le=MOST_RADIUS_M)  # that is booked while there is no route
    # Shows no ground at all without a recent file from the office, which finds a slow crevasse from 0.2 m and not 0.5.
    # It is off so that an office that fails strands no team. Turn it on where people go on foot.
    # See journal/handhelds/what-a-handheld-owes-the-office.md.
    needs_office: bool = False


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
    file = read_device_file(path, HandheldFile)
    config, paths = (
        config_of(file, path),
        {key: path.parent / getattr(file.map, key) for key in ("ground", "file", "page", "route")},
    )
    blank, devices = _read_own(paths["ground"], config), config.devices
    for key, suffixes in (("file", [".json"]), ("page", [".html", ".htm"])):
        check_destination(paths[key], suffixes)
        refuse_own_file(paths[key], [], [path, paths["ground"], paths["route"]])
    clock = Clock(config.start, devices.speedup)
    signer = Signer(config.read_secret(), path.with_suffix(".heard"))
    vet(config, path, clock.speedup)
    updates = Updates(partial(load_config, path, model=HandheldFile), clock)
    with ExitStack() as stack:
        radio_port = stack.enter_context(closing(Port("radio", devices.radio, devices.radio_baud)))
        gps_port = stack.enter_context(closing(Port("GPS receiver", devices.gps or "", devices.gps_baud)))
        sheet = replace(config.told.sheet, gps=replace(config.told.sheet.gps, interval_s=FIX_EVERY_S))
        receiver = Receiver(gps_port, config._replace(told=replace(config.told, sheet=sheet)), clock)
        while True:
            radio = Radio(radio_port, updates.config.told, clock, signer)
            Console(updates, clock, radio, receiver, blank, paths, say, file.map).live()


def _read_own(path: Path, config: Config) -> HandheldMap:
    """The one way in which a real handheld takes a map: the office's, or the one that it saved."""
    found = read_handheld_map(path)
    if found.is_simulated or not found.is_of(config.told.survey, config.start, config.told.box):
        what = "a simulated survey" if found.is_simulated else "another survey than this handheld's file"
        raise UserError(f"{path} is of {what}; load the ground.json of this fleet or of its office")
    return found.model_copy(update={"designation": config.told.survey})


class Console:
    """It vouches for no ground unless it knows where it is and what time it is, and can read the news."""

    def __init__(
        self,
        updates: Updates,
        clock: Clock,
        radio: Radio,
        receiver: Receiver,
        blank: HandheldMap,
        paths: dict[str, Path],
        say: Callable[[str], None],
        table: MapTable,
    ) -> None:
        self._updates, config = updates, updates.config
        self._told, self._clock, self._radio, self._receiver = config.told, clock, radio, receiver
        self._blank, self._paths, self._say, self._table = blank, paths, say, table
        self._loaded = b""  # the office's file, as it was last read
        self._booked: TeamWay | None = None
        self._unsent: list[tuple[float, bytes]] = []  # each with its time by the timer
        self._heard: list[Frame] = []  # since the last wake, by the timer
        self._advice: object = None
        self._told_km2, self._answered_s = -1.0, clock.timer_s()
        self._route = RouteWatch(paths["route"], config.crs, config.told.box)
        self._handheld: Handheld | None = None
        self._said: dict[str, str] = {}  # by topic
        last = self._last_map()
        undated = {"t_s": 0.0, "edition": None, "ruled_out": None}  # until `_load_ground` has checked its date
        self._blank, self._kept = blank.model_copy(update=undated).after(last), ""
        self._bars, self._at = SavedBars(last, self._told.sheet), last.at
        self._sure_s = 0.0  # since it took up those bars
        self._stood = self._at, clock.timer_s()  # where it has been since when
        self._fix: Fix | None = None
        self._ground, self._woke_s, self._polled_s = blank.ground(), -math.inf, clock.timer_s()
        self._lapses, self._warned_of = Lapses(LAPSED_ROUNDS * self._told.round_s), self._ground
        self._time = Timekeeper(config, receiver.freshness.most_lag_s)

    def live(self) -> None:
        """Until the fleet's settings change."""
        clock, round_s = self._clock, self._told.round_s
        while not self._updates.apply():
            due_s = clock.timer_s() + round_s / WAKES
            self._wake()
            self._poll(0.0)  # even if the wake has taken all that time
            while (left_s := due_s - clock.timer_s()) > 0:
                self._poll(max(min([left_s, *(at_s - clock.timer_s() for at_s, _ in self._unsent)]), 0.0))

    def _send_due(self) -> None:
        while self._unsent and self._unsent[0][0] <= self._clock.timer_s():
            self._radio.send(self._unsent.pop(0)[1])

    def _last_map(self) -> HandheldMap:
        try:
            if self._paths["file"].exists():
                return _read_own(self._paths["file"], self._updates.config)
        except UserError as error:
            self._print(f"WARNING: the hazards of the saved map are lost: {error}")
        return self._blank

    def _poll(self, most_s: float) -> None:
        clock, readers = self._clock, {self._radio.port: self._radio.read, self._receiver.port: self._receiver.read}
        if self._radio.port.connect():
            self._radio.greet()
        self._receiver.port.connect()
        round_s, wait_s = self._told.round_s, min(most_s / clock.speedup, RETRY_S)
        began_s = clock.timer_s()
        due_s = min(began_s + round_s, self._polled_s + HELD_ROUNDS * round_s) + wait_s * clock.speedup
        for port in select.select([port for port in readers if port.is_open], [], [], wait_s)[0]:
            if clock.timer_s() > due_s:
                port.close()  # the computer was suspended or held up, so what waits would pass for news
            else:
                readers[port]()
        unread_s = began_s - self._polled_s + max(clock.timer_s() - began_s - wait_s * clock.speedup, 0.0)
        frames = self._radio.take_frames(began_s - STALE_ROUNDS * round_s)
        self._heard += [each._replace(t_s=each.t_s - unread_s) for each in frames]  # each may have waited so long
        self._polled_s = clock.timer_s()
        self._send_due()
        x0, y0, x1, y1 = self._told.box
        if fixes := [fix for fix in self._receiver.take_fixes() if x0 <= fix.x <= x1 and y0 <= fix.y <= y1]:
            self._fix, self._at = fixes[-1], (fixes[-1].x, fixes[-1].y)
            self._warn("place", *nearby(self._warned_of, *self._at))
        elif self._fix_age_s > (self._receiver.freshness.most_lag_s if self._receiver.problem == BEHIND else NO_FIX_S):
            why = self._receiver.port.problem or self._receiver.problem or "it has fallen silent"
            self._warn("place", _NO_FIX, f": {why}")
            if self._is_lost and not self._ground.vouched.is_empty:
                self._show(self._draw(self._woke_s, is_sure=False), is_sure=False)

    @property
    def _fix_age_s(self) -> float:
        return self._polled_s - self._fix.t_s if self._fix else math.inf

    @property
    def _is_lost(self) -> bool:
        return self._fix_age_s > max(NO_FIX_S, self._receiver.freshness.most_lag_s)

    def _wake(self) -> None:
        radio, clock_s, timer_s = self._radio, self._clock.now_s(), self._clock.timer_s()
        radio.greet()
        heard, self._heard = self._updates.sift(self._heard), []
        for payload in self._updates.speak(lambda size: size <= radio.meter.left_bytes(timer_s) / 2):
            radio.send(payload)
        if self._handheld and clock_s < self._woke_s:
            self._start_again()
        self._time.hear(heard := [each._replace(t_s=each.t_s + clock_s - timer_s) for each in heard])
        is_sure = self._knows_the_time(clock_s, timer_s) and not self._is_lost
        self._route.read()
        if self._route.way and self._fix:
            self._route.way.follow(*self._at)
        if clock_s >= 0 and self._fix:
            self._listen(clock_s, timer_s, heard, is_sure)
        self._load_ground()
        self._show(self._draw(max(clock_s, 0.0), is_sure), is_sure)

    def _load_ground(self) -> None:
        """The office may have sent a newer file. If that is refused, the last one stands."""
        try:
            if (content := read_bytes(path := self._paths["ground"])) != self._loaded:
                read, clock = _read_own(path, self._updates.config), self._clock
                if read.news_s > max(clock.now_s(), 0.0) + self._told.round_s + CLOCKS_DIFFER_S * clock.speedup:
                    raise UserError(f"{path} is dated {read.when(read.news_s)}; check this computer's date")
                self._blank, self._loaded = read.after(self._blank), content
                lacks = self._blank.recorded - read.recorded
                self._kept = _OLDER if any(map(read.is_older_than, self._blank.hazards)) else _LACKING * bool(lacks)
            self._warn("ground", self._kept, ": load the office's newest")
        except UserError as error:
            self._warn("ground", "the office's bars may be out of date", f": {error}")

    def _start_again(self) -> None:
        """To a clock that was set back, old news seems fresh. So only the hazards are kept."""
        self._bars = SavedBars(self._draw(self._woke_s, is_sure=False), self._told.sheet)
        self._time = Timekeeper(self._updates.config, self._receiver.freshness.most_lag_s)
        self._handheld, self._booked, self._sure_s = None, None, 0.0

    def _knows_the_time(self, clock_s: float, timer_s: float) -> bool:
        if clock_s < 0:
            problem, detail = "this computer's clock is before the survey's start", "check its date"
        elif (midnight_s := self._receiver.freshness.midnight_s) is None or self._is_lost:
            return False
        else:
            problem, detail = self._time.problem(clock_s, timer_s - midnight_s)
        self._warn("time", problem and f"{problem}, so no ground is shown as clear", f": {detail}")
        return not problem

    def _listen(self, now_s: float, timer_s: float, heard: list[Frame], is_sure: bool) -> None:
        if not (handheld := self._handheld):
            told = replace(self._told, id=secrets.token_hex())  # it names the bookings, and teams share one file
            handheld = self._handheld = Handheld(told, *self._at, now_s)
            handheld.book_disc(self._table.radius_m)
        handheld.move_to(*self._at)
        self._book(handheld)
        send_s = timer_s + handheld.send_s(now_s) - now_s
        self._unsent += [(send_s, payload) for payload in handheld.wake(now_s, heard)]
        self._send_due()
        self._sure_s += is_sure * min(now_s - self._woke_s, self._told.round_s)
        self._woke_s = now_s
        if handheld.outlook().waiting is not Waiting.NO_ANSWER:
            self._answered_s = timer_s
        is_unheard = timer_s > self._answered_s + UNANSWERED_ROUNDS * self._told.round_s
        self._warn(
            "answer", "no stake answers this radio" * is_unheard, ": check its transmitter and this computer's date"
        )
        if math.dist(self._at, self._stood[0]) > CAMP_M:
            self._stood = self._at, timer_s
        is_camped = timer_s > self._stood[1] + CAMP_S and self._told.sheet.power is not None
        self._warn("camp", "its bookings drain the stakes round it" * is_camped, ": switch it off in camp")

    def _book(self, handheld: Handheld) -> None:
        """A new route takes the place of the last, so a detour is booked like any other."""
        way = self._route.way
        if way is not self._booked and way and way.off_m <= OFF_M:
            speed_m_per_s = self._table.speed_kmh / 3.6 * self._blank.map_scale
            try:
                handheld.book_route(list(way.ahead.coords), speed_m_per_s)
            except UserError as error:
                self._print(f"WARNING: the route is not booked: {error}")
            self._booked = way
        elif way is not self._booked and self._booked:
            handheld.book_disc(self._table.radius_m)
            self._booked = None

    def _draw(self, now_s: float, is_sure: bool) -> HandheldMap:
        speedup, sheet = self._clock.speedup, self._told.sheet
        age_s = self._clock.now_s() - now_s
        stamp = Stamp(unix_s=time.time() - age_s / speedup, speedup=speedup, every_s=self._told.round_s / speedup)
        live = self._blank.carried(now_s, sheet).model_copy(update={"t_s": now_s, "at": self._at, "stamp": stamp})
        if self._handheld:
            chart = self._handheld.chart()
            if self._table.needs_office and now_s > LISTED_S:
                hedged_s = np.maximum(chart.until_s, chart.hedged_until_s)
                chart = chart._replace(until_s=np.zeros_like(hedged_s), hedged_until_s=hedged_s)
            live = live.with_chart(chart, now_s, self._at, sheet)
        live = live.on_its_own()
        if not is_sure:
            live = live.model_copy(update={"clear": []})
        elif self._sure_s > KEPT_ROUNDS * self._told.round_s:
            self._bars.give_way(live)
        return self._bars.added_to(live)

    def _show(self, saved: HandheldMap, is_sure: bool) -> None:
        """The files come first, since a terminal can stall."""
        before, ground = self._ground, saved.ground()
        self._ground, summary = ground, saved.summary(ground)
        key, outlook = self._advise(saved, ground, is_sure)
        saved = saved.model_copy(update={"outlook": outlook})
        try:
            saved.save(self._paths["file"])
            page, title = self._paths["page"], ". ".join(filter(None, (outlook, summary)))
            write_ground_page(
                page, ground, saved.survey, title, saved.at, saved.clear, PAGE_EVERY_S, saved.stamp, saved.start
            )
            self._warn("files", "")
        except UserError as error:
            self._warn("files", "the saved map is out of date", f": {error}")
        if abs(ground.clear_km2 - self._told_km2) > AREA_CHANGE * self._told_km2:
            self._told_km2 = ground.clear_km2
            self._print(summary)
        if key != self._advice and outlook:
            self._print(outlook)
        self._advice = key
        withheld = "some ground is clear but for its history, and is not shown" * bool(saved.withheld)
        self._warn("history", withheld, ": load a newer ground.json from the office")
        is_stale = saved.t_s > max(LISTED_S, self._blank.ruled_out.until_s if self._blank.ruled_out else 0.0)
        self._warn(
            "office", "it has no recent file from the office" * is_stale, ": narrow, slow crevasses may not show"
        )
        self._warn("unproven", UNPROVEN.removesuffix(".").replace("These", "these", 1) * saved.is_unproven)
        self._warn("route", *self._route.problem(ground), is_new=self._route.is_newly_cut)
        if is_sure:
            self._lapses.note(before, ground, *self._at)
        before, self._warned_of = self._warned_of, self._lapses.without(ground)
        if not self._is_lost and has_closed_near(before, self._warned_of, *self._at):
            self._warn("place", *nearby(self._warned_of, *self._at), is_new=True)

    def _advise(self, saved: HandheldMap, ground: Ground, is_sure: bool) -> tuple[object, str]:
        if not self._route.way:
            return None, ""
        outlook = self._handheld.outlook() if self._handheld and is_sure else None
        return advice(self._route.way, saved, ground, outlook)

    def _warn(self, topic: str, problem: str, detail: str = "", is_new: bool = False) -> None:
        """Once when a problem begins or changes, or `is_new` in the same words, and once when it ends."""
        if is_new:
            self._said.pop(topic, "")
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
