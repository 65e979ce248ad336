# A mark excused a breach of any size

Entry: new

**Who found it.** An independent reader (a model), with toy tests.

**How it showed.** The [marks of breaches](a-rate-excused-broken-promises.md) named only a clause. A change that took a handheld from 1% unsafe to 100% would have stayed an expected failure in those draws.
A breach also vanished if its test then skipped or failed as expected, or if the run was in a forked process. No listed test did any of those.

**The cause.** The marks were compared by name, and only after a test had returned. A fork noted its findings in its own copy of the table.

**The fix.** Each of the sixteen marks states a size, summed over the test's runs: the check's count of that clause, or the handhelds' unsafe stake-rounds. A larger breach fails.
The sizes are the measured ones, with no margin, since a draw repeats exactly. A smaller breach passes, so a change that shrinks one should lower its mark.
The sizes are also compared when a test is skipped or is an expected failure of its own. A miss or a breach in a fork fails at once.

**What is still not checked.** A draw checks the runs of `run_sim` where a test or a benchmark has imported that name. It does not check a run that the command makes.

**The visitor's test.** The same reader found two checks there that had been eased while its hosts did not repeat exactly. Both are back, and pass.
Each stake on a visitor's clear ground has had a semi-axis of at most 5 m within six rounds. The visitor 900 m off listens with the default radius and for the default time, which makes the run 25 rounds longer.

**The tests.** `tests/test_draws.py`: `test_a_breach_that_outgrows_its_mark_fails` and `test_no_skip_expected_failure_or_fork_hides_a_breach`.
