# What lost fixes leave behind

## The speed after a storm

After six silent hours with a surge in them, stakes overrated the ice's speed for hours, and their heartbeat follows that speed. There were two causes.
The track's filter put the whole surge down to a steady velocity, and with so long a lever it was sure of it. And the heartbeat took the fastest of six noisy speeds.

The filter alone, 600 tracks at 13 m a day, 100 to 160 rounds after such a storm. The first column is the share of the speed bound that a gap may hide.

| hidden | fastest of six (calm: 14.0) | less one σ (calm: 12.5) | track's error with a surge (m) | without one (m) |
| --- | --- | --- | --- | --- |
| 0 | 19.9 | 18.3 | 0.317 | 0.220 |
| 0.12 | 18.9 | 16.6 | 0.278 | 0.225 |
| 0.25 | 18.0 | 14.9 | 0.254 | 0.247 |
| 0.4 | 17.6 | 14.0 | 0.263 | 0.267 |

Either change alone does little, since forgetting the gap trades bias for noise and the maximum turns noise back into bias. I took 0.35, and the heartbeat
now goes by the speed less one σ. Regions still go by the fastest, which is their safe side. A storm without a surge pays 4 cm in each track.

Whole surveys (100 stakes, 6 receivers, 3 seeds; silent from round 120 to 480, with a surge of 1.75), in the hour from 100 rounds after:

| | speed over calm | bytes over calm | bytes an hour in calm | median error after the storm (m) |
| --- | --- | --- | --- | --- |
| before | 1.32 | 1.06 | 7,700 | 0.57 |
| gap forgotten | 1.17 | 1.05 | 7,700 | 0.54 |
| **and less one σ** | 1.07 | 1.03 | 7,380 | 0.54 |

These small surveys send near their budget anyway, which flattens the bytes. In the hour of repair all three send the same 8,350.

## Scars

Seed 7025 of the campaign ended at 0.62 m against its twin's 0.48 m. Every stake in it loses its disk three times, the last time 5 rounds before the episode ends. No copy of
anything is left, so it is a cold start that is 60 rounds old against one that is 190 rounds old, with 6 fixes a receiver against 19. Its scar is now 0.055 m. With tracks that no restart loses it is 0.010 m, and with every fix as well −0.008 m. So the lost
tracks are the cause, and no stake could have kept them.

To see what could be mended I gave stakes two things that they cannot have, on campaign seeds 7001 to 7008 (10 episodes).

| | mean scar (m) | worst (m) |
| --- | --- | --- |
| as it is | 0.010 | 0.022 |
| a track that no restart loses | 0.015 | 0.052 |
| and every fix that the fault hid | 0.008 | 0.034 |

These differences are chance, since a better track raised some scars by 0.03 m. The tracks' own variance is the steadier measure. 20 rounds after the episode, in three seeds
with lost disks:

| seed | noise of a track (m) | if no restart lost it | with every fix |
| --- | --- | --- | --- |
| 7008, a patch wiped | 0.303 | 0.301 | 0.290 |
| 7022, a patch wiped | 0.328 | 0.319 | 0.282 |
| 7011, every disk set back 80 rounds | 0.238 | 0.154 | 0.140 |

So a wiped receiver does get its track back from its neighbours' copy of its beacon. I had expected that to be the leak. It is now taken back until the sixth fix,
not only before the second, and not if the stake has moved. What remains is fixes that were never taken, or whose every copy is gone. I built nothing more:
waiting for the copy before announcing would delay every late-planted receiver for at most 1 cm.
