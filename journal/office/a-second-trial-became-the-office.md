# A trial became the office, and `--take-over` could do nothing

Entry: new

It also settles K133's trials and fleets without a key, but not its receipts on air.

**Found by** independent testers (models). A trial that was run twice gave receipts, and in a fleet without a key any import did. After a move, `--take-over` exited 0 and changed nothing, unless a parcel was new.

**Cause.** A second import was taken for proof of an office, the guard hung on the key, and the name was written only when a receipt was signed.

**Fix.** `--take-over` names the folder before any source is read. One rule holds with a key and without. A fleet whose office nobody has named takes a folder only after four imports whose newest parcels lie in different quarters of an hour.
No number of trials on one copy of the files does that, and the manual's loop does it within the hour.

Only an option could tell a trial that runs that loop from an office. But without any default, a loop that was written for 0.9.0 would never give receipts, and the stakes' logs would fill.

**Cost.** Without `--take-over`, a new or upgraded office gives its first receipts about an hour later. The folder of a scenario without a key must be writable once.

**Tests.** `test_authority.py`.

## A trial that ran the manual's loop

Such a trial still became the office. Now only a folder that 0.9.0 began can do so unnamed, since only its loop can be older than the option.

**Cost.** A new folder gives no receipts until it gets `--take-over`, and says so in every import.

**Test.** `keeps_up_with_the_gateways_for_hours`.

## A trial that 0.9.0 began

It could still become the office, and so could a copy of 0.9.0's office. Now no folder does without `--take-over`.

**Cost.** A loop that was written for 0.9.0 needs that option once. Until then each import says so, and the stakes keep their readings.

**Test.** `gives_no_receipts_until_it_takes_over`.
