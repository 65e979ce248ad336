# A stake that was a second late broke `honest`

Entry: scale-2

**Found** by an independent tester (a model). Among 1,000 hosts, `check` named 26 stakes that had no estimate in a round in which they should have been running. On one machine, holding six stakes up for 1.2 s in the cold start did the same, and the host reported no skipped wake.

**Cause.** The emulator leaves a slow stake behind, and counted a lost wake only when a scheduled one found the stake still awake. A sprinting stake asks for its next wake an eighth of a round ahead, and says so only as it speaks. If it spoke late, that time had passed, so no wake had ever been scheduled. It was woken in the next step, and the round between had no row and no excuse.

**Fix.** When a stake speaks with a `next_s` that lies before the next step, the emulator counts a skipped wake for each round's end that has passed since, and at least one.

The tester proposed to count every wake that comes after its promise. That would also count those that a skipped round or a scenario's pause has already excused, and each would then excuse a second absence elsewhere on the host. So only the late speaker is counted.

**Cost.** None in time. As before, the report has a count for the host, and not each stake and time.

The tester's script exits with 0. Test: `test_a_stake_that_speaks_too_late_to_be_woken_when_it_promised_has_lost_wakes`.
