# News that keeps its deadline

**The problem.** `check` gives the news of an unusable stake 2 + h/2 rounds, at h hops from a handheld. A stake that restarts as an outage hides it sends nothing, so its neighbours must miss it, agree, and pass that on.
After [they had pooled their silence](listeners-pool-their-silence.md), that was still late in about 1 of 14 forced runs. An outage that began before the handheld came was not missed at all.

The earlier attempts all tuned the detector. But the deadline is a sum, and the largest term was the trip: one wake for each hop took 0.4 h of the 0.5 h rounds, so a far stake had no more time to be missed than a near one.

    missed frames / frames a round + pooling + trip <= 2 + h / 2

## Each term

- **The trip.** A radio can wake its stake to relay a frame, as for a halt. Alerts and the doubts of a lapse now go that way, at 0.15 rounds a hop. That leaves 0.65 + 0.35 h rounds for missing frames.
- **Frames a round.** A listener needs about 4.8 nats, or three missed frames at a fifth lost. Each stake reads h off its lease, and promises as many frames a round as give that in time: two or three within about seven hops, and one beyond.
- **The first rounds.** A new lease is relayed at once too. A stake that takes one expects a pulse from every peer and every stake whose word stands, so an earlier outage lapses like any other. The handheld's *horizon* moves out at the speed of that round trip.
- **Crowds.** Their listeners made no promise, so nobody missed one. They now pulse, and each stake watches the twelve whose tags are nearest to its own.

## Measured

A calm strip of 48 stakes was forked. Stakes were muted at a random instant (the far end from a random place on, one stake, or two), and judged by `check`'s rule as if they had restarted at once. A run is late if any of them is shown for one round too many.

| late runs | the handheld had long been on | the outage began 1 to 12 rounds before it came |
| --- | --- | --- |
| default radio | 0 of 60 | 0 of 40 * |
| collisions | 0 of 60 | 0 of 40 * |
| batteries | 0 of 40 * | 0 of 40 * |
| both | 0 of 40 * | |
| collisions, small frames and one-way links | 0 of 40 * | |
| 50 to 70% loss | 1 of 59, by a round | 0 of 40 * |

A star marks a draft shortly before the last.

In a crowd of 49, one listener that restarted as it fell silent was shown for at least six rounds too long, and now for none.
Four surveys of 200 stakes with random faults had no unsafe handheld among 80. They still had 0.0014% of stake-rounds late, which I did not trace.

| a calm start, with a handheld from round 10 | usable stakes shown in round 60 | false alerts |
| --- | --- | --- |
| 600 stakes, before | 62% | 0 |
| the same seed, now | 73% | 0 |
| 2,500 stakes | 18% | 0 |
| 200 whose frames collide | 33% | 0 |

Each is one run. In a late draft, two seeds of `heavy-loss` opened 0.72 and 0.83, against 0.74 and 0.83, and their handhelds showed 0.32 and 0.39 of the usable stakes, against 0.40 and 0.47.
Leased stakes woke 0.1 to 0.7 more times a round. No forced outage lay over 600 m from its handheld, so the horizon's speed beyond that rests on the halt's.

## What failed

- **A verdict after one silent round.** With three frames a round that is evidence enough, if losses are independent. A calm run on two overloaded hosts then had a false alert, probably from one stall. Every verdict now takes two rounds.
- **A roll call of twelve rounds, and a horizon that waited for one listener's evidence.** At 60% loss, 27 of 40 runs were late: the reports are lost too.
- **More frames from busy stakes too.** With three a round from all, 2 of 72 runs at 60% loss were late, by one round. But `heavy-loss` fell from an open share of 0.74 and 0.83 to 0.38 and 0.51, and its handheld was blank. Busy stakes also broke their promises, which raised false alerts on `demo`. So only a stake that has been calm for 12 rounds promises more.
- **Pulses from every crowd whose frames collide.** With the above, `frostmark-field-small` fell from 0.71 to 0.29.
- **A roll call of standing words alone, and a horizon that set out after three rounds.** 8 of 40 runs were late. At a strip's edge few stakes vouch, and a link's chance of having died was put too high.
- **The mean loss.** Runs of misses come from the long links, so the mean overstated the evidence by 8%, and barred five sound stakes in one calm test. The detector now uses the fifth-power mean. The bar for one stake went from 13 nats to 12, which leaves it where it was.

**Not built: ground that only positive evidence keeps clear.** The handheld would need, in every round, word that *each* stake was heard within its 2 + h/2 rounds. Bad news takes the quickest of all ways, but that word waits for the slowest of 6,000 stakes.
An age for each of 100 tiles is 50 bytes on every pulse, and a tile's own 70 stakes need four rounds to agree, which is over the allowance for all within five hops. These are sums; I ran none of it.

## What no design can do

**Never be late.** Take a calm run in which a stake's next n frames are lost at all its L listeners, and a run in which it has fallen silent and restarted. Every radio hears the same in both. So a design that is never late bars that ground in the first too.
With L = 11 and two frames, that costs nothing at a fifth lost. But the verdict must be made from the reports that *arrive*: at 60% loss, a listener has its own two misses and about 1.5 from each of four others, or 4 nats, by the time that the news of a stake three hops off must leave.
Barring on 4 nats bars each sound stake about every tenth round. The other way is more frames: 12 nats take three a round, which is 46% of the budget. A calm stake has that, and now spends it. One that is still finding its place has not, as measured above.
So at that loss, among busy stakes, one of three must give: the open share, the handheld's ground, or a few rounds in this double fault. The last gives.

**Show ground before the round trip.** Take a calm run whose stakes speak once in ten rounds, and one in which a district fell silent and restarted three rounds before the handheld came. Until a call has gone there and back, the handheld hears the same.
So any design waits for that trip, or has all stakes speak in every round all season, which takes 38 mW of the 27 that a battery has. A sleeping radio hears a call once in a round. The old target of 2 km in five rounds is therefore given up.

**Miss one listener of a large crowd whose frames collide.** A pulse takes 0.09 s, so 150 stakes that pulse in every round add a load of 0.22 to the 0.4 at which such a channel carries most, and then lose over 70% of all frames. The code stops short of that limit: a smaller crowd promises nothing either while it is busy.

**Know of a usable stake outside its region.** Move it, and change each of its links' fixed errors to match: every frame is the same. That was the unsafe handheld of `heavy-loss`, seed 1, which has had no such stake since the regions last changed.

## What it broke

- **Sleeping stakes whose frames collide.** A test asks that a handheld show 12 of 36 stakes. It shows 8 after nine rounds, and 5 after fifteen. The horizon has passed them all by then, so it is not the cause.
  False lapses in the roll call are my guess, and I have not traced it. The test is marked.
- **A team that drives.** The horizon shrinks by the length of its path, so it goes blank on ground that is still under lease. An independent tester (a model) found this, and also rejected the crowd's argument as a limit:
  it rules out only a pulse from every stake in every round.
