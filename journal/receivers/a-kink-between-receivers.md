# A kink between receivers

Entry: H17, H18

**Found by** a sweep of fresh strips with no fault. In one of three rows, a tenth of the stakes were 5 to 13 m off and just outside their regions, from round 15 to about 80. Coverage fell to 89.8%.

**Cause.** The last two receivers are 785 m apart. Paths of 1.9 and 2.4 m between them fit, so no patch blames them, and they kink the strip. The allowance for a strip's bend did not apply: three rows 50 m apart are a little too wide to count as narrow.

**A wrong guess.** I first thought that the allowance would not help, since the regions were wider than the images that it draws on. That compared a reach with a deviation. The mesh's deviations were 1.2 to 2.7 m there, and the images' 1.5 to 3.4 m.

**Fix.** The allowance also applies to a thin strip up to 1.35 times as wide. The survey's worst round has 96.6%.

**Cost.** The open share of 12 fresh strips fell from 0.666 to 0.637 over 45 rounds, and that of six thin sheets from 0.347 to 0.345. None of the 18 broke `honest`, before or after.

**Test.** `kinked-strip` in `tests/stake/surveys/test_awkward_ground.py`.
