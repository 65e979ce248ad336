"""Lets a forked process give back the inherited pages that it has written to but not changed.

Counting a reference up and down leaves a page as it was, yet the process keeps its own copy for good. So the parent
moves its memory into a file that lives in RAM, and maps it from there. A child can then compare a page with the
file's, and drop its copy if they differ in nothing but the counts of pinned objects. Both steps are kernels, because
the interpreter must not run between the reading of a page and its replacement.
"""

import mmap
import os
from contextlib import suppress
from typing import Any

import numpy as np
from numba import types

from icestake.engines.host import system
from icestake.engines.host.forkserver import heap
from icestake.kernel_cache import cached_kernel

_PAGE = mmap.PAGESIZE
_BATCH = _PAGE // 8  # entries of /proc/self/pagemap that are read at once
_SCRATCH_BYTES = 3 * _PAGE  # for those entries, a page of the file, and the same page of memory
_PINNED = heap.PINNED >> 32
_PRESENT, _OF_A_FILE = 63, 61  # bits of an entry
_DONT_NEED = mmap.MADV_DONTNEED
_READ_WRITE = mmap.PROT_READ | mmap.PROT_WRITE
_PRIVATE_FIXED = mmap.MAP_PRIVATE | 0x10

_int, _word = types.intc, types.intp
_pread: Any = types.ExternalFunction("pread", _word(_int, _word, _word, _word))
_pwrite: Any = types.ExternalFunction("pwrite", _word(_int, _word, _word, _word))
_memcmp: Any = types.ExternalFunction("memcmp", _int(_word, _word, _word))
_memcpy: Any = types.ExternalFunction("memcpy", _word(_word, _word, _word))
_madvise: Any = types.ExternalFunction("madvise", _int(_word, _word, _int))
_mmap: Any = types.ExternalFunction("mmap", _word(_word, _word, _int, _int, _int, _word))
_inner = cached_kernel(no_cpython_wrapper=True, no_cfunc_wrapper=True)


class Snapshot:
    """A page's place in the file is its address. Where the system refuses a step, memory just stays as it is."""

    def __init__(self) -> None:
        self._fds: tuple[int, ...] = ()
        self._spans = np.zeros((0, 2), np.int64)

    def warm_up(self) -> None:
        scratch = np.zeros(3 * _BATCH, np.int64)
        _move(-1, -1, self._spans, scratch)
        _restore(-1, -1, self._spans, scratch)

    def take(self) -> tuple[int, ...]:
        """The process must have one thread. Returns the files that its children must keep open."""
        if heap.HAS_IMMORTALS:  # whose references are not counted
            return ()
        with suppress(OSError), open("/proc/self/pagemap", "rb", buffering=0) as pagemap:
            self._scratch = np.frombuffer(mmap.mmap(-1, _SCRATCH_BYTES, mmap.MAP_PRIVATE), np.int64)
            self._spans = spans = _writable_spans(self._scratch.ctypes.data)
            fd = os.memfd_create("heap")
            os.ftruncate(fd, int(spans.max()))
            self._fds = (fd,)
            _move(fd, pagemap.fileno(), spans, self._scratch)
        return self._fds

    def restore(self) -> int:
        """Gives back the unchanged pages, and counts them."""
        if not self._fds:
            return 0
        try:
            pagemap = os.open("/proc/self/pagemap", os.O_RDONLY)
        except OSError:
            return 0
        pages = _restore(self._fds[0], pagemap, self._spans, self._scratch)
        os.close(pagemap)
        return pages


def _writable_spans(scratch_at: int) -> np.ndarray:
    """All but the stack and the scratch, which the kernels themselves write to."""
    spans = []
    for first, end in system.private_spans():
        spans += [(first, min(end, scratch_at)), (max(first, scratch_at + _SCRATCH_BYTES), end)]
    return np.array([span for span in spans if span[0] < span[1]], np.int64)


@cached_kernel(no_cfunc_wrapper=True)
def _move(fd: int, pagemap: int, spans: np.ndarray, scratch: np.ndarray) -> None:
    """Replaces memory by the file, a batch at a time. A batch with no page of its own is left alone."""
    for span in range(len(spans)):
        for first in range(spans[span, 0], spans[span, 1], _BATCH * _PAGE):
            pages = min((spans[span, 1] - first) // _PAGE, _BATCH)
            if _pread(pagemap, scratch.ctypes.data, 8 * pages, first // _PAGE * 8) != 8 * pages:
                return
            while pages and not _is_own(scratch[pages - 1]):
                pages -= 1
            if pages and _pwrite(fd, first, pages * _PAGE, first) == pages * _PAGE:
                _mmap(first, pages * _PAGE, _READ_WRITE, _PRIVATE_FIXED, fd, first)


@cached_kernel(no_cfunc_wrapper=True)
def _restore(fd: int, pagemap: int, spans: np.ndarray, scratch: np.ndarray) -> int:
    count = 0
    for span in range(len(spans)):
        for first in range(spans[span, 0], spans[span, 1], _BATCH * _PAGE):
            pages = min((spans[span, 1] - first) // _PAGE, _BATCH)
            if _pread(pagemap, scratch.ctypes.data, 8 * pages, first // _PAGE * 8) != 8 * pages:
                return count
            for page in range(pages):
                if _is_own(scratch[page]):
                    count += _restore_page(fd, first + page * _PAGE, scratch)
    return count


@_inner
def _restore_page(fd: int, at: int, scratch: np.ndarray) -> bool:
    original: Any = np.intp(scratch.ctypes.data) + _PAGE
    if _pread(fd, original, _PAGE, at) != _PAGE:
        return False
    _memcpy(original + _PAGE, at, _PAGE)
    for word in range(_BATCH, 2 * _BATCH):
        was, now = scratch[word], scratch[word + _BATCH]
        if was != now and not was >> 32 == now >> 32 == _PINNED:
            return False
    _madvise(at, _PAGE, _DONT_NEED)
    if _memcmp(at, original, _PAGE):  # it had been unmapped and mapped anew, and so was no longer the file's
        _memcpy(at, original, _PAGE)
        return False
    return True


@_inner
def _is_own(entry: int) -> bool:
    return entry >> _PRESENT & 1 == 1 and entry >> _OF_A_FILE & 1 == 0
