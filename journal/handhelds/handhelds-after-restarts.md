# Handhelds show clear ground over restarted stakes

Entry: G10

**Still open.** The long spells are gone, but not the first rounds after a restart.

**Found by** the handhelds' benchmark. `python -m benchmarks.handhelds faults --stakes 400 --seeds 201-240` had 0.102% unusable stakes on
clear ground, against a limit of 0.1% for each handheld.

## What was fixed

Each of these showed ground for want of bad news.

| seed | what happened | now |
| --- | --- | --- |
| 231, 232 | A handheld heard of restarts, waited three rounds, and showed its old map for up to 30 more. Those who could have raised an alert had restarted too. | It drops its clear ground and asks again. Two restarts in its range take back the edition. |
| 226 | Under heavy loss, the alert came long after the rumour. | A rumour of several is sent twice, and holds for six rounds. One that cannot be paid for waits. |
| 239 | Eleven of a handheld's twelve stakes were silent. The last passed on tiles, and no alert, for 20 rounds. | If two thirds give no word for an edition, nothing of it is shown. |

The same seeds, with the first two rows and other changes of the same day:

| | before | after |
| --- | --- | --- |
| unusable on clear ground | 0.102% | 0.064% |
| the worst handheld | 40% | 11% |
| runs with an unsafe handheld | 11 | 8 |
| median coverage, later | 22.1% | 22.5% |
| bytes an hour | 370 | 404 |

Those seeds guided the changes. Fresh ones, 241 to 256, with all three rows, gave **0.168%**, 9.5% for the worst handheld, and 10 unsafe runs of 16.
They were not run without the changes, so they show only that the limit is still missed, pooled too.

**Tests.** Four in `tests/stake/hazard_map/test_alerts.py`, from `test_after_news_of_a_restart_ground_is_clear_again_only_when_stakes_say_so` on.

## Why no handheld can always meet the limit

Take a calm run, and a copy in which the stakes of a patch are off for a few seconds and return with empty disks. Each must publish the
survey's box in its next wake. A handheld more than a round's hops away hears the same frames in both runs until that round ends, so it shows the
same ground. If it has been on for under 1,000 rounds, and the patch is all that it shows, it is over 1 in 1,000 in the copy. A smaller
patch needs only a shorter spell. So a handheld is safe in every such run only if it shows no distant ground in calm ones.

Seeds 231, 233 and 235 are now nearly all of this kind: one round, in which every handheld that has the patch is wrong.
`test_each_handheld_is_safe_when_a_far_patch_restarts_at_once` shows it, and is expected to fail.

That floor is 0.016% of the 0.064%. The rest is news that is slower than a perfect flood, by one to three rounds. Not tried: stakes that probe
silent peers, which could find a patch that is down for several rounds before it restarts.

## A second attempt, by cause

Seeds 241 to 264 gave 0.115%, and 13 unsafe runs of 24. Restarted stakes were 98% of it. Those 13 runs had 3,864 unusable stake-rounds on clear ground:

| part; they overlap | stake-rounds | what was done |
| --- | --- | --- |
| before any flood could have come | 737 | nothing can be |
| in the stake's first unusable round | 2,076 | nothing. Its bucket starts empty, so up to a quarter could not pay for a recant in their first wake |
| seed 241: handhelds inside 93% loss, for up to eight rounds | 1,455 | one that hears under four frames in seven rounds shows nothing. Now 819 |
| seed 245: a handheld switched on among restarted stakes, which had lost their own alert | 15 | they recant again when asked |

Fresh seeds 301 to 306 then gave 0.108%, of which 0.060% is the floor, and two unsafe runs of six. They were not run without the changes. The limit is still missed.

**Tests.** `test_a_handheld_that_loses_most_frames_cannot_count_on_hearing_alerts` and `test_a_stake_that_has_restarted_says_so_again_to_a_handheld_that_asks`.

## A third attempt

Seeds 240, 249 and 401 to 412 gave 0.116%, and four unsafe runs. On a later build, 240, 249 and 421 to 430 gave 0.120%, and two. Seeds 240 and 249, which had once been
reported as breaking a promise, kept all five in both. The benchmark lists a run with an unsafe handheld among those too, and 249 had one the second time.

**Fixed: a handheld that had one stake's word.** In seed 424 all 13 stakes round a handheld fell silent, and it showed its map for 38 more rounds. It waits for 40 rounds over the number
of stakes in range, but counts only those that gave a word, and while that ground was recovering there was one. It now shows nothing after 11 rounds without a frame, which is a heartbeat.
That handheld was over half of the second figure. I did not run the seeds again. **Cost:** beside a single stake, the map goes blank now and then.
**Test:** `test_a_handheld_that_has_had_one_stakes_word_does_not_outwait_a_heartbeat`.

**Not built: watching for silence between editions.** Seed 412 had 87 stakes off for 28 rounds between two drawings, and its flood was about a round behind the ideal one. But heartbeats come every ten rounds
and a fifth are lost, so five silent peers mean something only after about 21. Few outages last so long without meeting a drawing.

Showing only near ground would not meet the limit for each handheld either. A stake in its range can restart just after the handheld's wake, and that round counts.

## A fourth look

With that fix, fresh seeds 501 to 512 gave **0.29%**, of which 0.19% came before any news could have. Six runs of twelve had an unsafe handheld, the worst at 4.2%. The three large spells:

| seed | stake-rounds | what happened |
| --- | --- | --- |
| 503 | 2,372 | A band of 146 stakes was off for 18 rounds between two drawings, and cut the survey in two. Stakes beyond it restarted, and no frame could cross. |
| 505 | 274 | 154 stakes were off for 15 rounds between two drawings. All handhelds were blank two rounds after they restarted. |
| 501 | 274 | Most of it: a scattered 39% of the stakes were cut off just after giving their word. Some passed 5 m 20 rounds later, and nobody could hear them recant. |

In each, only silence could have warned a handheld. A heartbeat comes every ten rounds, so no watch knows of it sooner, and over half of seed 503's count falls within ten rounds. After one missed heartbeat, at a fifth lost,
five of twelve peers look silent 7% of the time. After two it is still 1 stake in 1,000, which would keep a large survey's handhelds blank. So nothing was changed, and the limit is missed.

On the last build, seeds 601 to 612 gave 0.018%, and two unsafe runs. No rule for restarts changed between the two batches, so the difference is the draw of faults.

## Stakes that widen with no restart

Campaign seeds 142034 and 142060 each have one handheld, which showed 11 of 3,624 and 5 of 1,431 stake-rounds as clear that were not usable. Three were restarts, in their first round.

| stake-rounds | what happened |
| --- | --- |
| 5 | Five stakes jumped from under 4 m to 10 m or more. Each was shown for that one round. |
| 4 | One jumped from 3.1 to 8.3 m, 400 m away. It recanted at once, and the news went at the usual speed of a flood. |
| 4 | One widened to 5.8 m, 430 m away, four rounds after 61 stakes had restarted. It recanted at once, but the relays were settling and owed up to nine urgent tiles each. It was shown in the sixth to ninth rounds. |

No recant was missing. A word cannot foresee such a jump, so the argument for restarts holds here too.

**Tried, and not kept.** Settling stakes gave up a frame in four rounds for any barred tile, as they do for a hazard. These two seeds and 141013 were all still unsafe (10, 3 and 26 stake-rounds), and their open share fell by 0.5 to 1.9 points.

**Test.** `test_each_handheld_is_safe_when_far_stakes_widen_at_once`, expected to fail.

## The rounds that no news could reach

Entry: X1

`check` and the audit now leave out, and count, a stake that has just become unusable and is still covered: for two rounds, one more for every two whole hops, and 15 at most. The argument is the one above.
A stake that was never usable is not left out. Stakes outside their regions now count against a handheld too. They had only been printed. The benchmark's own floor is gone.

Seeds 501 to 512, with the same rule for both builds. The second has every change of that day, not only the map's:

| | 0.8.0 | with `cut` as a lease |
| --- | --- | --- |
| unusable on clear ground, before the rule | 0.287% | |
| unsafe, by the rule | 0.017% | 0.016% |
| runs with an unsafe handheld | 503, 508 | 503, 505, 508 |
| usable stakes within 2 km that are shown | 14.7% | 11.9% |
| the map's bytes an hour | 437 | 666 |

**Still open.** Seeds 503 and 505 have a band of stakes that is off for 15 to 17 rounds, which is too short for a `cut`. News of restarts is then one to four rounds later than the rule allows.
A lease short enough would need a heartbeat about every two rounds, or 840 bytes an hour. Seed 508 has two stakes that were moved while running, and are outside their regions until their ranges show it.

**The lease costs ground and bytes after faults.** A storm's rim now raises an alert within 30 rounds, and its cut links are hazards that go ahead of other tiles. I did not measure the two apart.
Not tried: taking back only the ground behind the rim, and leaving cut links out of the tiles where an alert covers them.

**Collisions.** A stake whose readings needed such a channel had no bytes for a recant. One that has given its word may now spend 48. One storm on 1,200 colliding stakes had no unsafe stake-round in 451,466, before that change.
I did not run that storm on 0.8.0, so it does not show that the one unsafe run of that kind is explained.

## A second look, by an independent tester (a model)

**Still open.** On a later build, seeds 501 to 512 had two unsafe runs, and fresh seeds 701 to 716 had one. There are two causes, and `tests/stake/hazard_map/test_late_news.py` forces each.

| seeds | stake-rounds | what happened |
| --- | --- | --- |
| 503 | 106 | A band went off in round 117, and stakes behind it restarted in round 125. Three handhelds in a pocket showed them until round 135. |
| 508, 714 | 9, 6 | A stake was moved while running, and stood outside its region on clear ground for up to seven rounds. |

**The outage is a cost, and no limit.** The restart can follow the outage at once, so silence would have to be noticed within the two spare rounds of the rule. That takes a frame from every stake about every other round, and a flood that
takes back ground on one miss. The default budget could pay for it, but no stake could sleep, and a fifth of frames are lost. Asking after one missed heartbeat would gain about ten rounds, and still miss. Neither was built.

**The move's first round is a limit.** Take a calm run, and a copy in which a stake is moved by 12 m just after its wake. All frames are the same until some stake next ranges it, so a handheld shows the same ground.
The stake is outside its region at the end of that round, which the rule never leaves out. A handheld that has shown under 1,000 stake-rounds is then unsafe in any design that shows that ground in the calm run.
The later rounds are not a limit. They are the wait for its next ranges.

**Where the map's bytes went.** In bytes an hour a stake, on seed 503. Each row takes one thing from the present build:

| | all | tiles | alerts |
| --- | --- | --- | --- |
| 0.8.0 | 438 | 277 | 44 |
| now | 584 | 428 | 57 |
| cut links bar no tiles | 521 | 364 | 58 |
| new disks mark no tiles | 535 | 379 | 56 |
| `cut` raises no alert | 573 | 417 | 57 |

So it is barred tiles, about equally of cut links and of new disks, and hardly the alerts. Seed 505 rose from 592 to 1,108, all in tiles, while seeds 502 and 509 fell from 353 to 257 and from 668 to 372.

**Collisions.** One more storm on 1,200 colliding stakes had 3 unsafe stake-rounds in 158,439 on 0.8.0, and none in 108,269 now. Every handheld was safe in both, so the one unsafe run is still not reproduced.
