"""Runs the peers on one fresh layout, and words each result as a row of a table."""

import time
from collections.abc import Callable, Iterator
from functools import partial

from benchmarks.peers import central_gtsam
from benchmarks.peers.common import Problem, Score, pose, score_gaussians
from benchmarks.peers.gaussian import belief_propagation, covariance_intersection
from benchmarks.peers.nbp import nbp
from icestake.record.central import solve
from icestake.record.network import read_network
from icestake.world.scenario import Scenario

HEADER = ("method", "round", "median error", "median reach", "coverage", "open", "misleading", "CPU")
SHOWN_ROUNDS = (10, 30, 60, 120, 200)
WARM: dict[str, Callable[[Problem, float, int], Iterator[Score]]] = {
    "gaussian-bp": belief_propagation,
    **{f"reweighted-{rho}": partial(belief_propagation, rho=rho) for rho in (0.5, 0.4, 0.35, 0.3)},
    "intersection": covariance_intersection,
    "aligned": partial(belief_propagation, particles=24),
    **{f"aligned-reweighted-{rho}": partial(belief_propagation, rho=rho, particles=24) for rho in (0.4, 0.35)},
}
COLD: dict[str, Callable[[Problem, int], Iterator[Score]]] = {"nbp": nbp, "nbp-narrow": partial(nbp, width_scale=0.25)}
NAMES = ("central", "gtsam-truth", "gtsam-cold", *WARM, *COLD)


def compare(scenario: Scenario, name: str, rounds: int, start_sigma_m: float = 10.0) -> Iterator[tuple[str, ...]]:
    """Rows under HEADER. The readings are those of the end of the scenario."""
    network = read_network(scenario, scenario.duration_s)
    problem, began_s = pose(network, scenario.hardware.radio), time.process_time()
    if name == "central":
        central = solve(network)
        firm = ~central.ambiguous
        result = score_gaussians((central.xy - network.xy)[firm], central.covariance[firm])
        yield cells(name, "", result, f"{time.process_time() - began_s:.1f} s")
    elif name.startswith("gtsam"):
        solved = central_gtsam.solve(problem, name == "gtsam-cold", scenario.seed)
        cpu = f"{solved.solve_cpu_s:.1f} s for {solved.iterations} steps + {solved.marginals_cpu_s:.1f} s for marginals"
        yield cells(name, "", solved.score, f"{cpu}; {1e3 * solved.cpu_s / len(problem.xy):.2f} ms a stake")
    else:
        label = name if name in COLD else f"{name}, from {start_sigma_m:g} m"
        run = COLD[name](problem, scenario.seed) if name in COLD else WARM[name](problem, start_sigma_m, scenario.seed)
        for number, result in zip(range(1, rounds + 1), run, strict=False):
            if number in SHOWN_ROUNDS or number == rounds:
                yield cells(label, str(number), result, f"{time.process_time() - began_s:.1f} s")


def cells(method: str, round_number: str, result: Score, cpu: str) -> tuple[str, ...]:
    return method, round_number, *(f"{m:.2f} m" for m in result[:2]), *(f"{share:.1%}" for share in result[2:]), cpu


def show(*row: object) -> None:
    print("|", " | ".join(map(str, row)), "|", flush=True)


def show_header(*names: str) -> None:
    print()
    show(*names)
    show(*["---"] * len(names))
