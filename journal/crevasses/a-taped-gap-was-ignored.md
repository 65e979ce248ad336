# A gap that a crew had taped was ignored

Entry: new

**Found by** an independent tester (a model). After a field log's last rows, a 3 m gap opened. A crew taped all 13 links across it twice, and `route` still led across.

**Cause.** A link whose radio readings were the commoner lost all its taped ones, even the newest.

**Fix.** Those after the radio's last are kept if they show growth of a metre. A tape that reads longer than any bias explains is taken as it is. Before, 1.5 m was taken off, which would have halved this gap.
Others are still dropped: they could hide a gap within the bias, and pass for a fresh reading of sound ice. So a single visit shows only gaps of over 1.5 m.

**Test.** `test_a_few_taped_ranges_show_a_gap_that_opened_after_the_radios_last`.
