# A receiver that vouched for nothing

Entry: H18

**Found by** `benchmarks.defences`. Two lying stakes that set the GPS flag in their frames put honest ones up to 300 m off and outside their regions, in rounds 2 to 8.

**Cause.** Near a mirror no one peer may choose a side, but a GPS stake is excused, and the flag alone made it one. A real stake whose receiver is left out was excused as well.

**Fix.** A peer is excused only if the stake holds its beacon, and that does not say that the receiver is left out. Two rings also need [two sure centres](../localization/two-rows-a-few-metres-apart.md#the-run-that-was-left).
On `ridge-small`, both seeds that were tried lost stakes before, and none of five does now.

**Test.** `tests/stake/surveys/test_liars.py`. A liar that forges beacons too is a wrong receiver, and only a secret keeps it out.
