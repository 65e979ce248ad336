# A key was granted twice

Entry: T6

**Found by** an independent tester (a model). Keys were granted by two of three hosts, one of which was then replaced. A client of the third retried the
same keys for other pairs, and 8 of 8 were granted, though the host that remembered answered within 0.3 s.

**Cause.** A majority waits a second for the other homes. That second was counted from a claim's first attempt, so a retry had none. And a majority was tested before a rival's victory.

**Fix.** The wait counts from the majority, and only while a client keeps asking. A home that knows of another winner is heard first.

That changed the order of packets in an old test, which then showed the same fault the other way round: the rightful reading was refused when two homes
that had forgotten it answered before the one that remembered. A refusal by votes now waits as long as a grant.

**Votes were never copied again.** Machines that were replaced one at a time, however far apart, ended by forgetting every key. A host that starts now asks
all others for their winners. After a lost disk it abstains on a key until most of that key's other homes have answered, so a home that is out of reach
cannot be outvoted by one that has forgotten. If all homes have voted and nobody has a majority, the most votes win, so a race no longer wastes the key.

**An old backup, and all homes lost.** A home that was restored from a backup voted at once, and with a home that had never heard of the key made a
majority. It cannot tell such a disk from its own: inode numbers and change times show a copied file, but not a snapshot. So every host that rejoins now
abstains as a replaced one does. And a key was forgotten with its homes, though its reading lived on elsewhere. Now the stake's host and each machine
that mirrors the reading record the key too, and a home whose informants have themselves lost their disks waits for every host.

**Cost.** With three or four machines, one down and another restarted since, new keys whose homes they both are wait until the first is back or replaced.
After several replacements at once they can wait for any host that is down. `test_new_keys_are_granted_while_one_of_three...` shows the first, and is expected to fail. Two new kinds of packet, and one more sync for a key on up to three machines.

**No fix exists** if every disk that has the key or its reading is lost: the survivors' state is then that of a survey in which the key was never used.

**Tests:** `test_a_claim_that_is_made_again_...` in `tests/engines/host/test_keys.py` and the five after it, of which the one for that last case is expected to
fail; and `test_a_key_outlives_every_machine_but_one...` in `tests/engines/test_processes_hosts.py`.
