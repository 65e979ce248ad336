# A plain restart closed a crowd for 70 to 90 rounds

Entry: new

**Found by** an independent tester (a model), on real processes. Release 0.7.0 does it too.

**How it showed.** 56 stakes at 20 m with `collisions` all restarted with their disks. Only the six receivers were usable for 60 rounds, which breaks `recovery` on reach.

**Cause.** A kept disk may be an old one, so every link is checked, and a colliding crowd keeps quiet meanwhile. Both ends sent each other the same short log, which took 30 rounds.
A dozen links that were simply out then kept everyone quiet for 36 more, since any repair that is 12 rounds old hushes the crowd.

**Fix.** A stake that is sent readings does not send the same ones back. And unless a stake in earshot came back empty, only links whose peers are being heard hush the crowd, and only by their bytes.

| three seeds, all back in round 48 | the first of every sixth round with 90% usable |
| --- | --- |
| before (one seed) | 126 |
| no log sent back (two seeds) | 126, 120 |
| and no hush after ten unanswered tries | 114, 102, 114 |
| no log sent back, and no hush for age alone | 108, 84, 102 |
| and none after four unanswered tries | 90, 84, 90 |

Another tester (a model) brought it back with one empty disk among the 56. The rule is now for each link: the full hush is for peers that came back empty, and for all only
if over a tenth did. With old disks on half or more of a crowd of 72, and then a wipe of the rest, 14 seeds lost nothing under the first rule; with four empty disks among a restart of all, 8 lost nothing under this one.

**Test.** `tests/stake/schedule/test_crowd_restart.py`.

`test_memory_stays_flat` then failed, by 16,923 bytes against 15,000. Over four spans the total went 24, 41, 35 and 38 kB, all in Python's list of dead SQLite cursors, which
swings by 16 kB for each connection. A disk now keeps one cursor, and the test is unchanged.

**Cost.** The last repairs after old disks go on in a crowd that talks again. After a wipe of many the hush is as it was, and so is its slow recovery.
