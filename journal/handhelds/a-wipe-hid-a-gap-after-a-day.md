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
| The office's word reopens the ground | Not built. No word of the office reaches a stake or a handheld except as bars. |

**Cost.** After neighbouring stakes lose their disks together, handhelds show none of that ground until those stakes are planted again. The central map and the office have the earlier readings, and are not affected.

**Two exemptions stay,** because there an empty disk has the inputs of ordinary use. In a survey's first hour it may be a host that was launched late.
And a real stake without `head_start` is never told of its planting, so its first boot and a wipe are the same. Closing for good would close every such fleet, so it still waits a day. A real card is blank only after a crew has been at the stake.

**Not covered.** A blind stake that is wiped again alone is refilled with readings from after the first wipe, and takes them for its whole history. Its neighbours stay blind, so the ground opens only if each of them is wiped in turn.

**Tests:** `test_a_gap_that_opens_while_its_banks_have_lost_their_disks_is_not_shown_as_clear` and `test_such_a_gap_is_not_shown_as_clear_a_day_later_and_refilled_stakes_vouch_again`.
