# Logs grew with time, and still grow with their readings

Entry: D40

**Problem.** A host's log and its two copies never shrank. In a season in real time, signs of life alone came to 110 MB in each, at one every 5 s. The aim was a disk that levels off.

**Signs.** A sign serves `readings` in two ways. It tells a disk from an older backup, which matters only if the disk has stored readings since. And it shows that a host was still alive when another returned, so that the two were not lost together.
So a host now signs after those two events, and otherwise hourly. The gossip tells it of returns anywhere in the cluster. Nothing superseded is written, so nothing has to be dropped: no segments, no new format, and `DRAWN`, `USED` and `HEARD` stay where they were.

Three hosts ran 16 stakes at speed-up 5, once each way. These are the signs in one host's three logs:

| after | 280 s | 560 s | 840 s |
|---|---|---|---|
| readings, before the change and after | 120; 135 | 168; 164 | 171; 165 |
| signs before | 161 | 299 | 440 |
| signs after | 146 | 231 | 237 |

Logs that earlier releases wrote keep their signs.

**Readings are not dropped, so the disk is not flat.** The plan was to drop what had been collected. But a collection lies in one host's folder, on the machine that also has both ends of most links. Without its copies in the logs, the loss of that one machine would take acknowledged readings.
Copying collections to two other machines would only move the same rows. Nothing can be dropped safely until it has left the cluster, and no command tells the hosts of that yet.

The same hosts ran 30 days, with rounds of half an hour and a collection every five days:

| one host | day 10 | day 20 | day 30 |
|---|---|---|---|
| readings in its three logs | 0.48 MB | 0.96 MB | 1.43 MB |
| signs in them | 0.01 MB | 0.02 MB | 0.03 MB |
| all of `disks/` | 3.6 MB | 4.5 MB | 5.3 MB |
| the whole folder | 4.2 MB | 5.6 MB | 7.0 MB |

The logs are a third of the growth. The rest is the stakes' own disks, which keep collected readings, and the record. So even empty logs would not make the disk flat.
