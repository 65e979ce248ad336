# A wipe hid a gap after a day

Entry: R23

**Problem.** If both ends of a link lose their disks, no stake has a range from before. [Such stakes vouched for nothing for a day](only-watched-ground-is-clear.md#after-a-wipe-r23), and then showed the gap as clear.
A handheld that was switched on 30 hours after such a wipe showed 110,000 m² as clear, with the gap in it.

**Cause.** Time is no evidence. The day stood for "the office has barred it by now", but a handheld need not have the office's bars.

**Decision.** A stake vouches only once its links' histories reach back to before the wipe, however long that takes. In that run the handheld now shows 50,000 m², none of it across the gap. A lone wiped stake in it is refilled, and vouches as before.

The old rule asked which of the *present* links had no older reading. That cannot last for good, since stakes are planted later and peers change. So:

- A link counts as forgotten only if its first reading came within a day of the stake's first new one. The logs give those times, so a restart changes nothing.
- It takes two such links, and a fifth of all. In a crowd some links are new after any restart.
- A stake that is not blind after that day forgets the wipe.

A wipe that also reset the clock looked like a survey's first boot, and so was exempt; the gap was clear at once. A stake that takes another time while it has no readings now dates its wipe from then.

| other way out | why not |
| --- | --- |
| Bystanders give overheard readings back | Not built. It would reopen wipes of up to about three stakes across, and needs a new kind of repair. |
| The office's word reopens the ground | Built later, as below. |

## The exemptions

That first fix kept two, since there an empty disk has the inputs of ordinary use: a survey's first hour, for a host that is launched late, and a real stake without `head_start`, which was never told of its planting.
[A second reading](../checking/a-second-reading-after-the-scheduler-and-the-sprint.md) turned the first into an unsafe map. A gap opened in round 33 and its district was wiped in round 45, and a handheld showed 202 m of it as clear until the run ended.

Nothing but a person can tell the two apart, so now a person does. **An empty disk counts as wiped unless it has the word that it is new.**

| who | gives the word |
| --- | --- |
| a run | at each stake's first boot, as before |
| a host | by being launched within 10 s of the start, or with `--planted` |
| a crew | with `stake --planted`. That used to be refused unless it also earned a head start, and is now always taken |
| nobody | for a stake that is on in the survey's first round, since no earlier life can have ranged |

The word is kept on the disk, or a new stake that restarted before its first reading would pass for wiped.

| rejected | why |
| --- | --- |
| `provision` puts the word on each card | A replacement is most easily made by copying that folder again, and it would then carry the word. |
| Neighbours' readings prove an earlier life | They do so only at the rim of a wiped district, and not at all when a whole survey is wiped. |

**A stake that was wiped again** was refilled by its blind neighbours, and took their short history for a whole one. A blind stake now says since when it is blind, in one record. A stake that has just been wiped judges its links by that time too.
Stakes that were told that they are new do not listen to it. Otherwise one forgotten `--planted` would spread through everything that is planted after it.

**Cost.** A blind stake's ground used to be closed for good. It is now clear but for its history, and [the office's file reopens it](the-office-reopens-rough-ice.md). That made the inherited bars and the marks of new disks needless, and with them went the race in which wiped stakes vouched before such a bar was drawn.
A fleet whose crew forgets the word needs that file from the first day, and an inspection in it.

**The office can be as blind.** If it never got a reading from before the wipe, it cannot see the gap either. I had let its file reopen that ground, and called that the limit of a gap before a link's first range. A second reader (a model) disagreed, since the stakes know that they have forgotten.
The file now says when each stake's links were first read, and reopens wiped ground only if that was before the wipe, or a crew has inspected it since. A handheld knows only the latest wipe on its map, so an earlier one near by can pass by that.

The office's own map still showed such a gap as clear, until [standings named their wipes](../office/a-wiped-districts-gap-was-clear.md).

**Tests:** `test_a_new_handheld_shows_no_gap_whose_district_was_wiped`, `test_a_gap_that_opens_while_its_banks_have_lost_their_disks_is_not_shown_as_clear`, and `tests/stake/integrity/test_amnesia.py`.
