# A crack's first news had no bytes

A gap of 5 m opens, and its banks lose their disks 15 minutes later. Once the day's closure after a wipe had ended, a running handheld showed up to 90 m of the gap as clear.
0.10.0 showed none. An independent reader (a model) found it. The test is `a_running_handheld_keeps_a_gap`, with that closure switched off.

## The cause

The first guess was that the banks lost their places before they had marked all of the gap. A log of every bar showed otherwise: they had guessed its whole length within five rounds, as in 0.10.0.

The northern part never left the two stakes that drew it. A gap unsettles the mesh, so the survey claims its [guaranteed share](../radio/handhelds-starved-the-survey.md), and pulses take the rest.
One of the two had 47 and then 83 bytes to spare by 0.10.0's rule, and none under the map's limit. Six rounds after the gap it had dropped its sheet.
The alarms came eight rounds later, and the wipe a round after them. Handhelds and relays can only remember a bar that they have heard.

## The options

| option | |
| --- | --- |
| The handheld keeps the doubted ground beside a guess as a bar | Not built. It should pass the test, but not mend the fault. A handheld keeps a bar only while stakes mark their disks as new, which is for a day. After that the stakes must have inherited it, and they never heard of this part. |
| Let every urgent tile with a hazard pass the limit | Not built. A handheld's request makes such tiles urgent again, so it could starve a survey beside any crevasse. |
| **Let a bar pass the limit the first time that a stake sends it** | Kept. It is called the patch below. |

With the patch, a stake near a handheld that holds an urgent bar for a crack, has never sent it, and is held back only by the map's limit, sends it in one frame that the survey pays for, as it does for a recant.
The frame holds the bars alone, without clear cells or other doubts. The whole tile is still owed.

## What it gains and costs

| metres of the gap that are ever clear after the wipe | seed 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| 0.10.0 | 0 | 0 | 0 | 0 | not run | not run |
| before | 0 | 90 | 90 | 0 | not run | not run |
| with the patch | 0 | 0 | 0 | 0 | 0 | 0 |

Seed 2 begins with 22 m, and reaches 90 m eleven rounds later. With the patch, its handheld has the whole bar four rounds after the gap.

The tests with a sudden gap among 48 stakes send up to 680 such frames, and most 200 to 460. The longer test of `benchmarks.gaps` sends 1,146.
A run that sends none is exactly as it was.
Guesses are wide, and more of them are kept. On seeds 2 and 3 the handheld ends with 1.3 and 0.2 ha clear, against 0.10.0's 1.0 and 0.7. I did not run the scoreboard, or measure these frames where frames collide.

A wipe that comes before the first news has left the banks still hides the gap from the second day on.

## What else it changes

The aim was to leave every run without a gap or a move as it was. This fix does not, since a stake also guesses a crack where there is none.
A radio that read 4 m long cost 43 such frames in `is_no_crevasse`, which still passed. A crowd at 22 m with one wiped listener sent 47, in `listener_of_a_crowd`, which passed as well.
With the patch, nothing in `tests/stake/hazard_map` failed but its expected failures, and neither did `no_map_of_real_stakes`.

It was kept all the same, since a gap that is shown as clear is the worse fault. How often a calm crowd draws a guess, and what that costs a survey whose frames collide, is not measured.

## The bound that a gap raises (not fixed)

This is how far I traced `whose_district_was_wiped`. The gap of 3 m carries all the eastern receivers at once. One proves a speed from its own fixes, and raises its bound to 145 m a day.
Three more announce 62 and 117 m a day with no finding of their own, which only `Speedometer.second` allows: most of their neighbours have the same faint suspicion.
Such a finding stands for 8 fixes. After the restart each reads it back from its own echo, and `inherit` keeps it for 256.

0.10.0 has the same first finding, and the same receiver inherits 62 m a day. But there the two wiped receivers had inherited nothing by 42 minutes after the wipe, and I did not find why.
A shorter life for an inherited finding would change every restart on ice that really is fast, so it needs those surveys measured first.
