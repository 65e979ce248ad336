# SIGTERM ended a sim without its disks

Entry: L40

**Found by** an independent tester (a model): after `timeout` ended a sim, `readings` found nothing.

**Cause.** The sim's disks are in memory. Only Ctrl-C wrote them, through `KeyboardInterrupt`. That path had a second fault, found by reading it: workers got 20 s to write, and were
then killed, which a season's disks would outlast.

**Fix.** SIGINT, SIGTERM and SIGHUP only set a flag. The run ends after its step, by the same path as a finished run and with no time limit, and the signal then goes to its usual handler.
Workers ignore all three, since `timeout`, a scheduler and a closed terminal signal the whole group. A signal that was ignored, as under `nohup`, stays so.

**What it costs.** A second Ctrl-C no longer cuts the writing short. SIGKILL does, and takes the disks of the processes that it hits.

**Test.** `test_a_sim_whose_whole_group_is_told_to_stop_writes_its_disks`, with one worker and with two.
