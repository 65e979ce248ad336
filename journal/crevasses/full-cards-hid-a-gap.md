# Full cards on one bank hid a gap

Entry: keeper-13

**Found by** an independent tester (a model). Six stakes on one bank could no longer write, and a gap of 2 m opened. No stake raised any alarm, and two hours later the office still gave a route across it. Nothing named the failing cards.

**Cause.** A reading counts once both ends have stored it, and only readings went to the search for cracks. The sound end took one reading of the jump, which was never answered, and did not range that link again.
The failing end went on ranging, and dropped each result. The fallback that cuts a link which has grown unread asked only whether the log was full.

**Fix.** While its disk takes no reading, a stake gives its raw results to the search for cracks, as it does before its time is proven. A link that has grown is also cut, as with a full log. It raises the alarm `disk`,
which `status`, `stake --status` and the briefing name.

| option | why |
| --- | --- |
| Close the ground of every stake that raises `disk` | Not chosen. Its ranges are sound, and one full host would close a whole patch. |
| Let the sound end range a link whose reading is unanswered | Not chosen. Readings are often unanswered for some rounds, so that would change the traffic of every survey. The failing end has the same ranges. |
| Only `cut` | It would bar the ground, but name no crevasse, and the far end would keep nothing. |
| **`opening` from raw results, and `cut`** | Chosen. The far end is told of an `opening`, and keeps it on its sound disk. |

**Measured** on 24 simulated stakes whose disks fail 40 rounds before a gap opens, on one seed. The figure is the first round after the gap, in steps of ten, from which no route crosses it.

| case | central map | office |
| --- | --- | --- |
| 2 m, sound disks | 10 | 10 |
| 2 m; the moving bank's disks fail, or the other bank's, or all | 10 | 10 |
| the same, and the failing bank restarts later, or its disks work again | 10 | 10 |
| where frames collide, with sound or failing disks | 10 | 10 |
| on batteries, sound disks | 20 | 10 |
| on batteries, failing disks | 40 | 30 |
| 1.2 m, with all disks sound or all failing | 20 | 20 |

With no gap, the route stayed open for all 190 rounds in which half or all of the disks failed.
A bank that restarted on its failing disks before the gap was closed at the office, though the central map had it open. That errs on the safe side, and was not traced.

**Cost.** None while disks work: the seven surveys of `benchmarks.same_record` have every wake as before. An office of an earlier release cannot read a standing that has the new alarm.

**Test.** `test_full_cards_on_one_bank_hide_no_gap_and_are_named`.
