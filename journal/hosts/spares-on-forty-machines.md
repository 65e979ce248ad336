# Spares on forty machines

**Question.** [Spares and leases](spares-and-leases.md) have run only as many hosts on one machine. Do they hold when `frostmark` runs as 20,000 processes on separate machines, under clients' load, through a dead machine, a partition, a pause, a lost rack and a power cut of all?
And do they meet their aims there: a dead host named in 15 s, its stakes answering in 30 s, the slowest 1% of 1,000 `ask` a second within 50 ms, and at most 12 peers a minute after a fault?

One machine cannot say. The stakes need 140 GiB under Python 3.11, a kill tests no sync, and on shared cores a stalled host cannot be told from a busy machine. The slowest `ask` was 1.1 s there, and nobody knows how much of that was the sharing.
Forty hosts are the fewest that showed peers multiplying after a power cut. They lie in eight racks of five. Eight spares cover two single machines and a rack, and leave one that must stay unused. A young stake's round costs about 6 ms, so 500 stakes at speed-up 24 need 1.2 cores, or twice that on a slow machine, beside their clients. Each machine therefore has four.

**A second question.** In the first run, the busiest host lost two fifths of its packets and its lease 50 times, under requests that 39 others relayed. Does it keep both now that relays pause, and do the promises hold with the release's stake? One machine has too few relays and no room for the stakes, so the run is repeated with the same machines, seed, load and faults.
