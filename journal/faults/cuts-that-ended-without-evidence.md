# A `cut` ended with no evidence about its link

Entry: new

The first two were known from the README. The third was a lead from an independent tester (a model), whose ten alarms cleared together on an overloaded machine. I did not repeat that run.

| how | fix |
| --- | --- |
| In a crowd, any stake that heard the far end could end it, though its own link might span the gap | Once the alarm stands, only peers from before the silence can |
| A new stake took the far end's place as a peer, so that it seemed to be no longer heard | The alarm stands if the far end was heard when it lost its place |
| The stake itself stalled, and took that for the far end's silence | Only time in which it heard others counts |

**Cost.** In a crowd, a false alarm about a stake that then loses its place as a peer stands until a restart.

**Still open.** A crowd cannot tell a new stake from a new peer, so one that comes before the alarm is raised can still excuse the link.

**Tests.** `was_there_before_can_end_a_cut` and `while_its_far_end_is_not_listened_to`.
