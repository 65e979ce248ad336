# Slack given back

Entry: H14, H17, H18, H22, H23

Thin surveys and cold starts had fallen to 81 to 89.5% since c57a58f took the bias out of the quadrature with a rare error. It is back, and a semi-axis is the longer of the two rules
(`tests/stake/publish/test_region.py`). With the other fixes of the estimate, 3,000 stakes over 120 rounds had an open share of 0.904, against 0.913 (seed 7001).

It is no cure for errors of many deviations. `tests/stake/surveys/test_known_misses.py` has those that were reproduced:

| miss | how often | traced to | tried |
|---|---|---|---|
| A district 25 to 70 m off | 2 of 40 layouts at random, one for a round only | Its baselines all come through one wrong patch. The links across the seam miss by 40 m, and count as wild | Holding an overruled image in the region. Here the images agree with the mesh, so it changed nothing |
| A part of a thin grid turned, 10 to 14 m | 0 of 30 fresh grids, and one known | Links that miss by metres are blamed one by one, and the misfit leaves blamed links out | The slack |
| A traverse bent sideways after five days | one known | The images are 2 m off and the mesh 3.5 m, against a reach of 2.8 to 3.5 m | The slack, in vain. [The cause was another](a-traverse-bends.md) |

Spreading a doubt from a torn seam would close the stakes near it, but the error grows away from the seam, so it was not built.

Nothing was tried for spurs, kinks or liars. Two liars side by side cost no stake its side on one seed; two that also feign GPS did, and have a test.
Crowds whose frames collide had no misleading stake on seeds 114 and 411, but their cause was not traced.
