"""Whether a run's folders can show that no confirmed reading is missing. Whatever they cannot show is a doubt.

A machine is accounted for by a record that has all that its writers counted, by its final dump, or by logs
that are as long as it counted them. One machine may be unaccounted for if its logs are here, since another has
whatever it acknowledged. Of machines that are lost for good, only an operator can end the doubt.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Container, Mapping, Sequence
from pathlib import Path

from icestake.errors import noted_in
from icestake.files import listed
from icestake.record.journal import FOLDER as JOURNALS
from icestake.record.machines import FOLDER as REPORTS
from icestake.record.machines import USAGE_FILE, reports_in, tenures
from icestake.record.office_parts import is_office
from icestake.record.torn import is_from_before_lists, lists_of_acks
from icestake.record.whole import open_record
from icestake.storage.copies import Copies
from icestake.storage.holdings import Holdings
from icestake.storage.lives import LAUNCH_GRACE_S, Evidence, LoggedLife, Trace, lost_together, wholly_logged
from icestake.storage.releases import Name, load_releases
from icestake.storage.retirements import replaced_in_company, retired, retired_alone
from icestake.storage.seal import is_unfinished_copy
from icestake.world.run_folder import CHECKPOINT_FOLDER, read_run
from icestake.world.scenario import Scenario

ACKS = ("acks",)
_HOSTS_NAMED = 20

Accepting = Callable[[set[str]], bool]  # whether the operator has accepted all these losses


def traces_in(runs: Sequence[Path]) -> dict[Name, Trace]:
    """What the hosts' reports say of their own lives, and of those that they heard."""
    traces = defaultdict[Name, Trace](Trace)
    for report in (report for run in runs for report in _reports(run) if "life" in report):
        traces[report["host"], report["life"]] |= Trace(report["first_s"])
        for host, life, signed_s in report.get("heard", ()):
            traces[host, life] |= Trace(signed_s, signed_s)
    return dict(traces)


def recorded_lives(run: Path) -> dict[int, float]:
    """How far each life went that ran in this folder, if the record has all their readings. A new one has begun."""
    lives = {report["life"]: report["last_s"] for report in _reports(run) if "life" in report}
    if lives and len(lists_of_acks(run)) > len(lives):
        with noted_in([]):
            open_record([run], ACKS, ACKS)
            return lives
    return {}


def unaccounted(
    holdings: Holdings, traces: Mapping[Name, Trace], scenario: Scenario, is_record_whole: bool, are_accepted: Accepting
) -> list[str]:
    """Why readings may have been acknowledged that neither these holdings nor their folders' record show.

    The traces must have been read before the holdings, since hosts may be running.
    """
    if max(each.hosts for each in holdings.found) > 1:
        return _of_hosts(holdings, traces, scenario.duration_s, is_record_whole, are_accepted)
    found, has_all = holdings.found, len(holdings.stakes) == len(scenario.stakes)
    if is_office(found[0].run):
        return [] if is_record_whole else ["the office's record is not whole"]
    if read_run(found[0].run).get("engine") == "sim" and not has_all:
        may_resume = any((each.run / CHECKPOINT_FOLDER).exists() for each in found)
        advice = "; it writes them as it ends or is stopped, and if it was killed, --resume brings them back"
        return [f"some of the sim's disks are not here{advice * may_resume}"]
    for each in found:
        is_over = each.is_finished or (each.run / USAGE_FILE).exists()
        if has_all and each.dumps and (is_record_whole or is_over):
            return []
    if is_record_whole and (_is_counted(found) or (has_all and _has_no_lists_yet(found[0].run))):
        return []
    return ["the record cannot say what the stakes had acknowledged, and their final disks are not all here"]


def _of_hosts(
    holdings: Holdings, traces: Mapping[Name, Trace], end_s: float, is_record_whole: bool, are_accepted: Accepting
) -> list[str]:
    runs, logged = [each.run for each in holdings.found], wholly_logged(holdings.lives)
    present, reported_s = set[int](), dict[Name, float]()
    for each in holdings.found:
        released = load_releases(each.run).ends
        if any(holdings.lives.get(name, LoggedLife()).size < end for name, end in released.items()):
            logged = [host for host in logged if host != each.host]
        has_log = bool(released) and each.host in logged
        has_record = _is_counted([each]) and (is_record_whole or _is_whole(each.run))
        if each.has_disks and (has_record or has_log or (each.is_finished and each.dumps)):
            present.add(each.host)
        for life, last_s in _shown_lives(each.run).items() if has_record else ():
            reported_s[each.host, life] = max(last_s, reported_s.get((each.host, life), 0.0))
    absent = [host for host in range(max(each.hosts for each in holdings.found)) if host not in present]
    handed_over, former = retired_alone(runs), _former_machines(holdings.found)
    if _absences(absent, logged, handed_over, [host for host, _ in former]):
        gone = retired(runs)
        absent = [host for host in absent if not (host in gone and are_accepted({_machine(host, gone[host] - 1)}))]
        former = [each for each in former if not are_accepted({_machine(*each)})]
    if doubts := _absences(absent, logged, handed_over, [host for host, _ in former]):
        return doubts
    evidence = Evidence(holdings.lives, traces, reported_s, end_s, *_launches(holdings, traces))
    if hosts := lost_together(evidence, are_accepted):
        return [
            f"{_named(hosts)} fell silent together, and may have acknowledged readings that only they held. "
            "Their folders of that time are lost, or are not among these; a copy that was made before they "
            "stopped does not stand for them. Hosts that were first launched well after the start look the same"
        ]
    return []


def _shown_lives(run: Path) -> dict[int, float]:
    """How far each life went that ran in this folder. A copy from before the last one ended may lack some of that."""
    lives = {report["life"]: report["last_s"] for report in _reports(run) if "life" in report}
    if lives and is_unfinished_copy(run / REPORTS, listed(run / JOURNALS, "*.wal")):
        del lives[max(lives)]
    return lives


def _launches(holdings: Holdings, traces: Mapping[Name, Trace]) -> tuple[list[float], float]:
    """As `Evidence` takes them. A life is named by the Unix time of its start, in microseconds."""
    about = read_run(holdings.found[0].run)
    if not (about.get("start_at") and about.get("speedup")):
        return [], 0.0
    first_s = [math.inf] * about["hosts"]
    for host, life in holdings.lives.keys() | traces.keys():
        first_s[host] = min(first_s[host], (life / 1e6 - about["start_at"]) * about["speedup"])
    return first_s, LAUNCH_GRACE_S * about["speedup"]


def _is_whole(run: Path) -> bool:
    with noted_in([]):
        open_record([run], ACKS, ACKS).record.table("acks")
        return True
    return False


def _is_counted(found: Sequence[Copies]) -> bool:
    """Whether these folders of one machine have the list of each life's acknowledgements."""
    if "engine" not in read_run(found[0].run):  # another program's record has no lists to be held against
        return True
    lists = set[str]().union(*(lists_of_acks(each.run) for each in found))
    return len(lists) >= max(1, *(sum("life" in report for report in _reports(each.run)) for each in found))


def _has_no_lists_yet(run: Path) -> bool:
    with noted_in([]):
        return is_from_before_lists(run)
    return False


def _reports(run: Path) -> list[dict]:
    with noted_in([]):
        return reports_in(run)
    return []


def _machine(host: int, generation: int) -> str:
    return f"machine {generation + 1} of host {host} is gone"


def _former_machines(found: Sequence[Copies]) -> list[tuple[int, int]]:
    """Each replaced machine that may hold readings of its own, and whose folder is not among these."""
    former = replaced_in_company([each.run for each in found])
    for each in found if former else ():
        with noted_in([]):
            former -= tenures(each.run) if each.has_disks else set()
    return sorted(former)


def _absences(absent: list[int], logged: list[int], handed_over: Container[int], former: list[int]) -> list[str]:
    """What one host acknowledged is on some other. That other may be a second that is absent."""
    absent = [host for host in absent if not (host in handed_over and host in logged)]
    if len(absent + former) <= 1 and set(absent) <= set(logged):
        return []
    doubts = [f"the disks of {_named(absent)} are in none of these folders"] if absent else []
    if former:
        doubts.append(
            f"the replaced machines of {_named(sorted(set(former)))} may have acknowledged readings while they were "
            "cut off with another, and their folders are not among these"
        )
    return doubts


def _named(hosts: Sequence[int]) -> str:
    names = ", ".join(map(str, hosts[:_HOSTS_NAMED])) + ", ..." * (len(hosts) > _HOSTS_NAMED)
    return f"host{'s' * (len(hosts) > 1)} {names}"
