# A new address needed a restart of every host

**Problem.** The packets' key covers the hosts file, so one changed line parted a host from all the others.

| option | why not |
|---|---|
| the new host edits its line, and announces itself | hosts then disagree on which share a machine, and so on keys' homes; a wiped old machine looks like a newcomer; without a secret, any address can take a living host's place |
| hosts watch the file | a half-written file or a typo fences a living host, and 1,000 hosts each make the change |
| the file stays, and an operator amends it through a member, as etcd's `member update` does | chosen |

**Design.** The roster is a set of changes that only grows: a host, a generation, and an address or its retirement. Votes pass only between hosts with the same set. So an old machine's vote is of no use once the new one has met most of a key's other homes.
A move between machines of their own gives no key a new home, and needs no other host to be up. A host that learns that it is out asks around for 2 s before it exits, since its informant may be out of date.

**Found by the simulator** (3 hosts, 1 seed of 20). Two hosts lost their disks, and so the roster. They heard each other, and ignored the third at its new address for good. A host now takes a roster from an unlisted address if nobody has spoken from that sender's listed place in this life.

**Limit.** If every member loses its disk at once, the roster is lost with the readings.
