# A wrong clock with a lost disk

Entry: H21

**Known** from the design of [survey time](survey-time.md). **Open.**

**The epoch: no fix is possible.** A stake with an empty disk and a clock at zero has, bit for bit, the inputs of a first boot, and
must publish in its first wake, before it has heard anyone. Whatever epoch it gives then, an earlier life gave the same and counted on.
Only an epoch that never changes would not fall.

A neighbour may remember the old epoch, but its word comes a wake too late, and not at all if it was wiped too.

**The budget: only giving up the head start mends it.** The bucket needs no disk, but for the head start of the survey's first 16 minutes, which goes by the
clock. A clock set back to zero takes it twice, and one set forward on every stake skips its repayment. It cannot be earned from neighbours, since a survey that is wiped whole with its clocks at zero
is a first boot for all of them. And any rule that lets a first boot outrun the flat rate can be made to repeat by a crash loop.

Without it, on six layouts of 200 stakes for 90 rounds (seeds 701 to 706), the rounds to map rose from 10, 13, 11, 9, 10 and 27 to 22, 29, 18, 16, 17 and 26, and the mean open share fell from 0.903 to 0.843.
It was not removed: every survey would pay that, for a pair of faults that the contract counts among those that no stake can detect.

**No cheaper rule exists.** Let F(T) be what a first boot may send in its first T seconds. Wipe the whole survey and zero its clocks every T seconds: each life then has a first boot's inputs, fixes included, since the
stake's own clock dates them. So ⌊3600/T⌋ F(T) must fit the budget. For the 11 rounds of a cold start that allows 1,800 bytes. The flat rate gives 1,540, and the head start 3,570.
Guarding against a single such wipe is no bargain either: the 49 minutes before it must leave those 3,570 bytes, which lowers the steady rate of every survey by a fifth for good.

**Tests**, expected to fail: the last two of `tests/stake/test_clock.py`.

**Later:** [the word of planting](../radio/the-head-start-rests-on-the-word-of-planting.md) mends the budget, and keeps the head start.
