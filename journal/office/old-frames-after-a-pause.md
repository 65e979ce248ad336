# A resumed real stake took old frames for news

Entry: H19

**Found by** an independent tester (a model). Stakes with dead radios were frozen for 12 rounds. 7 of 10 then published an `age_s`
of 0 or 1, and 6 a region that did not contain the one before.

**Cause.** After a stall the station closed its ports unread, but what it had already read stayed in its lists, and any frame or fix
counts as evidence in the wake that takes it. A frame that the radio had held for minutes took the same path.

**Fix.** A wake takes only what is stamped after the last stall and within two rounds. A dropped fix is made up for by the next sentence.

The same mistake stood in two more places, both suspected from the code and then shown by a test. A `RANGED` answer that was read
after its deadline was taken. Frames that were paid for before a stall inside a wake were sent after it, where a restart could
have crowded them into one hour with a full refill. Both are now dropped.

**Tests:** `test_a_frame_that_was_read_before_a_pause_is_no_news_after_it` and the two after it in
`tests/engines/device/test_station.py`, and `test_an_answer_that_is_read_too_late_is_ignored` in `test_devices.py`.
