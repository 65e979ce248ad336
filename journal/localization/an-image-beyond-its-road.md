# An unchecked image lay beyond its road

Entry: W38

**How it showed.** In a survey of 20 stakes in one hole, some stake had two wrong lobes for a few rounds, in 11 of 30 fresh runs.

**Cause.** It was not thin ground, as I had supposed. Images from two first baselines may be wrong by any amount, so their deviation is the road to the nearest anchor. That holds the truth only if the image is itself within the road.
Here the road was 1.4 m, and blocked paths of 3 to 7 m gave images 10 to 13 m away, in lobes of 6.3 m. Any stake close beside a GPS stake is exposed to this.

**Fix.** The deviation is at least the images' distance from the nearest fix. None of the 30 runs has a miss. Where baselines are shorter than their roads, as they must be without a fault, nothing changes.

**Tests.** `test_anchors.py::test_two_first_baselines_that_are_longer_than_the_road...`, and `test_a_whole_survey_in_one_hole_stays_honest`, now without a mark.
