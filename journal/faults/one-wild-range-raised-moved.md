# One wild range raised `moved`

**Problem.** A full `frostmark-field` named one stake of 20,000 `moved`, falsely. Its record was gone, so I read the code for a way that needs only one rare event, and forced that.

**A cause.** Beside a storm, a stake may have one live link. It then holds no place, so it cannot compare a new place with its last, and any vote with a broken link raises the alarm.
One wild result breaks a link, and all other peers are silent, which carries the vote. The next result should have mended the break. But it did so only once the link's readings were in dispute, and a reading counts only when its other end has answered.
So a sound result that came before that answer mended nothing, and when the wild reading was then outvoted, the break even passed for confirmed.

**Fix.** A sound result mends a break unless the link's readings have come to agree on the new range. One broken link raises the alarm only in that case, too. The vote can still restart the stake, which is safe.

I silenced 90 of 100 stakes for 70 rounds, on batteries with collisions, and made 15% of ranges wild. That is 150 times the default.

| seeds 1, 2 and 4 | false alarms from one broken link | from several |
| --- | --- | --- |
| one link raises it unless its readings are in dispute | 3 | 6 |
| **as built** | 2 | 6 |

Four seeds with 5% of wild ranges and 80% silent raised none before the fix. The counts are too few to show a gain, so the fix rests on the reading of the code. I take the two that are left for links whose own readings were wild, but did not trace them.

**I have not shown that this was the full run's alarm,** and no test forces it. The tests of true moves pass unchanged.
