# Old submissions waited behind refills

**Problem.** A stake took 18 submissions just as its eight neighbours lost their disks. At 30% loss two of them were acknowledged after 32 rounds, where 30 are promised.

**Cause.** In its first hour that stake could pay for one full frame in three rounds, so a submission has about ten tries. A trace showed three frames running, at ages of 12 to 17 rounds, that had only refills.
Submissions of that age were meant to go first, but a later sort put every refill that was ten rounds old ahead of them. Those refills still had 40 rounds left, and the submissions 18.
[An earlier entry](overheard-copies.md#two-tests-that-now-miss) took this for a rare draw.

**Fix.** The earlier deadline goes first. A submission that is 12 rounds old leads the frame, unless some refill's 50 rounds end before its 30.

**Results.** The slowest submission of that run takes 16 rounds. On twelve other seeds of the losses it takes 13 to 23. Without the wipe, where nothing changed, it takes 12 to 28.

**Left.** Ten tries can all be lost. No deadline holds under every loss.

**Test:** `test_a_flood_of_submissions_is_refused_or_acknowledged_within_30_rounds`.
