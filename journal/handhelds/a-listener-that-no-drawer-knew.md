# A crowd's listener stood on clear ground

Entry: new

**Found** by `python -m benchmarks.main_job frostmark-field-small --seed 11 --teams 2 --gateways 1`, at `3fbb0840`. After the storm, a listener of the strain net with a reach of 6.5 m stood on a handheld's clear ground, for 2 of its 883 stake-rounds.

**Cause.** A stake draws round its peers, and round the stakes whose map frames it has heard. No stake takes [a listener](../radio/a-closed-backbone.md) as a peer, and a busy one has few bytes for the map. I inferred this for that run, and did not replay it.
I forced it among 60 stakes, with a listener that could not range and whose map frames were all dropped. Its ground was shown in 16 of the handheld's 20 rounds.

**Design.** In a crowd whose frames collide, a stake counts everyone that it has ever heard. It draws nothing while one of those has no known place, as it already did for a peer.

| a crowd's stake draws nothing | rounds of those 20 | cells drawn |
| --- | --- | --- |
| before | 16 | 31,594 |
| while a stake that called itself a listener has no place | 16 | 30,667 |
| **while any that it has heard has none** | **2** | 30,006 |
| ever | not run | 28,652 |

The cells are of one run of that ground with four teams, in which every word was drawn by all four rules and sent by the first. In four runs of the 60 stakes without the fault, a handheld showed 773 stake-rounds where it had shown 944, and nearly all of that loss was in one run.

The second rule was my first guess. But a listener without a place sends only its hellos, in which it does not yet know that it is one.
The last would blank every dense survey on such a radio for good.

**Left.** A stake that missed both hellos still draws over it. Neighbours could report stakes that have no place, as they do silent ones that have. [The roll](a-roll-of-neighbours.md) now does that.

**Test.** `test_a_crowd_draws_no_ground_while_a_stake_that_said_only_hello_may_stand_on_it`.
