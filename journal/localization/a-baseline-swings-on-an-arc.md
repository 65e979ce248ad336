# A baseline swings on an arc

Entry: H18

**Found by** 40 fresh seeds of `ridge-small`. On seed 9006 a whole spur was turned out of its lobes for a dozen rounds, and coverage fell to 82%.

**Cause.** The glacier's tip had one near anchor. Its four other baselines came over a loose joint, and were turned by a third of a radian, or three of their deviations. That much was allowed for.
But an ellipse is the tangent of such a swing, so their lengths still counted as sharp. They placed the tip 18 m off with a deviation of 1.1 m, and the spur took its pose from there.

**Fix.** A baseline whose bearing is looser than 0.04 rad also gets the sag of its arc as a doubt in length (`bootstrap/path_lengths.py`). The worst coverage is now 96%.

**Test.** `tests/stake/bootstrap/test_mirror_cases.py`.

**Cost.** Three thin grids had an open share of 0.592, against 0.603. I did not run the other 39 seeds again, so the rate after the fix is not known.
