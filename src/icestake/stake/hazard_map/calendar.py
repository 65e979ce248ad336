"""The map's editions. All stakes work on one at the same time, so that a frame carries the news of many."""

import math

from icestake.stake.model import Model

EDITION_ROUNDS = 36
EDITION_BYTES = 5400  # and an edition lasts until the radio could have sent this much
EARLY_SHARE = 5 / 9  # of an edition: the first is drawn when most stakes have a place, and the third when they settle
YOUNG_EDITIONS = 4  # every stake draws these, while the survey settles
GENERAL_S, DRIFT_M = 8 * 3600.0, 3.0  # and then one in this time, or before the ice can carry a bar this far
# Rounds into an edition. Stakes introduce themselves in the first two, and then:
DRAW = 2  # each draws the ground around it
RELEASE = 9  # each tile's pieces have met, and it may leave its own neighbourhood
SECOND_CALL, SECOND_RELEASE = 16, 22  # near a handheld, stakes that have become able to vouch give their word then
MENDS = (23, 26)  # a radio asks for what has not come
OVERLAP = 28  # it has come as far as it goes, so the edition before it runs out
STALE = 8  # rounds before an edition's end. Pieces that set out later, one by one, would each cost a flood


class Calendar:
    """Edition 0 is the early one. Before it there is no map."""

    def __init__(self, model: Model) -> None:
        self._round_s = model.round_s
        paid_s = 3600 * EDITION_BYTES / max(model.sheet.radio.budget_bytes_per_hour, 1)
        self._rounds = max(EDITION_ROUNDS, math.ceil(paid_s / model.round_s))
        self._early = math.ceil(EARLY_SHARE * self._rounds)
        general_s = min(GENERAL_S, DRIFT_M / model.bound_m_per_s)
        self._general = max(math.floor(general_s / (self._rounds * model.round_s)), 1)

    def is_general(self, edition: int) -> bool:
        """Whether all stakes draw it. The others are drawn only near a handheld or a fault."""
        return edition < YOUNG_EDITIONS or (edition - YOUNG_EDITIONS + 1) % self._general == 0

    def edition(self, t_s: float) -> int:
        rounds = math.floor(t_s / self._round_s)
        if rounds < 2 * self._early:
            return max(rounds // self._early - 1, -1)
        return 1 + (rounds - 2 * self._early) // self._rounds

    def time_s(self, edition: int, rounds: int = 0) -> float:
        """So many rounds into an edition."""
        first = self._early * (edition + 1) if edition < 1 else 2 * self._early + (edition - 1) * self._rounds
        return (first + rounds) * self._round_s

    def general_span_s(self, t_s: float) -> tuple[float, float]:
        """From just before the next words of all stakes, or those that are being given, until their tiles are out."""
        edition = self.edition(t_s)
        while not self.is_general(edition) or self.time_s(edition, DRAW + 2) <= t_s:
            edition += 1
        return self.time_s(edition, -2), self.time_s(edition, DRAW + 2)

    def stale_s(self, edition: int) -> float:
        """From then on only its urgent tiles are sent."""
        return max(self.time_s(edition, OVERLAP), self.time_s(edition + 1, -STALE))

    def expiry_s(self, edition: int) -> float:
        return self.time_s(edition + 1, OVERLAP)
