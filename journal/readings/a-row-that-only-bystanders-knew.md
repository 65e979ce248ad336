# A field log's row had a reading that only bystanders knew

[One name for a row](a-row-has-one-name.md) has since replaced this design.

**Problem.** Both ends of a link lose their disks, and are handed its newest row again. [Twins are refused](a-row-stored-twice.md) only by an end that holds the first reading, so they made a second, while their neighbours kept the first.
An independent reader (a model) found that. The test had excused it. Without the excuse it fails on four seeds of four.

No emulator hands a row out twice by itself. It takes hosts that have lost their own note of it.

| option | verdict |
| --- | --- |
| Name the reading by its link and the row's time, whichever end asked | The reader's design, and not built. An id is made of the stored `a`, `b` and `t_s`. So `a` would no longer be the stake that ranged, which the manual promises and `check` counts on, and a stake would date a reading by another clock than its own. |
| Unite twins when `readings` lists them | Not built. `acks/` would have an id that the list lacks, which looks like a lost reading. |
| Only the lower address asks for rows | Not built. A crowd's listeners are nobody's peers, so half of their links would never be read. |
| Stakes that were both wiped take no older row | Not built. A host that starts late looks the same, and that once [lost a whole day's log](a-row-stored-twice.md). |
| **Bystanders give the reading back, and the ends wait for it** | Built. |

With a field log, a stake that sees a neighbour come back empty says the newest copy that it holds of each of that neighbour's links. It stops once it has heard that said ten times, by anyone.
If both ends have restarted since a row's time, and one of them came back empty, they keep the row aside until 15 rounds after the later boot. A reading that has come back by then is its twin, and the row is dropped.
So the first reading is also on both ends' disks again. A survey without a field log sends nothing for this.

**Cost.** Such a row becomes a reading up to 15 rounds later, which includes the first rows of a host that starts late.

**Old disks.** That first covered only empty disks. With five of nine stakes restored to old ones, an independent reader (a model) got twins on three seeds of three. No stake can tell an old disk from a whole one, so both rules now hold after any restart. None of those seeds has a twin (`handed_out_again_to_two_old_disks`).

**Left.** A second reading is still made if every stake that has a copy is out of earshot for those 15 rounds. That also needs a host that hands the row out again.

**Test.** `test_a_row_that_is_handed_out_again_to_an_empty_disk_is_stored_once` now allows no other reading on any disk, and has four seeds.
