# A handheld that no stake heard trusted its lease

Entry: new

**Found by** an independent tester (a model). With a dead transmitter it overheard an edition, and showed a storm's district for 23 rounds.

**Cause.** Its horizon grew whenever it heard any stake.

**Fix.** It grows only while some stake's pulse promises a lease within 12 rounds of the whole, and fades otherwise. A real handheld warns of that.

**Cost.** A handheld inside a crowd that has no air for pulses shows no ground.

**Not covered:** another handheld within about 12 hops gives such pulses too, and its lease is centred on itself.

**Test.** `test_overheard_ground_is_shown_only_if_stakes_answer_the_call`.
