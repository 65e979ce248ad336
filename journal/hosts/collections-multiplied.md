# Many collections at once multiplied

Entry: load-4

An independent tester (a model) found that 200 calls left minutes of work, and kept the run from ending.
The host remembered 64 calls and dropped the oldest, finished or not. Its client's repeat was then a new call, with a new visit in a queue without a bound.

Now one visit is made at a time, and all calls that come meanwhile share the next. They cannot share the one in progress, which may have passed a stake before their reading came.
A call whose client still waits is never dropped; past 4,096, a new one exits 75. Calls that share a visit each print its count of readings.

Test: `test_calls_that_come_during_a_collection_share_the_next`.
