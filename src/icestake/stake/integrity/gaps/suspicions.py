"""The links that neighbours have lately said they suspect. A crack is believed once both ends of a link do.

The link between those two may be down for many hours. So each word is kept, and any stake that hears both joins them.
"""

from collections.abc import Callable

from icestake.stake.integrity.gaps.records import gaps_in, suspicions_in, tag_in

FEWEST_CHANGED = 3  # by the counts of a suspected link's two ends, which both count it. One link alone may misread
MOST_WORDS = 256


class Suspicions:
    def __init__(self, until_s: Callable[[float], float]) -> None:
        self._until_s = until_s
        self._words: dict[tuple[int, int], tuple[int, float]] = {}  # by sender's and far end's tags: count, and expiry

    def hear(self, now_s: float, body: bytes) -> None:
        """Takes a neighbour's word, and the records that follow it. An alarm or a denial settles a link."""
        self._words = {link: word for link, word in self._words.items() if now_s < word[1]}
        near, until_s = tag_in(body), self._until_s(now_s)
        for far in gaps_in(body):
            self._words.pop((near, far), None)
        for far, changed in suspicions_in(body).items():
            if (near, far) in self._words or len(self._words) < MOST_WORDS:
                self._words[near, far] = changed, until_s

    def confirm(self, now_s: float, near: int, far: int, changed: int) -> bool:
        """Whether `far` agrees with `near`, so many of whose links change. Each word serves once."""
        if is_agreed := self._agrees(now_s, near, far, changed):
            del self._words[far, near]
        return is_agreed

    def accuses(self, now_s: float, far: int, near: int) -> bool:
        """Whether `far` suspects its link to `near`, which may have too few others to judge by."""
        return self._agrees(now_s, near, far, 1)

    def mutual(self, now_s: float) -> set[tuple[int, int]]:
        """The links between neighbours on which both ends agree, and have raised no alarm."""
        return {
            (near, far)
            for (near, far), (changed, until_s) in self._words.items()
            if near < far and now_s < until_s and self._agrees(now_s, near, far, changed)
        }

    def _agrees(self, now_s: float, near: int, far: int, changed: int) -> bool:
        theirs, until_s = self._words.get((far, near), (0, now_s))
        return now_s < until_s and changed + theirs >= FEWEST_CHANGED
