# The field tools misread a run that was killed

Entry: new

**Found by** an independent tester (a model). Two hours after `icestake run` was killed, `route` said nothing of it. After a sim was killed, the briefing called 43 of 84 sound stakes vanished.

**Cause.** Only `status` asked whether anything still ran. And only a running sim was read no further than all its workers had written.

**Fix.** Every field command says `STOPPED`, and a watched page is dated by the record.

**First try.** Reading a killed sim only as far as all its workers had written. One list that was left open then set the present back to the first minute, which would hide any newer bar.
Three tests showed that. So the limit holds unless a stopped worker has written no estimate at all: its stakes are then unpublished, and cannot vanish.

**Test.** `test_the_stakes_of_a_worker_that_has_written_less_have_not_vanished`.
