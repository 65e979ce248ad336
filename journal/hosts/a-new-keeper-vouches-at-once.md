# Acknowledgements waited for a copy of the whole log

Entry: hosts-11, hosts-12

**Problem.** An independent tester (a model) killed one keeper of a log of 4.9 MB, on a network where one packet in twenty came 2 ms late. Another host's `submit` then took 44 s, and 31 s when the keeper came back empty. At 1% loss it took 10 s.
A season's log of 110 MB would have meant minutes.

**Causes.** A new keeper had to hold the log from its first byte. It threw away any packet that came ahead of its turn, and the sender went back only after 0.2 s.

## What was built

| change | what it does by itself |
|---|---|
| The owner tells a keeper that is over 64 KiB behind to skip to the first entry that is not yet released. | The wait no longer depends on the log's length. |
| Packets that come early are kept. | A late packet costs its own delay, and not 0.2 s. |
| Runs of over 64 KiB go by TCP, in sealed packets of that size. | The past is back on three machines sooner. |

The plan was to cut logs into segment files. But a copy could already have gaps, for damage, and every reader, release and repair knew how to treat one. A keeper that has skipped is a copy with one wide gap, so the stored format did not change and old folders needed nothing.
Two rules had treated a gap as good enough, and now ask whether the sender could fill it: that a keeper has given a log back, and that copies are made up after a retirement.

TCP carries the same sealed and numbered packets as UDP, and answers still go by UDP. So there is no second handshake or replay rule, and a cluster whose firewall passes only UDP goes on working. The simulation has no TCP, and so tests that fall-back.

`python -m benchmarks.new_keeper`, with 100 MB of log and 5% of datagrams lost, in three runs on three busy cores:

| | 1 | 2 | 3 |
|---|---|---|---|
| the first reading's wait, from when the silence was noticed | 0.06 s | 0.25 s | 0.06 s |
| the longest wait while the past was copied | 0.44 s | 0.42 s | 0.43 s |
| until the new keeper had all | 17 s | 16 s | 13 s |

TCP lost nothing in those runs. The copy is far below the 430 MB a second of bare TCP with syncs, probably because the keeper decodes each of two million entries to learn its key. That was not profiled.

**Not built.** The owner could keep its stand-in until a returning keeper has caught up. With the skip, the returning one vouches at once too, and the stand-in keeps its copy until the usual ones are whole.

## Stand-ins kept a retired host's log

A log that had once been lent to a reader stayed marked for the rest of that life, and every holder reads a retired host's log. The mark now ends with the reader.

**Tests.** `tests/engines/host/replication/test_transfer.py`, and `test_a_stand_in_drops_a_copy_once_its_reader_has_finished`.

## One way to call

Four exchanges each had a kind of packet for the question, one for the answer, and their own way to match the two: logs that are owed, settling and unblocking, collections, and surplus copies. `transport/rpc.py` now numbers, repeats and matches them all.
Votes, pages of keys, relayed requests and gossip keep their own. Their answers are matched by key, ticket or clock, and count even when they answer an earlier question.
