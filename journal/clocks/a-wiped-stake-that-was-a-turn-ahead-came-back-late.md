# A wiped stake that was a turn ahead came back late

Entry: new

**The late time is [fixed](the-checksum-counts-the-turns.md), and the test has lost its mark.** `test_a_clock_that_is_whole_turns_of_the_ticks_ahead_is_found_out[3-1-empty]` showed it: S01 ends with a reach of 215 m, where 0.9.0 had 16 m.

**Trace.** S01, S03 and S04 boot in round 66 with empty disks, and clocks one turn of the ticks ahead. S01 hears only the other two and S09. It states its time in round 73, and S09's answer does not reach it.
S03 and S04 take the right time in rounds 74 and 75, which their ticks do not show. S01 takes it in round 82, after its next statement. Those are the rounds in 0.9.0 too. It then has eight rounds
to find its place, and needs nine: in a longer run it is at 18 m one round later, and at 7 m after three.

**It is no commoner than in 0.9.0.** These are the runs of the same layout and faults, out of 60, with the scenario's seeds 101 to 160. None broke a promise. The limit of 20 m also catches stakes that were not wiped.

| | a stake ends at 90 m or more | at 20 m or more | one takes the time in round 80 or later |
| --- | --- | --- | --- |
| 0.9.0 (94207a3) | 2 | 8 | 1 |
| a9d8a971 | 2 | 9 | 1 |
| with the attempt below | 4 | 13 | 0 |

**What lost.** A stake that left a time by whole turns stated its new one at once. S01 then took it by round 75, and the test passed with 7 m. But the table shows no gain in reach, and perhaps a loss: the statement
may take bytes from the refill, as [earlier ones did](a-clock-that-is-whole-turns-off.md). The late time is not the usual cause. With seed 113 S01 has the time in round 75, and is still at 196 m in round 90. Why it takes
so long to be placed was not traced.
