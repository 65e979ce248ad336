# A kink between receivers

Entry: H17, H18

**Found by** a sweep of fresh strips with no fault. In one of three rows, a tenth of the stakes were 5 to 13 m off and just outside their regions, from round 15 to about 80. Coverage fell to 89.8%. **Still open.**

**Cause.** The last two receivers are 785 m apart. Paths of 1.9 and 2.4 m between them fit, so no patch blames them, and they kink the strip. The images and the mesh share that error, at about 3.5 deviations.

**Not built.** The allowance for a strip's bend does not apply, since these patches are not narrow. It would not help either: the regions there are already wider than the images that it draws on.
Regions about half as wide again would hold the kink, at the cost of much of every such strip.

**Test.** `tests/stake/test_known_misses.py`, an expected failure.
