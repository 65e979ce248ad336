"""python -m benchmarks.cluster.among FOLDER: what a few real hosts cost among 1,000, on one machine.

One process stands in for all the others. It gossips, beats, keeps copies and has no keys, but runs no stakes.
"""

import json
import random
import resource
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import click
import numpy as np

from icestake.engines import processes
from icestake.engines.host import client, system
from icestake.engines.host.addresses import read_listing
from icestake.engines.host.channel import Loop
from icestake.engines.host.idempotency.catch_up import END, Life, Page, Recall
from icestake.engines.host.replication.transfer import PLACE
from icestake.engines.host.share import Share
from icestake.engines.host.transport.majority import Majority
from icestake.engines.host.transport.network import Network
from icestake.engines.host.transport.packets import Kind
from icestake.engines.host.transport.roster import Roster
from icestake.errors import UserError
from icestake.world import builtin
from icestake.world.scenario import load_scenario

SPEEDUP, BEAT_S, GOSSIP_S = 15.0, 0.5, 0.15
KEYLESS = SimpleNamespace(life=Life(1, True), meet=lambda *_: True, winners_for=lambda *_: Page([], END, 0))


class StandIn:
    def __init__(self, loop: Loop, share: Share, index: int, key: bytes, nowhere: Path) -> None:
        self.network = network = Network(loop, share.hosts, index, key, BEAT_S, Counter(), Roster([nowhere], index))
        self._majority = Majority(network)
        Recall(network, KEYLESS, (), network.clock)
        network.handlers |= dict.fromkeys((Kind.FRAMES, Kind.RUMOURS), lambda *_: None)
        network.handlers |= {Kind.GOSSIP: self._gossip, Kind.OFFER: self._keep}

    def _gossip(self, host: int, question: bytes) -> None:
        self._majority._seen_s[:] = self.network.clock() - np.random.uniform(0.5, 2.5, len(self.network.hosts))
        self._majority._asked(host, question)

    def _keep(self, host: int, body: bytes) -> None:
        owner, life, start = PLACE.unpack_from(body)
        self.network.send(host, Kind.HAVE, PLACE.pack(owner, life, start + len(body) - PLACE.size))


def cpu_by_name(pid: int) -> Counter[str]:
    """Of a host's first process and all below it."""
    name = Path(f"/proc/{pid}/comm").read_text().split()[0]
    children = [int(each) for path in Path(f"/proc/{pid}/task").glob("*/children") for each in path.read_text().split()]
    role = "stakes" if not children else name if name in ("zygote", "nursery") else "supervisor"
    return sum(map(cpu_by_name, children), Counter({name if name == "emulator" else role: system.cpu_s(pid)}))


@click.command()
@click.argument("folder", type=click.Path(path_type=Path, resolve_path=True))
@click.option("--real", default=8, help="Hosts that really run.")
@click.option("--lead", default=40.0, help="Seconds for them to load.")
@click.option("--settle", default=40.0, help="Seconds for their cold start.")
@click.option("--seconds", default=40.0, help="That are measured after that.")
@click.option("--port", default=13_000)
def main(folder: Path, real: int, lead: float, settle: float, seconds: float, port: int) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    scenario = load_scenario(path := builtin.write("frostmark", folder / "survey", 1))
    lines = (f"127.92.{n // 250}.{1 + n % 250}:{port} rack=r{n % 63}{' spare' * (n >= 1000)}\n" for n in range(1001))
    (listing := folder / "hosts.txt").write_text("".join(lines))
    (hosts, spares), start_at = read_listing(listing), time.time() + lead
    share = Share(scenario, folder, SPEEDUP, start_at, hosts, spares=spares)
    nearest = np.argsort(np.hypot(*(scenario.stakes.xy - scenario.stakes.xy[scenario.stakes.gps][30]).T))
    chosen = list(dict.fromkeys(share.host_of[nearest].tolist()))[:real]
    rows, loop, key = np.flatnonzero(np.isin(share.host_of, chosen)), Loop(), processes._key(share, scenario.key)
    others = [StandIn(loop, share, index, key, folder).network for index in range(1000) if index not in chosen]
    words = "host", path, "--hosts", listing, "--start-at", start_at, "--speedup", SPEEDUP
    with (folder / "log").open("w") as log, ThreadPoolExecutor(real) as pool:
        commands = ((sys.executable, "-m", "icestake", *words, "--index", n, "--out", folder / str(n)) for n in chosen)
        started, asks_s = [subprocess.Popen(map(str, each), stderr=log) for each in commands], []

        def ask() -> None:
            began_s = time.monotonic()
            with suppress(UserError):
                client.ask(folder / str(random.choice(chosen)), scenario.stakes.ids[random.choice(rows)])
            asks_s.append(time.monotonic() - began_s)

        def cpu_until(until_s: float, has_clients: bool) -> Counter[str]:
            while (now_s := time.time()) < start_at + until_s:
                for host in chosen:
                    random.choice(others).send(host, Kind.GOSSIP, bytes(17))
                    if has_clients and random.random() < GOSSIP_S:
                        pool.submit(ask)
                    while (left_s := now_s + GOSSIP_S * (1 + chosen.index(host)) / real - time.time()) > 0:
                        loop.poll(left_s)
                for network in (each for each in others if each.watched):
                    network.beat()
            return sum((cpu_by_name(each.pid) for each in started), Counter())

        try:
            loaded, settled, ended = cpu_until(-1, False), cpu_until(settle, False), cpu_until(settle + seconds, True)
        finally:
            for each in started:
                each.kill()
    figures = {"CPU seconds to launch": {name: round(each / real, 2) for name, each in loaded.items()}}
    figures["cores"] = {name: round(each / real / seconds, 4) for name, each in (ended - settled).items()}
    figures["ask, in ms: median, slowest 1%"] = (1000 * np.quantile(asks_s, [0.5, 0.99])).round(1).tolist()
    click.echo(json.dumps(figures))


if __name__ == "__main__":
    main()
