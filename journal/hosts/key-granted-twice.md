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

**That broke P48:** of three machines, with one down and another restarted, no new key was granted. And it was not enough. An independent tester (a model) restored four of five hosts from backups while
the fifth was down. They vouched for each other, and granted a key twice. Both need a host to know how old its votes are:

- Each write has a rising stamp, which is also kept in `/dev/shm`. No restore or snapshot of a disk touches that, so a match proves the file current on this machine.
- Another machine may have stood in meanwhile. It must have met the other homes before it voted, so they note each host's chain of lives, and one of them must vouch for it. Then the host votes at once.
  A replaced home knows no chains, and at first never learnt those of hosts that started with it. It now asks until they have caught up.
- A file whose stamp is behind that, or behind the run's, counts as a lost disk. So does one beside a seal whose change time has moved, as any copying moves it. That works after a reboot too.
  A further tester (a model) restored with `rsync -a`, which skips the unchanged seal. So a file whose change time is later than its modification time counts as lost too.
- A replaced host vouched for nobody until every host had answered, so with one of five dead, two later restarts stopped all keys. It now does once it may itself vote on any key, and is asked again until then.
- The keys of readings in the logs are learnt before any vote or answer, and again if the disk refused them.

I first designed a pact, in which two homes promise to grant nothing without each other while the third is silent. It would cover a reboot, but not two hosts that die together, and it stalls the other
pair if the partner dies before it is released. It was not built. Trusting the seal alone would have let one snapshot grant a key twice.

**What is left, and why.** After a reboot, a disk and an old snapshot of it are the same bytes, and a home that was cut off from both others has heard the same in either case. So with three or four machines,
one down and another *rebooted or replaced* since, new keys wait. With five or more they are granted after a power cut with one machine dead, and so a key can be granted twice if four of its homes
return to snapshots while the fifth is down. Both had expected failures, until [one rule and `retire`](retiring-hosts.md).

**Cost.** After several replacements or restores at once, or after `--data` was copied by hand, new keys can wait for any host that is down. Two new kinds of packet, one more sync for a key on up to three machines,
and 16 bytes in `/dev/shm` for each host until its run ends.

**No fix exists** if every disk that has the key or its reading is lost: the survivors' state is then that of a survey in which the key was never used.

**Tests:** `test_a_claim_that_is_made_again_...` in `tests/engines/host/idempotency/test_quorum.py` and those after it, of which the one for that last case is expected to
fail; and `test_a_key_outlives_every_machine_but_one...` and `test_new_keys_are_granted_while_one_of_three_hosts...` in `tests/engines/test_processes_hosts.py`.
