# Gaps beside a crevasse were taken off its width

Entry: new

**Found by** the [campaign](../checking/three-maps-against-true-gaps.md). In fields, 69% of the listed intervals held the true width.

**Wrong guess.** That one line stood for several gaps, and read too wide. Of 47 misses, 46 were too narrow.

**Cause.** A width is what the banks have parted by beyond the flow. The fit takes unlisted gaps beside the line for stretching, and so subtracts up to two thirds.

**Fix.** If a rough flow fits the banks better than a smooth one, the interval's top allows for all that the links across have grown, less shear (`crevasses/neighbours.py`). The value is unchanged.
In the fields on which this was worked out, 138 of 152 intervals hold, where 105 did.

**What failed.** Allowing that on smooth banks too gave a lone crevasse of 0.9 m an interval up to 2.9 m.

**Open.** With one gap in every lane the banks look smooth, and the interval is still too low.

**Not reproduced.** Three jerks of 2 m were once said to be listed as 0.0 m. None of 30 staged cases and three sims showed that. Of their 84 intervals three missed, all among daily means.

**Tests.** `has_others_beside_it`, and the expected failure `a_gap_in_every_lane`.
