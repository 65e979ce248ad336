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

## The fade was a timer too

Further seeds still broke `honest`: 1 of 3 at f6abb436 (a need of 1.24), and 1 of 8 after [news was made faster](reopening-after-a-storm.md). I logged each term beside the error, there and on two new shapes:
a strain net, and a block of 600 stakes without GPS, each silent for four hours in a surge to the bound. Stale fixes and a false jolt had been covering for the last two faults below.

| fault | seen as | now | need, before and after |
| --- | --- | --- | --- |
| The jolt faded though the image still showed the slip | A block was 8 m off after 80 rounds | It fades only as far as the image allows | seed 7: 1.02, 0.95 |
| Some images lag too | After 50 rounds a tenth were over 4 m off, and near their modes | Half of the faded jolt is held, whatever the image says | seed 12: 1.17, 0.95 |
| A jolt was capped at 3.1 m, where the ice could move 4.2 | The block of 600 was 4.1 m off for 15 rounds | The cap is the whole possible move | 0.98, 0.89 |
| The first links to be read showed half of the slip | The net had a jolt of 2.0 m, and 3.5 m three rounds later | A young jolt counts up to twice | 0.94, 0.88 |

Seeds 12 to 22 then held, ten of them fresh. Their need of 0.92 to 0.96 is about that of the silence's end, where 17 m of ice at the bound meets a region of 19 m. Ten seeds cannot show that a rate of one in eight is gone.
Tests in `test_process_noise.py` cover the cap and the fade.

**Left open.** After such a surge the net's regions grow again, to over 5 m, though it is under 1 m off and its error budget is small. That breaks `recovery`, as it does at f6abb436 (3 of 3 seeds). By reading, it is the allowance for ice that sinks: with fixed altitudes, all but 1 m of a move that no receiver shares is held for good.
