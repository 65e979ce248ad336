# Gaps whose banks slide, or that step twice

Entry: G2

**Found by** an independent tester (a model), trying the fix for wide gaps.

| how it showed | cause | fix |
| --- | --- | --- |
| a gap of 12 m whose bank slid 35 m was not listed, and the route crossed it | a group of steps counted only if three in four lengthened | a mixed group is solved for one displacement, and is a crevasse if the part square to its line is surely above 0 |
| two steps of 20 m were listed as 40 m, and then as 27 m | only the first jump was kept, and the second went through the linear fit | every jump is kept and added, with what had opened before it |

Adding alone gave 62 m for 40: some links had seen both steps as one, which joined them in one group. A group now counts each link's steps as one, and replaces
the jumps that it overlaps. Two leaps the same way with one reading between them had also been taken for a glitch. Only links that span all the steps
give the width: with the others, 30 m was listed as 49 m.

**Tests.** `test_banks_that_also_slide_are_listed_by_how_far_they_part` and `test_a_second_step_adds_to_the_first`.
