# A timer, not evidence, ended the doubt after a slip

Entry: new

**Found by** the scoreboard's first run, which redraws the noise of the tests' hostile cases. `return-after-surge` broke `honest` on 7 of 10 seeds.
Its test had always passed, since it runs with rounds of 240 s to save time.

**How it showed.** Forty stakes surge 17 m in a silence, and return without GPS. Their regions hold for 40 rounds. Then their coverage falls to 45% for 15 rounds.

**Cause.** The allowance for a slip falls to nothing 45 rounds after ranges return. But this block hangs on one edge, and its error fell with a time constant of
35 rounds: 17.6, 8.8, 4.3 and 2.1 m after 0, 30, 46 and 66. The anchors' image was right within its own deviation all along. It lay inside the mode's basin of 11.7 m, so it counted as agreeing.

**A wrong guess.** The three receivers without fixes raise `gps` alarms just before the miss, so I suspected those. Their weights were the same before and after.

**Options.**

| option | |
| --- | --- |
| A longer timer | It would hold every slip wide past the 50 rounds of `recovery`, also where the mesh has followed. Not run. |
| Always hold the distance to the image | Images are worse than the mesh on thin ground, so this would cost open share in calm runs. Not run. |
| **Hold that distance only up to the jolt that the links showed, fading over 60 rounds** | Chosen. With no slip it adds nothing. |

**Result,** on seeds 1 to 10 of the scoreboard: breaches fell from 7 to 0, and the worst need from 1.73 to 0.90. The open share moved by 0.005 at most.

**Test.** `test_they_do_so_with_rounds_of_a_minute_though_the_mesh_takes_over_45_to_follow`.
