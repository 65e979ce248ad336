# `readings` doubted for good

Entry: D42

**Problem.** After two machines lost their folders together, `readings` exited with 1 for the rest of the season, although nothing was missing. So its exit code could no longer warn of a new loss. Spares make that commoner, since they replace machines whose folders are then often gone.

| option | verdict |
|---|---|
| Doubt only three machines in two racks, since a reading now needs so many copies | It would end the commonest case with no operator. But the signs show when a host came back, and not when its copies were made up. A third loss just after two would pass unseen. |
| Accept all that happened before some time | A silence starts at a host's last sign, which may lie long before its loss. So a later loss could fall under an earlier acceptance. |
| Accept each loss by name | Chosen. |

`readings --accept-loss` names each silence by its host and start, and each replaced or retired machine by its generation. It notes those names in every folder that it can write to. A later loss has later signs, and so another name.
It never accepts a folder that was only left out, or a reading that the record has and no disk does. Each later `readings` prints what was accepted. It also keeps listing submissions that only one end had, since the lost machine may have confirmed them.

**Left of D42.** A log that is damaged in every copy is still doubted for good. `check` still cannot judge a restored folder in full, and a damaged part of `estimates/` still stops it.

**Test.** `test_readings_leaves_no_doubt_after_two_machines_lost_their_folders_and_no_reading`.
