# Some of a host's state was not in its mirrored log

Entry: D35, D36

**Found by** independent testers (models). A host that had lost RUN and `--data` [revived flat batteries](flat-stakes-were-revived.md). A restarted host handed out a field log's row again, and it was stored under another id.

**Cause.** Both are things that the emulated world uses up, and each had a store of its own. Batteries were in JSON files beside the disks. Used rows were guessed from `acks/` by their values, which only the host of the acknowledging end has.

**Fix.** Both are signs in the host's log (`replication/spent.py`), and both ends' hosts log a row. A host that has lost its disk starts stakes on batteries only once that log is back. A field log's rows were already held back until then.

- **The signs are also appended to a file in each of the two folders.** A lone host has no mirror, all hosts may be killed and have `--data` cleaned, and a plain restart should not read a season's log first. Each start unites the copies.
- **An account is logged for each hundredth of a battery, and when it goes flat.** Logging every row of `energy/` would take 110 bytes a stake every ten rounds, or 1.9 MB a stake in a season. This takes 11 kB. A host that has RUN still goes on from `energy/`. One that has lost it gives a stake back less than 1% of its battery.
- **One keeper's log is enough, once the other has been silent for 5 s.** Waiting for both would let one dead machine keep a replacement's stakes off. With neither, the host waits, and says so.

The JSON files of 0.10.0 are taken over. Its used rows are not, so after an upgrade only the stakes' own check keeps a row from before it from being stored twice.

I had hoped that this would also explain [the one-off field log that gives no places](a-one-off-field-log-and-a-restart.md). It does not: no row is lost there, and its tests still fail.

**Tests.** `tests/engines/host/test_spent.py`.
