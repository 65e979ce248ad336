# Bars kept to a speed bound that stakes had disproved

Entry: new

**Found by** reading the fix for [ice that outruns its bound](../faults/ice-that-outruns-its-bound.md). On ice of 14 m a day under a bound of 3, stakes were set back to their grid, and a barred gap became clear ground.

**Cause.** A stake that goes further than the bound allows is taken for replanted. So every day's travel was a replanting, and the bar's ice stood still.

**Fix.** `field/speed_bound.py` measures the ice round each stake that has a `speed` alarm, and gives bars twice the greatest speed as their bound. It takes the median of five stakes and of three spans of eight hours, so neither a drifting receiver nor a crew raises it.
Steps are still sought under the stated bound, since a higher one lets more pass for flow.

At 40 m a day two more faults showed, which a rightly stated bound had too:

- A move of 140 m back to the grid was within the bound, so the gap counted as shut. A stake that goes 5 m against its flow now counts as moved.
- A flow of under five days was never continued, so the bar lost the day of the replanting. One of over 15 m now is.

**Wrong guess.** The stakes' published velocities would do. Real stakes on ice of 14 m a day published 6 to 8.

**Cost.** The raised bound holds for the whole record, so it can change the list of an earlier time, and unseen ice is barred further for the rest of the season.

**Tests.** `tests/field/test_speed_bound.py`.
