"""When the survivor of a link must have given a neighbour a copy, though the other end died under a day ago."""

import numpy as np

from icestake.record.promises.reach import Reach
from icestake.record.run import Incident, Run
from icestake.stake.radio.bucket import WINDOW_S
from icestake.stake.radio.budget import LOSSY

COPY_ROUNDS = 170  # 120 to miss the other end, and 50 to send its log
LEAST_ROUND_BYTES = 120  # of the budget; a stake with fewer may wait for the day


def must_have_copied(run: Run, reach: Reach, survivors: np.ndarray, death: Incident, loss: Incident) -> np.ndarray:
    """For each stake that `loss` struck. No other fault may have touched it or any stake that it could have chosen."""
    radio, stop = run.scenario.hardware.radio, run.rounds_by(loss.fault.start_s)
    is_ample = radio.budget_bytes_per_hour * run.round_s / WINDOW_S >= LEAST_ROUND_BYTES
    is_clear = not radio.collisions and max(radio.loss, radio.edge_loss) <= LOSSY
    from_s = loss.fault.start_s - COPY_ROUNDS * run.round_s
    if not (is_ample and is_clear and death.fault.start_s <= from_s and death.fault.end_s >= loss.fault.start_s):
        return np.zeros(len(survivors), bool)
    is_troubled = np.zeros(len(run.ids), bool)
    for incident in run.incidents:
        if incident is not death and incident is not loss and incident.fault.end_s >= from_s:
            is_troubled[incident.stakes] = True
    is_calm = ~is_troubled[survivors]
    is_troubled[loss.stakes] = True
    near = reach.near(survivors, stop - COPY_ROUNDS)
    is_calm &= ~(is_troubled[near] & (near >= 0) & (near != survivors[:, None])).any(axis=1)
    stakes, rounds = np.meshgrid(survivors[is_calm], np.arange(stop - COPY_ROUNDS, stop))
    is_calm[is_calm] = reach.has_any(stakes.ravel(), rounds.ravel()).reshape(stakes.shape).all(axis=0)
    return is_calm
