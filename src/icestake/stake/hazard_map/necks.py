"""Which of a stake's own links may lie in a neck, by the range lists of its peers.

A stake on a battery ranges each link seldom, so a gap that few links cross could stay unseen for half an hour. The
office closes such necks, and this closes them on a handheld without it. See journal/handhelds/necks-by-radio.md.
"""

from collections.abc import Callable

from icestake.stake.radio.neighbours import Neighbours, tag_of

NECK_LINKS = 4  # on batteries, a gap across fewer can wait 30 rounds for its first ranging
Links = dict[int, set[int]]  # each stake's, by their tags in range lists


class Necks:
    def __init__(self, neighbours: Neighbours, lists: Callable[[], bytes]) -> None:
        """`lists` gives the range lists of this stake and its peers, joined."""
        self._neighbours, self._lists = neighbours, lists
        self._judged: tuple[bytes, set[int]] = b"", set()
        self._narrow: set[int] = set()

    def links(self, now_s: float) -> list[int]:
        """By the far end's address. A list names a silent stake for hours, so those that it misses do not count."""
        neighbours, peers = self._neighbours, self._neighbours.peers
        absent = {tag_of(address) for address, peer in peers.items() if neighbours.absent(peer, now_s)}
        if (judged := (self._lists(), absent)) != self._judged:
            self._judged, self._narrow = judged, narrow_links(tag_of(neighbours.address), _read(judged[0]), absent)
        return [address for address in peers if tag_of(address) in self._narrow]


def _read(joined: bytes) -> Links:
    words, at, lists = memoryview(joined).cast("H"), 0, {}
    while at < len(words):
        end = at + 2 + 2 * words[at + 1]
        lists[words[at]], at = set(words[at + 2 : end : 2]) - {words[at]}, end
    return lists


def narrow_links(own: int, lists: Links, absent: set[int]) -> set[int]:
    """The far ends that too few chains join to it. Any further list could only add chains.

    A link whose far end's list it lacks is left to that end. One that has so few links in all ranges each often.
    """
    links: Links = {}
    for near in lists.keys() - absent:
        for far in lists[near] - absent:
            links.setdefault(near, set()).add(far)
            links.setdefault(far, set()).add(near)
    judged = {tag for tag in lists if len(links.get(tag, ())) >= NECK_LINKS}
    ends = links[own] & judged if own in judged else set()
    return {far for far in ends if not _has_chains(links, own, far)}


def _has_chains(links: Links, start: int, end: int) -> bool:
    """Whether `NECK_LINKS` chains that share no link join the two, by Ford and Fulkerson's augmenting paths."""
    used: set[tuple[int, int]] = set()  # each in the direction of its chain
    for _ in range(NECK_LINKS):
        before, queue = {start: start}, [start]
        for near in queue:
            if end in before:
                break
            found = [far for far in links.get(near, ()) if far not in before and (near, far) not in used]
            before |= dict.fromkeys(found, near)
            queue += found
        if end not in before:
            return False
        far = end
        while far != start:
            near = before[far]
            used ^= {(far, near) if (far, near) in used else (near, far)}
            far = near
    return True
