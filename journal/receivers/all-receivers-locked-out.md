# All receivers locked out

Entry: H7

**Found by** an independent tester (a model). The first fix of four receivers in five was 12 m off. All five were left out for good, and no stake was usable 230 rounds later.

**Cause.** Each receiver that came right was tested against the others' wrong tracks, and left itself out. Those that were out were no witnesses, and a verdict that had lost its witnesses stood.

**Fix.** Receivers that are out still cannot convict another, but a second test against all of them clears one that is under 10% likely to be wrong.
Where all have jumped alike from tracks of several fixes, nothing says which side is right. Once the new tracks are the longer, they are used with the jump as their doubt.

I did not make them full witnesses: among three, a receiver that is a kilometre off would leave the sound two with tens of metres of doubt for good.

**Tests.** `test_bad_receivers.py`: `test_receivers_that_all_left_each_other_out_come_back_once_they_agree` and `test_where_all_receivers_jump_alike_regions_come_to_hold_both_places`.

**Cost.** One more test a round on a GPS stake that knows of a receiver that is out.
