# An old range list outlived a move

Entry: new

**Found** while testing [stakes that are replanted at an edge](time-out-of-contact-is-no-evidence.md). In one of 12 such runs of 0.9.0, all 36 stakes ended unusable, with regions of up to 1.2 km.

**Cause.** A stake sent no range list with fewer than two links. So one that was replanted on a single link never replaced the list of its former place, which sparse stakes hold at second hand.
Its new peer's list brought the old one back into use. That folded the patch of a GPS stake, whose baselines came out 60 to 96 m short, and it flooded a dispute of 172 m.

**Fix.** A stake that has had any sign of a move sends a list of one link too. The same run ends with 92% usable.

**Left.** Another of the 12 also ends closed, for another reason. Three stakes fewer leave its middle thin, two baselines are 4 and 7 m off, and one receiver calls that a dispute of 16 m.

**Test.** `test_the_old_range_list_of_a_stake_that_has_one_link_left_does_not_close_the_survey`.
