"""How a mode's steps gather momentum. Without it, a smooth error would leave the mesh only by diffusion.

A young mesh steps in every round, and has an hour to lose its bend. A settled one steps once in several rounds, and
its momentum is the pace at which the ice is bending it.
journal/localization/following-the-shear.md has the measurements.
"""

from typing import NamedTuple

CARRIED_PER_LINK, CARRIED = 0.08, (0.5, 0.95)  # the fewer a young stake's links, the sooner it rings
RESISTANCE, SETTLED_DRAG, BRAKE = 0.04, 0.008, 0.4
# Those suit anchors that are this many radio ranges away, or more. Nearer ones undo the long bends, and the
# shorter ones that they leave are quicker and would ring.
LONG_SPAN, MOST_QUICKER = 9.0, 3.0
SETTLING = 0.15  # of its momentum is left to a stake that settles, since its rare steps could not stop the rest


class Momentum(NamedTuple):
    small_m: float  # a smaller step than this is part of a smooth motion of the mesh ...
    carried: float  # ... and this share of it is carried into every later round
    resistance: float  # the share of the momentum that is taken off a step ...
    drag: float  # ... and that is lost in a round without one
    particle_drag: float  # no ice moves the particles, so once settled their momentum is only ringing


PLAIN = Momentum(0.0, 0.0, 0.0, BRAKE, BRAKE)  # of several modes, or one on fewer than three links
CROWDED = (
    Momentum(0.2, 0.6, 0.02, 0.02, 0.02),
    Momentum(0.2, 0.6, 0.02, BRAKE, BRAKE),
)  # a crowd is stiff, and has no bend


def momentum_of(links: int, modes: int, span: float, is_crowded: bool, is_settled: bool) -> Momentum:
    """`span` is how far the stake's anchors are, in radio ranges."""
    if links < 3 or modes != 1:
        return PLAIN
    if is_crowded:
        return CROWDED[is_settled]
    quicker = min(max(LONG_SPAN / (span + 1e-9), 1.0), MOST_QUICKER)
    if is_settled:
        return Momentum(0.2, 0.45, RESISTANCE, min(SETTLED_DRAG * quicker**4, BRAKE), BRAKE)
    carried, drag = min(max(CARRIED_PER_LINK * links / quicker, CARRIED[0]), CARRIED[1]), RESISTANCE * quicker
    return Momentum(max(quicker**-2, 0.2), carried, drag, drag, drag)
