# A key whose recorders were all lost was granted again

Entry: new

This narrowed K113. [A later design](empty-disks-count-as-lost.md) replaced these rules.

**Found by** an independent tester (a model). Three of a key's five homes granted it while two were away, and then lost their disks. The key was granted to a second reading.

**Cause.** A home voted again once it had every host's keys, however many disks had gone.

**Fix.** A home that has lost its votes abstains on unknown keys while most homes of the key have lost theirs too. `icestake unblock` is the operator's word that ends this.
An empty disk is also what a late first launch has. So each host keeps a list of the partners that it has ever seen fit to vote, and a disk counts as lost only if some list has its host. A retired host leaves the lists; at first it did not, and giving its place away with a dead host's stopped all keys.

| option | outcome |
|---|---|
| count every empty disk as lost | hosts that are launched late would need an operator |
| refuse only if all five were lost | three suffice if two were down at the grant |
| grant only on all five homes | one dead machine would stop a share of all keys |
| refuse after the loss of one rack too | with two racks, every replaced rack would stop keys, though the other has each confirmed reading and its key |
| refuse after `retire` too | 21% of new keys would wait after a third of the hosts is retired, and `retire` is already the operator's word |

**Cost.** After two of three homes, or three of five, lose their disks together, new keys wait for the operator even if none was lost. Six of the simulation's ten small histories stopped there, before the rule for racks.
Its operator now runs `unblock`, and its checker fails if a host needs that without such a loss.

**Left.** A key is still free again if all who knew it are retired; if it was never confirmed, and all who knew it were in one lost rack; or if no surviving disk ever met the lost hosts.
In the last case the survivors hear just what they would from a late launch. `readings` lists both readings if the first one's folder turns up, and names the key. If it does not, the machines were [lost together](machines-lost-together.md), and `readings` exits with 1.

**Tests.** `most_homes_that_lose_their_disks_together`, `first_launched_late_need_no_operator`, `the_loss_of_one_rack_needs_no_operator`, and on real hosts `new_keys_wait_for_unblock`.
`all_who_recorded_it_lost_their_disks`, whose survivors never met the others, is still expected to fail.

## An old loss counted with the next

**Found by** an independent reviewer (a model), with 7 simulated hosts and seed 2. One rack was wiped at 97.8 s and all settled. Another was wiped at 131.8 s, and its hosts waited for `unblock`. The checker allowed that, since it did not look at racks.

**Cause.** A host said `NEW_DISK` for exactly the life in which it lost its disk. That was too long if it ran on, and too short if it restarted: a loss across racks then passed for one rack's.

**Fix.** It says so until every host of the other racks has answered that it has its votes and has made up its logs' copies. The votes keep that state across restarts, in a new table.
Clearing it once the host itself has caught up would be unsafe: it can do so while a rack that went with it is still blocked, and it may have held the only copy outside that rack.

**Cost.** Up to 32 small questions a second from that host, until all have answered so. They carry no keys. Asking its own rack too was waste: without racks, a host that rejoined 60 called 59, not 8.

**Tests.** `an_earlier_loss_elsewhere_counts`, `still_says_so_after_a_reboot` and `racks_that_are_lost_one_after_another`. The checker now fails if `unblock` is needed when only one rack has lost votes since all hosts were last well for 5 s.

## An unfinished `unblock` accepted later losses

**Found by** an independent tester (a model), by reading. A host kept the operator's word for life, even if the call exited with 75.

**Fix.** The word counts only if the host has heard all others within 5 s of it. A waiting `unblock` repeats it. The test is `an_unblock_that_did_not_finish`.

**Left.** A key is free again if one recorder loses its disk and the other is retired: `the_other_was_retired` is expected to fail. A fix must count the homes from before the retirement, on every new home and across restarts. An empty host cannot tell how old a retirement is.
