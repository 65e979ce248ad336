# A mark checks each receiver

Entry: R3, R8, R10, claim-1

[Settled only in part](../checking/a-second-reading-of-the-tests-after-0.10.0.md#rows-that-are-not-wholly-settled): R1, R2, R4, R6, R7, R9

These are settled for receivers that a mark has proven. What is left for the others is at the end.

**Problem.** Nothing independent checked a receiver's first fix. Receivers tested each other over baselines, and the first of those measure an offset between two groups only to about 2 m, or far worse on thin ground.
Three releases each added a monitor for one more shape: hints, `unexcluded`, misfit claims, halts and a wait before every first map. They cost 8 to 10 rounds of each run, and over half of a run on thin ground. Nine faults remained, all found by independent testers (models).
In one, a misfit claim stood, its hold of 18 rounds lapsed, and up to 142 stakes misled.

## Options

| option | result |
| --- | --- |
| Close thin ground outright | **Failed.** `six-neighbours` fell to an open share of 0.002, and 2 of 6 faulty surveys still misled. |
| One disagreement closes the survey, and a fix needs two witnesses | With all receivers but one wrong, 9 of 16 surveys misled before it and none after. None of 116 sound surveys would have triggered it. But one bad receiver closes everything. **Kept for unproven receivers.** |
| Refuse a first fix that misses the crew's own fix, and switch the monitors off (a prototype) | The seven tests passed. `six-neighbours` rose from 0.115 to 0.527, and `frostmark` at 1,000 stakes from 0.711 to 0.889. But later jumps of 4.5 m broke `honest` in 2 of 3 surveys. **Chosen,** once [those were caught](jumped-receivers-acquitted-each-other.md). |

## The design

- A track that begins within 3.7 deviations of its mark, plus the ice's possible travel, is *proven* if that travel is at most 1.5 m. Its beacon says so. A track that misses is left out, and is not even announced, so it takes no sound anchor's place.
- The mark judges only a track's start. Testing every fix against it would refuse all receivers on ice that outruns its bound, and then none could raise the bound. For the same reason a raised bound voids the mark.
- A miss of 5 deviations raises `gps` at once, and is kept on disk. It stands when the ice has outrun the mark, even if that carries the wrong fixes over it. A smaller miss is tried again at each fix, since one sound first fix in 1,000 misses: that is one survey of 60 receivers in 16.
- A stake that was moved has left its mark. If it knows that, the mark is void. If it lost that knowledge with its disk, two witnesses can acquit it at odds of 3,000 to 1.
- A wrong clock would make an old mark look fresh. So the difference from the receiver's own time is added to the mark's age.
- A proof passes through a restart with the checkpoint's track, or with the neighbours' copy of the beacon. The second works only if a neighbour speaks before the stake's first fix, as in one of three tries on the bench.
- Proven receivers still face their witnesses, because that test also finds a GPS stake that its links misplace. Opening without it was not tried.
- A mark that is much vaguer than a fix proves nothing, so `mark_sigma_m = 1000` simulates a fleet without marks.

Hints, halts and misfit claims are deleted, with two of the three parts of `unexcluded`. A first map waits only where fewer than two anchors are proven.

## Results

Surveys that broke `honest`, of 12 unless stated. The offsets point in random directions.

| wrong from the first fix | 0.10.0 | marked | unmarked |
| --- | --- | --- | --- |
| 5 of 6, by 40 m | 12 | 0 | |
| 1 of 2, by 15 m | 4 | 0 | |
| 6 of 8, by 4.5 m | 2 | 0 | 2 |
| 6 of 8, by 2.5 m | 9 | 4 | |
| 4 of 6, by 15 m, with six neighbours (8 surveys) | 0 | 0 | 0 |
| all scatter by 4 m (48 surveys) | 0 | 0 | |

The last two rows show no gain. There the gain rests on the two known surveys that broke `honest`, which are now tests.

| open share, seeds 41 and 42 | the commit before | with marks |
| --- | --- | --- |
| `demo` | 0.899 | 0.908 |
| `six-neighbours` | 0.134 | 0.326 |
| `three-receivers` | 0.076 | 0.077 |

The stake's CPU fell by 6 to 13% in those runs, on a busy machine. In the first 26 rounds of `frostmark-district` and `random-receivers`, on four seeds each, nobody misled and no receiver was named.
Without marks, `frostmark-district` passes 90% usable in round 45, on two seeds.

## What failed

- **Deleting all of `unexcluded`.** Unmarked thin ground then misled in 8 of 8 surveys, with up to 3,016 misleading stake-rounds. The mesh's test is back for unproven anchors.
- **A wait of 24 rounds from the anchors' test.** On the strip of claim-1 the offset showed only in round 21, and word of it reached the far end in round 37. That left 28 misleading stake-rounds.
- **A wait of 32 rounds from that test.** After a wipe of all stakes on fast ice the marks are outrun, and the ground stayed closed for 54 and 57 rounds, which missed `recovery`. Counted from the first beacons, it is 43 rounds. 0.10.0 took 24 and 38, so this is a cost.
- **Waiting for a clear dispute.** On another draw of that strip no receiver ever called one, and 200 stakes misled. I had taken claim-1 for a matter of time, but the evidence never grew. Among unproven witnesses, the fainter offset on which 0.10.0 claimed a misfit is now a dispute. Three sound strips and two sound districts had none that stood.
- **Letting a proven receiver do without any witness.** Two old tests failed, and rightly: with no witness a later jump is believed. It needs one.

## What it uncovered

The 20 m that thin ground used to hold for its first 75 rounds also hid errors that have nothing to do with receivers. `thin-dent` has [a turned corner](../localization/a-corner-in-dispute.md), where on 0.10.0 one stake is 8 m off and claims 5.3 m.
It now misleads in 2 of 4 draws, against none of 4, and is an expected failure again. The old hold would have covered one of the two. In the other the stake is still 10 m off in round 120.
Of 21 fresh sound surveys with six neighbours, run for 80 rounds, none misled or broke `honest`, though one fell to a coverage of 90%. So I did not bring the hold back for proven anchors.

## What is left

A fix and a mark differ by 0.66 m, so an offset is surely seen only from 4 m (R5). Adding that to every region would close all ground.
Unproven receivers keep the limits of 0.10.0, less its hints. The emulator marks a stake only as it is planted, so that includes a survey that is wiped later in its season.

**Tests.** `tests/stake/gnss/test_marks.py` and `test_shared_offsets.py`. `test_tied_receivers.py` runs without marks.

## A receiver that is cut off when it comes right

A proven receiver needs one witness, or nothing could judge its later jumps. That rule closed one stake for good: its receiver had been refuted by its mark, it was restarted where it heard no other, and the receiver then came right.
Release 0.10.0 used such a receiver again once it was back on its former track. A charge from the mark keeps no former track, so the first guess, which looked for one, changed nothing.
A receiver that was checked in an earlier life, and that its mark acquits, now counts as witnessed too. The test is `one_that_comes_back_to_its_old_track`, which had missed 8 draws of 8.
