"""Whether a patch bears out that stakes without a link are out of earshot, as it was laid on that belief."""

import itertools
from collections.abc import Iterable

from icestake.stake.bootstrap.patch import Patch
from icestake.stake.bootstrap.patch_graph import EARSHOT
from icestake.stake.model import Model
from icestake.stake.radio.range_list import RangeList

LEFT_OUT = 0.15  # of the near pairs, in a field log: outages and late readings leave out fewer
FOLDED, FEW_PAIRS = 0.25, 4  # the same where the stakes range for themselves, and chance leaves out more at first


def leaves_pairs_out(patch: Patch, lists: Iterable[RangeList], model: Model) -> bool:
    """Whether many stakes that the patch has near each other have no link, though their lists have room.

    Either the lists leave pairs out, as a field log may, or the patch is folded over itself.
    """
    linked = {each.owner: set(each.tags) for each in lists if model.replayed or each.is_short}
    points = [each for each in zip(patch.tags.tolist(), patch.points.tolist(), strict=True) if each[0] in linked]
    missing = [
        b not in linked[a] and a not in linked[b]
        for (a, one), (b, other) in itertools.combinations(points, 2)
        if abs(one - other) < EARSHOT * model.range_m
    ]
    return sum(missing) > (LEFT_OUT * len(missing) if model.replayed else max(FOLDED * len(missing), FEW_PAIRS))
