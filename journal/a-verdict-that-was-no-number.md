# Garbled baselines crashed a GPS stake

Entry: new

**Found by** `test_mutated_sections_never_crash_a_stake_or_spread_a_nan`, in three of its cases.

**Cause.** The receiver's doubt came out as NaN, and could not be rounded for the beacon. Where the NaN arises was not traced. The cases passed before
[loose baselines](a-baseline-swings-on-an-arc.md) were given a doubt in length, which has no upper bound.

**Fix.** A doubt that is no number is sent as the widest. The same test shows it.
