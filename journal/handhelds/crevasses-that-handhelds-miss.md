# Two crevasses that handhelds missed

Entry: new

**Found by** an independent tester (a model), on real processes, while trying the fixes to [sudden gaps](sudden-gaps-on-handhelds.md).
In both, the central map listed the crevasse and a handheld routed over it.

## A steady one among six neighbours

Stakes 60 m apart raised no `opening` for a surge that opened 2 m in a day.

**Cause.** The fit of an even strain and a jump has five terms, and asked for seven links.

**Fix.** A weak prior on the strain lets four links do. A jump may now slip about twice as fast as it opens; at 3.3 times, pure slip raised the alarm
in 5% of draws, against under 2%. That still left holes, since a stake with one link across cannot fit a line. So beside a neighbour's open link a stake
needs only links that stretch while about half hold, and a new alarm is told at once.

On 40 made lattices of 50 to 78 m, with exact places and the fit alone, these had a hole in the bar:

| slip over opening | each stake alone | following neighbours |
|---|---|---|
| 0 | 11 | 4 |
| 0.7 | 17 | 4 |
| 1.5 | 37 | 11 |
| 3 | 39 | 29 |

**A failed attempt.** I first followed a crack through any link that grew twice as fast as the one opposite. From one alarm that spread to 11 to 43 links
of a sheared valley. The rule that was kept spread to at most 2.

**A second fix: both ends.** One stake cannot tell a slipping crack from the edge of a shear margin, but the two ends of a link can. If each finds that only links to the
other's side change, all the strain lies between them. So a stake tells the far end of its suspicion, and two suspicions raise the alarm. On 16 made lattices each, the
mean length of 400 m of crack that lay unbarred inside triangles of links:

| slip over opening | spacing 52 to 62 m, before | after | 62 to 74 m, before | after |
|---|---|---|---|---|
| 0 | 0 | 0 | 0 | 0 |
| 1.5 | 0 | 0 | 15 m | under 1 m |
| 4 | 128 m | 3 m | 158 m | 7 m |

Of six surveys in the sim, with slips of 1.5 to 8, three were barred 5 to 20 hours sooner, and one was left with a hole of 22 m in place of 68.

It costs false bars at sharp margins. At the denser spacing, a valley 300 m wide that flows at 1.5 m a day had 15 links barred in place of 5, and one twice as wide 0.5 in place of 0.1.
Letting one end's suspicion do beside a known crack closed few more holes, and tripled the false links. Dropping the test of even strain there closed hardly any.

It first broke `test_one_stake_that_is_moved_or_misreads_is_no_crevasse`: a move of 8 m had leaked into rates of up to 68 m a day, and the moved stake agreed with its neighbour.
A stake now suspects nothing while a rate is beyond the speed bound, nor a link that its own move stretched.

**A third fix: links that shrink.** The holes lay where slip shrinks all the links across. Beside a known crack, two ends that suspect a link now bar it if it has shrunk by 0.5 m too,
until it is as long as at first. A crack that merely closes leaves no link shorter than that. Of 60 fresh lattices of 62 to 74 m each, with the map's own quads:

| slip over opening | lattices with a hole, before | after | mean length unbarred, before | after |
|---|---|---|---|---|
| 4 | 14 | 4 | 6.6 m | 2.5 m |
| 6 | 23 | 8 | 15 m | 4.7 m |
| 10 | 30 | 9 | 21 m | 6.6 m |

The narrow valley's false links go from 16 to 21, and the wide one's do not change. Filling gaps of one or two quads on the handheld instead closed only a third of the holes.
The tests are the last three of `tests/stake/hazard_map/test_both_ends.py`.

**A line that only slips is barred too, and stays so.** A slip of four times the opening is a pure slip along a line that is turned by 14°. Stakes 50 m apart do not know a line's
direction that well, and a crevasse that is shown as clear is worse than a detour. `test_sound_ice_seldom_raises_the_whole_detector` is expected to fail for that flow.

**Still open.** The last holes. `test_a_crack_that_slips_six_times_as_fast_as_it_opens_among_few_stakes_is_barred` is expected to fail.

## A small jump that also slips

**Cause.** Under 3 m, one shrunken link vetoed the stake's vote, since a moved stake has such links too.

**Fix.** The stake fits a move of its own to the links that changed. If that would also have changed two that held, it did not move. Eight random
gaps of 1.6 to 2.9 m with up to 3.8 m of slip, at spacings of 46 to 71 m, were all barred whole.

**What it broke.** A stake that was carried 23 m raised three alarms (campaign seed 247). The step that was voted on was an old, small one. Links that were seldom read overlapped both it
and the move, and the rest seemed to hold. A link now holds only if it has no step in the whole span of those that changed.

**Tests.** `test_a_small_gap_that_also_slips_is_barred` and `test_stakes_with_six_neighbours_bar_a_crevasse_that_opens_steadily` in
`tests/stake/hazard_map/test_cracks.py`, and the last of `test_tears.py`. The second first asked for a hectare of clear ground, in a survey that shows under three before
the crevasse. Its bars left 0.56 in one draw and over 1 in another, so that check is still marked as expected to fail, in a test of its own. The rest asks for some ground in every round, and that every alarm is about a link across.

**Cost.** Three more words for each new alarm. One of three valleys 300 m wide that sheared at 1.5 m a day for four days had two links barred falsely.

## The triangle beside an open link

A crack that crosses one side of a triangle of links crosses another, or ends in it. So a stake that has no open link, but makes a triangle with one, bars that triangle. It raises no alarm, so nothing spreads.

Forty simulated surveys, of stakes 58 to 70 m apart with a slip of six times the opening:

| | some of the crack shown as clear | some of it under no bar | clear hectares |
| --- | --- | --- | --- |
| before | 1 | 9 | 1.33 |
| every stake with no open link to either end bars its triangle | 0 | 8 | 1.07 |

That form about halved the clear ground beside a sudden gap among stakes 50 m apart, so only stakes with no open link at all now do it. I did not run the forty again.
One hole in forty is too few to show a gain. Most of the unbarred stretches lay on ground that was not clear anyway. In the three that I read, links that had changed by over 2 m had no alarm, probably because their stakes had no place.
**Still open:** holes longer than two triangles. Barring every link that changed that much would close them, and every shear margin within days.

**The small gap that slips** was barred whole in all of 52 fresh surveys, 24 of them before the triangle. I could not make it fail.

**Replaced stakes.** Three stakes in new holes 2 m away raised `opening` in 2 of 8 surveys. In one, the two links that grew led opposite ways. In the other, the new stake took its own small move for a gap.
Both are now refused, which left 1 of 12: a stake between two replaced ones, 104° apart.

**A closed gap came back.** A new life replayed its logs, found the old opening, and the noisy rate after the closing step kept the alarm up for three hours. A link that has stepped back is no longer raised on a rate.

## The holes are still there

An independent tester (a model) ran twenty fresh surveys with a slip of six times the opening, 53 to 59 m apart. None showed any of the crack as clear, but neither did 0.8.0 on the same seeds, so they show no gain.
With a slip of fifteen times, one of twelve showed 45 m of it as clear. Which links went unnamed there was not traced.
`test_a_crack_that_slips_fifteen_times_as_fast_as_it_opens_among_few_stakes_is_barred` is that survey, and is expected to fail. The test with six times passes, though it asks for no clear ground.

## The handheld closes the holes

Entry: W10

The holes that I traced were late, not missing: every link was named in the end, and a stretch of 22 to 37 m lagged the rest by over an hour. So no detector was changed. A handheld bars the ground between two bars that come within two ranges,
and between a bar and the map's edge within two cells.

With a slip of fifteen times, 1 of 12 fresh surveys had a hole before, at the edge. With the first rule alone, none of 60 more had. But the old seed then showed 3 m at the edge, so I added the second rule, which mends both.
Applied to guesses and kept bars too, it halved the clear ground of two small surveys. They are wide already, and are left out. With both rules, none of 40 more fresh surveys had a hole (seeds 7001 to 7040).

A crack can still reach beyond a bar's end in open ground until those links have changed enough to be named.

The small gap that slips was barred whole in 16 more fresh surveys.

## Links that have slipped are barred without an alarm

A redraw brought the old seed back: 48 m of the crack stayed clear for 1.3 hours after its first alarm. The links there had changed by 2 m, but their stakes had too few links to name a crack.
Widening the handheld's rule for edges would have passed that seed, and done nothing in open ground.

Earlier I feared that barring every such link would close each shear margin. That holds only if the bars warn further stakes. Now a stake that has an open link, or hears of one, bars
each of its own that has slowly changed by over 1 m and four times their median. It raises no alarm, so the bar goes one hop and no further.

| slip of fifteen times; seeds 9101 to 9108 | hours from the first alarm until none of the crack is clear | clear hectares from hour 46 |
| --- | --- | --- |
| before | 0.4 to 2.8, mean 1.4 | 3.05 |
| after | 0 to 0.6, mean 0.2 | 3.05 |

A crack can still run on beyond a bar where its links have changed by less than that, or two hops from any alarm.
