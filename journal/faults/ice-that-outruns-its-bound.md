# Ice that outruns its speed bound

Entry: new

It narrows known-202, and does not settle it.

**Found by** an independent tester (a model). Stakes that were told 3 m a day rode ice of 14. In a storm of 12 hours coverage fell to 12.5%, and the only alarms blamed sound receivers.

**Cause.** Nothing tested the bound. A receiver's filter takes it as a prior, and a beacon's velocity ends at twice the bound, so neither could disprove it.

**Fix.** A GPS stake fits plain lines to its last 8 to 256 fixes. A line counts if it fits as well as their scatter allows, and better than any one jump.
At six deviations over the bound the stake raises `speed`. Its beacon then gives twice the measured speed in place of the speed's deviation, so calm runs send the same bytes.
Stakes that hold the beacon use that for growth, for slips and for old fixes. A report's growth ended at four bounds, so its top codes are now steps of a ratio.

**Results.** 24 stakes and six receivers under a bound of 3 m a day. Half are silenced from hour 6 to hour 18.

| form | result |
| --- | --- |
| only growth and slips use the raised bound | 14 m a day holds. At 40, or with rounds of 20 minutes, the receivers' own tracks lag, and coverage falls to 60% |
| tracks, kriging and the receivers' tests use it too | those hold |
| any beacon raises it | a tester's drifting receiver, left out and then switched off, kept its district at 188 m a day and blanked handhelds. One that is left out, or silent and alone, now raises nothing |
| 3.5 deviations over the bound widen, without an alarm | ice that only reached its bound of 40 was given 133, which closed a further quarter of the ground for 13 rounds |
| **3.5 deviations over 1.25 bounds** | on fresh seeds `honest` holds in 3 of 3 runs at 14 m a day, 1 of 1 at 40, and 1 of 3 at 8 |

The first alarm comes after 1.7 hours at 40 m a day, 3 to 4 at 14, and 6 to 7 at 8.

**Cost.** A raised bound closes more ground where rounds are long: half of it at 14 m a day with rounds of 20 minutes.

## Pooling the receivers

A storm at hour 6 still took coverage to 50% in the tester's own case. A plan's receivers have slow errors of 0.6 m, which the runs above lack, and which leave 14 m a day only 3.1 deviations over the bound.

Now a line that is 1.5 deviations over 1.25 bounds is a suspicion, which one spare value of the beacon's speed deviation tells. A receiver raises the bound if most of its anchors, and three at least, share its suspicion.
I first meant to average the beacons' velocities. But each is shrunk towards zero by a share that its rounded deviation does not give. By estimate a vote has about the power of the mean, and needs no common heading.

| form | runs of 8 that keep `honest`, at 14 m a day with slow errors |
| --- | --- |
| a suspicion must fit better than any jump | 0: a slow error often looks like one |
| it need not | 4: the raised bound waited for the next stamp |
| **it is stamped at once, and a deviation may be two bounds and not 1.5** | 7 |

All of 8 fresh runs hold, and so does the tester's own case, with full coverage.
In 1,500 draws of six receivers' errors, four votes came at hour 6 in 97% at 14 m a day, 36% at 8, 1% at the bound and none at half of it. With deviations of up to three bounds that was 99, 55, 8 and 4%.

**Open.** A storm that begins before the fixes have shown the speed still leaves stakes outside their regions. Growing by the highest speed that the fixes leave open would hold them.
But after one hour that is about 25 m a day, so it would close every sound survey's early storms. I did not build it then, and [it now applies to silent stakes](growth-before-the-speed-is-known.md).
Ranging intervals and a restarted stake's circle still go by the stated bound.

**Tests.** `tests/stake/gnss/test_speedometer.py`, with `before_the_fixes_have_shown`.
