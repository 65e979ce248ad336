# The disks that a stop saved were trusted too little, and too long

Entry: new

**Found by** independent testers (models) as leads, and reproduced in tests.

| how it showed | cause | fix |
|---|---|---|
| `readings` exited 1 after a clean stop and a cleaned `--data`, with every reading listed | only a finished run excused the folder | `disks/stopped.json` says whether the host has run since it saved |
| a submission that waited at a stop, and was refused later, was listed after the end | the end wrote a dump, and left the stop's files beside it | the end saves those again |

**Not changed.** A full temporary folder ends a host with over about 12,000 keys. The message names the cause, and nothing that was acknowledged is lost.

**Tests.** `tests/engines/host/test_saved_data.py`.
