# New stakes on a gap's rims lifted its bar

Entry: routes-1

**Found by** an independent tester (a model). A gap of 60 m tore every link and was barred. A crew planted four stakes on each rim, and within the hour `route` led straight across, in 3 of 3 seeds.

**Cause.** Any three links that were read since a cut, and joined its ends, ended its bar. The middle one spanned the gap, and had no step because it was first read afterwards.
Reading the code showed two more ways off that bar. It ended when the link's ends were over two ranges apart, as after a long slip. And once no `cut` stood, five new links sufficed.

**Fix.** Two rules, each of which holds where the other cannot.

- Only links that were being read before a cut or a break can stand in for it. They would have stepped. This holds while the far bank has no place, or keeps a wrong one.
- A link whose ends have leapt apart since its last reading is barred until it is read again or they are back, whatever joins them. This needs no alarm.
  A leap is a quarter of a range beyond the flow between two stops of the trail, or 5 m under a `cut`, so links that shear slowly out of range do not count.

Those two were not enough. In one of six further surveys the crew came ten minutes after the gap. Its stakes heard both banks, so no `cut` was ever raised, and they were usable four rounds before the far rim was.
So a link is also barred while one end has no place and has found new neighbours since.

**Not chosen.** Asking only whether the ends are further apart than their last range. That is true of every link that a shear margin has carried out of range.

| metres of three lines along the gap on clear ground, seeds 1 to 3 | before it opens | 10 to 90 minutes after the planting |
| --- | --- | --- |
| with the fix | 655 to 675 | 0 |

**Cost.** Those surveys end with 6.8 to 7.2 ha clear, of 9 to 10. At five times each, the test cases `stakes-moved` and `plain-partition` lost nothing, `sliding-halves` up to 0.1 ha, and `replanted-corner` up to 0.5 of 8 to 13. The old hole of a stake that is replanted far off stays barred until it is inspected, as that of one replanted nearby already did.

**Test.** `test_new_stakes_on_the_rims_of_a_gap_do_not_lift_its_bar`.
