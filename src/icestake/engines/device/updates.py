"""Keeps a device on its fleet's settings and release: stores the newest notice, and says when it must start anew."""

import logging
import math
import os
import random
import statistics
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import replace
from importlib.metadata import version
from pathlib import Path
from typing import Any

from icestake.engines.device.clock import Clock
from icestake.engines.device.config import Config
from icestake.engines.device.handover import Handover
from icestake.engines.device.notice import MOST_BYTES, NONE, RELEASE, SUFFIX, Changes, verify
from icestake.engines.device.trickle import ASKING, Trickle, digest
from icestake.errors import UserError
from icestake.files import listed, make_folder, write_whole
from icestake.stake.model import model_of
from icestake.stake.ports import ADDRESS_BYTES, DAY_S, Frame, address
from icestake.stake.radio import wire

PROBLEMS_FILE = "problems.txt"  # in a gateway's uplink folder
SPARE_FOLDER = "notices"  # beside a stake's file, so that the file does not outlast the changes to it

log = logging.getLogger(__name__)


def _stranger(payload: bytes, seed: int) -> bytes:
    """The address and boot number of a stake whose frame has other settings in its checksum, or else nothing."""
    is_stakes = len(payload) >= wire.FRAMING_BYTES and wire.ANY_FRAME[0].fits(payload)
    return payload[1 : 2 + ADDRESS_BYTES] if is_stakes and not wire.is_sound(payload, seed) else b""


class Updates:
    """`load` gives the device's config with some changes made. A gateway lists its problems in `outbox`.

    The notice is stored beside the disk, and again in the folder `spare`. A stake `doubts_clock` until its time is
    proven. A handheld checks its own by GPS, and must widen its saved hazards by the newest speed bound at once.
    """

    def __init__(
        self,
        load: Callable[[Changes], Config],
        clock: Clock,
        inboxes: Sequence[Path] = (),
        outbox: Path | None = None,
        spare: Path | None = None,
        is_stake: bool = False,
    ) -> None:
        self._load, self._clock, self._outbox = load, clock, outbox
        self.config = config = load({})
        self._key = bytes.fromhex(config.office_key or "")
        self._path = config.disk.with_suffix(SUFFIX)
        self._inboxes, self._spare = [self._path.parent, *inboxes], spare
        for folder in inboxes:
            with suppress(OSError):  # the stake reports a folder that it cannot write in
                folder.mkdir(parents=True, exist_ok=True)
        self._trickle = Trickle(address(config.told.id), self._key, NONE, config.told.round_s, random.Random())
        self._release = version("icestake")
        self._handover = Handover(config, clock, self._release)
        self.lead_s = 0.0  # of the survey's time over the clock, once a stake knows it
        self._booted_s, self._in_force_path, self._in_force = clock.timer_s(), self._path.with_suffix(".in-force"), b""
        self._answered_path, self.doubts_clock = self._path.with_suffix(".answered"), is_stake
        self.is_asking = is_stake and bool(self._key) and not os.path.exists(self._answered_path)  # and sends no more
        self._restore()
        with suppress(OSError):
            self._in_force = self._in_force_path.read_bytes()
        self._changes: Changes = {}
        self._taken_precautions: Changes = {}
        self._problems: dict[str, str] = {}  # by topic
        self.apply()

    def sift(self, frames: list[Frame]) -> list[Frame]:
        """Takes its own frames, which are stamped by the boot timer, and returns the others."""
        if not self._key:
            return frames
        others, told = [frame for frame in frames if not self._trickle.hear(frame.payload, frame.t_s)], self.config.told
        seed = wire.survey_seed(model_of(told.sheet, told.box, told.round_s), told.survey)
        for t_s, payload in others:
            if stranger := _stranger(payload, seed):
                self._trickle.meet(stranger, t_s)
        return others

    @property
    def must_listen(self) -> bool:
        """Whether it may lack a notice. It could then read no frame that says when its neighbours' radios are on."""
        timer_s, trickle = self._clock.timer_s(), self._trickle
        may_have_lost_it = bool(self._key) and not trickle.notice.number and timer_s < self._booted_s + DAY_S
        return may_have_lost_it or trickle.is_behind(timer_s)

    def speak(self, pay: Callable[[int], bool]) -> list[bytes]:
        clock, overhead = self._clock, self.config.told.sheet.radio.frame_overhead_bytes
        if not self._key:
            return []
        return self._trickle.speak(clock.timer_s(), self._own_s(), lambda size: pay(size + overhead))

    def apply(self) -> bool:
        """Once a round, between wakes. Whether `config` is new. It does not return if another release takes over."""
        self._keep_newest()
        if not self._key:
            return False
        self._note_in_force()
        if self.is_asking:
            self._note_answer()
        self._keep_spare()
        before, changes = self.config, dict(self._trickle.notice.changes_at(self._agreed_s()))
        self._change_release(str(changes.pop(RELEASE, self._handover.first)))
        if (changes, precautions := self._precautions()) != (self._changes, self._taken_precautions):
            self._changes, self._taken_precautions = changes, precautions
            try:
                self.config = self._load(changes | precautions)
                log.info("the settings now differ from its file by %s", changes | precautions)
                self._note("settings", "")
            except UserError as error:
                self._note("settings", f"it cannot take the new settings, and keeps the old: {error}")
        sheet = self.config.told.sheet
        shared = replace(sheet, terrain=replace(sheet.terrain, map_scale=1.0)), self.config.told.round_s
        self._trickle.announce(digest(self._release), ASKING if self.is_asking else digest(repr(shared)))
        self._tell_office()
        return self.config != before

    def report(self) -> dict[str, Any]:
        notice, (release, settings) = self._trickle.notice, self._trickle.running
        # A neighbour changes after its next wake, and what it said before then is no longer so.
        changed_s = notice.at_s + 2 * self.config.told.round_s
        has_changed = notice.number and notice.at_s <= self._own_s()
        differing = {
            f"{sender:012x}": "release" if each.release != release else "settings"
            for sender, each in sorted(self._trickle.neighbours.items())
            if (each.release, each.settings) != (release, settings) and not (has_changed and each.clock_s < changed_s)
            if ASKING not in (each.settings, settings)
            if not self._trickle.is_outdated(each, self._clock.timer_s())
        }
        is_pending = self._agreed_s() < notice.at_s
        pending = {"at_s": notice.at_s, "changes": notice.after} if notice.number and is_pending else None
        state = {"notice": notice.number, "changes": self._changes, "pending": pending, "differing": differing}
        state |= {"precautions": self._taken_precautions, "is_asking": self.is_asking}
        return {"release": self._release, "settings": state | {"problems": list(self._problems.values())}}

    def _least_s(self) -> float:
        notice = self._trickle.notice
        return notice.at_s if notice.number and notice.signed == self._in_force else -math.inf

    def _own_s(self) -> float:
        return max(self._clock.now_s() + self.lead_s, self._least_s())

    def _agreed_s(self) -> float:
        """A clock that it doubts has no vote. Alone with such a clock, it counts no notice as due."""
        trickle, timer_s = self._trickle, self._clock.timer_s()
        if self.doubts_clock and trickle.notice.at_s > 0:
            return max(statistics.median_high(trickle.clocks_s(timer_s) or [-math.inf]), self._least_s())
        return max(trickle.agreed_s(timer_s, self._own_s()), self._least_s())

    def _precautions(self) -> Changes:
        """While it cannot tell whether its notice is due: what of that is safer than the settings before it."""
        notice = self._trickle.notice
        if self._agreed_s() > -math.inf:
            return {}
        with suppress(UserError):  # which is reported once they are due
            changes = ({name: each[name] for name in each if name != RELEASE} for each in (notice.before, notice.after))
            sheets = [self._load(each).told.sheet for each in changes]
            return {
                "radio.budget_bytes_per_hour": min(each.radio.budget_bytes_per_hour for each in sheets),
                "terrain.max_speed_m_per_day": max(each.terrain.max_speed_m_per_day for each in sheets),
            }
        return {}

    def _note_answer(self) -> None:
        """A blank card may have replaced one that held a notice. Any advert tells it of that."""
        trickle = self._trickle
        if trickle.notice.number or (trickle.neighbours and not trickle.is_behind(self._clock.timer_s())):
            self.is_asking = False
            with suppress(OSError):  # it asks again at its next boot
                write_whole(self._answered_path, b"")

    def _note_in_force(self) -> None:
        """Once a neighbour has seen the notice's time come too, no clock that goes back undoes it."""
        notice, timer_s = self._trickle.notice, self._clock.timer_s()
        others_s = self._trickle.clocks_s(timer_s)
        is_due = notice.number and min(self._agreed_s(), max(others_s, default=-math.inf)) >= notice.at_s
        if is_due and notice.signed != self._in_force:
            with suppress(OSError):  # reported with the notice itself
                write_whole(self._in_force_path, notice.signed)
                self._in_force = notice.signed

    def _keep_newest(self) -> None:
        stored = b""
        for folder in self._inboxes:
            with suppress(UserError):
                for path in sorted(listed(folder, f"*{SUFFIX}"), key=lambda each: each != self._path):
                    try:
                        with path.open("rb") as file:
                            signed = file.read(MOST_BYTES)
                        stored = signed if path == self._path else stored
                        if signed != self._trickle.notice.signed:
                            self._offer(path, signed)
                        self._note(str(path), "")
                    except (OSError, ValueError) as error:
                        self._note(str(path), f"{path} is passed over: {error}")
        for gone in [topic for topic in self._problems if topic.endswith(SUFFIX) and not os.path.exists(topic)]:
            self._note(gone, "")
        if self._trickle.notice.signed not in (stored, b""):
            try:
                write_whole(self._path, self._trickle.notice.signed)
                self._note("disk", "")
            except OSError as error:
                self._note("disk", f"it cannot store its notice, and will ask for it again: {error.strerror}")

    def _keep_spare(self) -> None:
        if not (self._spare and self._trickle.notice.number):
            return
        try:
            for path, signed in (self._path, self._trickle.notice.signed), (self._in_force_path, self._in_force):
                if not (copy := self._spare / path.name).exists() or copy.read_bytes() != signed:
                    make_folder(self._spare)
                    write_whole(copy, signed)
            self._note("spare", "")
        except OSError as error:
            self._note("spare", f"it cannot keep a copy of its notice in {self._spare}: {error.strerror}")

    def _restore(self) -> None:
        if spare := self._spare:
            with suppress(OSError, ValueError):
                self._trickle.offer(verify((spare / self._path.name).read_bytes(), self._key))
                make_folder(self._path.parent)
                self._in_force = (spare / self._in_force_path.name).read_bytes()

    def _offer(self, path: Path, signed: bytes) -> None:
        """Raises `ValueError` if the file is neither taken nor merely an old one."""
        if not self._key:
            raise ValueError("this device's file has no office_key; give it the file that `provision` wrote")
        notice, held = verify(signed, self._key), self._trickle.notice
        is_late = self._path.exists() and path.stat().st_mtime > self._path.stat().st_mtime
        if notice.forks_from(held) or (notice.number < held.number and is_late and notice.at_s > held.at_s):
            raise ValueError(
                f"it is number {notice.number}, from a folder that lacks the fleet's notice {held.number}. "
                f"Put {self._path} in place of that folder's notices, and run `icestake settings` again"
            )
        self._trickle.offer(notice)

    def _change_release(self, due: str) -> None:
        """If that one cannot run, the one from before the notice does."""
        self._note(RELEASE, problem := self._handover.to(due))
        if problem and RELEASE in (before := self._trickle.notice.before):
            self._handover.to(str(before[RELEASE]))

    def _tell_office(self) -> None:
        if path := self._outbox:
            text = "".join(f"gateway {self.config.told.id!r}: {each}\n" for each in self._problems.values())
            data = text.encode(errors="replace")
            with suppress(OSError):  # the stake reports a folder that it cannot write in
                if data != (path.read_bytes() if path.exists() else b""):
                    write_whole(path, data)  # even if empty, since a copy at the office would outlast its removal

    def _note(self, topic: str, problem: str) -> None:
        if problem and self._problems.get(topic) != problem:
            log.warning("%s", problem)
            self._problems[topic] = problem
        elif not problem:
            self._problems.pop(topic, None)
