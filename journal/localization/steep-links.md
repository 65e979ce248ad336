# Steep links

Entry: new

An independent tester (a model) put half of 36 stakes 70 m above the others. With the data sheet's own altimeters and no fault, coverage fell to 75%.

An altimeter's error was drawn anew for each link, and so averaged out, though it belongs to the stake. A range's own error was not magnified by the slope. And patches took steep links for as good as any,
so baselines across the cliff were too sure, and a sound receiver was left out.

Particles now carry each stake's altimeter (`radio/slope.py`), and a patch's ranges are as noisy as the spread of its heights makes them. Gradients under a third change nothing.

| | the tester's survey, seed 2 | 32 layouts with steps of 70 and 80 m that break `honest` |
|---|---|---|
| before | 67% at worst | 2 of the first 16 |
| particles only | 72% | 3 |
| and patches | holds | 2 |

`tests/stake/radio/test_slope.py` shows the fix. It is partial: one of six seeds of the tester's survey dips to 86% for two rounds, and the two layouts, where few links cross a step of 80 m, fall to 65 and 67%.
`test_known_misses.py` has one of them.
