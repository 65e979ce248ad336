# Role packages, and a cache keyed on the whole package

## Problem

`stake/` was 58 flat files with 309 imports between them, and some ran uphill: the outposts imported the mesh, which
imported the patch solver. Names were private ones (landmark, pace, blocked path), and "anchor" meant something other
than it does in every paper on the subject.

Numba keys a cached kernel on the file that defines it. A kernel also holds copies of the constants and inner functions
that it takes from other files, so an edit there, or an upgrade that left the defining file alone, ran old code. The
manual told developers to delete the cache by hand.

## The move

Four things had to move before the layers held: the array aliases, `range_likelihood`, `hidden_variance` and
`as_gaussian`, all to `core`. The scheduler and the crowd's sieve need the ledger, so they got a package above it,
`schedule`, and not a protocol: there is one ledger.

The move was checked by comparing `estimates/`, `traffic/` and `acks/` row for row with 0.6.0's on `demo`, `ridge-small`,
`clusters-small` and `storm-small` (seed 5) and on a 13-stake survey of five days with two wipes. All 350,384 estimates
were identical (507720d). Six tests failed all the same: they replaced a method by its old name, which Python allows
without a word.

"Patch" stayed. The literature on stitching local maps uses it, and "local map" would collide with the map that teams read.

## The cache

| option | against it |
| --- | --- |
| a folder named by the package's digest | old folders pile up, and deleting them can hurt a run of another version |
| the digest of the modules that a kernel can import | saves a compile after an edit to the ledger, but needs a second reading of the imports, and a mistake there is silent |
| the package's digest in place of the file's date (kept) | uses two classes that Numba does not document; a test edits a constant in another file and expects the new value |

A cut file raised whatever `pickle` raises, and zeroed bytes inside machine code can load without any error. So each entry
carries its own digest, and a bad one is a miss. It carries its key too, because Numba numbers its data files, and two
processes that compile at once can otherwise pair an index with the other's file. With no folder to write to, kernels are
compiled in every run.
