"""The named terms of a mode's error. docs/algorithm.md gives the equation of each."""

from typing import NamedTuple


class ErrorBudget(NamedTuple):
    """Variances on one axis, in square metres. They add up to that of the mode in the world."""

    particles: float = 0.0  # their spread, scaled by how well the links and the anchors fit
    own_links: float = 0.0  # what the stake's links would leave if its peers were exact
    image: float = 0.0  # the mesh and the anchors' baselines disagree on the place
    anchors: float = 0.0  # the fixes disagree with the mesh, or one of them is in doubt
    old_fixes: float = 0.0  # the ice may have moved or turned since the newest fixes
    lever: float = 0.0  # the stake lies beyond its anchors, which magnifies their errors
    link_faults: float = 0.0  # other accounts of which links are blocked, or of a faulty radio
    rivals: float = 0.0  # another side, or a place that the peers have overruled
    long_radios: float = 0.0  # a district's ranges all read long, or short
    slip: float = 0.0  # the ice may have moved while the links went unchecked
    lag: float = 0.0  # the mesh trails ice that shears
    bend: float = 0.0  # a strip's links cannot show a long bend
    detachment: float = 0.0  # the stake's block may be rifting away from the anchors

    def without(self, names: frozenset[str]) -> "ErrorBudget":
        return self._replace(**dict.fromkeys(names.intersection(DOUBTS), 0.0)) if names else self


DOUBTS = ErrorBudget._fields[2:]  # the terms that a monitor adds to the belief's own spread
