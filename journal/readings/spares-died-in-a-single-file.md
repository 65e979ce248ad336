# Spares stopped at 25 hops, and in a single file after seven

Entry: new

**Found by** reading (K105): a wipe of 25 hops took a lost stake's readings. When the relays were raised, the test of 24 hops failed too. It had passed on a lucky seed.

**Cause.** Each relay said a spare twice. With one stake to hear it at 30% loss, 9% of the hops lost it.

**Fix.** A stake says a spare so often that one of its onward neighbours has surely heard it: ten times in a file, and twice among six or more. Spares go up to 255 hops.
Beyond 25 a stake takes them only while it holds under half a limit of spares, and until it restarts they displace no nearer ones. Otherwise three deaths anywhere would fill the room of the whole survey.

| stakes of 29 in a file that hold them, 12 seeds | least | median | most |
|---|---|---|---|
| before | 3 | 7 | 26 |
| 255 relays alone | 2 | 9 | 29 |
| and more sayings | 29 | 29 | 29 |

**Cost.** Between collections, each stake of a large survey holds and repeats up to 1.3 kB more, and may pass them to a gateway. This was not measured at full size.

**Still open.** Once that room is full, later deaths stay within 25 hops or fewer, and nothing says so.

**Test.** `test_a_lost_stakes_readings_outlive_a_wipe_that_leaves_some_disks`, on three seeds.
