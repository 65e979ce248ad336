# Late refills, exempt losses and the scarcest radios

Entry: L17, L26, L27

All three come from earlier entries of this journal.

## Refills on overloaded hosts

Audits had found refills undone for up to 104 rounds, after an old disk came back under submissions. I ran ledgers with skipped wakes, old
disks, submissions from both ends, and frames up to 300 s later than the data sheet says. All of 300 runs agreed within 50 rounds. The twelve kept as
`test_logs_agree_within_50_rounds_of_stalls_late_frames_and_old_disks_under_submissions` pass on release 0.7.0 too, so **that is not the cause**.

The likely cause is in the hosts' pace. A host may lag by 2 s before it skips a round, which is four rounds at the audit's speed-up of 120. The others drop
any frame that is over three rounds late. So a slightly overloaded host stays three to four rounds behind, skips few, and goes unheard while it spends its whole
budget on repeats. That fits all that the audits saw, but I have shown only the lag:
`test_a_slightly_overloaded_host_stays_near_enough_for_its_frames_to_count` showed it. A host that is over two rounds late, and gains nothing in five, now skips
rounds to stay within two. That costs it one or two more skipped rounds at first, or up to eight at high speed-ups. The audits were not run again.
`test_an_overloaded_hosts_readings_are_acknowledged_by_the_next_host_within_30_rounds` joins that pace to two real ledgers. Without the skipping, most of its readings are never acknowledged.

The ledgers' runs did show that with 400 s of *declared* jitter, a repair was repeated only every twelfth round: 13 of 300 runs took 54 to 120 rounds. A repeat now waits
three rounds more at most, which leaves two, at 53 and 55. Two ways to lose a debt are closed as well: a cursor's answer discarded copies that were
queued meanwhile, and [a doubt was dropped](a-refill-was-forgotten.md) on any error. A late acknowledgement no longer breaks `durable`, since
no reading is in use before it.

## Submissions lost to wipes 65 rounds apart

`benchmarks/submissions.py crowd --seed 2` lost four readings that `check` exempted. That seed has the link from the hub to `ring5` in an
outage for all 63 rounds between the hub's return and the second wipe, as seed 1 has that to `ring4` for 62. A link has about four of the readings. So
the two wipes were no connected rounds apart, and the exemption is right.

## Clocks that are far off, and radios under 630 bytes an hour

With `clock_error_s` over 150, acknowledgements can still come late, but no reading is in use meanwhile.

Under 630 bytes an hour no fix is possible within `durable`. Fifty rounds then bring about 310 bytes, or seven of the shortest frames, and the
wiped stake needs some rounds to pay for its first. Three links would have two tries each, and at 30% loss one refill in 11 would fail. So the stakes take no
readings and say so, and `test_a_radio_of_five_bytes_a_round_takes_a_reading` is expected to fail. Longer rounds lift the limit.

## Four late submissions in an audit

`python -m benchmarks.audit run hosts --seed 8802 --stakes 200` once called four submissions late, at 33 and 36 connected rounds. I looked at the three
that were acknowledged last. Each was stored in round 64 to 67, as a silence began, and was still unanswered when both its ends lost their disks in
round 120. Their machine came back in round 152 with old disks, which evidently held them, and they were acknowledged 19 to 21 rounds later. The audit
counts from a reading's date, so also the rounds in which no disk had it. Without those, all three are in time.

The fourth took 33 rounds, of which 27 had a fault that lost 70% of frames, and its asker restarted twice. At that loss 7 of 400 submissions on a bench take over 30 rounds. Repeating
them in every round made it 4, so that was not kept. No design can bound it, as the loss may be any share under 1.

None of the four breaks a promise: the 30 rounds are for readings that an estimate uses, and none is used before it is acknowledged. The audit asks more, and was left as it is.
`test_a_submission_that_returns_with_an_old_disk_is_unused_until_acknowledged_within_30_rounds` covers the first three.
