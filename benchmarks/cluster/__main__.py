"""python -m benchmarks.cluster --hosts 50 --seeds 1-100 --jobs 8"""

import argparse
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from benchmarks.cluster.run import simulate


def main() -> int:
    parser = argparse.ArgumentParser(description="Simulates hosts under faults. Exits 1 if a promise is broken.")
    parser.add_argument("--hosts", type=int, default=50)
    parser.add_argument("--seeds", default="1", metavar="FIRST[-LAST]")
    parser.add_argument("--storms", type=int, default=4)
    parser.add_argument("--spares", type=int, default=0, help="they take over, and the operator retires nobody")
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--history", action="store_true", help="print each fault and each grant")
    options = parser.parse_args()
    if options.hosts < 3:
        parser.error("three copies need three hosts")
    first, _, last = options.seeds.partition("-")
    seeds, faults, broken, began_s = range(int(first), int(last or first) + 1), Counter(), 0, time.monotonic()
    with ProcessPoolExecutor(options.jobs) as pool:
        outcomes = pool.map(partial(simulate, hosts=options.hosts, storms=options.storms, spares=options.spares), seeds)
        for seed, outcome in zip(seeds, outcomes, strict=True):
            faults, broken = faults + outcome.faults, broken + bool(outcome.broken)
            counts = f"{outcome.faults.total()} faults, {outcome.readings} readings, {outcome.keys} keys"
            verdict = f"BROKEN {outcome.broken}" if outcome.broken else "holds"
            print(*outcome.history * options.history, f"seed {seed}: {counts}: {verdict}", sep="\n", flush=True)
    rate = 60 * faults.total() / (time.monotonic() - began_s)
    print(f"{broken} of {len(seeds)} broken; {rate:,.0f} faults a minute: {dict(sorted(faults.items()))}")
    return bool(broken)


if __name__ == "__main__":
    sys.exit(main())
