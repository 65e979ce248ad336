# What removing the causes of 0.10.0's bugs gained, cost and left

Twelve causes were worked on side by side, so the figures here are for all changes together. Each cause's own entry has what it does by itself.

## The main job

`python -m benchmarks.main_job --seed 572921`, at `4746c120`: `frostmark-field` with ten handhelds and ten gateways. It ran once, on a busy machine.

| | a like survey on 0.10.0 | now |
| --- | --- | --- |
| promises broken | `budget`, `recovery` | none |
| open share | 0.77 | 0.859 |
| usable in round 110; 350; 400; 440; 480 | 99%; 76%; 66%; 56%; 48% | 93%; 75%; 94%; 94%; 95% |
| stakes named by `moved` | over 1,000 | none |
| the most bytes of a stake in an hour | 9,403 | 8,602 |
| usable stakes that handhelds show | 1.2% | none |

The earlier survey had another layout, a lossy fringe and no gateways, so this is no paired run. Without teams and gateways, 0.10.0 opened about 0.86 of `frostmark-field`.

- **The twin without teams and gateways was not run, nor a second seed.** The run took 34,800 CPU seconds and 26 GB. On 600 stakes the two ended 98.5% and 97.3% usable.
- **The cold start is now the largest loss.** The survey is 56% usable in round 20, 63% in round 30, 82% in round 45 and 90% in round 80. That is not traced.
- **The handhelds are safe only because they show nothing.** The survey's guaranteed share leaves them no bytes on this radio.
- 1,665 stakes were named by `cut`, and 308 still were at the end, in a survey with no gap.
- Later changes are not in that run: crowds with paid answers watch one link again, a proven receiver needs one witness, stakes look for gaps while their time is unproved, and a crack's first news may pass the map's limit.
  The last of those takes bytes from the survey, so the next full run should look at it first.

## Rows that are still behind the gate

| rows | what is left |
| --- | --- |
| D7, K108 | Refills can be late, and a second wipe takes what nobody overheard. With three deaths among 90 stakes and their neighbours wiped, three seeds still lose 6, 10 and 35 readings. The first lost 91 before. |
| D34 | Only a lone `host` keeps twins. `run` does not. |
| R1, R2, R4, R6, R7, R9 | They hold only for receivers that a mark has proven. |
| R17 | A moved group still misleads for 12 to 24 rounds in hard cases. |
| R20, R22 to R25 | Each is narrower. The rule for R24 blanked handhelds under heavy loss, and is only a patch. |
| R36 to R38 | They hold only with the office's bars loaded. |
| R11, R16, R42, R43, R44, R49, R54 | [The second reading](../checking/a-second-reading-of-the-tests-after-0.10.0.md) and their entries say what remains. R54's season was not run again. |

Two tests of 0.9.0 cannot have their old limits back, and a second reader agreed: the side that stays in `carried_off_during_an_outage`, and `replanted_after_a_winter`.

## Regressions from 0.10.0

| kind | test | state |
| --- | --- | --- |
| **a hazard shown clear** | a gap in the first 30 rounds, before any fix | Expected failure. No reading is taken before the time is proved. `undated.patch` is a start. |
| **`honest`** | `thin-dent`, in two draws of four | Expected failure. The only fix so far closes all thin ground. |
| **`honest`** | small frames and budget, in one draw | No test. |
| **`durable`'s 30 rounds** | `a_flood_of_submissions[8-True]` | Expected failure. |
| `recovery` | the flat battery's audit; campaign seed 100001 | Expected failures. The second misses by 3 mm. |
| closed ground | `whose_district_was_wiped` | Expected failure. A gap passes for fast ice, and a restart keeps that bound. Its assertion about the gap shows nothing while the handheld is blank. |
| closed ground | `a_receiver_that_dies_before_a_surge` | It was an expected failure at 0.9 with a floor of 0.8. It now gives 0.799, so 0.8 is expected to fail too, and the floor is 0.75. |
| closed ground, or late news | every entry of `tests/rates.toml` with `known_misses` | `budget-from-the-last-wake.patch` should mend the restart at a change of settings. |

The tutorial's season keeps 253 stakes usable, where it kept 278, and its sliding edge is now barred. Its route had to end short of that edge.
Rounds of three hours brought back 279 stakes, but not the route.

`test_dozen[a day in]` failed once on real processes, with a stake at 11.7 m, and was not reproduced in four runs and ten draws.

The last entries of `tests/rates.toml`, from `test_crowd_restart` on, and the last fixes had no second reader.

## The clients' record

An independent tester (a model) checked four histories at `c974ce25` and `98fc3808`: 121,169 calls, 139 faults and 10,228 acknowledged readings. Two began on 0.10.0 and were upgraded.
No acknowledged reading was lost. One `submit` exited with 0 [on another call's reply](../hosts/a-late-reply-confirmed-another-call.md), which is fixed; the histories were not repeated after that.
`check` flagged `widening` in both histories that it judged, at a slowed host that was declared paused and at a paused host that was replaced. That is probably the declaration, and was not traced.
A checker that compares ids must now allow for the `@` and range at the end of a measured reading's id, and a load script must call `unblock` after a wiped rack.

## What it did not do

- **The stake is no smaller.** It has 29,697 lines, against 29,655. Halts, hints, shifts, the roll call and two monitors of altitude went, and overhearing, marks and shares came.
- **A stake costs more.** Overhearing alone adds 16 to 19% of CPU, and 44 to 82% of syncs.
- Neither full `frostmark`, the whole scoreboard, a sweep of 40 seeds, nor all the finds' scripts on other seeds was run. Several changes were weighed only on their own grounds.

## Working on many causes at once

The first whole suite after the changes met had 63 failures and errors among 6,045 tests. Only about a dozen were luck. Most came where two changes met, such as overheard copies in tests that counted a disk's rows.
Twice a test was edited into passing while its map was unsafe, and only a second reader saw it. A rule that blanks a handheld makes every assertion that a gap is not clear pass, so such tests must also assert that some ground is.
