# A gap that a crew had taped was ignored

Entry: new

**Found by** an independent tester (a model). After a field log's last rows, a 3 m gap opened. A crew taped all 13 links across it twice, and `route` still led across.

**Cause.** A link whose radio readings were the commoner lost all its taped ones, even the newest.

**Fix.** Those after the radio's last are kept if they show growth of a metre. A tape that reads longer than any bias explains is taken as it is. Before, 1.5 m was taken off, which would have halved this gap.
Others are still dropped: they could hide a gap within the bias, and pass for a fresh reading of sound ice. So a single visit shows only gaps of over 1.5 m.

**Test.** `test_a_few_taped_ranges_show_a_gap_that_opened_after_the_radios_last`.

**The same cause, once more.** The bias came from the taped range nearest to the radio's last, so a gap that opened between the two passed for bias, even on a link that had been taped before.
It now comes from tapes that lie between two agreeing readings of the radio, where there are any (`test_a_link_that_was_taped_while_its_radio_ran_shows_a_gap_that_a_bias_could_hide`).

**And once more, when `import` began to take tapes.** An independent tester (a model) taped seven parallel links across a 3 m gap, once each, and nothing was barred. A step needed a second reading, or another link of one of its own stakes, because radios glitch. A tape does not, so a taped step that lengthens its link now counts alone. The cost is that a slip of the pen closes ground until the next reading. That alone barred one link of the seven. The office's places of the others' ends were over a day old, and a link with no place since it was last sound got no bar at all. It is now drawn from the last places before.
The same tester saw one tape make an office's overdue stake usable, since any reading counted as a sign that its readings arrive. Only those by radio do now.
