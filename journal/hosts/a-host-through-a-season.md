# A host through a season: collections, restarts and waiting clients

## Collections

A stake that is told "collected" stops protecting those readings, so the order is all that matters: hand over, sync a
Parquet part, then tell. The stake gives a mark with its readings and gets the same mark back. Wakes may pass in between,
and the word goes only to the process that gave the mark, since a later one may be on an older disk.

| where the crew's place is kept | after a kill between the sync and the word | after a wipe |
| --- | --- | --- |
| in `collected/`, as a time for each stake | nothing is repeated | readings that were refilled or came late, with old times, are never collected |
| **in the stake** | its readings are handed over again | the same |

Only the second was built. Repeats cost a few rows, and the reader drops them. Parts are never rewritten, so a season's
collections cost what they add.

On many hosts each keeps its own `collected/`. Sending it all to the caller's machine would need a bulk transfer, and make
that machine the one whose loss matters. A host's folder can be lost with its stakes, but the mirror still has every
acknowledged reading, collected or not.

A scenario's collection holds up its step, or a wipe that is due a second later could overtake it. One by command does not.

## Second copies on one machine

A link across two hosts is in the log of the host that acknowledged it, and the radio refills its other end. Once that
first end is lost for good, the asker gives a neighbour a copy, but a neighbour is most likely on the same machine. Replacing
that machine then lost the readings, as a test in `tests/engines/test_processes_hosts.py` shows without the remedy.

| option | trouble |
| --- | --- |
| send every such acknowledgement to the other end's host | a second path between stakes beside the radio, for half of all links on 1,000 machines |
| the asker acknowledges them again | rows in `acks/` dated after the other end lost its disk |
| **the asker hands them to its host's mirror, unrecorded, when it finds the other end out of reach** | one more field in a stake's output |

## Restarts

0.6.0 read every acknowledgement into Python sets, to record none twice, and into lists, to give them back to its stakes.
With 1.5 million in a host's log and record, which is 500 stakes' season:

| | memory added | CPU |
| --- | --- | --- |
| 0.6.0 | 2,087 MiB | 22 s |
| an offset into each log, the last 60 rounds' ids, keys in a scratch database, a file for what each stake is owed | 187 MiB | 18 s |
| and each entry encoded once for its two ends | 167 MiB | 15 s |

What is left is one batch of the record's reader. The offsets are kept beside the record, not the logs, because they say
what that record holds: a replacement has neither, and records everything. They are not synced, since losing them only
repeats rows.

The time could go too, if a host gave its history back only to stakes whose files are missing. I kept it: a disk that is
found damaged at boot, along with its neighbour's, gets its readings only this way.

## Waiting for `submit`

`python benchmarks/submissions.py waits`: 96 submissions on three hosts at speed-up 240, one run each on a busy machine,
all with the ledger of 0.6.0. Up to two timed out in a run.

| | median, rounds | 90% | the same key again |
| --- | --- | --- | --- |
| 0.6.0: each stage waits for the client's next poll | 2.70 | 6.09 | 2 ms |
| each stage starts the next: the key's two votes, the stake's answer, the mirror's copy | 2.27 | 4.06 | 3 ms |
| and the other end's acknowledgement counts, if it is on the same host | 1.30 | 3.02 | 156 ms |
| and it counts for a repeat too | 1.24 | 2.98 | 3 ms |

The third row's slow repeat was a surprise: the client had its answer before the stake that it asked did. The floor is
about one round, half for each stake's next wake. The rest is lost frames and the budget. With the new ledger and stakes
that rest, at 06c078f, the same host gave 1.94 and 3.96 rounds in one run; which of the two costs the difference was not measured.

## Crowds of clients

`python benchmarks/submissions.py crowd --seed N`: 200 clients submit towards one of 13 stakes, which is wiped 65 rounds
before all the others. 0.6.0 took 165 on seed 1. Seeds 1 to 7 now take 35 to 45, and tell nearly all the rest to collect first.
`durable` holds in all seven, and five lose nothing that exited 0. Seeds 1 and 2 lose 4 each, which `check` exempts: on seed 1
their link was in an outage for 64 of the 65 rounds. A second copy is made only after most of a day, so it cannot help there.

With `season`, one stake took 1,000 readings with 36-byte keys in 1,111 rounds and 30 collections, and all are at both ends.
At 06c078f it took 966 rounds and 14 collections; the crowds were not run again.

"Try again later" is retried by the host until the client's time is up, because a crowd of clients would otherwise each have
to. "Collect first" returns at once, since waiting cannot help.
