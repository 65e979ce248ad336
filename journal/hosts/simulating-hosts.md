# Hosts could be tested only at a few faults a minute

**Problem.** A run of real hosts takes minutes, holds some 20 faults, and cannot be replayed. The unit tests fake the transport, so they never join keys, logs and membership.

**Design.** `benchmarks/cluster` runs the real `Network`, `Roster`, `Mirror`, `Keys` and `Membership`. The transport takes a `Platform` (clocks, names, socket), and the rest take its clock.

| option for files | verdict |
|---|---|
| an interface with a model behind it | no: SQLite would be left out, and damage to real bytes with it |
| real files in memory, with the syncs of logs intercepted | chosen: a power cut undoes unsynced writes, and the checker knows what was really synced |

Faults overlap freely, as in TigerBeetle's simulator, but none may take the last copy of a reading or key. Each seed draws a subset of the kinds. After a calm, a whole rack or two machines go with no such guard.

| when | what is checked |
|---|---|
| each acknowledgement | a second machine has synced it; after a calm, three machines in two racks |
| each grant | no key names two readings, and no host grants once `retire` or `replace` has ended |
| each tick | no member is fenced |
| within 120 s of the last fault | every reading is on three machines in two racks and back with its host; old keys are refused and new ones granted; ousted hosts have exited |

**Not simulated.** Stakes, the record, `reconcile`, `--data`, full disks, clocks that differ, and a power cut within SQLite. The tests of real hosts and of storage have those.

**What it found.** Nothing in the code as it was: 224 seeds of 3 to 50 hosts, with 14,000 faults. It found one bug in [replacement](replacing-hosts.md) as that was written.

**What it missed.** Two double grants came from reading the code, and have forced tests: [ousted hosts](ousted-hosts-granted-keys.md) and [a vote from a lost disk](a-vote-from-a-lost-disk.md).
The first version healed a cut as soon as the retirement ended, so the retired were fenced before they could grant. It now keeps the cut for a while. The second needs five steps in order, which random faults did not take.
Five planted bugs are found within five seeds each (`tests/benchmarks/test_cluster.py`).

**With replacement and the lease,** 456 fresh seeds of 3 to 50 hosts broke no promise, in 37,000 faults. Fifty hosts take about 1,300 faults a minute on a core.
In one run of 1,000 simulated hosts, all held their lease 2.8 s after the start, and retiring a tenth took 27 s.
