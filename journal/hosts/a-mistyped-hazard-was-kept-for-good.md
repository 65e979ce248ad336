# A mistyped file of a hazard was kept for good

Entry: new

**Found by** an independent tester (a model), as a fault of the change that puts hazards in hosts' logs.

**How it showed.** An edited copy with a slip in its JSON lay in one host's `hazards/` for four seconds. It reached every host, the field tools ended in tracebacks, and each start wrote deleted copies back.

**Cause.** A stray file is named by its own checksum, so it always passed for sound.

**Fix.** A copy is sound only if its time, note and area can be read. Any other is refused by name, and no host logs it.

**Test.** `test_a_mistyped_copy_is_refused_by_name_and_is_not_kept_or_passed_on`.
