# A successor was ousted while it loaded

Entry: scale-7

**Found** by an independent tester (a model). In a cold start among 1,000 hosts, two spares on saturated machines were given places, and lost them again 12 s later.

**Cause.** A spare stops offering itself once it is chosen. It gives no word as a host until it has worked out its share, opened its folders and forked its emulators. The move counts as its last word, so it had one lease for all that.

**Fix.** A move already marks the host as starting. No spare takes the place of a host whose last word says so until it has been silent for 45 s. That also covers a host that goes quiet while it loads after a power cut. `replace` and `retire` do not wait, since they rest on the operator's word.

A rehearsal on five machines showed the same mistake after a power cut of all. The slowest machine's hosts gave their first word some 20 s after the others, which had never heard them in this life, and so did not know them as starting. A host now waits five leases from its own start for any first word: 18 s among three hosts, and a minute among 1,000.

| option | why not |
|---|---|
| It goes on offering itself until it gossips, as the tester proposed. | The work in between is a few long calls, so that takes a thread, in a process that is about to fork. And the port passes to the host's own socket meanwhile. |
| Gossip before anything is opened | The word would have to say whether the disk is its own, which is known only once it has been read. |

**Cost.** A machine that dies while it is starting is replaced after 45 s, where it was 10 to 12 s. One that never starts is replaced those five leases after the others did. One that needs longer than that to say a word is still ousted.

Tests: `test_a_successor_that_is_slow_to_load_keeps_its_place_and_a_dead_one_does_not` and `test_a_rack_that_is_slow_to_load_after_a_power_cut_of_all_keeps_its_places`.
