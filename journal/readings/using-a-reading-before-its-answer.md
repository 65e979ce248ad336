# A reading was used before its answer

Entry: L16

**Found by** the campaign (seeds 307 and 412), and then by a sweep of surveys with heavy loss: 11 of 30 broke `durable`.

**How it showed.** `check` said that a stake "used reading ... for 30 connected rounds without an acknowledgement".

**Cause.** With an ample budget, an asker gave a link's first reading, or a jump, to its estimator as soon as its own disk had
it. If nine frames in ten were lost from then on, no number of repeats delivered it in time. Nothing that the stake had seen
could foretell that.

**Fix.** An asker uses a reading only once the other end has answered, on any radio. This had been
[tried and taken out](acknowledging-on-a-scarce-radio.md), because it redraws every seeded run and eight tests of the estimator
then failed. Those had found faults of their own.

**Test.** `test_readings_in_use_are_acknowledged_in_time_though_nine_frames_in_ten_are_then_lost` in
tests/stake/ledger/test_backlog.py. It looks into the estimator, and not at what the stake reports as used. All four seeds fail without the fix.

**Cost.** About 0.8 rounds of every cold start, on 16 layouts of 300 stakes.
