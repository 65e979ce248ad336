# A neck in a crowd

Entry: new

**Problem.** A sound net of 100 stakes, 8 m apart, lost a quarter of its ground for good, from some round between 30 and 100. The largest term was `obstacle`.

**Cause.** A GPS stake always looked for a neck to cross, since behind one it has no baseline to the other receivers. In a crowd, two of its peers' patches sooner or later fail to align, and it took that for a neck.
Five such stakes offered poses, and all who heard them allowed for an obstacle there. The first guess, that hubs' many links gave too many blamed ones, explained only two stakes in one of three surveys.

**Fix.** No baseline crosses a neck. So a GPS stake that has baselines to all its anchors is behind none, and looks for no pose.

| open share, and usable in round 100 | seed 1 | 2 | 3 |
| --- | --- | --- | --- |
| before | 0.880, 72% | 0.808, 72% | 0.962, 72% |
| after | 0.979, 100% | 0.976, 100% | 0.979, 100% |

**Test.** `see_no_neck_in_a_crowd`.
