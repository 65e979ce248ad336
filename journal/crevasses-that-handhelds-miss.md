# Two crevasses that handhelds miss

Entry: new

**Found by** an independent tester (a model), on real processes, while trying the fixes to [sudden gaps](sudden-gaps-on-handhelds.md).
In both, the central map lists the crevasse and a handheld routes over it. Neither is a regression. **Both are open, and no fix was tried.**

| case | cause | left to try |
|---|---|---|
| stakes 60 m apart, and a surge that opens 2 m in a day: no `opening` alarm at all; 34 at 50 m | the fit of a crack's rate needs seven links, and such a grid has six | borrow a neighbour's links, or fit fewer terms |
| a jump of 1.5 m across the crack and 2.5 m along it | a small step counts only if no link shrank, since a moved stake looks the same | ask whether the links that held are all on one side |

**Tests:** the two expected failures in `tests/stake/atlas/test_cracks.py`.
