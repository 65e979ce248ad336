"""One stake that tells its neighbours, in every round, that it is sure of the wrong side of a mirror."""

import numpy as np

from icestake.stake.bp.belief import Belief
from icestake.stake.bp.mode import NOW
from icestake.stake.core import particles
from icestake.stake.model import Model
from icestake.stake.radio import wire
from icestake.stake.radio.neighbours import CONFIRMED, MISFIT_UNITS
from icestake.stake.radio.outbox import Outbox
from icestake.stake.stake import Stake

SIGMA_M = 0.3


class Lie:
    """Stands in for a stake's censor. All else that the stake sends and publishes is honest."""

    settled = False  # a liar never sleeps

    def __init__(self, belief: Belief, outbox: Outbox, model: Model, image: complex) -> None:
        self._belief, self._outbox, self._model, self._image = belief, outbox, model, image

    def offer(self) -> None:
        """The lie is most convincing at the place where the mesh has the wrong mode, if there is one."""
        cloud = SIGMA_M * particles.draws(particles.OWN, 0)
        places = [complex(mode.rows[NOW][0]) for mode in self._belief.modes]
        cloud[0] = next((each for each in places if abs(each - self._image) < 0.3 * self._model.range_m), self._image)
        data = np.zeros(particles.CLOUD_BYTES, np.uint8)
        particles.pack_cloud(cloud, self._model.origin, self._model.position_unit_m, self._outbox.round, data)
        head = bytes((CONFIRMED | self._belief.flags, particles.sigma_code(SIGMA_M), MISFIT_UNITS))
        self._outbox.post(wire.BELIEF, None, head + data.tobytes(), eager=1)

    def settle(self, unheard: bool) -> None:
        """The stake does not go on from what it sent."""

    def rejoin(self, absent_s: float) -> None:
        """The lie goes out in every round anyway."""

    def greet(self) -> None:
        """Likewise."""

    def tie_point(self) -> None:
        """A liar has no GPS."""


def make_liar(stake: Stake, image: complex) -> None:
    life = stake.life
    life.locator.censor = Lie(life.belief, life._outbox, life._model, image)
