# A vigil until the proof

**Found by** an independent reader (a model). Since [readings wait for a proven time](no-reading-before-the-time-is-proved.md), a stake without that proof ranged nothing.
With no fix for a survey's first 2.5 hours, a 3 m gap that opened after one hour was clear for 219 m on the central map. On 0.10.0 none of it was.

**Cause.** One switch stopped two things: dating a reading, which needs the true time, and watching a link, which needs only the order and spacing of its results.

| option | verdict |
| --- | --- |
| Use first results at once, and record them at the proof (`undated.patch`) | It redraws every cold start. Estimates would use results that are not acknowledged within 30 rounds, which `durable` forbids. It also ranges each link only once, so nobody would see the gap until the proof. |
| Hold results by the boot timer, and record them at the proof | Not built. A restart before the proof loses them, and the failing test has one. A range from before the gap would also reach the estimator as a link's newest reading. |
| Give results to the search for cracks alone | Chosen. Its alarm is already kept on disk, and already bars ground on both maps, even for a link that has no readings. |

**Design.** From its 31st round without a proof, a stake's `Vigil` ranges in place of its `Ranger`. It tries each new link three times, and then one link every four rounds, or fewer on a small budget.
A result that is five deviations from its link's last has all links tried three times again. Nothing is dated, stored or sent, so no reading can be misdated, and estimates still use readings alone.

Thirty rounds is well past an ordinary proof, which nine stakes in ten of 2,500 had by round 5. Shorter waits were not tried.
Three calm surveys of 30 stakes and 90 rounds have the same estimates, acknowledgements and traffic as before, row for row: plain, with collisions, and with collisions on batteries.

**Results.** These are single runs of 48 stakes with no fix until 2.5 hours, and a 3 m gap after one hour unless the row says otherwise. The gap was clear on neither the central map nor a handheld in any of them. In the restart, two wipes and the small budget, the handheld had no clear ground by the end.

| case | minutes from the gap to the first alarm |
| --- | --- |
| plain; with collisions; with 30% loss | 5; 4; 8 |
| on batteries; with collisions too | 28; 20 |
| 1,800 bytes an hour | 15 |
| all clocks an hour ahead | 5 |
| all disks wiped as the fixes come, three seeds | 5, 14, 4 |
| all restart with their disks before the gap | 5 |
| gaps of 1.5, 25 and 45 m | 4, 14, 27 |
| a gap of 65 m | none, but no link is left across it |

Three runs without a gap raised no `opening`, one of them with ten times the usual wild results.

In one more run the middle of the survey restarted while cut off from receivers, and the gap then opened in it. The first alarm came after 14 minutes, against 66 without the vigil and 15 on 0.10.0.
That run breaks `honest` from the round in which half the stakes jump, with or without the vigil and on 0.10.0, with nobody misled. It also misses `recovery`, with a median error of 0.581 m against a limit of 0.578 m.
Without the vigil it meets that, and 0.10.0 misses it with 0.756 m against 0.692 m. Neither breach was traced.

**Left.**

- A gap in the first 30 rounds after the planting has no earlier range. One at round 18 is clear for 219 m, and is an expected failure.
- Results are in memory only. A gap that has raised no alarm before a restart or a correction of the time is lost, and the office cannot search those hours for slow cracks.
- The vigil raises no `cut` for a link that stops answering. Crowds, and the cost to a battery, were not measured.

**Tests:** `tests/stake/hazard_map/test_vigil.py` and `test_a_bar_that_stakes_without_places_drew_outlives_their_disks`.
