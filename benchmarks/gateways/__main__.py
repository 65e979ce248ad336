"""`python -m benchmarks.gateways catchment --twin` runs a ground. Given a run's folder, it only measures that."""

import argparse
import tempfile
from dataclasses import replace
from functools import partial
from pathlib import Path

from benchmarks.gateways import batteries, catchment, crevassed, week, with_gateways
from benchmarks.gateways.measures import lines
from icestake.engines.sim import run_sim
from icestake.stake.ports import DAY_S
from icestake.world.builtin.scenarios import BUILT_IN, Survey
from icestake.world.scenario import load_scenario

GROUNDS = BUILT_IN | {"batteries": batteries, "catchment": catchment, "crevassed": crevassed, "week": week}
GROUNDS["batteries-small"] = partial(batteries, stakes=300)


def play(args: argparse.Namespace, folder: Path, gateways: int) -> Path:
    plain = GROUNDS[args.ground](args.seed)
    early = {"duration_s": args.days * DAY_S} if args.days else {}
    plain = Survey(replace(plain.stakes, gateway=None), plain.settings | {"collection": []} | early)
    scenario = load_scenario((with_gateways(plain, gateways) if gateways else plain).write(folder))
    run_sim(scenario, folder / "run", args.workers)
    return folder / "run"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ground", help=f"a run's folder, or one of {', '.join(GROUNDS)}")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--gateways", type=int, default=1)
    parser.add_argument("--workers", type=int)
    parser.add_argument("--twin", action="store_true", help="also run it without gateways")
    parser.add_argument("--against", type=Path, help="the folder of such a twin")
    parser.add_argument("--keep", type=Path, help="a folder for the runs")
    parser.add_argument("--days", type=float, help="stop early")
    parser.add_argument("--maps", type=int, default=8, help="compare the maps at so many times")
    args = parser.parse_args()
    if args.ground not in GROUNDS and not (Path(args.ground) / "office").is_dir():
        parser.error(f"{args.ground} is neither a ground nor the folder of a run with gateways")
    with tempfile.TemporaryDirectory() as scratch:
        run, twin, out = Path(args.ground), args.against, args.keep or Path(scratch)
        if args.ground in GROUNDS:
            run, twin = play(args, out / "gateways", args.gateways), play(args, out / "twin", 0) if args.twin else twin
        for line in lines(run, twin, args.maps):
            print(line, flush=True)


if __name__ == "__main__":
    main()
