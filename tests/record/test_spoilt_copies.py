"""Copies of runs are spoilt as people do. A reader then gives every confirmed reading, or says that it cannot."""

import json
import random
import shutil
from contextlib import ExitStack, suppress
from itertools import product

import pytest

from icestake.engines.sim.run import run_sim
from icestake.errors import UserError
from icestake.record.gathering import gather
from icestake.record.run import open_run
from icestake.record.writer import RecordWriter
from icestake.stake.ledger.disk import Changes
from icestake.stake.ports import Reading, address
from icestake.storage.ack_log import Ack, Sign, encode, sign
from icestake.storage.copies import disk_folder
from icestake.storage.releases import Releases, save_releases
from icestake.storage.sqlite import SqliteDisk, disk_path
from icestake.world.run_folder import start_run
from tests.engines.host import double
from tests.engines.host.support import acks, line
from tests.engines.test_lost_together import keys, listed
from tests.record.planted import disc
from tests.world.support import make

SPOILS = "some folders", "some files", "old over new", "cut short", "zeroed", "renamed", "linked"
SEEDS = 12


class Host:
    """Writes what a host does, by its own writers, but the same bytes each time."""

    def __init__(self, stack, scenario, folder, index, count):
        self.run, self.index, self.count, self.log = folder / f"run{index}", index, count, b""
        start_run(scenario, self.run, {"engine": "processes", "start_at": 5.0, "hosts": count, "host": index})
        self.stakes = scenario.stakes.ids[2 * index : 2 * index + 2]
        self.disks = [SqliteDisk(disk_path(disk_folder(self.run), stake)) for stake in self.stakes]
        for disk in self.disks:
            stack.callback(disk.close)
        self.acks, self.estimates = (RecordWriter(self.run, f"host{index}{end}", token="a" * 10) for end in ("", "-0"))
        for name in ("hosts", "disks/mirror"):
            (self.run / name).mkdir()
        (self.run / "hosts" / f"{index}.stakes.json").write_text(json.dumps(self.stakes))

    def play(self, number, hosts):
        t_s, names = 60.0 * number, {address(stake): stake for stake in self.stakes}
        reading = Reading(*names, t_s, 40.0, f"{self.index}-{number}")
        for stake, disk in zip(self.stakes, self.disks, strict=True):
            disk.commit(Changes(add=[reading]))
            self.estimates.estimate(t_s, stake, disc(0))
        self.acks.acknowledged(t_s, self.stakes[0], reading, names)
        for writer in (self.acks, self.estimates):
            writer.commit()
            if number % 3 == 0:
                writer.flush()
        report = {"host": self.index, "hosts": self.count, "life": 7, "first_s": 0.0, "last_s": t_s}
        (self.run / "hosts" / f"{self.index}-7.json").write_text(json.dumps(report))
        if self.count > 1:
            self.log += encode(Ack(t_s, reading.a, reading)) + encode(sign(Sign.ALIVE, t_s, self.index, t_s))
            save_releases(self.run, Releases({(self.index, 7): len(self.log)}, {}, number))
            for host in hosts:
                (host.run / "disks" / "mirror" / f"{self.index}-7.acks1").write_bytes(self.log)


@pytest.fixture(params=[0, 1, 3], ids=["a sim", "a killed host", "three killed hosts"])
def stored(request, tmp_path):
    """A folder with the runs in now/, and with any earlier copies of them in old/."""
    scenario = make(tmp_path, line(2 * request.param or 6), duration_s=1800)
    if not request.param:
        run_sim(scenario, tmp_path / "now" / "run0", 2, make_stake=double.Stake)
        return tmp_path
    with ExitStack() as stack:
        hosts = [Host(stack, scenario, tmp_path / "live", index, request.param) for index in range(request.param)]
        for name, rounds in (("old", range(1, 5)), ("now", range(5, 12))):
            for number, host in product(rounds, hosts):
                host.play(number, hosts)
            shutil.copytree(tmp_path / "live", tmp_path / name)
        for host in hosts:
            host.acks.close()
            host.estimates.close()
    return tmp_path


def spoil(run, old, how, draw):
    """The scenario is left whole, since without it every reader refuses at once."""
    share, tops = draw.choice((0.1, 0.5, 0.9)), sorted(set(run.iterdir()) - {run / "scenario", run / "run.json"})
    files = sorted(path for top in tops for path in (top, *top.rglob("*")) if path.is_file())
    for path in (each for each in (tops if how in ("some folders", "linked") else files) if draw.random() < share):
        if how == "old over new":
            with suppress(FileNotFoundError):
                shutil.copy(old / path.relative_to(run), path)
        elif how in ("cut short", "zeroed"):
            data = path.read_bytes()
            start = data[: draw.randint(0, len(data.rstrip(b"\0")))]
            path.write_bytes(start.ljust(len(data) * (how == "zeroed"), b"\0"))
        elif how == "renamed":
            path.rename(path.with_name(f"{path.stem} (1){path.suffix}"))
        else:
            elsewhere = path.rename(run.with_name(f"elsewhere {draw.random()}"))
            if how == "linked":
                path.symlink_to(elsewhere)


def test_a_spoilt_copy_gives_every_confirmed_reading_or_says_why_not(stored, tmp_path):
    """The record may pass for that of an earlier moment, which ends where a stake's estimates do."""
    whole = sorted((stored / "now").iterdir())
    confirmed, wrong = acks(*whole), []
    assert keys(*whole) <= listed(found := gather(whole)) and confirmed and not found.doubts
    for how, seed in ((how, seed) for how in SPOILS for seed in range(SEEDS)):
        draw, copy = random.Random(f"{how} {seed}"), shutil.copytree(stored / "now", tmp_path / "copy")
        runs = sorted(copy.iterdir())
        for run in draw.sample(runs, draw.randint(1, len(runs))):
            spoil(run, stored / "old" / run.name, how, draw)
        with suppress(UserError):
            if not (found := gather(runs)).doubts and keys(*whole) - listed(found):
                wrong.append(("readings", how, seed))
        with suppress(UserError):
            record = open_run(runs, tables=("estimates", "acks"), current=("acks",)).record
            newest_s = {row["stake"]: row["t_s"] for row in record.table("estimates").sort_by("t_s").to_pylist()}
            due = {row["reading"] for row in confirmed if row["t_s"] <= newest_s.get(row["stake"], 0)}
            if due - set(record.table("acks")["reading"].to_pylist()):
                wrong.append(("record", how, seed))
        shutil.rmtree(copy)
    assert not wrong
