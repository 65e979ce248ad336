# One flipped bit made a wiped stake forget its wipe

Entry: keeper-12

**Found by** an independent tester (a model). Both banks of a gap were wiped, and a handheld withheld their ground. After one bit of each card's slot `holes` was flipped, it showed the gap as clear.

**Cause.** A slot that failed its checksum, or could not be read, was empty, and an empty one meant "no doubt". A reader of the code found the same of the standing `opening` alarms. The tester also suspected that a disk which is set aside while its stake runs notes no hole, and it did not.

**Fix.** `Slot.read` tells unknown from empty. A disk says whether damage has taken a slot, and a salvage that keeps readings but not all slots marks that. If a slot of holes, gaps or first ranges is unknown, the stake notes a hole over the whole survey,
and says so in its log. A disk that is set aside counts as wiped from then.

| option | why |
| --- | --- |
| Be blind unless a sound slot proves that the disk is whole | Not chosen. Disks of earlier releases have no such slot, so an upgrade would close their ground. |
| Count the disk as wiped now | Not enough. The readings since the real wipe would pass for its links' past. |
| **A hole from the survey's start** | Chosen. A far end that has never been away still vouches for its link, so one damaged card among sound ones closes nothing for long. |

That hole begins at 1 s, and not at zero. A neighbour that has never had a hole says on the air that it is whole since zero, which must be earlier.

**Cost.** Where its neighbours have had outages of over ten minutes, such a stake's ground needs the office's file on a handheld. One failed read of those slots at a boot is enough for that.

**Tests.** `test_a_stake_that_cannot_read_its_doubts_is_blind_until_its_far_ends_vouch`, `test_a_doubt_that_cannot_be_read_at_boot_counts_as_a_hole`, `test_slots_that_a_salvage_cannot_read_are_spoilt_if_it_keeps_readings`
and `test_a_disk_that_is_set_aside_while_its_stake_runs_counts_as_wiped`.
