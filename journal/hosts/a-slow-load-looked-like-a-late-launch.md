# A slow load looked like a late launch

Entry: new

**Found by** delaying each process's start by up to 15 s in the hosts' tests. Three machines were lost in turn, and `readings` said that two had fallen silent together.

**Cause.** A host that is launched within 10 s of the start has lost nothing, as the manual says. Its report shows when it was launched. Once its folder is lost, only its life's name is left, and that was the time at which it had loaded.
So a host that loaded slowly counted as silent until then. The doubt was on the safe side, but it asked an operator to accept a loss that had not happened.

My first test only slowed the loading, and passed without the fix, because the reports were still there.

| option | verdict |
| --- | --- |
| the test waits until all hosts run | most of them can still load late, and a user's can too |
| a sign in the log for the launch | a new kind of entry, for a fact that the name can hold |
| **a first launch's life is named by the launch** | chosen. A later life is named as before, since its name must follow every earlier one |

**Test:** `test_machines_that_are_lost_in_turn_...[launched in time]` in `tests/engines/test_lost_together.py`.
