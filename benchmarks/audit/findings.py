"""What the audit found: breaches by promise and clause, and figures that are only reported."""

from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

EXAMPLES = 3


class Findings:
    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()  # by "promise.clause"
        self.examples: dict[str, list[str]] = {}
        self.figures: dict[str, Any] = {}

    def add(self, clause: str, message: str) -> None:
        self.counts[clause] += 1
        if len(examples := self.examples.setdefault(clause, [])) < EXAMPLES:
            examples.append(message)

    def add_where(self, clause: str, broken: np.ndarray, describe: Callable[[int], str]) -> None:
        places = np.flatnonzero(broken)
        for place in places[:EXAMPLES]:
            self.add(clause, describe(place))
        if len(places) > EXAMPLES:
            self.counts[clause] += len(places) - EXAMPLES

    def holds(self, promise: str) -> bool:
        return not any(clause.startswith(f"{promise}.") for clause in self.counts)

    def lines(self) -> Iterator[str]:
        yield from (f"{name}: {value}" for name, value in self.figures.items())
        for clause, count in sorted(self.counts.items()):
            yield f"BROKEN {clause}: {count:,}"
            yield from (f"    {example}" for example in self.examples[clause])
        yield f"{len(self.counts)} clauses broken" if self.counts else "everything held"
