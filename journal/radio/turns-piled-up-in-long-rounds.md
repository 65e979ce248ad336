# With hourly rounds, turns only moved earlier

Entry: known-203

**Found by** an independent tester (a model). By round 190, 41 of 62 senders were in the first turn, and 28 stakes went over a day without evidence.

**Cause.** The next turn is up to 1.25 rounds away, and engines cut a sleep at an hour or a round. A later turn so became the last round's, and each stake's turn was the least that it had ever drawn.

**Fix.** A stake with a timetable plans no more rounds than one sleep holds. If its turn is still too far, it wakes half a round on, as for an appointment, and sends nothing.
A longer sleep lost: the record promises a row within an hour or a round.

**Cost.** With rounds of an hour or more, one more wake in about every second round.

**Test:** `test_hourly_rounds_with_collisions_leave_no_stake_a_day_without_evidence`.
