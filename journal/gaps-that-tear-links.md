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

**Tests.** `tests/field/test_sudden_gaps.py`.

## Before any link is read again

A gap that tore every link stayed clear for up to three hours, since only readings were on record. The stakes knew sooner: each missed
several neighbours, took that for a storm, and said nothing. They now raise `cut` about those, at no cost on air. A cut link whose far end is not silent counts as torn, unless three
links that were read since join its ends. Gaps of 60 and 100 m were closed 48 to 60 rounds after they opened. A faster alarm would have to rest on one missed heartbeat, which is common.

That missed links whose far end had given up its place, as the rim of a bank that is carried off now does: 23 m of the line stayed clear. Such an end is put where it stood before the cut.

Still open: those rounds, and a field log, whose links never fall silent. If the far bank's receivers jump with it, it keeps its old place on the map, so ground
that is shown there can lie in the gap. No route leads to it from the near bank.

**Tests.** `test_a_gap_that_tears_every_link_parts_the_central_map_within_the_hour` in `tests/stake/atlas/test_cracks.py`, and
`test_the_links_across_a_partition_are_cut_until_it_ends` in `tests/stake/test_lookout.py`.

**Cost.** The line of a partition is uncertain ground from about 50 rounds on, until it ends. A storm's rim raises about four `cut` alarms for each stake that it misses.
