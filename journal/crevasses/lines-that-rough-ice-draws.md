# Faint lines were listed as measured, too narrow, or too long

Entry: office-12, user-5

[Settled only in part](../checking/a-second-reading-of-the-tests-after-0.10.0.md#rows-that-are-not-wholly-settled): R42

It narrows R39.

## False lines on rough ice

Ice that stretches between two rows of stakes gives the ranges of a gap. In staged seasons of 600 stakes on sound Aletsch and valley ice, every false line that was not already `suspected` had a strength of 1.0 to 1.5 times the test.
True crevasses of 150 m that took most of a season to reach 2.1 m had 1.1 to 5.8, and 15 of 34 were under 1.6. Nothing parts the two there.

So a line under 1.6 is `suspected` if roughness, and not the ranging noise, is most of its error. It is barred as before, and becomes a measured crevasse once any search sees it more clearly. The limit was chosen on those same seasons.
A brink, a surge's edge and a group that is moved outwards give clear lines, and are still listed as measured.

## Widths that read low

The fit takes any stretching round a line off its width. In a field with a gap in every lane that is the other gaps, and a gap of 1.2 m read 0.51 m (0.23 to 1.04). On shearing ice an office gave 0.4 to 2.1 m for 2.5 m.
That season was staged on six seeds, and one gave 1.3 m (0.7 to 2.5, just short).

The interval's top already allowed for the links' whole growth, but only on uneven banks. Allowing it always **failed**: a clear, lone crevasse of 2.5 m on stretching ice got an interval 1.8 m wide, where a test asks for under 1.
Grain cannot tell the two apart, since by arithmetic each would leave about 0.15 m. But a line in a field barely stands out. So the top now allows for it under a strength of 3, and that seed reads 1.3 m (0.7 to 4.7). The value still reads low.

## A line longer than its survey

Among a dozen stakes, the best short crack may have its tips anywhere beyond them. On 11 of 40 seeds it was over 200 m long in a survey 90 m wide. A listed line now ends with its banks' stakes, and the longest of the 40 is 140 m. Its bar is unchanged.

**Tests.** `a_faint_line_on_rough_ice`, `a_gap_in_every_lane` and `no_longer_than_the_survey`.
