"""Clients against real processes: python benchmarks/submissions.py crowd|season|waits [--seed N]

crowd   200 clients at once submit towards one stake of 13; it is then wiped, and 65 rounds later all the others are.
season  one stake is handed 1,000 readings with 36-byte keys, with a collection whenever it asks for one.
waits   how long `submit` takes on three hosts that are otherwise idle.
"""

import argparse
import csv
import math
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np

from icestake.engines.host import client
from icestake.errors import UserError

ICESTAKE = [sys.executable, "-m", "icestake"]
ROUND_S = 60
RING = [f"ring{n}" for n in range(12)]
PLACES = {"hub": 0j} | {name: (30 + 25 * (n % 2)) * 1j ** (n / 3) for n, name in enumerate(RING)}
LATER, COLLECT_FIRST = 75, 3


def write_scenario(folder: Path, seed: int, rounds: int, wipes: dict[str, int]) -> None:
    rows = [f"{name},{z.real},{z.imag},{int(n % 4 == 2)},{name[:4]}" for n, (name, z) in enumerate(PLACES.items())]
    (folder / "stakes.csv").write_text("\n".join(["id,x,y,gps,group", *rows]))
    text = f'stakes = "stakes.csv"\nseed = {seed}\nduration_s = {rounds * ROUND_S}\n'
    for group, number in wipes.items():
        text += f'[[fault]]\nkind = "crash"\ndisk = "empty"\nstart_s = {number * ROUND_S}\nduration_s = 120\n'
        text += f'select = {{ group = "{group}" }}\n'
    (folder / "scenario.toml").write_text(text)


@contextmanager
def running(folder: Path, *commands: str) -> Iterator[list[subprocess.Popen]]:
    """Yields in round 20."""
    with (folder / "output.txt").open("w") as log:
        started = [subprocess.Popen([*ICESTAKE, *c.split()], cwd=folder, stdout=log, stderr=log) for c in commands]
    try:
        while now_s(folder / "run0") < 20 * ROUND_S:
            if started[0].poll() is not None:
                raise SystemExit((folder / "output.txt").read_text())
            time.sleep(0.2)
        yield started
    finally:
        for process in started:
            process.terminate()
            process.wait()


def now_s(run: Path) -> float:
    with suppress(UserError):
        return client.ask(run, RING[0], 2)["t_s"]
    return 0.0


def submit(run: Path, a: str, b: str, key: str, timeout_s: float | None = None) -> int:
    """The exit code that the command would give."""
    try:
        client.submit(run, a, b, round(abs(PLACES[a] - PLACES[b]), 2), key, timeout_s)
    except UserError as error:
        return getattr(error, "exit_code", 2)
    return 0


def holders(folder: Path) -> Counter[str]:
    """How many of its ends hold each reading."""
    subprocess.run([*ICESTAKE, "readings", "run0", "--out", "held.csv"], cwd=folder, check=True, capture_output=True)
    with (folder / "held.csv").open() as file:
        rows = (row for row in csv.DictReader(file) if row["stake"] in (row["a"], row["b"]))
        return Counter(row["reading"] for row in rows if row.get("source") != "collected")


def new_keys(seed: int, count: int) -> list[str]:
    rng = random.Random(seed)
    return [str(uuid.UUID(int=rng.getrandbits(128))) for _ in range(count)]


def crowd(folder: Path, seed: int) -> bool:
    write_scenario(folder, seed, 360, {"hub": 200, "ring": 265})
    keys, run = new_keys(seed, 200), folder / "run0"
    with running(folder, "run scenario.toml --out run0 --speedup 300") as (process,), ThreadPoolExecutor(200) as pool:
        codes = list(pool.map(lambda n: submit(run, RING[n % 12], "hub", keys[n], 30), range(200)))
        process.wait()
    held = holders(folder)
    lost = sum(not held[key] for key, code in zip(keys, codes, strict=True) if code == 0)
    print(f"exit codes {dict(Counter(codes))}; {lost} that exited 0 are on no disk")
    print(
        *(
            line
            for line in (folder / "output.txt").read_text().splitlines()
            if line.startswith(("readings", "durable"))
        ),
        sep="\n",
    )
    return not lost


def season(folder: Path, seed: int) -> bool:
    write_scenario(folder, seed, 100_000, {})
    keys, run, lock = new_keys(seed, 1000), folder / "run0", threading.Lock()
    collected_s: list[float] = []

    def insist(n: int) -> int:
        for _ in range(20):
            asked_s = time.monotonic()
            code = submit(run, "hub", RING[n % 12], keys[n])
            if code == COLLECT_FIRST:
                with lock:
                    if not collected_s or collected_s[-1] < asked_s:
                        client.collect(run)
                        collected_s.append(time.monotonic())
                        time.sleep(0.5)  # for the stakes to tell each other
            elif code != LATER:
                break
        return code

    with running(folder, "run scenario.toml --out run0 --speedup 1200"), ThreadPoolExecutor(12) as pool:
        codes = Counter(pool.map(insist, range(len(keys))))
        rounds = now_s(run) / ROUND_S
    held = holders(folder)
    whole = sum(held[key] >= 2 for key in keys)
    print(
        f"exit codes {dict(codes)} after {len(collected_s)} collections and {rounds:.0f} rounds; {whole} at both ends"
    )
    return whole == len(keys)


def waits(folder: Path, seed: int) -> bool:
    write_scenario(folder, seed, 100_000, {})
    (folder / "hosts.txt").write_text("".join(f"127.0.0.{n}:{20000 + os.getpid() % 20000}\n" for n in (1, 2, 3)))
    speedup, keys, rng = 240, new_keys(seed, 96), random.Random(seed)
    common = f"host scenario.toml --hosts hosts.txt --speedup {speedup} --start-at {time.time() + 20}"

    def timed(n: int) -> tuple[float, float]:
        time.sleep(rng.uniform(0, 1))
        arguments = folder / f"run{n % 3}", RING[n % 12], RING[(n + 1) % 12], keys[n]
        marks = [time.monotonic()]
        for _ in range(2):
            marks.append(math.inf if submit(*arguments) else time.monotonic())
        return marks[1] - marks[0], marks[2] - marks[1]

    with running(folder, *(f"{common} --index {n} --out run{n}" for n in range(3))), ThreadPoolExecutor(4) as pool:
        new_s, again_s = np.array(list(pool.map(timed, range(len(keys))))).T
    median, late = np.quantile(new_s * speedup / ROUND_S, [0.5, 0.9], method="higher")
    print(f"rounds at speed-up {speedup}: median {median:.2f}, 90% {late:.2f}; {np.isinf(new_s).sum()} failed")
    print(f"the same key again: median {1000 * np.nanmedian(again_s):.1f} ms")
    return True


if __name__ == "__main__":
    studies = {study.__name__: study for study in (crowd, season, waits)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("study", choices=studies)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        is_good = studies[options.study](Path(name), options.seed)
    sys.exit(not is_good)
