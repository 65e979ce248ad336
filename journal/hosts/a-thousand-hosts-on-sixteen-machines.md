# 1,000 hosts on sixteen machines

**Question.** With no patch on the way, does `frostmark` keep every promise as 20,000 processes on 1,000 hosts under clients' load, through power cuts, a partition, and a rack that is lost and replaced? And how long do keys wait after a power cut of all?
The hosts need 300 GiB and 65 cores, and a kill tests no sync, so one machine cannot say. [Twelve machines](a-thousand-hosts-on-twelve-machines.md) were 70 to 95% busy before any fault, so this takes sixteen, and a spare.

**Answer.** `check` and the audit find all five promises kept. The audit names three of the clients' calls, which are traced below. Keys still wait for minutes.

**Method.** One run of `benchmarks.racks` at 9e991fa5, at speed-up 15, with the last run's seed and its planned faults. The machines had eight cores and eleven clients each, and were about 65% busy. Their traffic went through tunnels, and their speeds differed.
One lost power in round 42, four were cut off from 49 to 62, and two lost power in 137. One was lost for good in 186 and replaced, and all lost power in 264. The last run's second stop of all, which was for its patch, was not repeated.
The audit's parts ran on several machines, so its comparison with `check`, round by round, was left out.

| | twelve machines | sixteen |
|---|---|---|
| `honest`; `recovery` after the storm | broken | hold |
| `budget`, `durable`, `widening` | hold | hold |
| worst coverage; misleading stakes | 99.96%; none | 99.92%; none |
| open share; stake-rounds not run | 0.63; 22% | 0.77; 7% |
| rounds to reopen after the storm, by `check` | 66 | 24 |
| clients' calls; submissions that exited with 75 | 55,447; 43% | 98,677; 33% |
| readings that clients were told of; missing | 6,823; 0 | 12,873; 0 |
| acknowledged by the lost rack; missing without its folders | 51,747; 0 | 38,908; 0 |
| `replace` of a rack | 16 s | 18 s |
| `status`, `readings`, `check` of 1,000 folders | 69, 81, 344 s | 37, 102, 547 s |

The code, the machines and the second stop all changed, so no gain here can be given to one of them. The first episode is followed by 58 calm rounds, too few for its recovery to be judged.

**Three answers during a crash.** The audit's `ask.stopped` names three calls. I had declared each crash from the moment when the power cut was requested, and the cuts took 2.3 to 3.5 s. All three answers came within 0.25 s of the request.
So I take the declaration to be early, and the answers to be sound. The run was not judged again. Declare a crash from when the machine is known to be off.

**Why `recovery` broke before.** I stopped all of 1,000 simulated stakes twice, and resumed them strip by strip (two seeds). Each came back with a region as wide as the survey box or wider, so it is a cold start. The error was back about 25 to 40 rounds after the last strip resumed.
On twelve machines, the slowest hosts were still loading for 25 of the 50 rounds allowed. That would explain it, but was not tried at full size.

**`status`.** Its time goes on opening some 50,000 small files, under the interpreter's lock. Four processes now read a table each. On 1,000 folders cut from a sim's record, and three busy cores, it took 25.8, 20.0 and 22.8 s before, and 16.5, 16.0 and 17.2 s after, in turn.

## Open

- After the power cut of all, the first host voted in 80 s, half of them in about three minutes, and the last in 289 s. The machines were saturated meanwhile, so [the quicker recall](keys-waited-after-a-reboot-of-all.md) gained less than in the simulator.
- `status` misses its 20 s on real folders. Why `check` took longer was not traced.
- 41 stakes were silent at the end, and 149 `cut` alarms stood. The one stake that I looked at had a row in only every other round, as on an overloaded host.
- Copies are never dropped: a host kept about 20 files of logs, and 48 at most.
