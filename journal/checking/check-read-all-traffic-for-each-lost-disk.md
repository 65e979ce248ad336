# `check` read all traffic again for each lost disk

Entry: scale-5

**Found** by an independent tester (a model). A run on 1,000 hosts had 29 declared losses of a disk, and its `check` took 836 s on eight cores, of which 6.5 minutes went on the shards of readings. On one machine, 30 declared losses among 200 stakes made `check` read 47 times the size of `traffic/` more than 30 plain crashes did.

**Cause.** A folder that was lost lacks some traffic, so `durable` asks when each struck stake last sent anything before its loss. It found that by a scan of the whole table for each loss, and each shard of 200,000 acknowledgements did so again. Losses, shards and traffic all grow with the fleet.

The same kind of mistake was beside it. `_unprotected` went through every pair of losses, and asked `Racks` about each, even where no reading had an end in both. The tester saw that take most of a rise from 11 to 41 s, with 300 losses.

**Fix.** `logged_before_losses` makes one pass before the shards are forked. Each row goes to the next loss of its own stake, and a running maximum over the losses gives the same times as before. Only the pairs of losses that share a reading are looked at.

The tester's script now shows 1.6 times the table, which is that one pass. The 1,000 hosts' record was not kept, so **its 836 s have not been measured again**, and nor have the 300 losses.

**Cost.** None.

**Tests.** In `tests/record/test_spans.py`, `test_traffic_is_read_as_often_for_many_lost_disks_and_shards_as_for_one` counts the passes, and `test_each_lost_disk_goes_by_its_own_stakes_last_traffic_before_it` checks the times.
