# Stand-ins kept their copies for good

Entry: new

**Found** on [1,000 hosts](a-thousand-hosts-on-twelve-machines.md), where each fault added copies until disks filled.

**Cause.** Nothing deleted a copy.

**Fix.** A holder that is not a usual keeper asks the log's own host about a copy that nobody has offered for 30 s. That host agrees only if it and its usual keepers, which must be taking copies, have all those bytes without a gap.

The danger is a sender that goes on counting a copy which is gone. So any offer voids an open question, an answer must repeat the newest question, and the host forgets the copy as it agrees. Other holders forget it when they hear that host again.

A keeper also counted as full for good, if an offer of a lost host's log was withdrawn unanswered. It now does so only while it lacks something that is being offered.

**Left.** The three proper copies grow with the survey. A copy that was saved into RUN at a stop stays there, and beats to former stand-ins go on.

**Tests.** `tests/engines/host/replication/test_pruning.py`. `benchmarks.cluster` held on 69 fresh seeds of 8, 12 and 24 hosts. With the wait cut to 4 s, it held on 20 more, which dropped 2,488 copies.
