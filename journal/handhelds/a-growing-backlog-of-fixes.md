# A receiver's growing backlog passed for current

Entry: load-1

**Found by** an independent tester (a model). A receiver said 1,400 bytes a second on a line that carries 960. The handheld warned of the ice's edge 183 m after the team had crossed it.

**Cause.** A sentence was compared only with one from 30 to 60 s before, and had to have advanced by half of that. The lag that had built up was forgotten.

**Fix.** `Freshness` also keeps the offset of the promptest sentence from the timer. One that is three intervals later is refused: 3 s on a handheld, which warns at once. The offset may creep by that much in six hours,
which is 140 ppm there, and is forgotten after an hour of silence. Only a sentence that has kept pace can bring it forward, so one damaged time cannot. A sentence that agrees with it needs no other proof,
so one damaged time no longer costs 30 s of fixes.

**What no timer can show.** A queue that is already full and steady when the handheld starts. That shows only against the computer's clock, from a round on.

**Cost.** A receiver that sets its own time back by over 3 s is refused until the handheld is started again.

**Tests.** `test_a_backlog_of_sentences_is_warned_of_before_it_is_seven_seconds_long` and `test_one_sentence_with_a_wrong_time_costs_no_other`.
