"""A tie point is sent ahead of its stake by as much as it will be behind while it is in use.

Nothing holds the mesh in place, and for an hour after any fault it drifts by centimetres a round. Every stake would
take the drift since the last tie point for a move of its own.
"""

from collections import deque

from icestake.stake.core.gaussian import dot

HALF_ROUNDS = 6  # a pace counts if two spans of this length agree on it, so that ringing and jumps give none
STALE_ROUNDS = 7  # half the time between two tie points, and their way through the flood
MOST_PACE_M = 0.06  # in a round


class Extrapolation:
    def __init__(self) -> None:
        self._places: deque[complex] = deque(maxlen=2 * HALF_ROUNDS + 1)

    def forget(self) -> None:
        self._places.clear()

    def after(self, place: complex) -> complex:
        """Takes this round's place in the mesh. Returns what to add to it."""
        places = self._places
        places.append(place)
        if len(places) <= 2 * HALF_ROUNDS:
            return 0.0j
        earlier, later = places[HALF_ROUNDS] - places[0], place - places[HALF_ROUNDS]
        if (shared_m2 := dot(earlier, later)) <= 0.0:
            return 0.0j
        pace_m = min(min(abs(later), shared_m2 / abs(later)) / HALF_ROUNDS, MOST_PACE_M)
        return STALE_ROUNDS * pace_m * later / abs(later)
