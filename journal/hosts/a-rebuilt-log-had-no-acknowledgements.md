# A log that was rebuilt from the record gave a replacement no rows

Entry: hosts-7

**Found by** an independent tester (a model). After all `--data` folders were lost, and later one host's RUN, 362 of its 501 readings were in no `acks/`, and an open crevasse left the list.

**Cause.** Rows of the record were logged again as mere copies, with no stake, and a replacement records only acknowledgements.

**Fix.** They are logged as the acknowledgements that they were. The record is held against the log's acknowledgements alone, so a log that 0.9.0 rebuilt is mended at the next start. A release passes over readings that have a row, also after a kill before it, and those that two lives have logged.

**Cost.** A start reads its own logs twice.

**Test.** `test_a_log_that_was_rebuilt_from_the_record_gives_a_replacement_its_rows`.
