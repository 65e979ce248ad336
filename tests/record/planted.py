"""Records written by hand: one that keeps every promise, with hooks for planting a breach in it."""

import json
from dataclasses import dataclass, field
from pathlib import Path

import tomli_w

from icestake.record.check import check_runs
from icestake.record.writer import RecordWriter
from icestake.stake.ledger.disk import reading_id
from icestake.stake.ports import Ellipse, Estimate, Reading, address
from icestake.storage.collected import save_collected
from icestake.storage.holdings import dump_disks, held_table
from icestake.world.run_folder import start_run
from icestake.world.scenario import load_scenario

X0, Y0 = 500_100.0, 6_800_100.0
GROWTH = 0.3 / 86400  # a tenth of the default speed bound
BOX = Estimate(0, 0.0, 500_500.0, 6_800_500.0, 0.0, 0.0, 0.0, (Ellipse(500_500.0, 6_800_500.0, 2200.0, 2200.0, 0.0),))


def fault(kind, first_round, rounds, stakes, **keys):
    """In force from the start of `first_round`, counted from 1; for good if `rounds` is None."""
    times = {"start_s": (first_round - 1) * 60} | ({} if rounds is None else {"duration_s": rounds * 60})
    return {"kind": kind, **times, "select": {"ids": [f"s{i}" for i in stakes]}, **keys}


def place(i):
    return X0 + 40 * (i % 20) + 7 * (i * i % 3), Y0 + 40 * (i // 20) + 5 * (i * i % 5)


def disc(i, radius_m=2.0, off_m=0.5, age_s=0.0):
    x, y = place(i)
    return Estimate(0, age_s, x + off_m, y, 0.0, 0.0, GROWTH, (Ellipse(x + off_m, y, radius_m, radius_m, 0.0),))


def grown(estimate, dt_s):
    more_m = estimate.growth_m_per_s * dt_s
    region = tuple(lobe._replace(a=lobe.a + more_m, b=lobe.b + more_m) for lobe in estimate.region)
    return estimate._replace(age_s=estimate.age_s + dt_s, region=region)


class Disk(list):
    """Holds whatever it is given, as no real disk would."""

    def __init__(self, stake_id):
        self.owner = address(stake_id)


@dataclass
class Planted:
    """Stake s<i> wakes in the middle of each round. s0 to s29 form the group "top"; s0, s19 and s25 have GPS."""

    folder: Path
    stakes: int = 40
    rounds: int = 8
    faults: list = field(default_factory=list)
    declared: list = field(default_factory=list)
    planted_s: dict = field(default_factory=dict)
    settings: dict = field(default_factory=lambda: {"radio": {"outage_share": 0.0}})
    machines: int = 1  # stakes are dealt to them in equal blocks
    racks: list | None = None  # of each machine, if they say
    lag_s: float = 0.0  # how late machine 0 ran
    health: dict = field(default_factory=dict)  # what else each machine reports
    has_truth: bool = True
    mute: tuple = ()  # stakes with no traffic; each other has a row of 0 bytes
    traffic: list = field(default_factory=list)  # (t_s, i, bytes)
    acks: list = field(default_factory=list)
    held: list = field(default_factory=list)  # (i, Reading)
    used: list = field(default_factory=list)  # (i, Reading)
    collected: list = field(default_factory=list)  # (id, readings)

    def reading(self, a, b, t_s, holders, range_m=40.0, held_m=40.0, wait_s=60, collected_m=None, **fields):
        """It is in use from the start, and acknowledged after `wait_s`, if that is not None."""
        reading = Reading(address(f"s{a}"), address(f"s{b}"), t_s, held_m, **fields)
        if wait_s is not None:
            span = reading.count, reading.first_s, reading.last_s
            ack = reading.last_s + wait_s, f"s{b}", reading_id(reading), f"s{a}", f"s{b}", range_m, *span
            self.acks.append((b, ack))
        if collected_m is not None:
            self.collected.append((f"s{a}", [reading._replace(range_m=collected_m)]))
        self.used.append((a, reading))
        self.traffic += [(t_s, a, 16)] * (reading.count == 1)
        self.held += [(holder, reading) for holder in holders]
        return self

    def check(self, edit=lambda number, i, estimate: estimate, given=None):
        """`edit` gives what a stake publishes in a round, or None."""
        runs = self.write(edit)
        return check_runs(
            [runs[m] for m in given or range(self.machines)], self.folder / "declared.toml", central=False
        )

    def write(self, edit=lambda number, i, estimate: estimate):
        scenario = load_scenario(self._write_scenario())
        ids = {address(name): name for name in scenario.stakes.ids}
        runs = [self.folder / f"run{machine}" for machine in range(self.machines)]
        for machine, run in enumerate(runs):
            own = [i for i in range(self.stakes) if i * self.machines // self.stakes == machine]
            start_run(scenario, run, {})
            (run / "hosts").mkdir()
            (run / "hosts" / f"{machine}.stakes.json").write_text(json.dumps([f"s{i}" for i in own]))
            health = {"host": machine, "hosts": self.machines, "packets_lost": 3, "late_rounds": 1}
            health |= {"speedup": 30.0, "worst_lag_wall_s": (machine == 0) * self.lag_s / 30} | self.health
            if self.racks:
                health |= {"machine": f"m{machine}", "rack": self.racks[machine]}
            (run / "hosts" / f"{machine}-0.json").write_text(json.dumps(health))
            disks = {i: Disk(f"s{i}") for i in own}
            with RecordWriter(run, "planted") as writer:
                for i in own:
                    self._publish(writer, i, edit)
                for number, (_, selected) in enumerate(scenario.faults):
                    for i in set(selected) & set(own):
                        writer.fault(number, f"s{i}")
                for t_s, i, size in self.traffic + [(30.0, i, 0) for i in own if i not in self.mute]:
                    if i in disks:
                        writer.traffic(t_s, f"s{i}", size)
                for i, ack in self.acks:
                    if i in disks:
                        writer.ack(*ack)
                for i, reading in self.used:
                    if i in disks:
                        writer.kept(reading.last_s, f"s{i}", [reading], None, ids)
            for i, reading in self.held:
                if i in disks:
                    disks[i].append(reading)
            dump_disks(run, "planted", disks.values())
        save_collected(runs[0], "planted", 0.0, held_table(self.collected, ids))
        return runs

    def _write_scenario(self):
        self.folder.mkdir(exist_ok=True)
        lines = ["id,x,y,gps,group,planted_s"]
        for i in range(self.stakes):
            gps = i in (0, 19, 25)
            x, y = place(i) if gps or self.has_truth else ("", "")
            lines.append(f"s{i},{x},{y},{int(gps)},{'top' if i < 30 else ''},{self.planted_s.get(i, 0)}")
        (self.folder / "stakes.csv").write_text("\n".join(lines))
        settings = {"stakes": "stakes.csv", "duration_s": self.rounds * 60, "fault": self.faults, **self.settings}
        if not self.has_truth:
            (self.folder / "readings.csv").write_text("t_s,a,b,range_m\n0,s0,s1,47\n")
            settings["readings"] = "readings.csv"
        (self.folder / "scenario.toml").write_text(tomli_w.dumps(settings))
        (self.folder / "declared.toml").write_text(tomli_w.dumps({"fault": self.declared}))
        return self.folder / "scenario.toml"

    def _publish(self, writer, i, edit):
        own = [each for each in self.faults + self.declared if f"s{i}" in each["select"]["ids"]]
        last, last_s, woken, wiped = BOX._replace(growth_m_per_s=GROWTH), 0.0, False, False
        for number in range(1, self.rounds + 1):
            t_s = number * 60 - 30
            now = [each for each in own if each["start_s"] <= t_s < each["start_s"] + each.get("duration_s", 1e9)]
            kinds = {each["kind"] for each in now}
            if kinds & {"crash", "pause", "move"} or t_s < self.planted_s.get(i, 0):
                woken, wiped = bool(now), wiped or any(each.get("disk", "keep") != "keep" for each in now)
                continue
            quiet = woken or kinds & {"silence", "partition"}
            last = BOX if wiped else grown(last, t_s - last_s) if quiet else disc(i)
            last_s, woken, wiped = t_s, False, False
            if (estimate := edit(number, i, last)) is not None:
                writer.estimate(t_s, f"s{i}", estimate)


def breaches(report):
    """Every breach named, as (promise, clause, round, stake)."""
    verdicts = report.promises.items()
    return [(name, each.clause, each.round, each.stake) for name, verdict in verdicts for each in verdict.breaches]


def only(numbers, stakes, change):
    """An edit that applies `change(i, estimate)` to these stakes in these rounds."""
    return lambda number, i, estimate: change(i, estimate) if number in numbers and i in stakes else estimate
