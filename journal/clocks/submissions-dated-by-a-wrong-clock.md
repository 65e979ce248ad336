# A waiting submission was dated by a wrong clock

Entry: T12

**Found by** an independent tester (a model).

**How it showed.** Four submissions waited for a stake that restarted with its clock a year ahead. All were stored with that date.

**Cause.** Only ranging waited for the time to be sure.

**Fix.** A new submission is taken only once the stake has heard a neighbour that agrees on the time, and ranging may date too. The
client waits meanwhile.

**Test.** `test_a_submission_is_dated_only_once_the_neighbours_have_agreed_on_the_time`.

**Cost.** A round or two for a submission just after a start.
