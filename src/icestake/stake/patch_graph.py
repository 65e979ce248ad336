"""A patch as a graph: which stakes are in it, a first layout, and which parts could be mirrored."""

import math

import numpy as np
from numpy.typing import NDArray

from icestake.stake.gaussian import length, unit
from icestake.stake.kernel import inner
from icestake.stake.linalg import Floats

Points = NDArray[np.complex128]
Ints = NDArray[np.int64]
_CANDIDATES = 192


@inner
def _place_of(tags: Ints, count: int, tag: int) -> int:
    for i in range(count):
        if tags[i] == tag:
            return i
    return count


@inner
def gather(words: NDArray[np.uint16], unit_m: float, most: int, least_links: int) -> tuple[Ints, Floats, Ints, int]:
    """Picks the patch's stakes from range lists, each `owner, count, (tag, range) * count`, the stake's own first.

    Returns their tags, the ranges between them (0 if unknown), how many links each one's own list has (0 if it was
    not heard), and the size of the inner ring: the stake and its peers, who come first.
    """
    tags, listed = np.zeros(_CANDIDATES, np.int64), np.zeros(_CANDIDATES, np.int64)
    edges = np.zeros((len(words) // 2, 3), np.int64)
    count = edge_count = at = ring = 0
    while at < len(words):
        owner = 0
        for entry in range(words[at + 1] + 1):
            tag = int(words[at + 2 * entry])
            place = _place_of(tags, count, tag)
            if place == _CANDIDATES:
                if entry == 0:
                    break
                continue
            tags[place], count = tag, max(count, place + 1)
            if entry == 0:
                owner, listed[place] = place, words[at + 1]
            elif place != owner:
                edges[edge_count, 0], edges[edge_count, 1] = owner, place
                edges[edge_count, 2] = max(words[at + 2 * entry + 1], 1)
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
    z = _classical_scaling(far)
    for sweep in range(24):
        unlinked = 0.3 * 0.85**sweep
        for i in range(n):
            pull, total = 0.0j, 1e-12
            for j in range(n):
                if j != i:
                    weight, target = (1.0, far[i, j]) if ranges[i, j] > 0 else (unlinked, 0.92 * far[i, j])
                    pull += weight * (z[j] + target * unit(z[i] - z[j]))
                    total += weight
            z[i] += 1.4 * (pull * (1.0 / total) - z[i])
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
def _reachable(links: Ints, start: int, allowed: int) -> int:
    found, before = 1 << start, 0
    while found != before:
        before = found
        for i in range(len(links)):
            if found >> i & 1:
                found |= links[i] & allowed
    return found


@inner
def _silences(z: Points, strangers: Ints, part: int, at: complex, mirror: complex, near_m: float) -> int:
    """Counts the pairs across a cut that would be within earshot and yet have no link. `mirror` 0 leaves them be."""
    count = 0
    for i in range(len(z)):
        if part >> i & 1:
            point = z[i] if mirror == 0 else at + mirror * (z[i] - at).conjugate()
            for j in range(len(z)):
                if strangers[i] >> j & 1 and not part >> j & 1 and length(point - z[j]) < near_m:
                    count += 1
    return count


@inner
def settle_flips(z: Points, used: Floats, strangers: Ints, band_m: float, near_m: float) -> tuple[int, bool]:
    """Finds the parts that hang on a line of stakes, and so fit the ranges equally well when mirrored in it.

    Such a part is mirrored in place if that explains missing links better. Returns a bit for each stake whose side
    nothing decides, and whether anything moved.
    """
    n = len(z)
    links = np.zeros(n, np.int64)
    for i in range(n):
        for j in range(n):
            if used[i, j] > 0:
                links[i] |= 1 << j
    doubtful, moved = 0, False
    for a in range(n):
        for b in range(a):
            along, rest = unit(z[b] - z[a]), 0
            for i in range(n):
                if abs(((z[i] - z[a]) * along.conjugate()).imag) > band_m:
                    rest |= 1 << i
            main = 0  # the part with the stake nearest the front of the list stays put
            for start in range(n):
                if not rest >> start & 1:
                    continue
                part = _reachable(links, start, rest)
                rest &= ~part
                if main:
                    now = _silences(z, strangers, part, z[a], 0.0j, near_m)
                    flipped = _silences(z, strangers, part, z[a], along * along, near_m)
                    if abs(now - flipped) < 2:
                        doubtful |= part
                    elif flipped < now:
                        moved = True
                        for i in range(n):
                            if part >> i & 1:
                                z[i] = z[a] + along * along * (z[i] - z[a]).conjugate()
                main |= part
    return doubtful, moved
