# Every copy of a reading went with one rack

Entry: L38, L37

**Found by** an independent tester (a model). Of twelve hosts in three racks of adjacent lines, each rack took 38 to 144 of 655 acknowledged readings.

**Two causes.** Copies went to neighbouring hosts, which are next in the hosts file. And the first copy released an acknowledgement, so for a moment two machines held it, not three.

**Fix.** A host picks one keeper in another rack and one on a third machine, and releases what both have. Its candidates start a third of the file away on either side, and go on in steps of the golden ratio.
Each step is the same for all hosts, so without labels each keeps exactly two logs. If it has no such pair it calls every host for five beats, and then goes on with the best that answered.

| placement | adjacent lines that may be lost, of n | why not |
|---|---|---|
| the next lines (0.8.0) | 2 | |
| one neighbour, and one half the file away | n/2 | saves a few beats, but survives less |
| thirds | about 2n/3 | chosen |
| a third rack where there is one | | with unequal racks, all copies go to the smallest |
| the nearest host of another rack | | a rack's first host takes the copies of the whole rack beside it |

These are by arithmetic. Only thirds were built. The tester's script now loses none of about 650, with any rack, on fresh seeds.
Six labelled hosts under eight submitting clients lost a rack of three at once, and in another run two machines. Empty replacements got back all of 565 and 499 readings.

**Any host may stand in.** The list of eight candidates is gone, which also ends the stall of a host beside eight dead ones. So a returning host cannot know who has its logs.
Whoever has them keeps sending to it, and it now asks each host that it hears. That also finds the copies that 0.7.0 and 0.8.0 placed.
Each of those releases ran 12 hosts with `--data`. All were killed, one lost both folders and another its run, and they came back under this code with racks added. No reading of 286 and 296 was missing, with all folders or without any rack, and all 12 keys still refused other pairs.

**What failed.** At first any host that was heard could stand in at once. In those upgrades one log ended on 9 and 10 of 12 hosts, and copies are never pruned.
The usual keepers now have five beats after a start, and the first eight candidates half that after a failure. Calling every silent host five times a second would also have cost a host 2,500 packets a second for each log, with one of two racks of 500 dead.
Only the first second of a search does that now; later it calls 32 at a time.

## A gap that was offered

A buddy confirmed a log up to an offset, gaps included, and only the owner's memory said which bytes it had been sent as a gap. [A restart lost that](a-gap-that-filled-itself-was-released.md).
The plan was to sync a note. Instead the buddy now lists its gaps in each answer, and an entry is released only if it lies in none. Nothing has to be remembered, a buddy's own damage counts too, and entries are no longer logged twice.
The owner sends the missing entries again until the list is empty, since a lost answer would otherwise stall it.

## The end of a cut

An independent tester (a model) found that a host which had been cut off released its whole backlog to the first host that it heard. Its search had long run out, so one keeper was "the best that answered", though the rest answered within a beat.
The five beats now start again from the last moment at which it had no keeper. That delays only a host that comes back to a single other. The test is `test_after_a_cut_the_first_host_...`.

## Judging it

Each host's report names its machine and rack. `check` denies the exemption if both ends went with whole hosts, all declared losses within 50 rounds of them were one rack or two machines,
and the declared faults left the acknowledging host three machines in two racks. A record without those names, as 0.8.0's, is judged as before.
My first form still exempted 11 of those 565: it took the rack for unreachable in the round before its own loss.

**Limits.** "Could be reached" is a timeout: a host that stalls for five beats is passed over, though `check` counts it as reachable unless the stall is declared.

**Cost.** An acknowledgement waits for the slower of two syncs. When a keeper dies it waits five beats, and then for the stand-in to take this life's whole log. Before, the other keeper released it at once.

**Tests.** `tests/engines/host/replication/test_placement.py`; those from `test_a_host_that_restarts_after_offering_a_gap_...` on in `test_mirror.py`; `test_one_rack_or_two_machines_exempt_nothing_...` in `tests/record/promises/test_durable.py`.
