"""Counts the clocks that show each time. A stake that has only taken a time from its neighbours is no witness to it."""

from icestake.stake.clock.election import MOST_CLOCKS, SURE_CLOCKS

MOST_KNOWN = 4 * MOST_CLOCKS
SHORTEST_GAP_ROUNDS, LONGEST_GAP_ROUNDS = 2, 128  # between the times that a stake says what its own clock shows


class Poll:
    """A time is given by its *origin*: what it showed when this stake's timer began."""

    def __init__(self, own_address: int, own_s: float, tolerance_s: float) -> None:
        """`own_s` is the origin of the stake's own clock, or NaN if that is known to be wrong."""
        self._own, self._tolerance_s = own_address, tolerance_s
        self._origins_s = {own_address: own_s}  # by address
        self.clocks = 0  # the most that any one stake is known to have counted for the time that this one keeps
        self._news_round = self._said_round = 0

    @property
    def own_s(self) -> float:
        return self._origins_s[self._own]

    @property
    def is_sure(self) -> bool:
        """Whether no other time could outnumber this one."""
        return self.clocks >= SURE_CLOCKS

    def backs(self, origin_s: float) -> bool:
        return abs(self.own_s - origin_s) <= self._tolerance_s

    def count(self, origin_s: float) -> int:
        return min(sum(abs(each_s - origin_s) <= self._tolerance_s for each_s in self._origins_s.values()), MOST_CLOCKS)

    def hear(self, sender: int, origin_s: float, round_number: int) -> None:
        if sender not in self._origins_s:
            if len(self._origins_s) >= MOST_KNOWN:
                return
            self._news_round = round_number
        self._origins_s[sender] = origin_s

    def review(self, kept_s: float, told_clocks: int = 0) -> None:
        """A time that is sure sets the stake's own clock, as far as polls go."""
        self.clocks = max(self.clocks, told_clocks, self.count(kept_s))
        if self.is_sure:
            self._origins_s[self._own] = kept_s

    def change(self, kept_s: float, clocks: int, round_number: int) -> None:
        self.clocks, self._news_round = 0, round_number
        self.review(kept_s, clocks)

    def objects(self, kept_s: float, round_number: int) -> bool:
        """Whether to say now that its own clock shows another time. It does so ever less often, until there is news."""
        if self.is_sure or not abs(self.own_s - kept_s) > self._tolerance_s:
            return False
        gap = min(max(self._said_round - self._news_round, SHORTEST_GAP_ROUNDS), LONGEST_GAP_ROUNDS)
        if is_due := round_number >= self._said_round + gap:
            self._said_round = round_number
        return is_due
