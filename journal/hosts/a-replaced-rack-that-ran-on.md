# A rack that was only cut off ran on beside its replacement

**Problem.** An independent tester (a model) cut a rack off under load, and replaced it (8 hosts, seed 41388). Its hosts kept each other's copies, and acknowledged 49 more readings.
`readings` exited with 0 without their folders, since each place had a folder. The old and new machines also gave two readings one id, which is made of the two ends and the second.

**What cannot be had.** Hosts that reach a second machine must acknowledge: they cannot tell a cut from the death of all the others, and a reading in use is due within 30 rounds.
The others hear the same from a rack that is cut off as from one that burnt. So whoever starts its stakes again may run them twice.
Two copies of a stake spend two budgets and average overlapping intervals, so distinct ids alone would not keep the promises.

| option | verdict |
|---|---|
| acknowledge only under the keys' lease | stops the smaller side of every partition, and the survivors of any loss of half the machines |
| the range in every id | changes a documented id in all records, and joins no old `acks/` to its disks |
| machines date readings on even and odd seconds in turn | normal points lie on a grid of five minutes, which is what makes them cheap to send; the intervals still overlap |
| fence first, as high-availability clusters do: refuse until the operator has switched the old machines off | chosen |

**Fix.**

1. `replace` calls every host. The old machine can acknowledge only with another silent one: named too, down, or ousted by a change that not all hosts have yet. If there is one, it refuses, and names them, unless given `--switched-off`. One machine by itself needs no word, however many hosts it has.
2. When a host learns that all members have a change, it notes in its roster whether that left such company. `readings` counts each other replaced machine as an absent host until it is given that folder. `--switched-off` does not lift this, since the rack may have been cut off before it was switched off. One absent folder is no doubt, as all that it acknowledged is on another.
   A folder counts only for the last machine that ran in it. It may have come to that machine as an old backup.
3. The word can be false, and a lone machine that is cut off still fills its disks with readings that it never acknowledges. `readings` therefore adds `@` and the range to a measured id that has two values. The value that the present machines acknowledged keeps the plain id.

**Limits.** After a rack is destroyed and replaced, `readings` exits with 1 for good, though nothing may be missing: every surviving byte is the same if the rack was cut off a minute earlier.
After a false word, the two machines' `acks/` share ids, and `check` with both folders says that `durable` is broken, as it is.
A rack that is cut off, loses all its disks, and starts again under its old names leaves no change in the roster. What it acknowledged while cut off is exempt by the contract, and `readings` does not doubt: it would have to after every rack that is reinstalled.

**Tests.** `tests/engines/test_split_brain.py` had two expected failures. It now sees the refusal, and then gives the false word.
`test_the_place_of_a_host_that_was_retired_with_another_is_given_only_on_the_operators_word` covers the way round through `retire`.
