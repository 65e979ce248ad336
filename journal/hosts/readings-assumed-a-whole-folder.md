# `readings` assumed that a folder was whole

Entry: upkeep-4, upkeep-9

**Found by** an independent tester (a model). It exited with 0 and an empty list on a copy without `acks/` and `disks/`, which lacked all 84 readings, and on a sim that was resumed and killed.

**Cause.** It held the disks against whatever rows of `acks/` it found, so a missing record excused missing disks. A folder with no `disks/` counted as having its disks.

**Fix.** `record/accounting.py` turns the question round. A machine is accounted for by a record that has all that its writers counted, by its final dump, or by logs as long as it counted them; anything else is a doubt. A sim needs every stake's disk. The record comes through `open_record`, as for `check` and the field tools, and `readings` no longer turns journals into parts, so it changes no folder.

**What spoilt copies then showed.** Of 2,100 spoilt copies of real runs, six still passed wrongly.

| copies | what was wrong | fix |
|---|---|---|
| 5 | the field tools took estimates with no list of the host's readings | such a folder is refused |
| 1 | logs that were cut short stood in for a record that was not whole | logs are held against the ends in `released.json` |

A list now also counts the first rows of each journal, so that a journal that is missing with its tally is noticed.

**Cost.** A lone host's unfinished folder whose record is damaged gives exit 1, even if its disks are whole: they could be older than the record.

**Not done.** A resumed sim still deletes the disks of its stop. `readings` names `--resume`.

**Tests.** `tests/record/test_spoilt_copies.py`, `test_a_copy_that_lacks_both_the_disks_and_the_acknowledgements_does_not_pass_for_empty`, `test_a_killed_sim_does_not_pass_for_one_without_readings`.
