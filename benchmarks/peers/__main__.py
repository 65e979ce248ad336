"""Prints error, reach and coverage by round for other estimators, on a fresh layout with no clusters or ridge."""

import argparse
import secrets
import tempfile

from benchmarks.peers.compare import HEADER, NAMES, compare, show, show_header
from icestake.world.builtin import Layout, survey
from icestake.world.scenario import load_scenario


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("methods", nargs="+", choices=NAMES)
    parser.add_argument("--stakes", type=int, default=20_000)
    parser.add_argument("--gps", type=int, help="default: 60 in 20,000")
    parser.add_argument("--rounds", type=int, default=120)
    parser.add_argument("--start-m", type=float, default=10.0, help="the Gaussian methods' starting error, per axis")
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6))
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        scenario = load_scenario(survey(Layout(options.stakes, options.gps, options.seed), 120).write(folder))
    print(f"{options.stakes:,} stakes, {scenario.stakes.gps.sum()} with GPS, seed {options.seed}")
    show_header(*HEADER)
    for name in options.methods:
        for row in compare(scenario, name, options.rounds, options.start_m):
            show(*row)


if __name__ == "__main__":
    main()
