# A second reading of the tests after 0.10.0

An independent reader (a model), who wrote none of these changes, read every changed or removed line of the tests and checkers from 0b4f6a00 to f9164fab. The verdicts are for that commit.
Most changes are sound. Two edits had hidden maps that show a gap as clear, and several rows that the journal claims are settled only in part.

## The checkers

| checker | verdict |
| --- | --- |
| `durable`, in `check` and in the audit | Accepted. A third copy stands in only if both ends lost their disks, as the contract now says. Both have a test in which one wipe still breaks the promise. |
| `clear_ground.py` | Accepted. A newly planted stake is excused only while it is covered, and only for the news's time. |
| The audit's view of `readings` | Accepted. It now also demands exit 1 exactly when an acknowledged reading is missing. |
| The audit's limit on `age_s` | **Rejected.** After a restart it excuses any age until the stake has once given a possible one. A stake that never does is excused for ever, but the contract allows that only until its time is proved. Three tests in `test_clock.py` still bound it. |
| The cluster's checker | Accepted. Releases are judged more strictly. It allows `unblock` after the loss of a rack, as was decided, and still finds a planted bug. |
| `benchmarks/gaps` and `campaign.py` | Their judges are unchanged. |

## Two tests that no design can pass

**The side that stays during an outage of GPS: agreed.** Its stakes have the same inputs whether they or the others were carried 300 m. A design that keeps them open in the first history leaves 34 stakes misleading in the second, for as long as the outage lasts. Closing both sides is the only safe answer. With the isolation monitor switched off, all seven tests of a carried group that I ran failed.

That argument does not cover one failed link between stakes that still share neighbours. `a_link_that_fails_during_an_outage_of_gps_closes_nothing` passed on 0.10.0. Its reversal was decided, so I accept it, but it is a cost and not a limit. Nearly every long outage now closes all ground, and that cost has not been measured.

**The bar after a winter: agreed.** The old limit allows a bar about 86 m wide. The journal's 102 m is for an outage of 300 days, and would be only 51 m for this test's 151 days. But ice at three times its speed puts the crevasse 120 m away, and the speed bound allows about 390 m.
Stakes that were set back give the same record, so the old limit would show that crevasse as clear. Only a crew's word could tell the two apart.

## Two unsafe maps that edits had hidden

Both are in `test_remembered_hazards.py`. Both are now expected failures with known issues. **Neither is fixed, so both are behind the gate.**

| test | the edit | metres of the gap shown as clear | on 0.10.0 |
| --- | --- | --- | --- |
| `a_running_handheld_keeps_a_gap` | It passed only because wiped stakes now give no ground for a day. | With that rule off, as a day later, 90 m on its own seed, and 22, 0 and 0 m on three others. | 0 on all four |
| `stakes_without_places_drew` | It was patched so that stakes take readings without a proved time. | Without the patch, 219 m on the central map, and 202 m on the handheld once that rule is off. | 0 and 0 |

The second was later [fixed but for a survey's first 30 rounds](../clocks/a-vigil-until-the-proof.md).

## Rates

The mechanism is sound, but it sees a breach only in a run that the test hands to `check`. Tests on a bench, and tests that look at a map themselves, have no such guard.

| entry | verdict |
| --- | --- |
| `switched_on_after_both_banks_were_wiped[others1]` | **Rejected.** It would excuse a gap that is shown as clear, in two draws of four. |
| `a_flood_of_submissions[8-True]` | **Rejected.** 0.10.0 never misses it, the miss is on the test's own seed, and its 30 rounds are those of `durable`. |
| `a_listener_of_a_crowd` | It would excuse one unsafe stake-round, which is within what `check` allows. The misses that I saw were only in its set-up. The two assertions should be parted. |
| `a_pile_on_fast_ice`, `the_restart_at_a_change`, `has_one_link_left` and `closed_while_its_banks_were_wiped` | These have `known_misses`, so they miss more often than 0.10.0. They are honest records of regressions, and not replacements that are as strict. The first two may miss in every draw, and then on any assertion. |
| The other seven | Accepted. `test_turns` may miss six draws of eight, so it shows little. |

## Other changes to tests

| change | verdict |
| --- | --- |
| The move to `expect.toml` | Accepted. Every limit, seed and range of rounds is kept, and the cases now also keep the other promises. |
| The hosts' tests | Accepted. Each reversal follows a decided cause. `through_storms_of_faults` has its old words again. |
| `test_carried_rows.py` and `cli/test_handheld.py` | Accepted. Their old assertions are back. The second now runs its hosts in lockstep. |
| Tests that went with hints, halts, shifts and stale altitudes | Accepted. Their faults are still judged from records. |
| The scarce partition | Accepted. Its seeds fell from 24 to 12, so I ran the other 12, and all keep `widening` and `honest`. |
| `a_short_slow_crevasse` | Accepted. Its workload changed, but to the rate at which stakes now range. |
| `a_submission_outlasts_the_death_of_one_end` | Accepted under the contract's new clause. With overhearing off it still passes, and six tests of overhearing fail. |
| `thin-dent` | It passed on 0.10.0, and now breaks `honest`. Marking it is honest, but **it is behind the gate.** |
| `whose_district_was_wiped`, and the flat battery's `recovery` | Both are new expected failures, and so regressions. The first one's handheld is blank, so its assertion about the gap shows nothing. |
| `whose_few_links_are_all_blocked` | It was deleted, though stakes still miss on that layout and `run` still takes it. It should return as an expected failure. |

## Rows that are not wholly settled

The other rows on the new `Entry:` lines each name a test that fits them. I did not take out each of their fixes.

| rows | what is left |
| --- | --- |
| R1, R2, R4, R6, R7, R9 | They are settled only for receivers that a mark has proven. That leaves out planted fleets, and surveys that are wiped after the ice has outrun their marks. Closing the ground would be a design. |
| R11 | Its own test passes, but `thin-dent` now fails in a like way. |
| R13, R15 | Neither fault was reproduced. They rest on an argument, a unit test and a refusal. |
| R16, R49 | Only `provision` refuses the first, and only a run refuses the second. A real fleet on a scarce radio can still break `widening`. |
| R22 | The lease is still 2.5 hours from 35 hops on, or from 9 on batteries. |
| R23 | The ground is closed for a day, and then the gap is clear again. |
| R25 | Its test allows seven unsafe stake-rounds. |
| R37, R38 | Neither has a test. Both remain by radio alone, and the wider bar's gain was not measured. |
| R42 | The intervals now hold, but a width can still read half of the truth. |
| known-30 | The default changed. With fixed altitudes that ground still closes. |

## Not checked

I ran neither the whole suite, nor any test on real processes, nor the finds' scripts. I took 0.10.0's counts of misses from `rates.toml`. Tests in wholly new files were read only where they replace an old one or settle a doubtful row.
