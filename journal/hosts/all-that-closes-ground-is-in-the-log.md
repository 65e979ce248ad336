# All that closes ground goes into the host's log

**Problem.** Readings outlived any two machines, but alarms, estimates and recorded hazards lay on one. When it died, their absence read as "nothing there": [a bar lifted](a-dead-machine-took-its-alarms.md), and [a hazard was lost](takeovers-lost-a-recorded-hazard.md).

**Decision.** They are signs in the log that carries the readings. So they have its keepers, its mending and its rule for when all is back, and a folder is refused until it has them. The format of an entry is unchanged: a fact is JSON, cut into signs of 240 characters.

**Rejected.**

- Bar a replaced host's ground until its old links are read again, as an office does for a wiped district. A link that agrees with its last reading leaves no new one for hours, so every takeover would close its patch for as long. It would keep no hazard either.
- Copy all of `estimates/`. That is a row for each stake in each round, against a few readings a day for each link.
- A second kind of log, with files for entries. It would need its own offers, gaps, stand-ins and surplus.

**Alarms.** The new stakes never knew of an inherited alarm, and cannot take it back, so a `lost` would stand for good. Each that stood is therefore cleared, as after any lost disk. When matters: the field tools take a clearing by a stake that has a place as its word that the gap has shut.

- The first idea was to tell the emulator, which would clear it at the stake's next wake. But the log may come back after the stake has a place, or in a later life, and the bar would lift.
- So the supervisor writes the clearing in the same commit as the alarm, and dates it just before the first life in this folder that followed it. No stake has a place then.
- A true clearing must still count, so the estimate of each wake with an alarm is logged too.

An alarm that a dead stake had raised is cleared too, where a restart leaves it standing. A `cut` or an `opening` keeps its bar all the same.

**Places.** A stake's estimate is logged when it first has a place or turns up 5 m from where it was expected, when it has stopped for three rounds or had no evidence for 13, and at the times by which bars ride with the ice. Those are rounds 16, 32, 64 and so on, and then daily. It is also [renewed before it has aged](a-logged-place-aged-and-a-hazard-slid.md).
They return to `inherited/` and not to `estimates/`. `check` would take the time between two such rows for a silence, and with the old folder beside them they would be there twice.
A stake that stops within three rounds of its host's end is known only by its last such row, which is honest but wider.

**Hazards.** A keeper writes the hazards of the logs that it copies into its own folder, and so logs them in turn. With only successors doing that, a host that was retired, or simply dead, would keep a hazard from the teams though it lay on others' ground.
A file with no sound copy is not passed on, since one stray file would then close all ground in every folder.

**Upgrade.** At each start a host logs the alarms in its folder that its log lacks, which also covers a kill between the two. If a whole log has no place at all, it logs each stake's last estimate, and [some earlier ones](an-upgraded-host-logged-no-earlier-places.md).

**A wrong guess.** Three rounds without evidence were first taken for a silence. But a settled stake often hears nothing for ten. These are the bytes logged for each stake, from two simulated days of 18 stakes with no fault, replayed through the writer:

| | first day | second day | first, on batteries | second, on batteries |
| --- | --- | --- | --- | --- |
| readings | 1,300 | 370 | 1,300 | 350 |
| places, silent after 3 rounds | 16,100 | 510 | 19,300 | 2,200 |
| places, silent after 13 | 2,000 | 510 | 2,100 | 510 |

**Cost.** A quiet survey's logs thus grow about two and a half times as fast. A host reads its own logs once more as it starts, without decoding the measured readings.
