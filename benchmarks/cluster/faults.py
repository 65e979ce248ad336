"""What goes wrong, and what the operator does. Any faults may overlap, but none takes the last copy of anything."""

import math
from collections import Counter
from collections.abc import Iterator, Sequence

from benchmarks.cluster.checker import BrokenPromiseError
from benchmarks.cluster.machine import Machine
from benchmarks.cluster.simulation import Simulation
from benchmarks.cluster.wire import Cut
from icestake.errors import UserError

KINDS = "kill", "reboot", "pause", "cut", "wipe", "restore", "damage"
_SPANS_S = 0.3, 0.3, 1.0, 1.0, 3.0, 8.0
_CALM_S = 8.0  # after this long, every host hears all that it needs again
_LEAST_MACHINES = 4
_ABSENCES_S = 7.0, 9.0, 10.0, 11.0, 12.0, 15.0, 19.0, 25.0, 40.0  # round the times of a takeover


class Faults:
    def __init__(self, simulation: Simulation) -> None:
        self.counts: Counter[str] = Counter()  # of hosts struck
        self._world, self._draw, self._wire = simulation, simulation.draw, simulation.wire
        self._absent: list[Machine] = []  # for so long that spares may take their places
        self._kinds = self._draw.sample(KINDS, self._draw.randint(2, len(KINDS)))  # a few kinds reach deeper

    def storm(self, span_s: float) -> None:
        world, draw = self._world, self._draw
        until_s, each_s = self._wire.now_s + span_s, draw.choice((5, 15)) / len(world.members)
        due_s = self._wire.now_s
        while due_s < until_s:
            first, chance = draw.choice(world.members), draw.random()
            struck = self._rack(first) if chance < 0.03 else world.members if chance < 0.035 else [first]
            self._strike(draw.choice(self._kinds), struck, draw.choice(_SPANS_S))
            due_s += draw.expovariate(1 / each_s)
            world.run(due_s - self._wire.now_s)

    def lose_what_is_promised(self) -> None:
        """After a calm, a whole rack or two machines go at once."""
        world = self._world
        world.settle()
        world.has_clients = True
        world.run(_CALM_S)
        world.checker.is_calm = True
        world.run(2.0)
        world.checker.is_calm = False
        two = self._draw.sample(world.members, 2)
        both = [each for each in world.members if each.address.name in (two[0].address.name, two[1].address.name)]
        struck = self._draw.choice((both, self._rack(two[0])))
        if lost := self._only_on(struck) & world.checker.released.keys():
            raise BrokenPromiseError(f"{struck} have the only copies of {min(lost)}")
        self._strike("wipe", struck, 1.0)

    def outlast(self) -> None:
        """Some machines are killed, paused or cut off together for long. Faults may go on, among the spares too."""
        world, draw = self._world, self._draw
        world.settle()
        world.has_clients = True
        world.run(draw.uniform(0, 3))
        kind, span_s = draw.choice(("reboot", "pause", "cut", "cut")), draw.choice(_ABSENCES_S)
        self._absent = self._some_members()
        while len(world.spares) < len(self._absent):
            world.list_spare()
        if self._absent:
            self._strike(kind, self._absent, span_s, is_exact=True)
        for _ in range(round(span_s / 5) + 2):
            if world.spares and draw.random() < 0.2:
                self._strike(
                    draw.choice(("kill", "pause", "cut")), [draw.choice(world.spares)], draw.choice(_ABSENCES_S)
                )
            draw.choice((self.storm, world.run))(5.0)
        world.settle()
        self._absent, self.counts["takeover"] = [], world.takeovers

    def forget(self) -> None:
        """After a takeover, a host goes back to an earlier disk, and is cut off with the machine that was ousted."""
        world, draw = self._world, self._draw
        world.settle()
        world.has_clients = True
        old, forgetful = draw.sample(world.members, 2)
        others = [each for each in world.members if each not in (old, forgetful)]
        behind = [old, *draw.sample(others, draw.randint(0, min(1, (len(world.members) - 3) // 2)))]
        while len(world.spares) < len(behind) + 1:
            world.list_spare()
        forgetful.disk.back_up()
        self._strike("cut", behind, math.inf, is_exact=True)
        world.run(draw.uniform(12, 30))
        lost = self._only_on([*behind, forgetful]) & forgetful.disk.held
        if forgetful in world.members and not any(
            type(each) is bytes or each in world.checker.released for each in lost
        ):
            is_traceless = draw.random() < 0.7
            world.note(f"{forgetful} goes back to a {'snapshot' if is_traceless else 'copy'}, and joins {behind}")
            forgetful.kill(1.0, has_power=draw.random() < 0.2)
            forgetful.disk.roll_back() if is_traceless else forgetful.disk.restore()
            self._wire.cuts = [Cut({each.address[:2] for each in (*behind, forgetful)}, math.inf)]
            self.counts["forget"] += 1
            world.run(draw.uniform(5, 30))
        world.settle()
        self.counts["takeover"] = world.takeovers

    def retire(self) -> None:
        world, gone = self._world, self._some_members()
        left = [each for each in world.members if each not in gone]
        names, racks = {each.address.name for each in left}, {each.address.rack for each in left}
        if gone and len(names) >= _LEAST_MACHINES and len(racks) >= 2:
            self._oust("retire", gone, [], [each.index for each in gone])

    def replace(self) -> None:
        """New machines take the places of some hosts, and perhaps of one that was retired."""
        world, gone = self._world, self._some_members()
        retired = sorted(set(range(len(world.listed))) - {each.index for each in world.members})
        new = [world.add_spare(index) for index in [each.index for each in gone] + retired[: self._draw.randint(0, 1)]]
        if new:
            self._oust("replace", gone, new, {each.index: each.address for each in new})

    def _some_members(self) -> list[Machine]:
        members = self._world.members
        some = self._draw.sample(
            members, min(self._draw.choice((1, 1, 2, len(members) // 3, 3)), (len(members) - 1) // 2)
        )
        return [] if self._only_on(some) else some

    def _oust(self, verb: str, gone: list[Machine], new: list[Machine], hosts: object) -> None:
        """The old machines are dead, or cut off together and still running. Faults may go on while word spreads."""
        world, draw = self._world, self._draw
        left = [each for each in world.members if each not in gone]
        asked, call, storms = draw.choice(left), draw.getrandbits(60), [3.0] * draw.randint(0, 1)
        world.note(f"{verb} {gone} through {asked}; new: {new}")
        world.members = left + new
        self._wire.cuts.append(cut := Cut({each.address[:2] for each in gone + world.ousted}, math.inf))

        def switch_off() -> None:
            for machine in gone + world.ousted:
                machine.kill(math.inf)
                machine.is_fenced = True

        def unmet() -> Iterator[str]:
            waiting, are_off = f"{asked} does not run", all(each.is_fenced for each in gone + world.ousted)
            if host := asked.running():
                try:
                    waiting = getattr(host.membership, verb)(call, hosts, are_off).get("waiting")
                except UserError as error:
                    if "--switched-off" in (waiting := str(error)):
                        switch_off()
            if waiting:
                if "stands" in waiting and storms:
                    self.storm(storms.pop())
                yield waiting

        for machine in gone * draw.randint(0, 1):
            machine.kill(math.inf)
        world.run_until(unmet)
        world.ousted += gone
        self.counts[verb] += len(new or gone)
        cut.until_s = self._wire.now_s + draw.choice((0, _CALM_S))

    def _strike(self, kind: str, struck: Sequence[Machine], span_s: float, is_exact: bool = False) -> None:
        draw, until_s = self._draw, self._wire.now_s + span_s
        if kind == "restore" and any(each.disk.backed_up is None or draw.random() < 0.1 for each in struck):
            for machine in struck:
                machine.disk.back_up()
            return
        if kind in ("wipe", "restore", "damage") and self._only_on([*struck, *self._absent]):
            kind = "reboot"
        self._world.note(f"{kind} {struck} for {span_s:g} s")
        self.counts[kind] += len(struck)
        if kind == "cut":
            more = draw.sample(self._world.members, draw.choice((0, 0, 1, len(self._world.members) // 2)))
            more *= not is_exact
            self._wire.cuts.append(Cut({each.address[:2] for each in (*struck, *more)}, until_s, draw.random() < 0.3))
            return
        for machine in struck:
            if kind == "pause":
                machine.resumes_s = max(machine.resumes_s, until_s)
                continue
            down_s = max(span_s, machine.resumes_s - self._wire.now_s) if machine in self._absent else span_s
            machine.kill(down_s, has_power=kind == "kill" or (kind != "reboot" and draw.random() < 0.5))
            if kind == "wipe":
                machine.disk.wipe()
            elif kind == "restore":
                machine.disk.restore()
            elif kind == "damage":
                machine.disk.damage(draw)

    def _rack(self, machine: Machine) -> list[Machine]:
        return [each for each in self._world.members if each.address.rack == machine.address.rack]

    def _only_on(self, machines: Sequence[Machine]) -> set[object]:
        """A reading or key that they know to have spread, but which no other member has."""
        held = set().union(*(each.disk.held for each in machines))
        return held.difference(*(each.disk.held for each in self._world.members if each not in machines))
