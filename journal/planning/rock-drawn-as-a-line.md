# `plan` misread three kinds of ground file in silence

Entry: new

**Found by** an independent tester (a model).

| file | was | is |
|---|---|---|
| rock drawn as a closed line | dropped: 15 of 80 stakes stood on it, and the route crossed it | refused by its number |
| a glacier with `terminus = "lake"` | taken for a lake | attributes of the snout are passed over |
| bands named `speed, direction` or `v_north, v_east` | read as vx, vy by order | refused, with their names |

**Cause.** What was not understood was dropped or guessed. **Tests:** the last two of `tests/field/plan/test_terrain.py`.
