# Tests that were narrowed after they failed

Entry: T4

**Found by** a model that read the history of the tests.

| test | was | is |
|---|---|---|
| the dozen's budget | only bytes that were surely in the hour, and any number of cut lines | all bytes in the hour. A thread now stamps each line as it is handed over, which removes the bench's own lateness, and a line may be cut only if that thread stalled |
| every clock test | ignored `recovery` | judges all five promises, and passes |
| the aged pile | judged two promises | judges all five, and passes |
| a hidden step of the clock | asserted the breach | [asserts none](../clocks/age-after-a-hidden-step.md) |
| the campaign's slice | no faults of instruments | six more runs, with them |
| the campaign's draws | left out middling clock steps, small GPS offsets, three or four receivers, group moves, short ranges, lost receivers, collisions, collections, handhelds and sparse layouts | seeds from 100,000 on draw them all. Lower seeds draw what they did |

The ledger's and the estimator's tests are restored with their bugs' fixes.
