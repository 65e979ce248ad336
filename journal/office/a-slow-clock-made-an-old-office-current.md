# A slow clock made a week-old office current

Entry: keeper-3

**Found by** an independent tester (a model).

**How it showed.** On a computer whose clock had fallen back to the year 2000, an office that was last fed a week ago gave routes, and `status` did not say `STOPPED`.

**Cause.** A clock that was behind the record counted as one that agreed with it.

**Fix.** The one function that reads the clock for the field tools refuses it if it is over 20 minutes before the newest estimate, for offices and for hosts' folders. A handheld's saved map uses the same refusal. A rehearsal runs ahead of the wall clock, so an office stores its gateways' speedup. One of an earlier release counts as the fastest rehearsal until its next import, which still catches a clock from before the survey.

**Not built.** The tester proposed to store the wall time of the last import. An import under the slow clock would then set that back too, and one under a fast clock would refuse the right one.
`--at` is refused as well, since what is overdue at an earlier time is also judged against the present.

**What stays.** A clock that has stopped at the time of the last import cannot be told from a right one.

**Test.** `test_every_tool_refuses_a_clock_that_is_behind_the_office`.
