# One witness sees only a length

Entry: audit-1

**Found by** an independent tester (a model). A receiver was 24 m off, and rightly left out. Its stake then lost its disk in a partition that held one other receiver. Twenty rounds later it was usable and 24 m off, on 8 of 8 seeds.

**Cause.** After 20 rounds, any one witness counted as a check. A baseline gives only a length, so a fix may be anywhere on a circle round the other. A misfit bounds the error from below, and never from above.
[The first fix](a-receiver-needs-a-witness.md) was tested only with no other receiver in the partition.

**Fix.** A life that missed the survey's start needs two witnesses, unless its fixes continue the checked track on its disk. Until then the partition publishes the survey's circle.
An unchecked track is never saved, so a further restart acquits nothing. An old disk's sound track does not count once the neighbours echo a newer one from elsewhere.

On 12 layouts, with errors of 8 to 60 m and partitions of 4 to 13 stakes, 0.9.0 broke `honest` on 8. In three of those nobody was usable: it was the twin lobes that missed.

**Cost.** Two receivers that hear no third place nobody after a late start or lost disks. They used to give their own stakes a place, and the rest two images.

**Not done.** Asking two witnesses from the survey's start too would take both images from every strip between two receivers, such as `ridge`. So a pair that has been alone since then is still believed, and one of it that is off across their line misleads.

**Test.** `test_one_other_receiver_in_the_partition_does_not_acquit_it`.
