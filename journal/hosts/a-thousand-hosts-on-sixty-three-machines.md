# 1,000 hosts on 63 machines

**Question.** With [their chores cut](what-a-host-costs.md) and gossip served first, what do 1,000 hosts cost beside their stakes, and how long does `ask` take? Is any living host still ousted under clients' load, through a dead machine, a partition, a lost rack and a power cut of all?

One machine cannot say. The hosts need 300 GiB. Their cost is mostly that of waking up on a virtual machine, which loopback does not show. And a power cut's recall needs all 1,000 to be real.
A rehearsal on five machines comes first, with as many hosts on each, to try the scripts and to see what an `ask` waits for.
