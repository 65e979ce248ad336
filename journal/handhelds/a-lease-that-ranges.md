# Moves and gaps waited for a calm survey's slow watch

Entry: new

K14, K6 and ice-6 are better, and not settled. An independent tester (a model) found mesh-4 and ice-6.

**Cause.** The lease showed that stakes were heard, and not that they stood where they had said. A calm stake ranged one link in 12 rounds, and a restarted one was taken to be at its old range.

**Fix.** `hazard_map/spot_checks.py`. Near a handheld a calm stake ranges a link in every round, and a stake with no place as soon as it recants. It doubts the ground after two results that do not fit, since one in 1,000 is wild.
It also doubts two links that are heard and keep failing, without waiting for others to answer as a `cut` must. A restarted peer whose range fits is no longer taken for a newcomer.

Seeds 11 to 16, on 25 or 48 stakes. Seed 14 is left out where it shows [another bug](a-stake-that-never-gave-a-word.md).

| | before | after |
| --- | --- | --- |
| unsafe stake-rounds: a stake moved by 12 m while running | 2, 12, 7, 0, 7, 7 | 2, 3, 2, 0, 3, 3 |
| a new stake | 5, 6, 6, 6, 5 | 2, 2, 2, 3, 2 |
| a stake moved while off | 4, 4, 3, 3, 3 | 3, 4, 3, 3, 3 |
| rounds for which a gap of 3 m is shown | 12, 3, 7, 7, 7, 9 | 7, 3, 2, 5, 2, 4 |

The third row is the time until the silent stake's lease lapses, which ranging cannot shorten. Nothing can shorten the first round of the others.

| cost, in stake-rounds shown | |
| --- | --- |
| calm, on mains | none |
| with collisions | 1% |
| at 40 to 60% loss, four seeds | 10% |
| after one restart | 2% |
| a strip of four rows, with one stake moved while running | 33%, since the doubts cut it in two |

`python -m benchmarks.handhelds faults --stakes 200 --seeds 1301-1304` gave a median coverage of 35.5% before and 39.4% after, with 0.0013% and 0.0003% unsafe.
The second build has every change of that day, so this shows no more than that the cost is small.

**What failed.**
- Ranging in every round on batteries whose frames collide. It cost 4% on 25 stakes, so I kept it. On 48, an independent tester (a model) found 9 to 14% of the stakes shown in place of 44%, and more false cuts.
  All neighbours share one appointment with a stake. Such stakes now keep the slow watch, and that run shows 40%.
- The first fix of mesh-4 left one seed with 27 unsafe stake-rounds. A stake that said nothing in an edition was drawn at its old place, though it had lost that.
- With twelve times the results, full logs cut a sound link. Its trend was 0.45 m off, and one noisy result over the limit halved that limit for the next. It now takes three.
- A full log's link never takes its new length, so it was doubted in every edition, more widely than its `cut` barred it. That left 1 ha clear of 2.4. Links that are cut are now left to that alarm.
- `test_a_survey_is_judged_alike_from_under_half_of_its_rows` took for granted that some stake had slept ten rounds. They first do in round 150, when its handheld comes, and now the longest sleep was six.
  So silenced stakes vanished five to eight rounds later on the thin record, [as was known](../engines/a-seasons-record.md) of such surveys. Allowing the whole record ten rounds did not pass either.
  The test keeps its run. It now bounds the thin record's allowance at 11 rounds, gives both records the same, and allows each stake one round, and not only their mean. That alone hid the delay, so [the old assertion is back](../engines/a-thin-record-shows-a-vanished-stake-late.md) as an expected failure.

**Why `cut` is still slow on batteries.** In four traces, a warning had all neighbours check all their links. They then spent their appointments on the link that failed, and had tried it up to 22 times without a verdict.
It takes other links that answer, at a low loss. I changed nothing there.

**Tests.** `off_the_map_within_three_rounds`, `test_replanted_unranged.py` and `a_gap_that_opens_while_all_ranging_is_out`.

## On batteries and in crowds

With [spare appointments](../crevasses/frames-beyond-ranging.md#verdicts-that-never-came), every calm stake that can pulse now ranges in each round. A crowd's stake that cannot pulse bars its own ground, since nobody would miss it (K13).

| a stake moved by 12 m; batteries and collisions; seeds 201 to 208 | before | after |
| --- | --- | --- |
| unsafe stake-rounds | 10, 7, 4, 15, 9, 4, 9, 9 | 3, 2, 3, 2, 4, 3, 4, 2 |
| stake-rounds shown, mean | 403 | 317 |

Calm surveys of 48 on batteries showed as much as before (2,003 and 2,022, three seeds). A crowd of 48 whose frames collide showed 738 in place of 1,510.

**What it broke.** A new handheld among sleeping stakes showed nothing, after a false alert. Each trace showed another cause.
- Stakes that had just woken promised three frames a round, and sent them all in the common window. They now promise one for their first rounds. That alone did not help.
- An appointment late in a round made a stake skip its next wake, so it was silent for 2.4 rounds. This may be what spoilt the first attempt above.
- All went back to the window in every third round, for sleepers that were long awake. They stop once all their peers pulse.

After ten rounds, 70 to 82 cells were then clear in three fresh surveys. Five had had 46 to 63 before any of this.

**Links that failed in a storm** were doubted as soon as their far ends were heard again. Such a link must now fail three more times.

**The demo's share**, which fell from 0.31 to 0.23 since 0.9.0, is only partly traced. I guessed at those links, but they were 8 of 57 doubts (seed 73). Islands cost next to nothing.
Without the search for stakes that have lost their places, it rose from 0.243 to 0.277 and from 0.223 to 0.251 (seeds 72 and 73). That search finds moved stakes, so it stays.
Seed 71 now gives 0.04. Its survey starts slowly and has 72% usable in round 70, and stakes that lose their places raise an alert in the next edition too. Why they do is not traced.

**A new stake cannot pass `check` on a small map** (ice-6). In the test it is planted at round 100.00 and first sends at 100.91. The two unsafe rows are the handheld's at 99.94 and 100.94, before that frame has arrived.
Until then the handheld hears just what it would without the stake. Its next row shows nothing.

**Tests.** `are_off_the_map_as_soon` holds the six, and is expected to fail for three. `within_ten_rounds`, `test_crowds.py` and `while_their_far_ends_were_silent`.
