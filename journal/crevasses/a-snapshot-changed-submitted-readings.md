# A snapshot dropped submitted readings, and changed others

Entry: new

**Found by** an independent tester (a model). Of nine submissions, `Snapshot.readings` had none, and it had seven ranges that nobody measured.

**Cause.** The table was made from the links' histories. Those are a working copy, in which a taped range is given the radio's bias or left out. They also hold what a lone host has not acknowledged.

**Fix.** It is made from `acks/`. It gains the `reading` column, `count` is an integer, and `a` is the stake that measured, as in `icestake readings`.

**Test.** `test_a_snapshot_has_every_submitted_reading_once_and_as_it_was_given`.
