"""What every peer is given, and how it is scored."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from icestake.record.central import CHI2_95, clear_chance
from icestake.record.estimates import USABLE_REACH_M
from icestake.record.network import Network
from icestake.record.scores import MISLEADING_ERROR_M
from icestake.stake.ports import RadioSheet


@dataclass(frozen=True)
class Problem:
    """Links in both directions, ordered by receiver. As a gift to the peers, blocked and wild readings are removed."""

    xy: np.ndarray  # the truth, about its own centre
    gps: np.ndarray
    fixes: np.ndarray
    gps_sigma_m: float
    offset_sigma_m: float
    scale_sigma: float
    receiver: np.ndarray
    sender: np.ndarray
    reverse: np.ndarray  # the same link, the other way
    range_m: np.ndarray
    sigma_m: np.ndarray
    loss: np.ndarray

    @property
    def starts(self) -> np.ndarray:
        return np.searchsorted(self.receiver, np.arange(len(self.xy) + 1))

    def arrivals(self, rng: np.random.Generator) -> np.ndarray:
        """Which of one round's messages get through."""
        return rng.random(len(self.loss)) >= self.loss


def pose(network: Network, radio: RadioSheet) -> Problem:
    distance_m = np.hypot(*np.subtract(*network.xy[network.links.T]).T)
    clear = np.flatnonzero(clear_chance(network, network.range_m - distance_m, network.sigma_m) > 0.5)
    receiver, sender = np.vstack([network.links[clear], network.links[clear, ::-1]]).T
    order = np.argsort(receiver, kind="stable")
    link, centre = np.tile(clear, 2)[order], network.xy.mean(axis=0)
    return Problem(
        xy=network.xy - centre,
        gps=network.gps,
        fixes=network.fixes - centre,
        gps_sigma_m=network.gps_sigma_m,
        offset_sigma_m=network.offset_sigma_m,
        scale_sigma=network.ranging.scale_sigma,
        receiver=receiver[order],
        sender=sender[order],
        reverse=np.argsort(order)[(order + len(clear)) % len(order)],
        range_m=network.range_m[link],
        sigma_m=network.sigma_m[link],
        loss=radio.loss + (radio.edge_loss - radio.loss) * (distance_m[link] / radio.range_m) ** 2,
    )


class Score(NamedTuple):
    error_m: float
    reach_m: float
    coverage: float
    open_share: float
    misleading_share: float


def score(error_m: np.ndarray, reach_m: np.ndarray, covered: np.ndarray) -> Score:
    usable = reach_m <= USABLE_REACH_M
    shares = (covered.mean(), (usable & covered).mean(), (usable & (error_m > MISLEADING_ERROR_M)).mean())
    return Score(float(np.median(error_m)), float(np.median(reach_m)), *map(float, shares))


def score_gaussians(miss: np.ndarray, covariance: np.ndarray, level: float = CHI2_95) -> Score:
    """`miss` is each estimate less the truth. `level` is the squared radius of the region, in sigmas."""
    distance = np.einsum("ni,nij,nj->n", miss, np.linalg.inv(covariance), miss)
    return score(np.hypot(*miss.T), np.sqrt(level * np.linalg.eigvalsh(covariance)[:, 1]), distance <= level)
