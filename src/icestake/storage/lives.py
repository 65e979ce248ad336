"""What a log's signs say of the life that wrote it, and when lost disks may have taken readings with them.

There is one rule. Each moment of a host, from the start until its retirement or the run's end, is either shown by a
disk of its own that is here, or lies in a silence. A host acknowledges a reading once another machine has it. So
readings may be missing only where the silences of two machines overlap, unless both their records are here.

A host is silent until the first trace of it, since a late launch looks like a lost disk. Such silences alone leave a
doubt only if they take in most machines: a host needs word of most, and leaves a trace with those that it asks.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from fractions import Fraction
from itertools import groupby
from typing import NamedTuple

from icestake.storage.ack_log import Ack, Sign
from icestake.storage.releases import Name

# No host acknowledges a reading or grants a key for so long after the start, by the wall clock. So one that is launched
# by then has lost nothing, even on an empty disk. It is half of the least time that `submit` waits by default.
LAUNCH_GRACE_S = 10.0
# These signs do not tell how far a life had come.
_UNDATED = Sign.KNOWN, Sign.DRAWN, Sign.USED, Sign.UPGRADED, Sign.ALARM, Sign.PLACE, Sign.HAZARD


@dataclass
class LoggedLife:
    size: int = 0  # of the longest copy
    first_s: float = math.inf
    last_s: float = -math.inf
    signed_bytes: int = 0  # where its last sign ends. Logs up to release 0.9.0 have none
    is_home: bool = False  # that sign is beside its host's own disks, not in a backup, and no later life used those
    reported_s: float = -math.inf  # its own folder has a report that goes this far
    machine: int = 0
    has_ended: bool = False
    follows: dict[int, int] = field(default_factory=dict)  # the life whose log it found on its disk, and that size
    retired_s: dict[int, float] = field(default_factory=dict)  # when it last learnt that each host was retired
    heard_s: dict[Name, float] = field(default_factory=dict)  # when it first heard other lives
    recorded_s: dict[int, float] = field(default_factory=dict)  # how far it has logged earlier lives' records again

    def take(self, end: int, entry: Ack) -> None:
        subject, kind, value = entry.reading[:3]
        if kind in _UNDATED:
            return
        self.first_s, self.last_s = min(self.first_s, entry.t_s), max(self.last_s, entry.t_s)
        self.signed_bytes = max(self.signed_bytes, end)
        match kind:
            case Sign.ALIVE:
                self.machine, self.reported_s = subject, max(self.reported_s, value)
            case Sign.FOLLOWS if value:
                self.follows[subject] = int(value)
            case Sign.RETIRED:
                self.retired_s[subject] = entry.t_s
            case Sign.HEARD:
                self.heard_s[subject, int(value)] = entry.t_s
            case Sign.RECORDED:
                self.recorded_s[subject] = value
            case Sign.ENDED:
                self.has_ended = True


class Trace(NamedTuple):
    """Of a life, outside its own log."""

    ran_s: float = math.inf  # when it is first known to have run
    signed_s: float = -math.inf  # a report says that it had a sign on its disk with this `reported_s`

    def __or__(self, other: "Trace") -> "Trace":
        return Trace(min(self.ran_s, other.ran_s), max(self.signed_s, other.signed_s))


class Evidence(NamedTuple):
    lives: Mapping[Name, LoggedLife]
    traces: Mapping[Name, Trace]  # in the hosts' reports
    recorded_s: Mapping[Name, float]  # how far a whole record has each life
    end_s: float  # of the run
    first_s: Sequence[float] = ()  # by host: when the first life that any folder names began
    opened_s: float = 0.0  # when `LAUNCH_GRACE_S` ended


class _Silence(NamedTuple):
    start_s: float
    end_s: float
    host: int
    machine: int | None
    is_recorded: bool  # so only the copies that it kept for others are unaccounted for
    is_traced: bool = True  # or the host may not have run at all

    @property
    def name(self) -> str:
        return f"host {self.host} was silent from {self.start_s:.3f} s"


def lost_together(evidence: Evidence, are_accepted: Callable[[set[str]], bool] = lambda _: False) -> list[int]:
    """The hosts that may have had each other's only copies, but for silences whose names the operator has accepted."""
    is_one_machine = len({life.machine for life in evidence.lives.values() if life.signed_bytes}) == 1
    hosts, lasting = set[int](), list[_Silence]()
    silences = sorted(_silences(evidence), key=lambda each: each.start_s)
    for silence in silences:
        lasting = [each for each in lasting if each.end_s > silence.start_s]
        for other in (each for each in lasting if each.is_traced or silence.is_traced):
            are_apart = is_one_machine or other.machine is None or other.machine != silence.machine
            is_doubt = are_apart and other.host != silence.host and not (other.is_recorded and silence.is_recorded)
            if is_doubt and not are_accepted({other.name, silence.name}):
                hosts |= {other.host, silence.host}
        lasting.append(silence)
    untraced = {each.host for each in silences if not each.is_traced}
    if (
        len(untraced) > 1
        and _are_most(untraced, evidence)
        and not are_accepted({each.name for each in silences if not each.is_traced})
    ):
        hosts |= untraced
    return sorted(hosts)


def _are_most(hosts: set[int], evidence: Evidence) -> bool:
    """As the hosts count: by machine if there are three or more, and of two halves, that with the first host."""
    signed = {host: life.machine for (host, _), life in sorted(evidence.lives.items()) if life.signed_bytes}
    machines = [signed.get(host, -1 - host) for host in range(len(evidence.first_s))]
    if len(set(machines)) < 3:
        machines = list(range(len(machines)))
    sharing = Counter(machines)
    share = sum(Fraction(1, sharing[machines[host]]) for host in hosts) / len(sharing)
    return 2 * share > 1 or (2 * share == 1 and 0 in hosts)


def wholly_logged(lives: Mapping[Name, LoggedLife]) -> list[int]:
    """The hosts that have a log, and none that is shorter than their next life counted it."""
    short = {
        host
        for (host, _), life in lives.items()
        for earlier, size in life.follows.items()
        if lives.get((host, earlier), LoggedLife()).size < size
    }
    return sorted({host for (host, _), life in lives.items() if life.size} - short)


def _silences(evidence: Evidence) -> Iterator[_Silence]:
    """Until each host's first trace, and from the last that is known of each life which no disk shows to the next."""
    lives, retired_s = evidence.lives, defaultdict[int, list[float]](list)
    traces = defaultdict(Trace, evidence.traces)
    for life in lives.values():
        for host, t_s in life.retired_s.items():
            retired_s[host].append(t_s)
        for name, t_s in life.heard_s.items():
            traces[name] |= Trace(t_s)
    first_s = list(evidence.first_s)
    for (host, _), trace in traces.items() if first_s else ():
        first_s[host] = min(first_s[host], trace.ran_s)
    for host, t_s in enumerate(first_s):
        if (end_s := min([t_s, *retired_s[host]])) > evidence.opened_s:
            yield _Silence(evidence.opened_s, end_s, host, None, is_recorded=False, is_traced=False)
    for host, names in groupby(sorted(lives.keys() | traces.keys(), reverse=True), key=lambda name: name[0]):
        later: list[LoggedLife] = []  # that have signs, the next one last
        for name in names:
            life, trace = lives.get(name, LoggedLife()), traces[name]
            if not _is_shown(evidence, name, later):
                start_s = life.last_s if life.signed_bytes else trace.ran_s
                ends_s = *(each.first_s for each in later), *(t_s for t_s in retired_s[host] if t_s > start_s)
                machine = next((each.machine for each in (life, *later[-1:]) if each.signed_bytes), None)
                records_s = evidence.recorded_s.get(name), *(each.recorded_s.get(name[1]) for each in later)
                is_recorded = any(t_s is not None and t_s >= max(life.reported_s, trace.signed_s) for t_s in records_s)
                if (end_s := min(ends_s, default=math.inf)) > max(start_s, 0.0):  # no stake runs before the start
                    yield _Silence(start_s, end_s, host, machine, is_recorded)
            if life.signed_bytes:
                later.append(life)


def _is_shown(evidence: Evidence, name: Name, later: Sequence[LoggedLife]) -> bool:
    """Whether a disk that is here held this life's log to its end, and so the copies that it kept."""
    if (life := evidence.lives.get(name)) is None:  # it may have been stopped before it wrote anything
        return name not in evidence.traces and bool(later and later[-1].follows)
    if life.reported_s < evidence.traces.get(name, Trace()).signed_s:
        return False
    is_followed = any(each.follows.get(name[1], 0) >= life.signed_bytes for each in later)
    return not life.signed_bytes or life.is_home or is_followed or (life.has_ended and life.last_s >= evidence.end_s)
