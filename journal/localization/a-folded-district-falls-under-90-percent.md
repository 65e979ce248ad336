# A folded district falls just under 90% coverage

Entry: new

It was part of K20, and [a floor under the regions](errors-that-nothing-checks.md) has since settled it.

**Found by** the case `folded-district`, when a1fc1b79 changed the timing of ranging and so redrew it. Coverage is 89.5% in rounds 77 and 78, which breaks `honest`. No stake misleads.

**Cause.** The district is laid out wrongly, and its stakes count that place as confirmed. The 12 that are outside their regions in round 77 are 31 m off on average from round 20, and 36 m at the end.
The anchors' images share the error. `15s24` is 25 m off with a deviation of 1.5 m, and its image, as far off, has one of 15.5 m. Why the images are wrong has not been traced.

At 98d0b243 its worst coverage was 90 to 91% in five draws of loss, a margin of one stake at most. Eight other seeds gave 96 to 100%.

**A wrong guess** was that `SWING` in `bp/error_model.py` is too small. The lever gives `15s24` 0.47 m², and it would need about 100. A larger `SWING` might cover the one stake that passes the test, and leave the district as wrong.

**Not tried:** keeping a region as wide as its image where that is several times wider than the mesh's. Ten of the wrong stakes had ratios of 1.7 to 10, but some right ones had over 2 as well.

**Test.** It keeps its seed, and must keep `honest`.
