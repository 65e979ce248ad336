# Retired hosts that reached only each other went on granting keys

**Problem.** Three hosts that are cut off and retired together are most of some keys' homes. They granted those keys for as long as they ran, and the others granted them again.

| option | why not |
|---|---|
| the living refuse every key that had most of its homes among the retired | for good: 0.9% of new keys after a tenth of the hosts, 21% after a third |
| a fixed committee confirms each grant | it is a coordinator, and if it dies nothing can be retired |
| each claim asks most of all hosts | all to all |
| a lease, from gossip of who has been heard | chosen |

**Fix.** A host claims a key only while it has word of most machines, under its own roster, from the last 2 + log2(hosts) seconds. Each host sends one table of ages every 0.15 s, a byte a host.
`retire` ends only once every living host has had the new roster for a whole lease. Hosts that are half or more could hold a lease by themselves, so they are refused without the operator's word that they are off. Ousted hosts count together until all members have taken a later roster.

**A trap.** A frozen rack thaws to sockets full of gossip that looks fresh. Ages therefore count from when the socket was last found empty. `test_retired_hosts_that_reach_only_each_other_grant_no_key` fails without that, and both its cases fail without the lease.

**Cost.** The smaller side of a partition grants no new key, where it used to grant those that had three homes there. `retire` takes one lease longer.

**Limit.** A key that they granted in the seconds between the cut and the end of their lease is known only to them. The others hear the same in that history as in one where the three were destroyed and granted nothing, and must then grant it.
Only writing each key to most of all machines would close that. The retired also go on acknowledging, as the contract asks of any partition.
