# A clock whole turns behind passed for right

Entry: K34

**Known** from [the first fix](a-clock-that-is-whole-turns-off.md), and a part of K25. A clock that was a multiple of 29 hours behind, or so wrong on a new disk, dated readings for up to 128 rounds.
Without a secret, a recorded frame passed 29 hours later for the same reason.

**Cause.** A frame showed its time only modulo 29 hours, and whole times were stated rarely, since they took bytes from refills.

**Fix.** The checksum is XORed with a code word for the number of the turn, modulo 1,024. A listener reads the turn from it, so the first frame of such a stake is a dissent like any other.
The statements every 128 rounds, and their four flags, are gone. In a survey's first 29 hours every frame is as it was, bit for bit.

**Cost.** No bytes. One damaged or foreign frame in four million now reads as a frame of another time. A stake still takes a section only if all 32 bits fit.
One large error of a clock in 700,000 passes for right, where one in 680 did.

**What the new draw showed.** In `whole_turns_of_the_ticks_ahead...[15-3-keep]` a stake that had not restarted stayed at 27 m. Three of its seven peers lost their places in one wake, which opened
another side. It noted that side with the six links of its *previous* step, so the peers' return never outgrew it. `Choice` now counts the placed peers on which the side was judged.

**Tests:** `test_a_recorded_frame_that_a_stake_never_heard_is_not_taken_a_day_later`, and `whole_turns_of_the_ticks_ahead...[3-1-empty]`.
