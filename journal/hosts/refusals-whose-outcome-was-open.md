# Refusals whose outcome was open

Entry: K123

**Found by** independent testers (models).

**After the other end's restart.** A client was told "was not taken", though a backup of the other end could bring the reading back once the asker's disk was lost too. [No design](a-backup-revived-a-refused-submission.md) can drop it then, and a plain "try later" makes clients wait for ever on a full stake. The asker already knew when an earlier life of its peer might hold an offer. For such a key it now says "collect first; the outcome of an earlier offer is open", still with exit 3. It forgets that if it restarts itself.

A warning under exit 3 was not enough, since programs read only the code. The call that made the offer now ends at once with 75. The next call offers nothing, so its 3 is true, and no client waits for ever.

**After a restart of the stake's host.** Another host relayed a call across a restore of that host from a backup. The note of the call went with the old life, so the new one refused it as new, with 3, and the other end had stored it. The relaying host now notes each life that it has asked. If there were two, a stake's refusal becomes 75. That also covers an old life's refusal that arrives after a new life has taken the call. Relayed refusals were cut at 180 letters, before their advice; they now have 900 bytes.

**After the run's end.** A client that repeated a call that had timed out got exit 2, though the reading was in `acks/`. `submit` now looks in the folder. It exits with 0 if a lone host recorded the reading, and with 75 if it is stored there but cannot be confirmed. Another host's folder may know nothing of it. So among several hosts it exits with 2 only if the key names another reading there, or both ends' own disks are there and lack it. The cost is that a new reading gets 75 at the other hosts.

**Disks that were never refilled.** An independent tester (a model) emptied a host and ran it to the end behind a cut. Its new disks passed for proof, so a confirmed key got exit 2. Disks now prove nothing if any report in the folder says `lacks_readings`, or cannot be read. So a new reading gets 75 there, even if a later life was refilled.

**Tests.** `test_a_refusal_says_that_the_outcome_is_open_if_an_earlier_life_of_the_other_end_may_hold_the_reading`, `tests/engines/host/test_ended.py`, `tests/engines/host/emulation/test_stake_handle.py`, `test_a_relayed_refusal_comes_whole_and_is_final_only_if_one_life_had_the_call`.
