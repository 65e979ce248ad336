# An upgraded run collected one reading under two ids

**Problem.** [An id now ends with its range](../readings/the-range-in-a-readings-id.md), and rows that were written earlier keep their ids. An independent tester (a model) found about 3% of the measured readings of an upgraded run in `collected/` under both.
A stake's disk holds no ids, so each collection derived them anew. A reading changed its id if one end was collected before the upgrade and one after it, or if a replaced machine collected it again.

| option | verdict |
|---|---|
| Look the id up in the folder's earlier parts | The other end may be on another host, and a replacement has no earlier parts. |
| Rewrite the old parts | They would then disagree with `acks/`, and with the lists that users already hold. |
| Name a reading by when it was measured | Chosen. Releases ignore each other's packets, so a reading between two hosts is from before both upgrades or from after both. They agree without a word. |

A host that finds only an earlier release's reports in its folder notes the time, as the sign `UPGRADED`. That goes beside the disks and into its log, and so returns to a replacement with the readings.
A reading that was measured before the upgrade and acknowledged after it has the long id in `acks/`, and `readings` keeps to that.

**Left.** A machine that loses its RUN folder during the upgrade itself cannot know of it, and collects old readings under the long ids. `readings` unites those as before.

**Test.** `test_a_reading_from_before_an_upgrade_is_collected_under_its_old_id_by_a_replacement_too`.
