# `import` took a submission that was then refused

Entry: new

**Found by** an independent tester (a model), for `readings`. `import` and `stake --readings` had the same fault.

**Cause.** `read_fetched` gave every row, also a submission that its asker held unconfirmed.

**Fix.** Such a row is left out and named, with its key and range. `import` exits 1 unless another source has it, since it may have been confirmed after the copy. A disk that is not whole may have lost the confirmation, so there the row is taken. So is one of disk format 1, whose mark has no checksum and predates the rule that a confirmation is synced first. The first attempt missed that, and the test of that format failed.

A second tester found that a host's saved disks had no such mark, so `import RUN/disks` took the row. Dumps now have a column `offers`, which older ones may lack.

**Cost.** The other end's copy is always taken, since it cannot tell whether the asker has confirmed it.

**Test:** `test_a_submission_whose_outcome_a_copy_cannot_know_is_named_until_another_source_has_it` in `tests/office/test_sources.py`.
