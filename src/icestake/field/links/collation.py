"""Compiled loops that put readings in their links' order, and digest them."""

import numpy as np

from icestake.kernel_cache import cached_kernel

_compiled = cached_kernel(nogil=True)
_ODD, _HALF = np.uint64(0x9E3779B97F4A7C15), np.uint64(32)

Columns = tuple[np.ndarray, np.ndarray, np.ndarray, np.ndarray, np.ndarray]  # time, range, results, known, by radio


@_compiled
def add_readings(
    links: np.ndarray, bounds: np.ndarray, new: Columns, starts: np.ndarray, stops: np.ndarray, held: Columns
) -> None:
    """Inserts each run of `new` between its link's start and stop, by time and then range, and moves the stop."""
    t_s, range_m, results, known_s, by_radio = held
    for run, link in enumerate(links):
        for row in range(bounds[run], bounds[run + 1]):
            at = stops[link]
            while at > starts[link] and (t_s[at - 1], range_m[at - 1]) > (new[0][row], new[1][row]):
                t_s[at], range_m[at], results[at] = t_s[at - 1], range_m[at - 1], results[at - 1]
                known_s[at], by_radio[at] = known_s[at - 1], by_radio[at - 1]
                at -= 1
            t_s[at], range_m[at], results[at] = new[0][row], new[1][row], new[2][row]
            known_s[at], by_radio[at] = new[3][row], new[4][row]
            stops[link] += 1


@_compiled
def mark_repeats(
    offsets: np.ndarray,
    t_s: np.ndarray,
    range_m: np.ndarray,
    known_s: np.ndarray,
    late_s: np.ndarray,
    is_repeat: np.ndarray,
) -> None:
    """Also lowers each `known_s` to the earliest from there on in its link, and notes by how much."""
    for link in range(len(offsets) - 1):
        for row in range(offsets[link + 1] - 1, offsets[link], -1):
            is_repeat[row] = t_s[row] == t_s[row - 1] and range_m[row] == range_m[row - 1]
            own_s = min(known_s[row - 1], known_s[row] + late_s[row]) if is_repeat[row] else known_s[row - 1]
            known_s[row - 1] = min(own_s, known_s[row])
            late_s[row - 1] = own_s - known_s[row - 1]


@_compiled
def digest_links(starts: np.ndarray, counts: np.ndarray, bits: tuple[np.ndarray, ...], digests: np.ndarray) -> None:
    """Stirs the bits of each link's first readings, in four columns, into its digest."""
    for link in range(len(counts)):
        digest = digests[link]
        for row in range(starts[link], starts[link] + counts[link]):
            for word in bits[0][row], bits[1][row], np.uint64(bits[2][row]), bits[3][row]:
                digest = (digest ^ word) * _ODD
                digest ^= digest >> _HALF
        digests[link] = digest
