# Heavy loss closed districts because their news was scarce

Entry: new

**Problem.** At 90% loss, `heavy_loss_does_not_pass` had become an expected failure. Some stake always seems to have lost a link, and its word closes every stake that has had no news of the anchors for 20 rounds.

I spent most of my trials on the false word. Its rate can only be traded against the time in which a group that was really carried off closes.

| change | usable, on three to six seeds of 100 stakes | a carried group closes at 80% loss, three seeds |
| --- | --- | --- |
| none | 0.86 to 0.93 | 17 to 18 rounds |
| more failures needed, by the loss that exchanges show | 0.56 and 0.84 (two seeds) | |
| by the loss that serial numbers show | 0.84 to 0.91 | |
| twice as many more | 0.76 to 0.96 | 23 to 26 |
| and the other links must have answered since the missed heartbeat | 0.79 to 0.99 | 26 to **42** |
| the same with half as many, and no wait for untried links | 0.73 to 0.98 | 18 to 29 |
| **no more failures needed, but the newest beacon is repeated in each round** | **0.93 to 1.00** | not run again |

All rows but the first have [the denser watch](../crevasses/close-on-the-first-doubt.md), which made it worse: other links had answered just before the loss set in, and so seemed to work well. The rule about the missed heartbeat is kept for that.
Every estimate of the loss lags. Fifteen rounds after it began they gave 0.3 to 0.65, and the false words came just then.

**Cause.** What tells a sound district from a carried one is the news itself. A beacon was sent once and then only rode along, so at 90% loss a quarter of the stakes could go 20 rounds without one.

**Fix.** While its peers' serial numbers show a loss that is 0.1 over the data sheet's, a stake outside a crowd repeats its newest beacon, once for every 150 bytes of its budget. No rule for closing waits longer for more failures.

**Test.** `heavy_loss_does_not_pass`, at its old limit of 0.9. Its survey has about 0.93 usable without any fault. The waiting rule is in `benchmarks/tradeoffs/patches/more-tries-under-loss.patch`.
