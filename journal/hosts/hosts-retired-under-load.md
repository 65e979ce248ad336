# Retirements, racks and reboots under client load

An independent tester (a model) ran real hosts with three racks, weights and a secret, on loopback addresses in a private network. Clients asked, submitted racing and repeated keys, collected and read, and every call was recorded.
A checker that shares no code with icestake held each history against the record. Each run was made once.

| promise | how it was judged |
|---|---|
| an acknowledged reading is kept, once, with its value | every row of `acks/`, lost folders included, against the last `readings` and the disks' files |
| it is on three machines in two racks | the logs were searched for the key at each first exit 0 of `submit`, except within 5 s of a cut or a lost disk |
| a key names one reading, and a refused one is not kept | all calls with that key, across hosts and retirements |
| `retire` refuses a running host, and at exit 0 the copies and keys are made up | two more machines were lost at once, and then a new key had to be granted |
| a retired host is fenced | it came back, and had to exit with 2 and acknowledge nothing |
| `ask`, `collect`, `status`, coverage, epochs and the budget | against the Parquet record |

| seed | hosts | faults, beside kills, pauses and cuts | acknowledged | lost, or granted twice |
|---|---|---|---|---|
| 90101 | 8 | three retirements, one with the asked host lost in its middle; a rack; a stalled keeper, then two machines | 1,063 | 0 |
| 90202 | 21 | two retirements, one with a reboot in its middle; a rack of seven; two snapshots; splits | 1,169 | 0 |
| 90303 | 8 | three retirements, one with the asked host rebooted in its middle; a rack; a reboot of all; a stalled keeper, then two machines | 1,017 | 0 |
| 90404 | 4 | no labels, secret or retirement; lost run folders, splits, a slow host | 1,275 | 0 |

**The checkers were wrong first.** Those of the first two runs were corrected, and the same histories judged again.

- A living end that had lost its disk was expected to get back what only a retired stake had. The ends cannot reach each other, so the copies in the logs stand in.
- The rows of a retired stake were sought in its own files, though the hosts' copies stand in for those too. And `submit` through a removed folder rightly exits with 2.
- A split of the network was declared to `check` as a crash, which then blamed `widening`. It is now left undeclared, and excuses nothing.

**`check` sees a rack's loss.** A build that kept all copies in its own rack lost one of two racks, and `check` named 133 breaches of `durable`. The real build, on the same survey, had none.

**An upgrade.** Six hosts of 0.8.0 with `--data` and a secret were upgraded half at a time, then all rebooted, with one dead and another's disks gone. Four were retired in three steps, one of them while its recorded packets were sent again.
The last two hosts had all 284 readings, and refused all six keys for other pairs.

What these runs found is in [retiring hosts](retiring-hosts.md).
