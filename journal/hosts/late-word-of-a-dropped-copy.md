# Late word of a dropped copy counted

Entry: new

**Found by** an independent tester (a model), by reading. It was shown on the pretend network only.

**Cause.** A stand-in's copy may be dropped after 30 idle seconds, by when no packet about it was thought to be on its way. A `HAVE` that came later made the log's host count that copy again.

**Fix.** A `HAVE` counts only while the host has a stream of that log to its sender. A drop ends the stream.

**Left.** The late packet still counts if the same stand-in has been chosen again meanwhile. Nothing new is released on its word, since it cannot confirm bytes that follow a start which it lacks.

**Ruled out.** A copy that is dropped while `readings` runs raises no doubt, since a file that cannot be read counts only if the other copies leave a hole.

**Tests.** `late_word_of_a_copy_that_has_since_been_dropped` and `a_reader_misses_no_copy_that_is_dropped` in `tests/engines/host/replication/test_pruning.py`.
