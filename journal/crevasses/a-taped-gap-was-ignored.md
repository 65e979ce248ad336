# A gap that a crew had taped was ignored

Entry: new

**Found by** an independent tester (a model). After a field log's last rows, a 3 m gap opened. A crew taped all 13 links across it twice, and `route` still led across.

**Cause.** A link whose radio readings were the commoner lost all its taped ones, even the newest.

**Fix.** Those after the radio's last are kept if they show growth of a metre. A tape that reads longer than any bias explains is taken as it is. Before, 1.5 m was taken off, which would have halved this gap.
Others are still dropped: they could hide a gap within the bias, and pass for a fresh reading of sound ice. So a single visit shows only gaps of over 1.5 m.

**Test.** `test_a_few_taped_ranges_show_a_gap_that_opened_after_the_radios_last`.

**The same cause, once more.** The bias came from the taped range nearest to the radio's last, so a gap that opened between the two passed for bias, even on a link that had been taped before.
It now comes from tapes that lie between two agreeing readings of the radio, where there are any (`test_a_link_that_was_taped_while_its_radio_ran_shows_a_gap_that_a_bias_could_hide`).
