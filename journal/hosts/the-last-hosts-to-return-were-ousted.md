# The last hosts to return from a partition were ousted

Entry: scale-3

**Found by** an independent tester (a model), among 1,000 hosts, and then with 18. Two racks were paused for 18 s, and rightly no spare was used. They resumed within 2 s, and the last two hosts lost their places.

**Cause.** Each look was judged afresh. As word of the returning hosts came in, the missing passed through "two, or one rack", and their long silence counted at once.

**Fix.** A return gives the hosts that shared its silence as long again. See [the rule](a-verdict-that-has-stood-still.md).

**Cost.** A host that really died in the partition is replaced up to 12 s after the others return.

**Tests.** `test_no_host_is_ousted_as_a_partition_heals` and `test_a_rack_that_has_begun_to_return_keeps_its_places`, for 18, 256 and 1,000 hosts.
