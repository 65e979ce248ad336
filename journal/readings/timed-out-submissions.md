# Timed-out submissions filled a stake

Entry: T9

**Found by** an independent tester (a model).

**How it showed.** After about 60 submissions for stakes that were down or out of range, `submit` to a live neighbour exited 3, and no
collection helped. Their repeats also made other submissions take up to 40 rounds.

**Cause.** They counted as debt, but no crew took them and nothing ended them. The queue was bounded for each silent peer, and not in all.

**Fix.** Submissions for silent peers may take a quarter of the limit, beyond which more are told "later". A collection drops the oldest
beyond that share, which is safe since [nobody was told that they are saved](../hosts/a-saved-submission-was-dropped.md). A peer that was never heard counts as
silent from the start, and all silent peers share one try in two rounds.

**Test.** `test_submissions_that_time_out_do_not_keep_a_collected_stake_full`.

**Cost.** A collection can leave a stake a quarter full. A submission that timed out may no longer get through by itself.
