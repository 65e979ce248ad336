# Readings were repaired by a path for each pair of stores

**Problem.** `acks/` to disks, disks to `acks/`, disks to log and log to `mirrored/` each had their own code and their own idea of what is acknowledged. One pair had none: if a killed job's `--data` folders were all cleaned, the readings were in `acks/` and never went back.
And each start gave the stakes their whole history.

**Design.** `reconcile.py` unites the stores by a 64-bit fingerprint. The authority gets what only another store has, and each disk what it lacks. It runs at each start, once other machines have given the logs back, and after damage that no copy mends.
`mirrored/` is no longer written, since readers take the logs themselves. They still read old ones.

| option for a lone host | verdict |
|---|---|
| a log too, in `--data` and in its run | two more syncs in each step, for a copy on the same machine |
| its record is the authority | chosen: the journal is already a synced log |

**Heirs.** The clients' fault run then broke a promise (8 hosts, seed 90303). A stake lost its disk after its neighbour's host was retired. Their reading was only in that host's logs, so `collect` exited with 0 without it.
A retired host's logs now also go to the hosts of its stakes' neighbours. Each takes them as one more store, and so has the shared readings in its own log.

**Not merged.** Saving disks between `--data` and the run moves more than readings, and `collected/` follows the disks' marks. Logs are not pruned.

**Restarts.** Three hosts of 150 stakes on three cores, at speed-up 150, with a made-up past. Seconds from the launch to the first `submit`, one run each on a busy shared machine. The figures for 0.8.0 are from another day.

| | 1 day | 180 days | 0.8.0 at 180 days |
|---|---|---|---|
| killed, on its own disk | 7.8 | 16.1 | 20 |
| replaced, empty | 7.3 | 30.9 | 19 |

So the aim of 1.2 times is missed: a start still reads every log and disk once. In that run each packet of a returning log copied the whole set of fingerprints. They are now merged in lots. A second run then gave 19.5 and 29.9 s, on a machine loaded to three times its cores. So an empty replacement may be slower than in 0.8.0, which needs timing on an idle one.

## Gaps of unknown origin


A gap that every copy had at an upgrade, or when the disks were replaced, [kept `readings` in doubt](gaps-that-were-made-up-for.md). The record can settle it. If the host's rows of `acks/` that are in no sound entry, up to the log's end, would fill its holes to the byte, they are what the holes held.
`readings` then seeks them on the disks, as it does every row, and the reconciliation has put them there. Rows after the log's end are left out, or a short copy of a later log could make the sum by chance.

**Still in doubt.** If the record lacks the rows too, nothing that is left tells a gap of readings that are on the disks from one of readings that are nowhere. A gap that held a repeated acknowledgement, or a copy kept for a lost neighbour, has bytes with no row. It stays in doubt if its origin is unknown.

If the host's folder was lost too, that doubt is right. Take two histories in which one entry rots in every copy, and the machine is then replaced. In one it was a kept copy. In the other it was as long, and acknowledged a reading between two of that host's stakes. The replacement's record has no row in either, and only the second has lost a reading.
If the folder is whole, [it now says what it recorded](what-a-folder-recorded-of-its-log.md).
