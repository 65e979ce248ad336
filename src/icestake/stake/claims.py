"""Whether the peers that claim one place leave the side of a mirror to the word of one of them."""

import itertools

IN_LINE = 0.065  # of the radio's range: places this near a line do not tell its sides apart


def rest_on_one(claims: list[complex], fixes: list[complex], radio_m: float) -> bool:
    """Whether some claim is all that stands off a line through the other claims and the GPS stakes."""
    within_m = IN_LINE * radio_m
    if len(claims) + len(fixes) > 2 and _in_line(claims + fixes, within_m):
        return False
    return any(_in_line(claims[:i] + claims[i + 1 :] + fixes, within_m) for i in range(len(claims)))


def _in_line(places: list[complex], within_m: float) -> bool:
    if len(places) < 3:
        return True
    a, b = max(itertools.combinations(places, 2), key=lambda pair: abs(pair[0] - pair[1]))
    return all(abs(((place - a) * (b - a).conjugate()).imag) <= within_m * abs(b - a) for place in places)
