# The visitor's test tried again until it had ground

Entry: tests-2

**Who found it.** An independent reader (a model), in the history.

**How it showed.** `test_a_visitor_saves_the_ground_of_both_hosts` failed now and then, and d8928bd0 replaced it. One visit had had to show 40% of each host's ground, and now visits were repeated until there was some.
The scenario's own handheld needed one stake-round where it had needed 500, and the drawn map any clear share where it had needed 5%. [That retry had been weighed and rejected](steady-tests.md) before.

**The cause.** Its two hosts went in lockstep, but no two runs were alike, so no limit was safe. There were three reasons.

| source of chance | remedy |
| --- | --- |
| A visit began in whichever step its request arrived. | A host stands still before a given round until its visitor has switched on. |
| A visitor's address came from its caller's random number, and its lost frames from that. | The test's hosts number visitors in order. |
| A host began its next step once the other had ended the last, whether or not that step's frames had arrived. Frames of the next step could arrive early too. | Each host notes how many messages it has sent before each step. The other waits for that many, and hears no more. |

I thought that the first two would do. With only those mended, two runs differed from their first round on, and the visitor saw 70.9% and 73.5% of one host's ground.
With all three, a run on six cores and one on two, both on a busy machine, had the same estimates in all 194 rounds. The frames still go over the hosts' own sockets.

**The result.** The old limits are back, with one visit in round 130. It shows 72% of each host's ground, and the scenario's handheld ends with 67% and 71%. The later tests of a visitor's safety and of `--route` stay.

**The cost.** The run always takes 195 rounds, which is 100 s. `tests/engines/host/visited.py` reaches into the supervisor and the exchange, since hosts have no virtual clock yet.
