# `check` passed a record without its handhelds' rows

Entry: audit-4

An independent tester (a model) planted an unsafe handheld, and removed its part. Missing rounds were only noted.

`check` now exits 2 if more are missing than the handheld's host skipped, was down for, or may still hold. Listing the parts in `parts/` was rejected: it would not cover earlier records.
The test that expected exit 0 for no rows now expects 2.

Test: `test_a_record_that_lacks_a_handhelds_rows_is_not_judged`.
