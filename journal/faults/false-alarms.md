# False alarms

Entry: T17

All were found by independent testers (models), but the last row, which the campaign found.

| alarm | cause | state |
|---|---|---|
| `gps` about sound receivers that were switched on before `start` | the station gathered fixes while it waited, and the first wake took them for misdated | fixed: a wake takes no fix over two rounds old. 8 of 8 were named, and now none |
| one that never cleared after a machine was replaced | only the stake's own folder could clear it, and the replacement never knew of it | fixed: alarms are read only from the folder of each host's newest life |
| `ranging` on hosts that skip most rounds | [the mesh rang](../hosts/a-mesh-on-an-overloaded-host.md) | fixed |
| `moved` in about 4 campaign runs of 100, and `lost` at the edge of a storm in a sparse survey | see [moved stakes](moved-stakes.md) and [lost stakes](lost-stakes.md) | open |

At a storm's corner a stake missed exactly six, one short of a storm, and raised `lost`. A stake that misses more than three now also takes any
neighbour's word that it misses over six. That mended the case, but not sparse surveys: `benchmarks.lost --seeds 101-106 --neighbours 7` still
names 10 of 240 stakes in a storm, and finds as many real losses as before.

**Tests:** `test_a_fix_that_grew_old_unused_is_made_up_for_at_once` in `tests/engines/device/test_devices.py`, and
`test_a_replaced_machine_takes_its_alarms_with_it` in `tests/record/test_alarms.py`. `tests/benchmarks/test_lost_alarms.py` has the expected failures.
