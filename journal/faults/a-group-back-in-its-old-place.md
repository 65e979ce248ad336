# A replanted group took its old place again

Entry: new

**Found by** a sweep of 520 fresh surveys, as its only breach of `honest`: kind `group-move`, seed 7333.
14 of 225 stakes are off for 14 rounds, and restart 50 m away. 38 rounds later three of them were usable and 49 m off.

**Wrong guess.** The time suggested that the 30 wary rounds had run out. Every one of those stakes was still wary.

**Cause.** I put the truth beside each stake's images and modes. The images were right to 4 m, but had a deviation of 15 m. A new mode was swapped for the cloud from before the restart if that lay within four deviations,
which was 62 m. So a test that could not exclude the old place was taken as proof of it, and the stake got back a tight cloud. Three such peers then let others resume, since the ranges within the group had not changed.

**Fix.** The saved cloud had three ways back, and each is shut.

- News of a moved group drops it for good.
- However wide an image is, it admits the cloud only from its own basin, which is 0.13 of the radio's range. That holds where no news comes.
- A life that a move began takes the cloud off the disk. Before, a restart while the stake sought its place loaded the cloud again, and forgot the news. The old place stays there, for the `moved` alarm.

**Evidence.** The fault came in 1 survey of 40, so the tests force the trigger: `test_move_alarm.py::test_a_wide_image_admits...` and `test_a_move_takes_the_old_cloud...`.
`test_the_regions_are_honest[group-back-in-its-old-place]` is the survey. On 60 fresh seeds of its kind, 9101 to 9160, none broke `honest`, and seven missed `recovery`.
