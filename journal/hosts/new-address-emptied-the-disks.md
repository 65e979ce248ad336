# A new address emptied every `--data` disk

Entry: L2

**Found by** an independent tester (a model), twice. After one line of `hosts.txt` was changed, 311 of 818 acknowledged readings were gone.

**Cause.** The folder's name was a hash of the hosts' addresses, and the pointer to the old one was written over.

**Fix.** The pointer in the run's folder decides, so folders of earlier releases are found too. That also covers a `--data` that is added, dropped or
mounted elsewhere. A new folder's name still depends on the addresses: without them two runs could share one, and a folder of 0.7.0 would not be
found once RUN was lost. After a change of address, the new name is a link to the old folder.

**Tests:** `test_a_run_goes_on_with_the_disks_that_it_has` and the one after it in `tests/storage/test_copies.py`.
