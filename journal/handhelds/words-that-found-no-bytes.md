# Words that found no bytes

**Problem.** After bytes went by one table of priorities, a handheld in a calm survey of 48 stakes showed 45,000 to 59,000 m² in its second hour, where it had shown 70,000. Six tests failed in their set-up.

**Cause.** Four to six stakes that could vouch sent no word in an edition, and each left a hole for 36 rounds. The survey reserves the lowest 40% of the bucket, and had just spent down to that. A word has only two rounds.

| guess | result |
| --- | --- |
| [Retold readings](../readings/both-ends-neighbours-keep-it.md) take the bytes | In part: without them, 52,000 to 61,000 m². Having them wait for a half-full bucket gained nothing. |
| Tiles take them, so a word should hold bytes back | No change. |
| **A calm stake near a handheld pays for its bare word from the survey's bytes** | 68,000 to 69,000 m² in three draws. It costs at most 52 bytes an edition. |

**Test:** `test_a_sudden_gap_is_barred_within_the_hour_and_stays_barred`.
