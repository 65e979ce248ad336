"""The rewritten source means what the stake's does."""

import ast
import re
from itertools import count, islice

import pytest

from icestake.engines.sim.twin import rewrite, support


def evaluated(text, is_rewritten):
    tree, seen = ast.parse(text, mode="eval"), []
    if is_rewritten:
        tree = rewrite._Forms().visit(tree)
    names = {"_lazily": support.lazily, "count": count, "islice": islice, "see": lambda x: seen.append(x) or x}
    return eval(ast.unparse(tree), names), seen


@pytest.mark.parametrize(
    "text",
    [
        "list(islice((see(n) for n in count() if n % 2), 3))",
        "list(islice(((a, see(b)) for a in count() if see(a) for b, _ in zip(range(a), 'xyz') if b), 4))",
        "[list(islice((see(a + b) for b in count()), 2)) for a in range(3)]",
        "list(zip('ab', (see(n) for n in (see(-m) for m in count()))))",
        "sum(see(n) / 3 for n in range(5)) + 1 * {}.get(0, 0.5)",
        "next((see(n) for n in count() if n > 2), None) in (0, *range(4))",
    ],
)
def test_an_expression_does_the_same_work_in_the_same_order(text):
    assert evaluated(text, True) == evaluated(text, False)


def test_each_pause_is_in_one_method_of_the_stake():
    places = [int(each) for _, text in rewrite.modules() for each in re.findall(r"\b_pause\((\d+)\)", text)]
    assert sorted(rewrite.PAUSES[each] for each in places) == sorted(rewrite.PAUSES)
