# A stake that booted with a fast clock took a notice early

Entry: new

**Found by** reading the code, and shown by the test below: with its clock 30 days ahead, a stake changed its settings alone.

**Cause.** At a boot it has heard no neighbour, so the median of the clocks was its own.

**Fix.** It notes beside its disk, and with its spare copy, that a notice is pending. If the next boot finds that one due, it goes by its neighbours' clocks alone, for as long as it would remember a silent neighbour: four hours.

At first handhelds did so too. A tester saw that one would then widen its saved hazards by the old speed bound, so they go by their own clocks.

**Cost.** A stake that really was off at the change starts on the old settings, and again once it hears a neighbour.

**Test:** `test_a_stake_that_boots_with_its_clock_far_ahead_takes_no_notice_early` in `tests/fleet/test_settings.py`.

**Later:** [a proven time replaces the four hours](unsafe-files-are-refused.md).
