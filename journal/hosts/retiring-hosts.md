# Rebooted homes vouched for each other, and a dead host could not be given up

Entry: W35, D7

**Problem.** With five or more machines, a rebooted home believed its disk unless the files looked copied. Four that returned to snapshots while the fifth was down [granted a key twice](key-granted-twice.md), every time.
With three or four machines the rule was the opposite, and keys then waited for a dead host for ever.

**No rule is both safe and live.** Take homes A to E, with A down. In one history, B and C lose power and come back on their own disks, and key k is new. In the other, A, B and C granted k, and B and C come back on
snapshots from before that. B to E hold the same bytes and hear the same packets in both. So they must wait in both, or grant k twice in the second. Three homes need only one reboot: A and B granted k, and C was cut off.
Only someone who knows that A will not return can end the wait.

An independent tester (a model) checked this, and adds its premise: any majority must be able to grant a key, whichever hosts were down before. With dynamic voting, B and C could note that A is out, and then a later reboot of B would cost nothing.
But A and B could then grant nothing if C went down before A came back, though only one host is down by then. That moves the wait to another pair of faults, and a reboot just as A dies still has the two histories.

**One rule.** After a reboot, a home has not caught up, whatever its disk looks like. It votes once it has the winners of most of a key's other homes that have caught up, or of every host.
Waiting for only the key's five homes would keep 99.5% of keys going after a power cut of 1,000 machines with one dead. I did not take that, since the stake's host and its keepers know the key too, and one of them may be the last that does.

Chains of lives now count at every size. They had been left out from five machines up, so three of five stopped granting keys after a plain restart of one. That showed another hole: a machine that came back unrebooted, after another had stood in for it,
passed for caught up though its chain was denied. It now speaks for its keys only once it may vote on any.

## Retiring

| option | why not |
|---|---|
| keep the homes, and count a retired one as absent | keys only ever lose homes |
| let each key move by itself, with the digest of its homes in each vote | only the moved keys would wait, but each home must remember for each key which homes it has caught up with |
| treat a retirement as a reboot of every host | chosen: it needs no new rule |

The retired set only grows, so hosts unite what they hear, with no coordinator. Every packet carries its digest, and votes and winners pass only between hosts whose digests agree.
A host syncs the new set before it gives any winner under it, and from then on votes under no older one. So whoever has heard every living host has every key that a living host knows.

A dead host that is not retired would stall that for all keys. So the command first calls the roll, and changes nothing unless all others answer and the named ones do not.

**Limits.** Retired hosts that still run, and reach only each other, have the inputs of an ordinary partition, and went on as in one, until [a lease](ousted-hosts-granted-keys.md) stopped their keys. A key that only retired hosts knew is free again, as if their disks were lost.

**Cost.** After a power cut with one host dead, no new key is granted until it is back or retired; with five or more machines they used to be. New keys also wait during a retirement: by the code 31 s for 1,000 hosts, and under a second in the test's five.
A replaced host beside two dead ones still abstains on every key whose homes include both, by the argument above, and stays unable to speak for any other until one is retired. That second part was no limit, and [is gone](keys-in-copysets.md).
With the two retired, the tester's four replacements each left 10 of 10 new keys granted, where the last had left 1.

**`readings` after two retirements** exited with 1 for good, as the same tester found: two folders were absent, and one host may hold another's only copy. That is right for hosts that were retired together, which may have been cut off together.
It is wrong for one that was retired alone, since its second machine was among the living, and they made up the copies. So the asked host notes each retirement that ends, and a reader leaves out a host that is the only difference between two such notes.
The list of the retired would not do: a host that dies during one retirement is given up by the next, before it has passed its copies on.

**A fenced host's empty folder** made `check` call `honest` broken in every round, in that tester's load run: the folder lists its stakes and has no estimate. After a declared loss of the disk it now counts as a replacement that has yet to run, so those stakes are unchecked.

**Tests.** A random mix of cuts, reboots and half-spread retirements granted no key twice on 120 fresh seeds. It passed as well on 30 with the digests ignored, so `test_a_keys_new_home_waits_...` forces that case. `test_homes_that_all_return_to_backups_...` in `tests/engines/host/idempotency/test_quorum.py` and those after it; `test_network.py`; `tests/engines/test_retire.py`.
