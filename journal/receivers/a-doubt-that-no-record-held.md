# A doubt that no record held

Entry: K3

**Found** while fixing [a group that is moved with silent receivers](moved-with-silent-receivers.md). Stakes beside a moved group give no weight to a receiver whose fixes have stopped. But they still stored its old track, and repeated it to any neighbour that restarted. Neither copy carried the doubt, so a new life trusted it. One stake left its region in 20 trials.

**Fix.** A doubted track is withdrawn from the air and left out of checkpoints, until its next stamp. Storing the doubt would not have helped a stake with an empty disk, and sending it would have changed the frames.

**Left.** A checkpoint from before the doubt lasts for up to 15 rounds. It is used only if fresh ranges put the stake where it was.

**Test.** `test_the_track_of_a_receiver_that_may_have_been_moved_reaches_no_later_life`.
