# The world's randomness is hashed, not streamed

## Problem

One world has to come out of 1 worker, 32 workers or 1,000 machines with no coordinator. Both ends of a link must agree
on its bias and its outages from different machines, and a host that restarts must rejoin the same world with no saved
state. A seeded generator gives none of this: each draw depends on how many came before it.

## Options

Time for one uniform draw, measured with `time.process_time` over repeated calls on an AMD EPYC virtual machine:

| source | per draw | independent of order and sharing |
| --- | --- | --- |
| one NumPy generator per emulator, in arrays of 25,000 / 800 | 4 / 6 ns | no |
| a NumPy Philox generator keyed for each event | 18,600 ns | yes |
| BLAKE2b of the event | 940 ns | yes |
| SplitMix64 on arrays of 25,000 / 800, deriving the event's key | 12 / 59 ns | yes |
| the same, for each further draw from that key | 5 / 25 ns | yes |

A frame needs about six draws at each of about a dozen receivers, so BLAKE2b would cost some 70 µs a frame, several
times the whole emulator.

## Choice

SplitMix64's mixer over NumPy arrays, keyed by seed, stake addresses, purpose and time. Numba was not tried here: the
profile is flat, with hashing at most about a tenth of the engine's time, and every host would pay to load it.

Each purpose has its own key, so changing one setting leaves all other draws as they were. That is what makes "every
frame delivered twice gives the same estimates" testable. It also takes a rule: a duplicate exists only if its original
was read. Otherwise a duplicate that arrives just after a restart would bring news that the plain run never had.

Outages are the one process that seems to need state. An on/off chain would have to be replayed from time 0 for each link
on each restart. Instead a link's time is cut into periods of `outage_mean_s / outage_share`, each with one outage that
takes a Beta(1, 1/share − 1) part of it. Share and mean are exact and lengths are close to exponential. The price is that
gaps between outages are more regular than a chain's.

Sums need the same care as draws. A frame's start comes from a running total of whole bytes, because a running total of
seconds would round differently depending on which other stakes were in the batch.

## Result

An emulator holds only its own stakes and those that they can ever hear. For a share of 500 it kept 180 kB in a survey of
20,000 and 191 kB in one of 200,000 (`tracemalloc`, before any traffic). Building it still scans the whole table once:
3 ms and 13 ms. The tests compare everything that stakes meet under 1 and 5 shares, and whole records under 1, 2 and 5
workers, with all fault kinds overlapping, with and without collisions.
