"""What a promise's checker finds."""

from collections import Counter
from dataclasses import asdict, dataclass, field
from typing import Any

SHOWN_PER_CLAUSE = 5


@dataclass(frozen=True)
class Breach:
    clause: str
    round: int  # from 1: round k ends at k times round_s
    stake: str  # where many stakes share the blame, the worst of them
    message: str


@dataclass
class Verdict:
    """A promise holds if no breach was found. `unchecked` says what could not be looked at."""

    breaches: list[Breach] = field(default_factory=list)  # the first few of each clause
    counts: Counter[str] = field(default_factory=Counter)  # all of them, by clause
    unchecked: list[str] = field(default_factory=list)
    unjudged: list[str] = field(default_factory=list)  # what would be a breach, unless rows that are missing excuse it
    beyond: list[str] = field(default_factory=list)  # clauses that no one run can show
    figures: dict[str, Any] = field(default_factory=dict)
    checked: bool = True  # False if no part of the promise could be judged

    @property
    def holds(self) -> bool:
        return not self.counts

    @property
    def is_whole(self) -> bool:
        """Whether all that a run can show was judged."""
        return self.checked and not self.unchecked and not self.unjudged

    def room(self, clause: str, count: int) -> int:
        """Counts breaches, and says how many of them should be described with `name`."""
        room = min(count, max(0, SHOWN_PER_CLAUSE - self.counts[clause]))
        if count:
            self.counts[clause] += count
        return room

    def name(self, clause: str, round_number: int, stake: str, message: str) -> None:
        self.breaches.append(Breach(clause, int(round_number), stake, message))

    def breach(self, clause: str, round_number: int, stake: str, message: str) -> None:
        if self.room(clause, 1):
            self.name(clause, round_number, stake, message)

    def absorb(self, later: "Verdict") -> None:
        """Takes in the verdict on another part of the record. Their figures are counts."""
        shown = Counter(breach.clause for breach in self.breaches)
        for breach in later.breaches:
            shown[breach.clause] += 1
            if shown[breach.clause] <= SHOWN_PER_CLAUSE:
                self.breaches.append(breach)
        self.counts += later.counts
        self.unchecked += later.unchecked
        self.unjudged += later.unjudged
        self.figures |= {name: self.figures.get(name, 0) + count for name, count in later.figures.items()}

    def to_json(self) -> dict[str, Any]:
        return {
            "holds": self.holds,
            "checked": self.checked,
            "breach_counts": dict(self.counts),
            "breaches": [asdict(breach) for breach in self.breaches],
            "whole": self.is_whole,
            "unchecked": self.beyond + self.unchecked,
            "unjudged": self.unjudged,
            **self.figures,
        }
