# Garbled baselines crashed a GPS stake

Entry: new

**Found by** `test_mutated_sections_never_crash_a_stake_or_spread_a_nan`, in three of its cases.

**Symptom.** The receiver's doubt came out as NaN, and could not be rounded for the beacon. The first fix sent such a doubt as the widest, and left its source untraced.

**Cause.** Rounding. A garbled baseline is very loose, and [its doubt in length](../localization/a-baseline-swings-on-an-arc.md) then reaches 1e23 m². `with_shared_road` gives the stake itself a share of that along one axis only.
The other axis is held as the difference `v - |b|` of two such numbers. It came out as 0 or -4e6 m², where it was 0.1, and `whitened` took its inverse root.

**Fix.** The evidence for a verdict keeps a short axis of at least 1e-12 of `|b|`. That covers every source of a vast doubt, and changes nothing while the long axis is under 100 km.
A cap on the doubt in length was not tried, since a baseline on air can be as lopsided without it.

**Test.** The same test now fails on any of NumPy's warnings of an invalid value, as it did in two cases before the fix. Of 60 fresh runs with garbled frames, 10 raised one before, and none after.
Compiled kernels raise no such warning, so there only the bench's check that each estimate is finite applies.
