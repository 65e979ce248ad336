# A wiped crowd kept quiet over idle air

**Problem.** When half of a colliding crowd of 120 lost their disks, and later the rest, it missed `recovery` in four draws of four.

**Cause.** A crowd is hushed while any stake in earshot is refilling. I listed those stakes in each round. Fifteen rounds after the wipe, what was left were bare cursors of 12 bytes, on a few unlucky links.
The air was then 3 to 8% full, and a single link, with the wait after it, kept all 132 stakes quiet from round 27 after the wipe to round 38. Only then did the backbone begin to find its place, which the listeners wait for.

| option | |
| --- | --- |
| End the hush after 15 rounds | Not built. With all talking, a last handshake has about one chance in three, and its remaining tries would not reach the ledger's 1e-5. |
| **After 15 rounds the backbone speaks, and listeners may check their links** | Chosen. Listeners still send nothing else, and a stake that is refilling keeps all its bytes for that. |

| seed 414 | open share | usable 37 rounds after the second wipe | draws that miss `recovery`, seeds 411 and 414 |
| --- | --- | --- | --- |
| before | 0.298 | 0.15 | up to 3, and 4 |
| after | 0.515 | 0.78 | 2, and 0 |

Release 0.10.0 missed three of four on each. The run after also had [the listeners' other changes](a-net-on-batteries.md), and a first wake straight after the planting, which was not kept.
On seed 411, with half, the backbone or the listeners wiped first, no reading was lost, and the last came back within 29 rounds of the 50 that are promised.

**Test:** `test_a_wiped_crowd_whose_frames_collide_recovers`.
