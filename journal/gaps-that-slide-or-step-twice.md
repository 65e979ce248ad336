# Gaps whose banks slide, or that step twice

Entry: G2

**Found by** an independent tester (a model), trying the fix for wide gaps.

| how it showed | cause | fix |
| --- | --- | --- |
| a gap of 12 m whose bank slid 35 m was not listed, and the route crossed it | a group of steps counted only if three in four lengthened | a mixed group is solved for one displacement, and is a crevasse if the part square to its line is surely above 0 |
| two steps of 20 m were listed as 40 m, and then as 27 m | only the first jump was kept, and the second went through the linear fit | every jump is kept and added, with what had opened before it |

**Tests.** `test_banks_that_also_slide_are_listed_by_how_far_they_part` and `test_a_second_step_adds_to_the_first`.
