# A mistyped tape became a link's bias

Entry: new

**Found by** an independent reader (a model), as a lead. With 5 m typed for 50, later tapes of 52 m were taken as 67.

**Cause.** The difference between radio and tape was clipped to the largest bias, 15 m, and then believed.

**Fix.** A tape that is shorter than the radio ever read, by more than any bias, is left out of the link's history. It stays in the record.
One that is short by less looks like a blocked path, and the next tape then closes the ground.

A tape now shows growth once it is 1 m longer than the radio, where it took 1.5 m. By the data sheet, 6 links in 1,000 have so large a bias of their own.

**Tests.** `mistyped_far_too_short` and `a_gap_of_just_over_a_metre`, in `test_rates.py`.
