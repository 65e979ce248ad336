# A way stayed open round the end of a tear

**Found by** `test_a_gap_is_barred_though_no_reading_of_it_can_be_stored[2]`, after other changes redrew it. Thirty rounds after a gap of 2 m opened, 11 m of its 219 were clear on the central map.

**Cause.** The central map bars each link under a `cut` alarm. Most were raised by round 15, but the one link along the survey's edge took until round 33.
Any link may be the last, so a faster alarm, which also made that test pass, does not settle it. Handhelds already close the ground between such a bar and the edge of their map, and had done so by round 10.

**Fix.** Beside torn ground, clear ground that is narrower than half a radio range is closed too. It also rounds off the corners there: under 1% of the ground in `tests/field/zones/test_necks.py`.
