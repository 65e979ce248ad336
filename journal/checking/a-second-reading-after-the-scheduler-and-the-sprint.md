# A second reading after the scheduler and the sprint

An independent reader (a model), who wrote none of these changes, read the changed and removed lines of the tests and checkers from caa5efda to 2b2be8dd. The verdicts are for that commit.
The checkers are as strict as before, and so are most tests. Few of the arguments that no design could avoid a bug hold for their whole row, so **the gate stays shut.**

## Changes that I rejected

All three were put right before that commit, and I read the corrections.

| change | why | now |
| --- | --- | --- |
| The old `whose_district_was_wiped` was replaced. | It switches off the wiped stakes' silence, and had come to show 45 to 90 m of the gap as clear, for four to seven rounds in each of three draws. An unsafe map keeps its seed. | It is back as an expected failure. |
| `an_image_that_moves_a_stake_far` zeroed a stake's doubt in its set-up. | The flip was not shown on unchanged code. | It is as it was, and passes four draws of four. |
| `a_stake_that_loses_most_links` got a rate. | The rate would also have excused a place that the stake must not claim. | No rate excuses that assertion, which holds in eight draws of eight. |

I also found an unsafe map that needs no patch. If a gap opens in round 33 and its district is wiped in round 45, a handheld that is switched on later shows 202 m of it as clear until the run ends. Release 0.10.0 shows 112 m.
That is R23's exemption of the first hour. It had no test, and is now an expected failure.

## The checkers

| checker | verdict |
| --- | --- |
| `clear_ground.py` | Accepted. A standing handheld is judged as before. A driving one is judged only by its last row of each round, so nothing checks what it shows in between. |
| `readings --accept-loss` | Accepted. The doubt ends only on an operator's word, and returns at the next loss. A reading that is known to be acknowledged and missing still gives exit 1. |
| The cluster's checker | Accepted. It has one more check, and its storms can only grow. The count of faults that made them grow was not shown to flip on unchanged code. |
| `benchmarks/gaps` and the audit | Their judges are unchanged. |

## Other changes to tests

| change | verdict |
| --- | --- |
| `whose_district_was_wiped[a day later]` | Accepted. With the recall of stored bars switched off, it shows 202 m of the gap as clear. With the recall, a bar covers the gap, so it does not pass by a blank. The gap also stayed closed with the handheld switched on two hours later, and in rounds of a minute. Its other case, `[that day]`, can pass by a blank. |
| Expected failures that were removed | Accepted. `thin-dent`, the vigil, the flood of submissions, the spoiled 32 KiB and the others keep their seeds and limits. The vigil's test now also demands clear ground. |
| The tests of the deleted `MapBudget` and its flags | Accepted. Two figures changed with the mechanism, and no assertion of `budget` did. |
| The tests that the sprint outdated | Accepted. Each follows from its further wakes. A first report to the office may now match any wake of its tick, which is looser, but the office grows it from the earlier time. |
| `dead_stakes_stay_well_inside_their_bars` | Accepted as a decided reversal, though its margin fell from 30 m to 10 m. New tests hold the 30 m where a gap opened, where no link was read, and at the edge. |
| `every_stake_of_a_moved_group` | Accepted. Its safety half now judges 30 more rounds, and demands that some stakes reopen. Its naming half is a marked regression, whose rate on 0.10.0 was not counted. |
| `moved_stakes_on_batteries` | Accepted. Its seeds and its hard limit of six unsafe stake-rounds stand, and its expected failure is stricter. |
| The memory of a real stake | Accepted as a cost. Its limit rose by the 0.35 MiB that `run` now demands for a twin. |
| `a_run_that_began_without_a_scale` | Accepted. It raced. It now calls `unblock`, so it no longer shows that keys are granted without that. |
| `a_six_hour_storm[partition]` | Accepted. Its rate is that of 0.10.0, but three misses in four show little. |
| `a_six_hour_storm[silence]` and `clusters_are_honest_only` | Each has one criterion that is now an expected failure, after all others are asserted. Neither has a floor, so either can get worse unseen. They are open bugs, and not replacements that are as strict. |
| `a_wiped_crowd[414]`, `silent_stakes_widen[7]`, `a_restored_office` and `dies_before_a_surge` | These are honest records of regressions, and none excuses an unsafe map. The first may now miss `recovery` in every draw. |
| `must`, in the rates | Accepted. It answers the last reading, since no rate now excuses the safety assertions that use it. A rate stops once its outcome is certain, so not every draw is always run. |
| `test_two_surveys` | Accepted. Its rate is meant for its set-up, but would excuse its comparison too, in two draws of six. The two should be parted. |
| The other new entries with `known_misses` | These record false `opening` alarms, less clear ground and late places. Those that replace a strict expected failure are no looser. The rest passed before, so they are regressions. |

## The arguments

| row | verdict |
| --- | --- |
| R17, a moved group | **Agreed.** Every design has some time before a range crosses the rim and its word arrives. The measured worst is 26 rounds, and the contract allows 30. |
| D21, an age that is too old | **Agreed.** A hidden step of the clock gives the inputs of a shorter downtime, and too old is the safe side. |
| R44, a surge beyond the bound that begins as a stake goes off | **Agreed.** Its last row has the same inputs. |
| A gap before a link's first range | **Agreed.** Nothing measures the link before it. |
| R7, and the rest of R1, R4, R6 and R9 | **Agreed only where no mark can be had:** in a fleet that was planted before marks, and in a survey that is wiped whole after its marks have aged. There, closing would close all ground. A new fleet has a design, which is to give no place from a receiver that was never marked. For R4, the entry itself names a threshold that catches both misses and closes one unproven survey in 15. Handhelds could also be told. |
| R5, a small shared offset | Not agreed. The table tries only one fix against one mark. Six of eight receivers that are 2.5 m off have a mean residual of 1.9 m, whose error is about 0.23 m if theirs are independent. Receivers could pool their residuals, and close the ground on that. |
| R16, an obstacle across a group's links | Agreed for a group on many links, but the row is about few. Routes already find such districts, and could close them where they now warn. `run` could refuse what `provision` does. |
| R23, a wipe that passes for a planting | Not agreed. An empty disk could count as wiped unless it has the word of planting, which a late host's operator and any crew can give. Neighbours that kept their disks also hold readings that prove an earlier life. |
| R20, the first try on batteries | Not agreed. Only places that few links cross wait so long. Stakes could range those links first, or close just those places, or `provision` could refuse them on batteries. |
| R36, changes under 0.8 m | Not agreed. The office already knows of the crevasse. Gateways could send its bars out, or a handheld could withhold aged ground until it has recent ones. |
| R43, gentle brinks | Not agreed. The entry names two designs. Calling a line `suspected` until the stakes' places part too would close no more ground. |
| D7, the wait before a reading is retold | Not agreed. The entry calls its length a choice. A reading could be retold at once, or be acknowledged only after that. |
| D7, the late refill | Not agreed for the test's case. A stake could limit the sum of its logs as it limits each, and refuse readings beyond that. That no deadline holds under every loss is already a limit. |
| D22, an epoch that falls | Not agreed. A stake with an empty disk could wait with its first epoch until its time is proved. Until then it has only the survey's box to publish. The contract's row in every round would need that exception. |

## Rows that are called fixed, and are not wholly

- **R37 and R38** are safer, but handhelds now close 84% of sound rough ice by day 60, and 98% by day 119. That is nearly all ground, and 8 of 143 gaps in fields are still partly clear.
- **D7 and K108** still lose acknowledged readings on two seeds of six, on ordinary radios.
- **R2** still misleads once in four surveys, and the entry gives no result for its fifth.
- **R6 and R20** each have a test of the mechanism, but no survey that showed the fault and now does not.
- **R54** was not reproduced on a part of its survey. That is not a fix, but its class is not behind the gate.

## Not checked

I ran only the remembered gap's cases, `an_image_that_moves` and `a_stake_that_loses_most_links`. I ran no test on real processes, and took every other count from its author. I took out only one fix, to see its test fail.
I read wholly new tests only where they replace an old one, and did not read the cluster benchmark's new faults or the fix of R42. None of the designs above was built, so their costs are not measured.

## Rows that are still behind the gate

| rows | what is left |
| --- | --- |
| D7, K108 | Readings are lost before they are retold, and on scarce or poor radios. Refills can be late. |
| D22 | An epoch falls. |
| R1, R2, R4, R6, R7, R9 | Receivers that were never marked are believed, and handhelds are not told. A long survey that is wiped waits too briefly. |
| R5 | A shared offset of 2.5 m breaks `honest` in 4 surveys of 12. |
| R16 | A district on few links is warned of, and not closed. |
| R20 | A gap that few links cross waits for its first try on batteries. |
| R22, R24, R25 | They are unchanged. R25 is longer than R26's limit only because those stakes range less often. |
| R23 | A wipe hides a gap in the first hour, or after a day without `head_start`, or if the blind stakes are wiped again in turn. Wiped stakes can also vouch before their inherited bar is drawn. |
| R36, R37, R38 | Handhelds bar slow gaps late, miss some in fields, and close nearly all rough ice. |
| R42, R43 | A short gap in shear reads low, and a gentle brink is called measured. |
| R44 | Ice that is too fast from the first day still breaks `honest`. |
| Without a row | A proven time can be off, and a small move can spoil a width. |
