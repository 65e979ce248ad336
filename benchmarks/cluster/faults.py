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


class Faults:
    def __init__(self, simulation: Simulation) -> None:
        self.counts: Counter[str] = Counter()  # of hosts struck
        self._world, self._draw, self._wire = simulation, simulation.draw, simulation.wire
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

    def retire(self) -> None:
        """Some hosts die, or are cut off together and run on. Faults go on while they are retired."""
        world, draw = self._world, self._draw
        gone = draw.sample(world.members, draw.choice((1, 1, 2, len(world.members) // 3)))
        left = [each for each in world.members if each not in gone]
        names, racks = {each.address.name for each in left}, {each.address.rack for each in left}
        if len(names) < _LEAST_MACHINES or len(racks) < 2 or self._only_on(gone):
            return
        world.note(f"retire {gone}")
        world.members = left
        self._wire.cuts.append(cut := Cut({each.address[:2] for each in world.machines if each not in left}, math.inf))
        if draw.random() < 2:
            for machine in gone:
                machine.kill(math.inf)
        asked, call = draw.choice(left), draw.getrandbits(60)
        storms = [3.0] * draw.randint(0, 1)

        def unmet() -> Iterator[str]:
            if not (host := asked.running()):
                yield f"{asked} does not run"
                return
            try:
                outcome = host.membership.retire(call, [each.index for each in gone])
            except UserError as error:
                outcome = {"waiting": str(error)}
            if "waiting" in outcome:
                if "stands" in outcome["waiting"] and storms:
                    self.storm(storms.pop())
                yield outcome["waiting"]

        world.run_until(unmet)
        world.ousted += gone
        self.counts["retire"] += len(gone)
        cut.until_s = 0

    def _strike(self, kind: str, struck: Sequence[Machine], span_s: float) -> None:
        draw, until_s = self._draw, self._wire.now_s + span_s
        if kind == "restore" and any(each.disk.backed_up is None or draw.random() < 0.1 for each in struck):
            for machine in struck:
                machine.disk.back_up()
            return
        if kind in ("wipe", "restore", "damage") and self._only_on(struck):
            kind = "reboot"
        self._world.note(f"{kind} {struck} for {span_s:g} s")
        self.counts[kind] += len(struck)
        if kind == "cut":
            more = draw.sample(self._world.members, draw.choice((0, 0, 1, len(self._world.members) // 2)))
            self._wire.cuts.append(Cut({each.address[:2] for each in (*struck, *more)}, until_s, draw.random() < 0.3))
            return
        for machine in struck:
            if kind == "pause":
                machine.resumes_s = max(machine.resumes_s, until_s)
                continue
            machine.kill(span_s, has_power=kind == "kill" or (kind != "reboot" and draw.random() < 0.5))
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
