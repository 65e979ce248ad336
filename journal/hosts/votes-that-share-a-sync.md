# Votes share their syncs

**Problem.** Under 160 submissions a second on five hosts, the slowest 1% of `ask` took 4.7 s in 0.8.0. Each vote was a synced transaction on the thread that also answers `ask`. The aim is 100 ms, with 97% of submissions acknowledged.

Five hosts of 100 stakes shared three cores, at speed-up 30, with 100 asks a second from another core. Each phase lasted 16 s. The machine was loaded to about twice its cores, so these are upper bounds.

| | slowest 1% of `ask` | while a host dies | acknowledged in 30 s |
|---|---|---|---|
| one sync for the votes of each turn of the loop; a client's repeats reach its stake once a second | 643 ms | 650 ms | 99.8% or more |
| and syncs of votes take a tenth of the time at most; three runs | 257, 440 ms | 218, 168, 177 ms | 99.9% |

The first two changes were not timed apart.

**A wrong guess.** I expected group commit to suffice. The loop turned so fast that a batch had one or two votes, and syncs still took 40% of the thread's time. So votes now wait, up to 0.25 s, once syncs have used their share. A lone submission waits for nothing.

**What is left.** The aim for `ask` is missed. Each host used 0.6 cores (supervisor 0.27, stakes 0.26, emulator 0.07), so the five filled their three, and an `ask` waits for a core at each of its eight hops. A thread for the votes would not change that.

**Safety.** No vote is told before its sync, and requests from before a change of the roster are dropped. `test_votes_that_are_asked_for_together_share_a_sync_and_none_is_told_before_it` holds the first.
