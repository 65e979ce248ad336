"""What a log's signs say of the life that wrote it, and when two lost lives may have taken readings with them.

A host acknowledges a reading once another machine has it. So that reading can be lost only with two machines, and only
if neither had passed it on: both must have been unheard at one time, and have lost their disks before they returned.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from icestake.storage.ack_log import Ack, Sign
from icestake.storage.releases import Name


@dataclass
class LoggedLife:
    size: int = 0  # of the longest copy
    first_s: float = math.inf
    last_s: float = -math.inf
    signed_bytes: int = 0  # where its last sign ends. Logs up to release 0.9.0 have none
    is_home: bool = False  # that sign is in a copy beside its host's own disks
    reported_s: float = -math.inf  # its own folder has a report that goes this far
    machine: int = 0
    has_ended: bool = False
    follows: dict[int, int] = field(default_factory=dict)  # the life whose log it found on its disk, and that size
    retired_s: dict[int, float] = field(default_factory=dict)  # when it last learnt that each host was retired
    heard_s: dict[Name, float] = field(default_factory=dict)  # when it first heard other lives

    def take(self, end: int, entry: Ack, is_home: bool) -> None:
        subject, kind, value = entry.reading[:3]
        self.first_s, self.last_s = min(self.first_s, entry.t_s), max(self.last_s, entry.t_s)
        self.signed_bytes, self.is_home = max((self.signed_bytes, self.is_home), (end, is_home))
        match kind:
            case Sign.ALIVE:
                self.machine, self.reported_s = subject, max(self.reported_s, value)
            case Sign.FOLLOWS if value:
                self.follows[subject] = int(value)
            case Sign.RETIRED:
                self.retired_s[subject] = entry.t_s
            case Sign.HEARD:
                self.heard_s[subject, int(value)] = entry.t_s
            case Sign.ENDED:
                self.has_ended = True


class _Silence(NamedTuple):
    start_s: float
    end_s: float
    host: int
    machine: int


def lost_together(lives: Mapping[Name, LoggedLife], reported_s: Mapping[Name, float]) -> list[int]:
    """The hosts that may have had each other's only copies. `reported_s` is how far a whole folder has each life."""
    is_one_machine = len({life.machine for life in lives.values() if life.signed_bytes}) == 1
    hosts, lasting = set[int](), list[_Silence]()
    for silence in sorted(_silences(lives, reported_s)):
        lasting = [each for each in lasting if each.end_s > silence.start_s]
        if others := {each.host for each in lasting if is_one_machine or each.machine != silence.machine} - {
            silence.host
        }:
            hosts |= others | {silence.host}
        lasting.append(silence)
    return sorted(hosts)


def wholly_logged(lives: Mapping[Name, LoggedLife]) -> list[int]:
    """The hosts that have a log, and none that is shorter than their next life counted it."""
    short = {
        host
        for (host, _), life in lives.items()
        for earlier, size in life.follows.items()
        if lives.get((host, earlier), LoggedLife()).size < size
    }
    return sorted({host for (host, _), life in lives.items() if life.size} - short)


def _silences(lives: Mapping[Name, LoggedLife], reported_s: Mapping[Name, float]) -> Iterator[_Silence]:
    """From the last sign of each life whose own folder and disk are not here, until its host was back or retired."""
    of_host, retired_s = defaultdict[int, list[tuple[int, LoggedLife]]](list), defaultdict[int, list[float]](list)
    for (host, number), life in sorted(lives.items()):
        if life.signed_bytes:
            of_host[host].append((number, life))
        for other, t_s in life.retired_s.items():
            retired_s[other].append(t_s)
    heard_s = dict(sorted((each for life in lives.values() for each in life.heard_s.items()), reverse=True))
    for host, number in heard_s.keys() - lives.keys() - reported_s.keys():  # lost with every copy of its log
        following = next((life for other, life in of_host[host] if other > number), None)
        if following and not following.follows and following.first_s > heard_s[host, number]:
            yield _Silence(heard_s[host, number], following.first_s, host, following.machine)
    for host, own in of_host.items():
        for place, (number, life) in enumerate(own):
            later = [each for _, each in own[place + 1 :]]
            has_folder = (host, number) in reported_s and reported_s[host, number] >= life.reported_s
            is_followed = any(each.follows.get(number, 0) >= life.signed_bytes for each in later)
            has_disk = is_followed if later else life.is_home  # a later life may have been given the log back
            is_last = life.has_ended and not later  # otherwise unknown lives may have come between
            if not (is_last or has_folder or has_disk):
                ends_s = *(each.first_s for each in later), *(t_s for t_s in retired_s[host] if t_s > life.last_s)
                if (end_s := min(ends_s, default=math.inf)) > life.last_s:
                    yield _Silence(life.last_s, end_s, host, life.machine)
