"""What keeping readings costs: radio bytes, CPU per call, commits against a plain log, and export time.

Run from the repository root: python -m benchmarks.readings [radio] [cpu] [commits] [export]
"""

import os
import struct
import sys
import tempfile
import time
import timeit
import zlib
from collections.abc import Callable
from pathlib import Path

import numpy as np

from icestake.stake.ledger import records as wire
from icestake.stake.ledger.disk import Changes
from icestake.stake.ledger.ledger import Ledger
from icestake.stake.ports import Reading, address
from icestake.storage.csv_file import write_csv
from icestake.storage.holdings import disk_folder, dump_disks, read_holdings
from icestake.storage.memory import MemoryDisk
from icestake.storage.sqlite import SqliteDisk, disk_path
from tests.stake.ledger.net import ROUND_S, Net, grid

SIDE = 12
OWN, PEERS = address("own"), [address(f"peer{index}") for index in range(12)]


def radio() -> None:
    """144 ledgers with up to 12 neighbours each and 20% loss. Costs are per stake, over 50 rounds after a fault."""
    net = Net(grid(SIDE))
    net.run(500, ranging=0.19)
    old = {node: node.disk.copy() for node in net.nodes}
    net.run(500, ranging=0.19)
    net.run(30)
    delays = [(t_s - reading.t_s) / ROUND_S for t_s, _, reading in net.acks]
    print(f"{len(delays):,} readings, {2 * len(delays) / len(net.nodes):.0f} a disk")
    print(f"each: {net.section_bytes / len(delays):.1f} section bytes, {net.own_frames / len(delays):.2f} extra frames")
    print("rounds to acknowledge: median {:.1f}, 99% {:.1f}, most {:.1f}".format(*np.percentile(delays, [50, 99, 100])))
    apart = [node for index, node in enumerate(net.nodes) if (index // SIDE + 3 * (index % SIDE)) % 5 == 0]
    for name, nodes, disk_for in (
        ("a fifth get empty disks", apart, lambda node: MemoryDisk(node.name)),
        ("a fifth get disks of half the age", apart, old.get),
        ("all restart with their disks", net.nodes, lambda node: node.disk),
    ):
        for node in nodes:
            net.restart(node, disk_for(node))
        net.section_bytes = net.own_frames = rounds = 0
        for _ in range(50):
            rounds += net.missing() > 0
            net.run(1)
        cost = f"{net.section_bytes / len(net.nodes):.0f} bytes, {net.own_frames / len(net.nodes):.1f} extra frames"
        print(f"{name}: whole after {rounds} rounds, {cost}")


def cpu() -> None:
    ledger, peer = Ledger(OWN, MemoryDisk("own"), ROUND_S, 0.0), Ledger(PEERS[0], MemoryDisk("peer0"), ROUND_S, 0.0)
    offers = (Reading(PEERS[0], other, 60.0, 50.0) for other in PEERS[1:4])
    for_others = b"".join(wire.pack_batch(*each[:2], wire.Cargo.OFFER, [each], 200)[0] for each in offers)
    clock = iter(range(0, 10**9, 60))

    def whole_reading() -> None:
        now_s = next(clock)
        ledger.measured(PEERS[0], now_s, 50.0)
        ledger.sync(now_s)
        peer.hear(OWN, ledger.compose(now_s, 200), now_s)
        peer.sync(now_s)
        ledger.hear(PEERS[0], peer.compose(now_s, 200), now_s)
        ledger.sync(now_s)

    calls: dict[str, Callable[[], object]] = {
        "hear, empty section": lambda: ledger.hear(PEERS[0], b"", 0.0),
        "hear, offers for others": lambda: ledger.hear(PEERS[0], for_others, 0.0),
        "sync and urgency with nothing to do, which an idle stake skips": lambda: (
            ledger.sync(0.0),
            ledger.urgency(0.0),
        ),
        "one reading, both ends": whole_reading,
    }
    for name, call in calls.items():
        print(f"{name}: {min(timeit.repeat(call, number=2000, repeat=7)) / 2000 * 1e6:.2f} us")


def commits(count: int = 2000) -> None:
    """One reading a commit. The log is the least that could work: checksummed records and one sync, with no index."""
    readings = [Reading(OWN, PEERS[index % 12], 60.0 * index, 50.0) for index in range(count)]
    with tempfile.TemporaryDirectory() as folder:
        disk = SqliteDisk(disk_path(Path(folder), "own"))
        log = os.open(Path(folder) / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)

        def append(reading: Reading) -> None:
            record = struct.pack("<QQdd", *reading[:4])
            os.write(log, record + zlib.crc32(record).to_bytes(4, "little"))
            os.fdatasync(log)

        for name, files, commit in (
            ("SQLite", "own*", lambda reading: disk.commit(Changes(add=[reading], evidence_s=reading.t_s))),
            ("log", "log", append),
        ):
            wall_s, cpu_s = time.perf_counter(), time.process_time()
            for reading in readings:
                commit(reading)
            wall_us, cpu_us = (time.perf_counter() - wall_s) / count * 1e6, (time.process_time() - cpu_s) / count * 1e6
            size = sum(path.stat().st_size for path in Path(folder).glob(files))
            print(f"{name}: {wall_us:.0f} us a commit, {cpu_us:.0f} us of CPU; {size // 1024} KiB for {count} readings")
        os.close(log)


def export(stakes: int = 20_000, per_disk: int = 150) -> None:
    ids = [f"S{index:05d}" for index in range(stakes)]
    addresses = [address(stake_id) for stake_id in ids]
    with tempfile.TemporaryDirectory() as folder:
        run = Path(folder)
        paths = [disk_path(disk_folder(run), stake_id) for stake_id in ids]
        for index, path in enumerate(paths):
            disk = SqliteDisk(path)
            disk.commit(
                Changes(
                    add=[Reading(disk.owner, addresses[index - 1 - k % 12], 60.0 * k, 50.01) for k in range(per_disk)]
                )
            )
            disk.close()
        for source in ("SQLite files", "a dump"):
            if source == "a dump":
                dump_disks(run, "all", paths)
            start_s = time.perf_counter()
            table = read_holdings([run], ids).table
            write_csv(table, run / "readings.csv")
            print(
                f"{len(table):,} rows of {stakes:,} disks to CSV, from {source}: {time.perf_counter() - start_s:.1f} s"
            )


if __name__ == "__main__":
    parts = {part.__name__: part for part in (radio, cpu, commits, export)}
    for chosen in sys.argv[1:] or parts:
        parts[chosen]()
