# A low gear

## Problem

A settled stake woke in every round, and worked on its belief about 15 times an hour. The aim was 0.2 of 0.8.0's settled CPU on slow ice and 0.4 on fast, and few enough wakes for a battery.
**The wakes fell to a third. The CPU targets are missed by far.** [The manual](../../docs/schedule.md#gears) says what was built.

## Why the pulse is ten rounds

A gap that ends all frames must be barred within 30 rounds, and only silence shows it. That needs two missed heartbeats and a question, so a stake must speak every ten rounds however calm the ice is.
[The design](one-schedule.md) had each frame say when its sender next speaks. With no slower gear to name, that field would say nothing, so no frame has it and no timeout changed.

I estimate that heartbeats, their reading and the engine would cost 0.16 of 0.8.0's CPU even if no stake thought at all.

## Result

600 stakes, rounds 300 to 540, against the commit before. Each figure is from one run on a busy machine, so the CPU is rough. I did not time it against 0.8.0.

| | slow ice, before | after | 14 m a day, before | after |
| --- | --- | --- | --- | --- |
| CPU, µs a stake-round | 362 | 333 | 413 | 343 |
| wakes an hour | 60 | 20 | 60 | 28 |
| open share | 0.976 | 0.975 | 0.974 | 0.974 |
| median error, m | 0.62 | 0.65 | 0.67 | 0.62 |

**My wrong guess** was that wakes were the cost. Those that went were the cheap ones, and work on the belief fell only from 15.5 times an hour to about 9.5.
What is left is flat: with 200 stakes, that work takes 29%, the engine about 20% and reading frames 7.5%.

| tried | gain | kept |
| --- | --- | --- |
| ranging a peer that has gone quiet, before asking after it | the failure detector's wakes fell from 7.8 an hour to 3.9 | yes |
| not getting up for one quiet link alone | then to 0.6 | yes |
| a shorter stay in top gear after a single step of 0.4 m | 13% fewer thoughts | no |
| pulses that send a heartbeat without thinking | about 10% of the CPU, by estimate | not built |

## News must not wait for pulses

At first a revised verdict on a receiver travelled on pulses, and took 33 rounds to cross 200 stakes. Such a verdict, a tie point that jumps or follows a restart, and word of a move now rouse whoever hears them. It takes 8.

Fifteen drawn surveys whose faults were put off by 150 rounds, so that they strike in the low gear, kept every promise.

**Tests.** `tests/stake/schedule/test_pulse.py` and `test_gear.py`.
