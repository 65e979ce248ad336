"""The CPU that a stake-round takes: python benchmarks/cpu.py slow|fast|frostmark [--engine processes]

It needs only the `icestake` command beside its Python, so one copy of it can time two releases. `slow` and `fast` are
settled surveys: the difference between a run that ends as they have settled and a longer one, without their checks.
"""

import csv
import math
import random
import resource
import subprocess
import sys
import tempfile
from pathlib import Path

import click

SPEEDS_M_PER_DAY = {"slow": (1.0, 3.0), "fast": (14.0, 25.0)}  # of the fastest stake, and the bound
SPACING_M, STAKES_PER_RECEIVER = 45.0, 200
STAKES_PER_WORKER = 625  # as 20,000 on 32 cores
SETTLING_ROUNDS = 480


def write_stakes(path: Path, count: int, speed_m_per_day: float, seed: int) -> None:
    """A glacier twice as long as it is wide, whose sides move half as fast as its middle."""
    rng, across = random.Random(seed), round(math.sqrt(count / 2))
    receivers = set(rng.sample(range(count), max(count // STAKES_PER_RECEIVER, 5)))
    with path.open("w", newline="") as file:
        rows = csv.writer(file)
        rows.writerow(["id", "x", "y", "gps", "vx_m_per_day"])
        for row in range(count):
            x, y = (SPACING_M * (place + rng.uniform(-0.3, 0.3)) for place in divmod(row, across))
            share = 1 - 2 * (y / (SPACING_M * (across - 1)) - 0.5) ** 2
            rows.writerow([f"S{row}", f"{x:.2f}", f"{y:.2f}", int(row in receivers), f"{share * speed_m_per_day:.4f}"])


def cpu_s(*arguments: object) -> tuple[float, str]:
    """Of one command and all its processes, with what it printed."""
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    done = subprocess.run([sys.executable, "-m", "icestake", *map(str, arguments)], capture_output=True, text=True)
    if done.returncode > 1:
        raise click.ClickException(done.stderr)
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime, done.stdout


def run_cpu_s(scenario: Path | str, out: Path, engine: str, seed: int, *options: object) -> float:
    spent_s, report = cpu_s("run", scenario, "--out", out, "--engine", engine, "--seed", seed, *options)
    lines = report.splitlines()
    print(*(line for line in lines if line.startswith(("open share", "round "))), lines[-1], sep="\n")
    return spent_s - cpu_s("check", out)[0]


@click.command(help=__doc__)
@click.argument("kind", type=click.Choice([*SPEEDS_M_PER_DAY, "frostmark"]))
@click.option("--engine", type=click.Choice(["sim", "processes"]), default="sim")
@click.option("--stakes", default=5000, help="Of `slow` and `fast`.")
@click.option("--rounds", default=480, help="That are timed, once they have settled.")
@click.option("--seed", default=1)
def main(kind: str, engine: str, stakes: int, rounds: int, seed: int) -> None:
    speed, bound = SPEEDS_M_PER_DAY.get(kind, SPEEDS_M_PER_DAY["slow"])
    with tempfile.TemporaryDirectory() as name:

        def survey_cpu_s(count: int, length: int) -> float:
            write_stakes(Path(name, "stakes.csv"), count, speed, seed)
            keys = f'stakes = "stakes.csv"\nduration_s = {60 * length}\nterrain.max_speed_m_per_day = {bound}\n'
            Path(name, "survey.toml").write_text(keys)
            workers = ("--workers", math.ceil(count / STAKES_PER_WORKER)) * (engine == "sim")
            return run_cpu_s(Path(name, "survey.toml"), Path(name, f"run-{length}"), engine, seed, *workers)

        survey_cpu_s(50, 30)  # compiles the kernels
        if kind == "frostmark":
            each_s = run_cpu_s(kind, Path(name, "run"), engine, seed) / (20_000 * 480)
        else:
            settling_s = survey_cpu_s(stakes, SETTLING_ROUNDS)
            each_s = (survey_cpu_s(stakes, SETTLING_ROUNDS + rounds) - settling_s) / (stakes * rounds)
    print(f"{1e6 * each_s:.1f} us a stake-round")


if __name__ == "__main__":
    main()
