"""The central bound: what a robust least-squares solve of all the evidence achieves, started at the truth."""

from dataclasses import dataclass

import numpy as np
from scipy.sparse import csr_array, diags_array, sparray
from scipy.sparse.linalg import LinearOperator, SuperLU, cg
from scipy.special import expit
from scipy.stats import chi2, exponnorm, norm

from icestake.record.inverse import diagonal_blocks, factorise
from icestake.record.network import Network, read_network
from icestake.world.scenario import Scenario

CHI2_95 = float(chi2.ppf(0.95, 2))
STEPS = 12
_SETTLED_M = 0.003
_TETHER_M = 1000.0  # a prior at the start, which gives a stake that nothing holds a finite, huge region
_LONGEST_STEP_M = 2.0  # a floppy part takes several steps, not one far past where its linearisation holds
_LEAST_WILD_SHARE = 1e-3
_LEAST_WEIGHT = 1e-9  # the selected inverse needs every link to stay in the factor's pattern


@dataclass(frozen=True)
class Central:
    """One entry for each of `network.rows`."""

    network: Network
    xy: np.ndarray
    covariance: np.ndarray  # (stakes, 2, 2), within the true mode
    ambiguous: np.ndarray
    information: csr_array  # over every x and y, then the shared offset and scale
    ranges: csr_array  # the links' part of it is this times itself

    @property
    def error_m(self) -> np.ndarray:
        return np.hypot(*(self.xy - self.network.xy).T)

    @property
    def reach_m(self) -> np.ndarray:
        return gaussian_reach_m(self.covariance)

    def medians_m(self) -> tuple[float, float] | None:
        """Error and reach without the mirror-ambiguous stakes, if any others exist."""
        if self.ambiguous.all():
            return None
        return float(np.median(self.error_m[~self.ambiguous])), float(np.median(self.reach_m[~self.ambiguous]))


def gaussian_reach_m(covariance: np.ndarray) -> np.ndarray:
    """The longer semi-axis of each 95% ellipse."""
    return np.sqrt(CHI2_95 * np.linalg.eigvalsh(covariance)[:, 1])


def central_bound(scenario: Scenario, t_s: float = 0.0) -> Central:
    """For the stakes planted by `t_s`. Every stake needs a true position."""
    return solve(read_network(scenario, t_s))


def solve(network: Network) -> Central:
    """Gauss-Newton on the positions and the shared offset and scale. A range weighs by its chance of being clear."""
    count = len(network.xy)
    if not count:
        return Central(
            network, network.xy, np.empty((0, 2, 2)), np.empty(0, bool), csr_array((0, 0)), csr_array((0, 0))
        )
    ambiguous = network.ambiguous(network.links, network.gps)
    pull, shift = np.full((count, 2), _TETHER_M**-2), np.zeros((count, 2))
    pull[network.gps], shift[network.gps] = network.gps_sigma_m**-2, network.fixes - network.xy[network.gps]
    prior, target = np.append(pull, [1, 1]), np.append(shift, [0, 0])
    state = np.zeros(2 * count + 2)  # shifts from the truth, then offset and scale in units of their sigmas
    inverse = None
    for _ in range(STEPS):
        jacobian, weights, residual_m = _linearise(network, state)
        information = (jacobian.T @ diags_array(weights) @ jacobian + diags_array(prior)).tocsr()
        inverse = inverse or Inverse(information)
        gradient = jacobian.T @ (weights * residual_m) + prior * (target - state)
        step, _ = cg(information, gradient, rtol=1e-3, maxiter=8, M=LinearOperator(information.shape, inverse.times))
        state += np.clip(step, -_LONGEST_STEP_M, _LONGEST_STEP_M)
        if np.quantile(np.abs(step), 0.95) < _SETTLED_M:
            break
    del inverse  # frees the first factors before the last are made
    xy, ranges = network.xy + state[:-2].reshape(-1, 2), diags_array(np.sqrt(weights)) @ jacobian
    covariance = Inverse(information).blocks() + network.shared_sigma_m**2 * np.eye(2)
    return Central(network, xy, covariance, ambiguous, information, ranges)


def clear_chance(network: Network, residual_m: np.ndarray, sigma_m: np.ndarray) -> np.ndarray:
    """How likely a range that is this much too long is to be neither blocked nor wild."""
    ranging = network.ranging
    blocked = min(ranging.nlos_share, 0.5)
    other = np.full(residual_m.shape, max(ranging.glitch_share, _LEAST_WILD_SHARE) / (20 * network.radio_range_m))
    if blocked and ranging.nlos_mean_m:
        other += blocked * exponnorm.pdf(residual_m, ranging.nlos_mean_m / sigma_m, scale=sigma_m)
    return expit(np.log1p(-blocked) + norm.logpdf(residual_m, scale=sigma_m) - np.log(other))


def _linearise(network: Network, state: np.ndarray) -> tuple[sparray, np.ndarray, np.ndarray]:
    xy = network.xy + state[:-2].reshape(-1, 2)
    a, b = network.links.T
    dx, dy = (xy[a] - xy[b]).T
    distance_m = np.hypot(dx, dy)
    # The slight turn keeps a link along an axis from leaving an exact zero, which the factors would drop.
    angle = np.arctan2(dy, dx) + 1e-9
    cos, sin = np.cos(angle), np.sin(angle)
    offset_m, scale_m = np.full(len(a), network.offset_sigma_m), network.ranging.scale_sigma * distance_m
    values = np.column_stack([cos, sin, -cos, -sin, offset_m, scale_m])
    columns = np.column_stack([2 * a, 2 * a + 1, 2 * b, 2 * b + 1, np.tile([xy.size, xy.size + 1], (len(a), 1))])
    jacobian = csr_array((values.ravel(), columns.ravel(), 6 * np.arange(len(a) + 1)), (len(a), len(state)))
    residual_m = network.range_m - distance_m - state[-2] * offset_m - state[-1] * scale_m
    chance = np.maximum(clear_chance(network, residual_m, network.sigma_m), _LEAST_WEIGHT)
    return jacobian, chance / network.sigma_m**2, residual_m


class Inverse:
    """Of a matrix that is sparse but for its last two rows and columns, which are eliminated apart."""

    def __init__(self, information: sparray) -> None:
        self._factors: SuperLU = factorise(information[:-2, :-2])
        border = information[-2:].toarray()
        self._response = self._factors.solve(border[:, :-2].T)
        self._shared = np.linalg.inv(border[:, -2:] - border[:, :-2] @ self._response)

    def times(self, vector: np.ndarray) -> np.ndarray:
        shared = self._shared @ (vector[-2:] - self._response.T @ vector[:-2])
        return np.concatenate([self._factors.solve(vector[:-2]) - self._response @ shared, shared])

    def blocks(self) -> np.ndarray:
        response = self._response.reshape(-1, 2, 2)
        return diagonal_blocks(self._factors) + response @ self._shared @ response.transpose(0, 2, 1)
