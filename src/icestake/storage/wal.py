"""Finds damage inside a SQLite write-ahead log, which SQLite itself takes for the end of the log."""

from contextlib import suppress
from pathlib import Path

import numpy as np

_HEADER_WORDS, _FRAME_WORDS = 8, 6
_PAGE_WORDS = 256  # a stake's pages


def hides_commits(path: Path) -> bool:
    """Whether a bad frame in this database's log has whole commits after its own. A power cut tears only the last."""
    with suppress(FileNotFoundError):
        log = Path(f"{path}-wal")
        data = log.read_bytes()
        return _hides_commits(data) and log.read_bytes() == data  # else its stake is writing it
    return False


def _hides_commits(data: bytes) -> bool:
    size = _FRAME_WORDS + _PAGE_WORDS
    count = (len(data) // 4 - _HEADER_WORDS) // size
    if count < 2:
        return False
    stated = np.frombuffer(data, ">u4", _HEADER_WORDS + count * size)
    summed = stated if stated[0] & 1 else stated.view("<u4")
    header, frames = stated[:_HEADER_WORDS], stated[_HEADER_WORDS:].reshape(count, size)
    covered = np.delete(summed[_HEADER_WORDS:].reshape(count, size), np.s_[2:_FRAME_WORDS], axis=1)
    is_whole = (_sums(np.vstack([header[6:], frames[:-1, 4:6]]), covered) == frames[:, 4:6]).all(axis=1)
    has_header = (_sums(np.zeros((1, 2)), summed[None, :6]) == header[6:]).all()
    is_whole &= (frames[:, 2:4] == (header[4:6] if has_header else frames[0, 2:4])).all(axis=1) & (frames[:, 0] > 0)
    if has_header and is_whole.all():
        return False
    commits = np.flatnonzero(frames[:, 1] > 0)
    return bool(is_whole[commits[commits >= (is_whole.argmin() if has_header else 0)][1:]].any())


def _sums(before: np.ndarray, words: np.ndarray) -> np.ndarray:
    """Each row's checksum, carried on from its row of `before`."""
    first, second = before.astype(np.uint32).T
    for even, odd in words.astype(np.uint32).T.reshape(-1, 2, len(words)):
        first = first + even + second
        second = second + odd + first
    return np.column_stack([first, second])
