"""The losses that hosts' copies must outlive: one rack or two machines, if three machines in two racks were reached."""

from collections.abc import Sequence

import numpy as np

from icestake.record.machines import UNKNOWN, Site
from icestake.record.run import MOST_LAG_ROUNDS, Incident, Run
from icestake.world.faults import Fault

_CUTTING = ("crash", "pause", "silence", "loss", "partition")  # if declared, these may have been the hosts' network's
_CUTTING_LOSS = 0.5  # under less, a host hears its keepers within its five beats


class Racks:
    """In a hosts file that names no rack, each machine counts as one."""

    def __init__(self, run: Run, losses: Sequence[Incident], repair_rounds: int) -> None:
        self._run, self._repair_s = run, repair_rounds * run.round_s
        self._losses = [loss for loss in losses if loss.declared]
        self._sites = run.machines.sites
        if not any(site.rack for site in self._sites.values()):
            self._sites = {host: Site(site.machine, site.machine) for host, site in self._sites.items()}

    def must_outlive(self, early: Incident, late: Incident) -> bool:
        """Whether these losses, with all others too close to them for new copies, took one rack or two machines."""
        since_s, until_s = early.fault.start_s - self._repair_s, late.fault.start_s + self._repair_s
        close = [loss for loss in self._losses if since_s < loss.fault.start_s < until_s]
        hosts = {host for loss in close for host in self._hosts_of(loss)}
        if not hosts <= self._sites.keys():
            return False
        machines, racks = _counted([self._sites[host] for host in hosts])
        return machines <= 2 or (racks == 1 and all(self._sites[host].rack for host in hosts))

    def could_spread(self, stakes: np.ndarray, t_s: np.ndarray) -> np.ndarray:
        """Whether each stake's host could then reach three machines in two racks, its own included."""
        run = self._run
        # An acknowledgement bears its stake's time. It is released a little later, and later still on a late host.
        released_s = t_s + run.round_s + np.minimum(run.machines.lag_s[stakes], MOST_LAG_ROUNDS * run.round_s)
        cuts = [each for each in run.incidents if each.declared and _may_cut(each.fault)]
        struck = [set(whole_hosts(run, cut).tolist()) for cut in cuts]
        absent = []
        for cut in cuts:  # a host that crashes with others could reach them for as long as it ran
            is_own_crash = np.isin(stakes, cut.stakes) & (cut.fault.kind == "crash")
            absent.append((cut.fault.start_s <= np.where(is_own_crash, t_s, released_s)) & (t_s <= self._back_s(cut)))
        for host, first_s in run.machines.first_s.items():
            if first_s and not run.recorded_from_s[run.machines.of_stake == host].any():  # it was launched late
                struck.append({host})
                absent.append(t_s <= first_s)
        is_partition = [cut.fault.acts_as == "partition" for cut in cuts] + [False] * (len(struck) - len(cuts))
        cases, case = np.unique(np.column_stack([run.machines.of_stake[stakes], *absent]), axis=0, return_inverse=True)
        could = np.zeros(len(cases), bool)
        for number, (own, *in_force) in enumerate(cases.tolist()):
            reached = set(self._sites)
            for fault in np.flatnonzero(in_force):
                is_inside = own in struck[fault]
                reached = reached & struck[fault] if is_inside and is_partition[fault] else reached - struck[fault]
            machines, racks = _counted([self._sites[host] for host in reached])
            could[number] = own in reached and machines >= 3 and racks >= 2
        return could[case.ravel()]

    def _back_s(self, cut: Incident) -> float:
        """A crash ends when the command is run again, and its hosts answer once they have started."""
        run, hosts = self._run, self._hosts_of(cut)
        starts = [life for life in run.machines.lives if life.host in hosts and life.first_s >= cut.fault.end_s]
        firsts = {life.host: life.first_s for life in sorted(starts, reverse=True)}
        return max([cut.fault.end_s, *(firsts.values() if cut.fault.kind == "crash" else ())]) + run.round_s

    def _hosts_of(self, incident: Incident) -> set[int]:
        return set(self._run.machines.of_stake[incident.stakes].tolist())


def whole_hosts(run: Run, incident: Incident) -> np.ndarray:
    """A declared fault that spares no stake of a host is that host's. One that spares any is not."""
    hosts = run.machines.of_stake
    return np.setdiff1d(hosts, [UNKNOWN, *np.unique(np.delete(hosts, incident.stakes))])


def _may_cut(fault: Fault) -> bool:
    return fault.acts_as in _CUTTING and (fault.acts_as != "loss" or (fault.loss or 0.0) >= _CUTTING_LOSS)


def _counted(sites: Sequence[Site]) -> tuple[int, int]:
    return len({site.machine for site in sites}), len({site.rack for site in sites})
