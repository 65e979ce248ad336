# A replaced rack ran on

**Problem.** An independent tester (a model) cut three of eight hosts off under client load, and replaced them while they still ran (seed 41388). They reached each other, so they went on acknowledging. Both faults below are open.

| fault | cause |
|---|---|
| `readings` exits with 0 without the old folders, though 49 acknowledged readings are only there. | A replacement's folder is taken to hold all that its place acknowledged. After a joint retirement, the same absence gives exit 1. |
| Two ids each named two measured readings. | An id is made of the two ends and the second, and both machines wake a stake in the same second. |

**Tests.** `tests/engines/test_split_brain.py` cuts two of five real hosts off, and has a strict expected failure for each fault. It also shows that no reading is missing once the old folders are given.
Its first form missed the second fault: without ranging noise, both machines measure the same value, and the two readings are one.
