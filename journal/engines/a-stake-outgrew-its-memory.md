# A stake outgrew the memory that a machine must have for it

Entry: new

**Found** by `test_a_real_stake_takes_less_than_a_machine_must_have_for_it`, after a day's work on the stake's speed. The limit is 7.71 MB. Release 0.11.0 took 7.58, and the stake now took 7.76 to 7.87. The growth lies in memory that a stake allocates for itself, and came mostly with new caches of unpacked readings and patterns.

**A wrong turn.** The first bisection gave the same figure at every commit, and seemed to show that the release failed too. The test's launcher sets its own `PYTHONPATH`, so every copy had run the installed source.

| change | MB, in each run | kept |
|---|---|---|
| rehearse three or eight times before the fork | 7.84; 7.83 | no |
| empty the cache of attributes before giving pages back | 7.78 | no |
| two of the caches hold 16 entries | 7.77, 7.80 | no: the sim shares them among its stakes |
| give pages back every 48 wakes | 7.63 | no |
| collect garbage before giving pages back | 7.62 to 7.63 | yes, but the margin is only that of the noise |
| and every 64 wakes, where it was 96 | 7.43 to 7.54, in six | **yes** |

**Cost.** Giving pages back takes about five wakes' time, so a real stake's process needs some 2.5% more CPU. That was not measured again. The limit is unchanged.
