# Second copies came late

Entry: L11, L12, L32

**Found by** an independent tester (a model).

**How it showed.** A `submit` to a dead neighbour, with a restart, put its second copy off by 22 hours. And a stake that came back after a
day lost 10 to 27 of 92 readings to a wipe 51 rounds later, in 6 runs of 8.

**Cause.** After a restart, a log's newest date stands in for the time at which its peer was last heard, and unanswered offers counted. A
stake that came back listened for 20 rounds first, though a full log needs 30 and more.

**Fix.** Only readings that the peer is known to have had date a log, and a date in the future counts as none. A stake listens for as
long as the unheard logs leave it, from 2 to 20 rounds, and its copies are pressing from the start. A peer that talks but stores nothing
counts as out of reach. Submissions that are promised to nobody get no copy.

The first version still lost readings in 1 of the tester's 4 runs. The only keeper filled up, the last readings were planned afresh, and so
they were no longer late. In a model of that case the slowest of 30 runs took 64 rounds, and takes 47 now; the next took 48 before that
change. So a full log on one link at 30% loss leaves little margin.

It did come back: a rerun of the tester's script lost 9 of 91 readings in 1 run of 4. With the fullest log, the model missed 50 rounds in 6 draws of 200, and
a plain refill over that link in 2. A trace showed a sender idle with a full bucket: it waited two rounds for each lost batch, and repeated batches whose answers alone were lost.
A late history now sends a batch in every round, and each in turn. Sending every round alone left 2 of 200. With both, 1 second copy in 1,000 fresh draws takes 51 rounds, and no refill over 50.
The mean fell from 35 rounds to 32. Radios whose frames collide are left as they were.

**Tests.** `test_the_fullest_log_crosses_the_worst_link_in_time_on_every_draw`, `test_a_submission_that_times_out_does_not_put_the_second_copy_off_and_gets_none`,
`test_a_full_log_gets_its_second_copy_within_50_rounds_of_a_days_downtime` (6 of 8 seeds failed) and
`test_a_peer_that_talks_but_cannot_store_counts_as_out_of_reach`.

**Cost.** A stake with full logs may copy some after a long storm whose peers were only slow to be heard. Those are released again.

## The fullest log

With the fullest log at 30% loss, 3 of 796 draws still missed the 50 rounds, by 1 to 9. The mean was 32, so a limit that fits 35 rounds would have changed nothing. Traces of the three showed waste instead:

- until it was late, the sender repeated its first batch whenever the answer was lost;
- an answer went in two frames of its own, so one in eleven was lost, and each loss cost a batch of 185 bytes.

**Fix.** A history of over three batches goes round in turn from the start, and the answer to a batch of over 120 bytes is repeated four times. They were not measured apart.

| 90 keys over one link, rounds | draws | mean | over 40 | over 50 |
|---|---|---|---|---|
| second copy, before | 600 | 31.6 | 27 | 0 (3 of 796 earlier) |
| after, on the same draws | 600 | 29.9 | 13 | 0 |
| after, on fresh draws | 4,050 | 30.1 | 103 | 0; the longest took 50 |
| refill, before | 200 | 28.8 | 2 | 0 |
| after, on fresh draws | 1,350 | 25.7 | 6 | 0 |

The old rate would have shown 15 times. A tail remains, as for any amount on a lossy link: 13 batches must arrive, of about 32 that the budget pays for, which fails with odds of 1 in 8,000.

**Tests.** `test_the_fullest_log_gets_its_second_copy_in_time_on_the_unluckiest_draws`, `test_a_long_history_sends_its_next_batch_without_waiting_for_an_answer`.

**Cost.** A few answers more. Only logs of over 120 bytes on one link are affected: some 55 days of normal points, or 5 keys.
