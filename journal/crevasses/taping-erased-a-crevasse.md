# Taping a crevasse erased it

Entry: new

**Found by** an independent tester (a model). Ten true tape readings on each link across an 8 m gap took it off the list, and a route crossed it.

**Cause.** A tape lacks the radio's bias, so a link kept only its commoner kind of reading. That dropped the radio's readings from before the gap.

**Fix.** The radio's always stay. Where the tape's are commoner, those before and after the radio's are added, with the bias that the nearest pair shows, from -1.5 to 15 m.

**Tests.** The last two of `tests/field/links/test_rates.py`.
