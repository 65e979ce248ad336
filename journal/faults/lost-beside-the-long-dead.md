# A stake that vanished beside long-dead ones was never `lost`

Entry: G13, T17

**Known** from the design of [the alarm](lost-stakes.md).

**Cause.** Nine stakes that die together pass for a storm, and are asked after for ever. Every later loss within three hops was counted with them. In the same way, a stake kept asking
after a neighbour that had drifted out of range, and was a witness days later when that one left others.

**Fix.** Only stakes that were first missed within 100 rounds of each other count together. One that may have drifted off is given up after as long.

**Tests.** The last two of `tests/stake/integrity/test_failure_detector.py`. The second stages the witnesses; a sim of 50 days of shear did not finish in the time that I gave it.

## Storms and clusters: tried, and still open

`python -m benchmarks.lost --seeds 101-106 --neighbours 7`:

| rule | named of 240 in a storm | named of 30 lost in fives |
|---|---|---|
| as it is | 10 | 15 |
| word of a storm goes four hops; a lost neighbour counts as a witness; no share of neighbours need carry on | 15 | 22 |
| the same, with that share | 7 | 17 |

The second also kept a stake that died within a partition unnamed for over 120 rounds after it, so neither was kept. The stakes that were named falsely
were seen from pockets that the storm had cut off. Their witnesses missed four stakes and heard of no more, just as if those four had fallen in.

## A power cut of twelve

In four of six surveys of 60 stakes where twelve side by side were off for 80 rounds, one or two of them were named `lost`. Only stakes that were off were named, and each alarm cleared on their return.
Those who raised it had word of two to six missing stakes in all. The rest had no running neighbour within three hops of them, so they heard what a few falling in would have given.
Naming fewer would miss more real losses. `test_a_power_cut_of_twelve_stakes_names_none` is expected to fail.

## Five lost together, and a crowd's backup

**A crowd's backup.** A new life now waits for those stakes in its logs that would be its peers if it heard them. `test_readings_from_a_backup_bring_back_that_alarm_in_a_crowd` passes.

**Five lost together** still often pass for a storm's rim. On seeds 101 to 106 with seven neighbours, 16 of 30 were `lost` (15 before), and so were 10 of a storm's 240. But all 29 that had a living neighbour
were `lost` or `cut`, and handhelds now bar both. Telling the two apart would need the whole rim's witnesses, which a sparse mesh does not join. That is not built.
