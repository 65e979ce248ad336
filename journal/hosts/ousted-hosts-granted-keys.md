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

**A limit that was none.** We held that nothing could stop grants in the 4 to 12 s between a cut and the end of the lease. An independent tester (a model) saw that such a grant is made without two of its homes, and so already waits a second for them.
It now also waits for word of most machines from after the vote, which the smaller side of a cut never gets. `test_hosts_that_were_cut_off_a_moment_ago_grant_no_key_that_the_others_would_grant_again` fails without that.
A key whose homes all answer waits for nothing. For one with a dead home, the simulation's median went from 2.0 to 2.2 s among 8 hosts, and from 2.2 to 2.6 s among 200, with hops of 0.2 s.

**Limit.** A key is free again if all who recorded it are retired together. The others hear the same in that history as in one where those were destroyed and granted nothing, and must then grant it.
That takes five homes, or three while the other two were down. Five that are cut off together can still grant until their lease ends. Asking for later word on every key would stop that, but would add the gossip's time to each `submit`, and leave the keys that they granted just before the cut.
The retired also go on acknowledging, as the contract asks of any partition.
