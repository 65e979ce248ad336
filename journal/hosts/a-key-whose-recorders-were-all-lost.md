# A key whose recorders were all lost was granted again

Entry: K113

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
