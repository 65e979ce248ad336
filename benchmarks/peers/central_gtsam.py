"""GTSAM, from PyPI: one central Levenberg-Marquardt solve with default settings, and every stake's marginal."""

import time
from typing import NamedTuple

import numpy as np

from benchmarks.peers.common import Problem, Score, score_gaussians

TETHER_M = 1000.0  # a prior at the start, without which a stake with one link makes the marginals fail


class Solved(NamedTuple):
    score: Score
    iterations: int
    solve_cpu_s: float  # building the graph included
    marginals_cpu_s: float

    @property
    def cpu_s(self) -> float:
        return self.solve_cpu_s + self.marginals_cpu_s


def solve(problem: Problem, cold: bool, seed: int) -> Solved:
    """Starts at the truth, or with `cold` at random places in the stakes' bounding box, and GPS stakes at their fix."""
    import gtsam

    start = problem.xy.copy()
    if cold:
        start = np.random.default_rng(seed).uniform(start.min(axis=0), start.max(axis=0), start.shape)
        start[problem.gps] = problem.fixes
    began_s = time.process_time()
    graph, values, noise = gtsam.NonlinearFactorGraph(), gtsam.Values(), gtsam.noiseModel.Isotropic.Sigma
    for stake, point in enumerate(start):
        values.insert(stake, point)
        graph.add(gtsam.PriorFactorPoint2(stake, point, noise(2, TETHER_M)))
    for stake, fix in zip(problem.gps.tolist(), problem.fixes, strict=True):
        graph.add(gtsam.PriorFactorPoint2(stake, fix, noise(2, problem.gps_sigma_m)))
    once = problem.sender < problem.receiver
    columns = (problem.sender, problem.receiver, problem.range_m, problem.sigma_m)
    for a, b, range_m, sigma_m in zip(*(column[once].tolist() for column in columns), strict=True):
        graph.add(gtsam.RangeFactor2(a, b, range_m, noise(1, sigma_m)))
    optimizer = gtsam.LevenbergMarquardtOptimizer(graph, values)
    result = optimizer.optimize()
    solved_s = time.process_time()
    marginals = gtsam.Marginals(graph, result)
    covariance = np.array([marginals.marginalCovariance(stake) for stake in range(len(start))])
    ended_s = time.process_time()
    miss = np.array([result.atPoint2(stake) for stake in range(len(start))]) - problem.xy
    return Solved(score_gaussians(miss, covariance), optimizer.iterations(), solved_s - began_s, ended_s - solved_s)
