"""The whole run on one machine, in a network of its own. Kills stand for power cuts. It takes root, and `ip`."""

import os
import signal
import time
import tomllib
from contextlib import suppress
from pathlib import Path

import tomli_w

from benchmarks.audit.cuts import PrivateNetwork
from benchmarks.racks.load import Load
from benchmarks.racks.site import Site
from icestake.world import builtin

ROUNDS, ROUND_S = 135, 60


def write_scenario(folder: Path, seed: int) -> Path:
    """`demo`, long enough for the recovery from the last fault to be judged."""
    path = builtin.write("demo", folder, seed)
    path.write_text(tomli_w.dumps(tomllib.loads(path.read_text()) | {"duration_s": ROUNDS * ROUND_S}))
    return path


def rehearse(site: Site) -> None:
    network, racks = PrivateNetwork(), range(site.plan.racks)
    subnets = [f"127.{1 + rack}.0.0/16" for rack in racks]
    started = {rack: site.start(rack) for rack in racks}

    def at(round_: int) -> float:
        time.sleep(max(round_ * ROUND_S - site.survey_s(), 0) / site.plan.speedup)
        return time.time()

    def kill(rack: int) -> None:
        for host in started[rack]:
            with suppress(ProcessLookupError):
                if host.returncode is None:
                    os.killpg(host.pid, signal.SIGKILL)
        for host in started[rack]:
            host.wait()

    try:
        at(1)
        with Load(site, collects=True) as load:
            began = at(25)
            kill(1)
            site.declare("crash", [1], began, at(28))
            started[1] = site.start(1)

            began = at(38)
            network.part(subnets[:2], subnets[2:], True)
            site.declare("partition", [0, 1], began, at(48))
            network.part(subnets[:2], subnets[2:], False)

            lost_at = at(55)
            kill(racks[-1])
            started[racks[-1]] = site.start(racks[-1], is_spare=True)
            at(60)
            site.replace(racks[-1], through=0)
            load.wait()
        if any([host.wait() for hosts in started.values() for host in hosts]):
            raise SystemExit(f"a host failed; see {site.root / 'logs'}")
        site.declare("crash", [racks[-1]], lost_at, None)
    finally:
        for rack in racks:
            kill(rack)
