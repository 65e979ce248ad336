# Guessed times outvoted sound clocks

Entry: new

An independent tester (a model) found that the new poll of clocks had made this. After a power cut of four hours, 19 of 25 stakes came back with reset clocks, and 75 of 79 later readings were misdated.

A stake whose clock went back guesses the time from its last entry, and stakes that stopped together guess alike. The poll left out a guess only on a new disk. It now leaves out every guess.
That alone did not pass the test: ten guesses still beat two sound clocks that were not neighbours, as a shared time beats a lone one. So a time that a clock shows now beats an equally young one that none does.

Test: `test_reset_clocks_do_not_outvote_sound_ones_after_a_power_cut`.
