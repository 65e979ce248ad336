# A lost machine's readings could be read only at the end

Entry: L3

**Found by** an independent tester (a model), twice: 118 of 139 confirmed readings were in no output while the other hosts ran, or after Ctrl-C.

**Cause.** The mirror's logs were turned into dumps only after the last round, and only for hosts unheard then. No reader knew the logs.

**Fix.** Readers read the logs, and a host with `--data` copies them into its run folder whenever it stops.

**A trap.** If any log stood in for any disk, `check` could never find a loss on several hosts. So for `check` a log adds only what its host's own
folder never got, or the readings of hosts whose disks are in no folder. A first attempt said "stakes with no disk", and so credited a stake that the
scenario had wiped for good. `readings` adds whatever else is in a log and on no disk, under the stake that acknowledged it.
Those rows first had the source `disk`, and an audit took 112 that the scenario had wiped at both ends for missed refills. Their source is now `log`.

**Cost.** A run folder holds up to three hosts' logs, with `--data` too. **Tests:** the second and third of `tests/storage/test_copies.py`.
