# A gap that tore most links was not listed

Entry: G2

**Found by** an independent tester (a model), with 96 real processes.

**How it showed.** Half a survey broke away by 48 m. Six of 32 links were read again, 32 to 37 m longer. Nothing was listed for hours, and the route
crossed the gap. A 40 m gap with rounds of 30 minutes was listed as 5.2 m, or not at all.

**Cause.** Torn links kept their old rate of 0, and voted against the line. A link's only reading from before the gap was dropped as wild.
The fit of widths is linear, which does not hold when a link turns by 30 degrees.

**Fix.** Three parts, none of which uses rates.

- `steps.py` finds leaps of over 5 m beyond the speed bound, among all plausible readings.
- `breaks.py` groups those of one place and time. A group that mostly lengthens, with two banks, is a crevasse. A stake that keeps none of its links
  was moved, or reads long, and is left out. The width is solved from the lengths for every direction of motion, so it holds whether or not the
  stakes have found their new places. Later readings add to it.
- `torn.py` makes ground uncertain round links that no short chain of newer links stands in for: near a break at once, and elsewhere when four or
  more in a row are overdue while their stakes range on. A partition looks the same, so nothing is listed for that alone.

| gap at 2 h; 96 stakes, sim | result |
| --- | --- |
| 48 m | listed at 2.1 h, 47.9 m (35.5 to 56.6) |
| 40 m, rounds of 30 minutes | listed at 2.7 h, 40.0 m (33.8 to 46.2) |
| 55 m | uncertain by 3 h |
| 100 m | uncertain by 5 h; before that, no reading says anything |

Calling a link overdue only after a whole usual gap took until 10 h for the last row. Chains of three links closed up to 7% of a calm crowd's ground for an hour;
with five, none was closed in 20 hours of six kinds of survey.

The first version allowed a link any change within the speed bound. After an outage of 10 days a gap of 50 m was then no step, and its few stretched links
stood in for the torn ones: none of it was barred. The allowance now ends at 10 m. On smooth shear, outages of 60 and 200 days gave no false gap in 10 trials.

**Tests.** `tests/field/crevasses/test_sudden_gaps.py`.

## Before any link is read again

A gap that tore every link stayed clear for up to three hours, since only readings were on record. The stakes knew sooner: each missed
several neighbours, took that for a storm, and said nothing. They now raise `cut` about those, at no cost on air. A cut link whose far end is not silent counts as torn, unless three
links that were read since join its ends. Gaps of 60 and 100 m were closed 48 to 60 rounds after they opened. A faster alarm would have to rest on one missed heartbeat, which is common.

That missed links whose far end had given up its place, as the rim of a bank that is carried off now does: 23 m of the line stayed clear. Such an end is put where it stood before the cut.

Still open: those rounds, and a field log, whose links never fall silent. If the far bank's receivers jump with it, it keeps its old place on the map, so ground
that is shown there can lie in the gap. No route leads to it from the near bank.

**Tests.** `test_a_gap_that_tears_every_link_parts_the_central_map_within_the_hour` in `tests/stake/hazard_map/test_cracks.py`, and
`test_the_links_across_a_partition_are_cut_until_it_ends` in `tests/stake/integrity/test_failure_detector.py`.

**Cost.** The line of a partition is uncertain ground from about 50 rounds on, until it ends. A storm's rim raises about four `cut` alarms for each stake that it misses.

## Within 30 rounds, and on handhelds

Entry: W1, W47

`cut` came after 45 to 60 rounds, and handhelds ignored it. The lookout is now a failure detector like SWIM's: suspect early, ask, and let others answer.

**The sums.** Heartbeats come every 10 rounds, and about a fifth are lost. Two missed ones are noticed 12 to 22 rounds after a gap, and happen by chance at 4 to 9% of heartbeats.
Three questions, one a round, cut that to about 1%. A flood takes 3 to 6 rounds over 500 m, so the worst case is just under 30. A link goes dead 2.5 times in 10,000 rounds,
so two links to one stake do so together about twice a round among 20,000 stakes. Two silent links therefore cannot be an alarm. Four can, if nobody who is asked hears their far ends.

**Options that were not built.** Probing by ranging costs 16 bytes and wakes nobody, but a field log's rows would be used up, and a ranging outage would look like a gap. Lists of
overdue peers in heartbeats cost nothing, but add 10 rounds for each hop.

Each row is on top of the last. False alarms are `cut` rows in one or two surveys of 200 stakes, with 100 rounds of loss that sets in at once. The gap is 65 to 200 m wide, among stakes 50 or 62 m apart.

| | 60% on all | 85% on all | 85% on 3 stakes in 10 | last round with the gap clear, 500 m away |
| --- | --- | --- | --- | --- |
| 0.8.0 | 2 | 229 | 56 | up to 64 |
| questions every two rounds; loss judged from missed heartbeats | 8 | 564 | 171 | 28 |
| loss judged from serial numbers, for each link too; answers repeated | 1 | 0 | 10 | 29 |
| a question every round, and looser odds beside other silent links | 8 | 174 | 110 | 26 |
| a question counts only while some peer is heard twice running (kept) | 6, 9 | 40, 50 | 63, 72 | 27 |

The third row has the fewest false alarms, but no margin, and many links took over 30 rounds. So false `cut` alarms fell where all links are bad, and rose a little in the other two cases.

**A rumour was not enough.** I first treated each cut stake as one that had restarted. On a narrow strip no stake then heard of four, so there was no alert, and 22 m of the gap
was clear again in rounds 30 to 33, between the rumour's end and the last tile. Two cuts at one stake now raise the alert.

**`lost` hid a short gap.** With six stakes or fewer in sight across it, `lost` replaced `cut` after 55 rounds, about stakes that still ran. `cut` now stays unless the stake vanished alone.

**Dead stakes that were never named.** An answer that a stake was heard excused it at every neighbour that heard the answer, until that neighbour next heard the stake itself. The answer could be
20 rounds old. So one question in the 20 rounds after a death silenced all its witnesses for good. An answer is now at most five rounds old, excuses only a link that was being asked about, and expires.

On ten fresh surveys with the final rules, the gap was last shown as clear 13 to 20 rounds after it opened among stakes 50 m apart, and 26 to 28 rounds at 62 m. The first alarm came after 11 to 23.
Fifteen single deaths were all named, but so they were by 0.8.0, so only the forced test shows that fix.

**Cost.** On 200 calm stakes, 2,393 bytes an hour against 2,392, in 36.6 frames and exchanges against 35.7. With seven neighbours it was up to 8% more. A single dead stake's links are barred on handhelds until `lost` replaces the cut.

**Tests.** `test_a_gap_that_tears_every_link_is_barred_within_30_rounds_500_m_away`, `test_a_stake_is_lost_though_others_vouched_for_it_just_before_it_died` and
`test_heavy_loss_that_sets_in_at_once_is_hardly_taken_for_a_cut`.

## False cuts in a crowd whose frames collide

An independent tester (a model) ran 72 calm stakes, 24 m apart, with `collisions`, for about 390 rounds. Two seeds had 15 and 3 `cut` alarms, where 0.8.0 had none, and the handheld ended with 0.5 and 1.6 hectares against 2.2 and 2.1.
Each of the 15 came by the quick way, with four to six silent links. Such a crowd loses 30 to 60% of its frames, and the count of four was sized for a fifth.

There it now takes eight. Three calm seeds then had 2, 0 and 0 alarms. The first was the one with 15, and its handheld still ended with only 0.2 hectares, so that cost is smaller but not gone. A gap of 100 m
through the crowd tears about 190 links, and was last shown as clear after 13 to 17 rounds. Not measured: a gap along the edge of such a crowd, which may now wait for witnesses.
**Test:** `test_a_crowd_whose_frames_collide_needs_more_silent_links_for_a_quick_cut`.

**Other attacks**, one survey each. The last round in which a 100 m gap was shown as clear, about 400 m away: 9 and 11 under 40% and 65% loss, 19 and 23 with rounds of 20 s and 5 minutes, 25 with `collisions`, and 7 and 16
when both banks were wiped 3 and 35 rounds after it. After a storm of 60 rounds across a strip, no `cut` stood, the central map was whole again, and the handheld had 11.2 of 11.4 hectares.
