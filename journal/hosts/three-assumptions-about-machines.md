# Three things that a host assumed of its machine

Entry: hosts-8

An independent reader (a model) found these by reading.

**A lease stood still during a suspend.** Leases ran on `time.monotonic`. A key's homes that were suspended together and retired could grant it on waking, since all five votes needed no further word. Now the clock is `CLOCK_BOOTTIME`. A paused virtual machine may stop that too, so a grant also needs word of most machines from after the vote, unless the homes that voted are most of the machines themselves.
Neither is enough alone: a host that wakes later than another would pass its frozen word on as fresh. The table shows the median seconds to a grant, over 20 keys in `benchmarks.cluster`, whose tick is 0.2 s.

| hosts | 3 | 5 | 12 | 50 |
|---|---|---|---|---|
| 0.10.0 | 0.8 | 0.8 | 0.8 | 0.8 |
| now | 0.8 | 0.8 | 2.0 | 2.6 |

**The disks could be on a network file system.** SQLite's write-ahead log needs all its users on one machine, and a shared RUN is there to be read from others. `host` now refuses the usual network file systems for its disks, by the kind in `/proc/self/mountinfo`. `run` does not, since it has no `--data` and no second machine. I had no such mount, so the test gives the kind.

**A `--data` folder of 0.9.0 was passed over.** Its name hashes `hosts.txt`, so without RUN and under a new file nothing can recognize it, and 0.10.0 only warned. Refusing beside every unknown folder would stop a replacement on a machine that has old runs in its scratch. So a host refuses only if that folder has disks of its own stakes that were written after `--start-at`, and no other run uses it or has linked it. The message gives the command that links it.

**Tests.** `only_after_later_word_of_those`, `runs_through_a_suspend`, `on_a_network_file_system` and `is_not_passed_over`.
