# A full `--data` disk kept acknowledgements in memory, and a stop dropped them

Entry: new

**Found by** an independent tester (a model). A host ran for 140 rounds on a full disk and was stopped by SIGTERM. Of 379 readings on both disks, 19 were never in `acks/` or in any log.

**Cause.** Stakes' files have room set aside, so they went on storing and answering. The host's log could not be written, and what it could not write it neither offered to the other machines nor
kept. It sent the answers all the same, so no asker offered those readings again.

**Fix.** Entries that are not yet synced are part of the log, and are copied to the other machines from memory. Frames wait until the acknowledgements made before them are synced, here or there.

**Cost.** A host with a full disk and no other machine to take its log passes no frames until one of the two changes.

**Test:** `test_a_machine_whose_own_disk_is_full...` in `tests/engines/host/replication/test_replica.py`.
