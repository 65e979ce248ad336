"""A patch as a graph: which stakes are in it, a first layout, and which parts could be mirrored."""

import math

import numpy as np
from numpy.typing import NDArray

from icestake.stake.core.arrays import Floats, Ints, Points
from icestake.stake.core.gaussian import length, unit
from icestake.stake.core.jit import inner

_CANDIDATES = 192
EARSHOT = 0.9  # of the radio's range: nearer stakes than this should have a link
SILENCES = 2  # missing links that it takes to decide a side
NECK = 4  # stakes in a line
FEW, PUSHED = 0.6, 3.5  # of the patch's mean number of links, and of the band that counts as a line


@inner
def _place_of(tags: Ints, count: int, tag: int) -> int:
    for i in range(count):
        if tags[i] == tag:
            return i
    return count


@inner
def _shared_tags(words: NDArray[np.uint16]) -> Ints:
    """The tags that some list marks, with a range of 0, as naming two stakes."""
    shared, count = np.zeros(len(words) // 2, np.int64), 0
    for at in range(0, len(words), 2):
        if words[at + 1] == 0:
            shared[count], count = words[at], count + 1
    return shared[:count]


@inner
def gather(words: NDArray[np.uint16], unit_m: float, most: int, least_links: int) -> tuple[Ints, Floats, Ints, int]:
    """Picks the patch's stakes from range lists, each `owner, count, (tag, range) * count`, the stake's own first.

    Returns their tags, the ranges between them (0 if unknown), how many links each one's own list has (0 if it was
    not heard), and the size of the inner ring: the stake and its peers, who come first. A tag that two stakes share is
    left out: as one point they would pin two places together, and the patch would fold between them.
    """
    tags, listed, shared = np.zeros(_CANDIDATES, np.int64), np.zeros(_CANDIDATES, np.int64), _shared_tags(words)
    edges = np.zeros((len(words) // 2, 3), np.int64)
    count = edge_count = at = ring = 0
    while at < len(words):
        owner = 0
        for entry in range(words[at + 1] + 1):
            tag = int(words[at + 2 * entry])
            place = _place_of(tags, count, tag)
            if place == _CANDIDATES or (at + entry and _place_of(shared, len(shared), tag) < len(shared)):
                if entry == 0:
                    break
                continue
            tags[place], count = tag, max(count, place + 1)
            if entry == 0:
                owner, listed[place] = place, words[at + 1]
            elif place != owner:
                edges[edge_count, 0], edges[edge_count, 1] = owner, place
                edges[edge_count, 2] = words[at + 2 * entry + 1]
                edge_count += 1
        ring = ring or count
        at += 2 * (int(words[at + 1]) + 1)
    known = np.zeros((count, count))
    for e in range(edge_count - 1, -1, -1):
        known[edges[e, 0], edges[e, 1]] = known[edges[e, 1], edges[e, 0]] = edges[e, 2] * unit_m
    chosen, ties, size = np.zeros(most, np.int64), np.zeros(count), 0
    while size < most:
        best = size
        if size >= ring:
            for i in range(count):
                best = i if i == 0 or ties[i] > ties[best] else best
            if ties[best] < least_links:
                break
        chosen[size], size, ties[best] = best, size + 1, -1e9
        for i in range(count):
            if known[best, i] > 0:
                ties[i] += 1.0 + 0.1 / size  # links to the inner ring break ties
    ranges, out_tags, out_listed = np.zeros((size, size)), np.zeros(size, np.int64), np.zeros(size, np.int64)
    for i in range(size):
        out_tags[i], out_listed[i] = tags[chosen[i]], listed[chosen[i]]
        for j in range(size):
            ranges[i, j] = known[chosen[i], chosen[j]]
    return out_tags, ranges, out_listed, ring


@inner
def strangers_of(ranges: Floats, listed: Ints, full_list: int) -> Ints:
    """For each stake, a bit for every other that a complete list shows to be no neighbour of it."""
    out = np.zeros(len(ranges), np.int64)
    for i in range(len(ranges)):
        for j in range(len(ranges)):
            if i != j and ranges[i, j] == 0 and (0 < listed[i] < full_list or 0 < listed[j] < full_list):
                out[i] |= 1 << j
    return out


@inner
def first_layout(ranges: Floats) -> Points:
    """Classical scaling of the shortest paths, then stress majorization that comes to trust only the links."""
    n = len(ranges)
    far = np.zeros((n, n))
    for i in range(n):
        for j in range(n):
            far[i, j] = ranges[i, j] if ranges[i, j] > 0 or i == j else 1e7
    for k in range(n):
        for i in range(n):
            for j in range(n):
                far[i, j] = min(far[i, j], far[i, k] + far[k, j])
    z, x, y = _classical_scaling(far), np.zeros(n), np.zeros(n)
    for i in range(n):
        x[i], y[i] = z[i].real, z[i].imag
    for sweep in range(24):
        unlinked = 0.3 * 0.85**sweep
        for i in range(n):
            pull_x, pull_y, total = 0.0, 0.0, 1e-12
            for j in range(n):  # no branch and no complex number, so that it is vectorised
                is_link = ranges[i, j] > 0
                weight = 1.0 if is_link else unlinked * (j != i)
                dx, dy = x[i] - x[j], y[i] - y[j]
                stretch = (1.0 if is_link else 0.92) * far[i, j] / math.sqrt(dx * dx + dy * dy + 1e-24)
                pull_x, pull_y = pull_x + weight * (stretch - 1.0) * dx, pull_y + weight * (stretch - 1.0) * dy
                total += weight
            x[i], y[i] = x[i] + 1.4 * pull_x / total, y[i] + 1.4 * pull_y / total
    for i in range(n):
        z[i] = complex(x[i], y[i])
    return z


@inner
def _classical_scaling(far: Floats) -> Points:
    n = len(far)
    gram, row = np.zeros((n, n)), np.zeros(n)
    whole = 0.0
    for i in range(n):
        for j in range(n):
            row[i] += far[i, j] ** 2 / n
        whole += row[i] / n
    for i in range(n):
        for j in range(n):
            gram[i, j] = 0.5 * (row[i] + row[j] - whole - far[i, j] ** 2)
    z, axis, product = np.zeros(n, np.complex128), np.zeros(n), np.zeros(n)
    shift = 0.0
    for turn in (1.0 + 0.0j, 1.0j):  # power iteration; the shift keeps negative eigenvalues from winning
        for i in range(n):
            axis[i] = math.sin(1.0 + 2.4 * i * (1.0 + turn.imag))
        value = 0.0
        for _ in range(30):
            value = 1e-12
            for i in range(n):
                total = shift * axis[i]
                for j in range(n):
                    total += gram[i, j] * axis[j]
                product[i] = total
                value += total * total
            value = math.sqrt(value)
            for i in range(n):
                axis[i] = product[i] / value
        value = max(value - shift, 1.0)
        for i in range(n):
            z[i] += turn * (axis[i] * math.sqrt(value))
            for j in range(n):
                gram[i, j] -= value * axis[i] * axis[j]
        shift = 0.15 * value
    return z


@inner
def reachable(links: Ints, start: int, allowed: int, firm: int) -> int:
    """Only `firm` stakes lead on."""
    found, spent, leading = 1 << start, 0, firm | 1 << start
    while found & leading != spent:
        waiting, spent = found & leading & ~spent, found & leading
        for i in range(len(links)):
            found |= links[i] & allowed & -(waiting >> i & 1)
    return found


@inner
def _gain(z: Points, strangers: Ints, part: int, others: int, at: complex, mirror: complex, near_m: float) -> int:
    """How many fewer pairs of `part` and `others` are in earshot, and yet have no link, once the part is mirrored."""
    gain = 0
    for i in range(len(z)):
        if part >> i & 1:
            image = at + mirror * (z[i] - at).conjugate()
            for j in range(len(z)):
                if (strangers[i] & others) >> j & 1:
                    gain += int(length(z[i] - z[j]) < near_m) - int(length(image - z[j]) < near_m)
    return gain


@inner
def _flip_parts(
    z: Points, links: Ints, strangers: Ints, off_line: int, first: int, at: complex, mirror: complex, near_m: float
) -> tuple[int, bool]:
    """Mirrors each part that fits the missing links better so. Returns those that fit alike, and whether any moved."""
    left, doubtful, moved = off_line, 0, False
    for turn in range(-1, len(z)):
        start = first if turn < 0 else turn
        if left >> start & 1:
            part = reachable(links, start, left, -1)
            gain = _gain(z, strangers, part, ~part, at, mirror, near_m) if left != off_line else -SILENCES
            left &= ~part
            if abs(gain) < SILENCES:
                doubtful |= part
            elif gain > 0:
                moved = True
                for i in range(len(z)):
                    if part >> i & 1:
                        z[i] = at + mirror * (z[i] - at).conjugate()
    return doubtful, moved


@inner
def _untied(
    z: Points, links: Ints, firm: int, strangers: Ints, off_line: int, first: int, at: complex, mirror: complex,
    near_m: float,
) -> int:  # fmt: skip
    """The stakes that nothing ties to the first part. Two halves of a spur keep each other apart, and can still be
    mirrored together."""
    tied, before = reachable(links, first, off_line, firm), 0
    while tied != before:
        left, before = off_line & ~tied, tied
        for start in range(len(z)):
            if left >> start & 1:
                part = reachable(links, start, left, firm)
                left &= ~part
                if _gain(z, strangers, part, tied, at, mirror, near_m) <= -SILENCES:
                    tied |= part
    return off_line & ~tied


@inner
def settle_flips(z: Points, used: Floats, strangers: Ints, band_m: float, near_m: float) -> tuple[int, bool]:
    """Finds the parts that hang on a line of stakes, and so fit the ranges equally well when mirrored in it.

    Such a part is mirrored in place if that explains missing links better; the one with the stake nearest the front of
    the list stays put. A peer just off a neck does not count for that: it is on some of the lines through the neck and
    off others, so that both sides would be given up.

    Returns a bit for each stake whose side nothing decides, and whether anything moved.
    """
    n = len(z)
    links, held, mean_held = np.zeros(n, np.int64), np.zeros(n), 0.0
    for i in range(n):
        for j in range(n):
            if used[i, j] > 0:
                links[i], held[i], mean_held = links[i] | 1 << j, held[i] + 1, mean_held + 1 / n
    doubtful, moved = 0, False
    for a in range(n):
        for b in range(a):
            along, off_line, firm, first, clear, on_line = unit(z[b] - z[a]), 0, 0, 0, -1, n
            for i in range(n - 1, -1, -1):
                off_m = abs(((z[i] - z[a]) * along.conjugate()).imag)
                if off_m > band_m:
                    off_line, first, on_line = off_line | 1 << i, i, on_line - 1
                    clear = i if off_m > PUSHED * band_m or i == 0 else clear
                    # Two links fit wherever their ends are, and an NLOS path can push a stake with few off the line.
                    firm |= int(held[i] > 2 and (held[i] > FEW * mean_held or off_m > PUSHED * band_m)) << i
            first = clear if on_line >= NECK and clear >= 0 else first
            if off_line and reachable(links, first, off_line, firm) != off_line:
                alike, flipped = _flip_parts(z, links, strangers, off_line, first, z[a], along * along, near_m)
                doubtful |= alike | _untied(z, links, firm, strangers, off_line, first, z[a], along * along, near_m)
                moved |= flipped
    return doubtful, moved
