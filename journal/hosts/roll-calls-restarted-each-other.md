# Many calls of `retire` restarted each other

Entry: new

**Found by** an independent tester (a model), by reading. In the simulation, 100 calls at once retired nobody in 15 s.

**Cause.** A host remembered 64 calls, and dropped the oldest though its client still waited. Each repeat then began its roll call anew.

**Fix.** They use the table that [collections](collections-multiplied.md) do. A call that waits is kept, and the 65th exits with 75.

**Test.** `a_crowd_of_calls_to_retire_a_host_do_not_restart_each_other`.
