# Five gaps round a host's restart

Entry: new

**Found by** an independent tester (a model), who showed the first and read the rest from the code.

| what showed | cause | fix | test |
|---|---|---|---|
| a host that was run again on a briefly full disk exited | a start's writes, and the last dump, did not wait for room | they do | `test_room.py` |
| on a full disk, a restarted host never gave its logs back to its stakes | it tried once | it tries until it has, and `collect` fails meanwhile | the last of `test_mirror.py` |
| a handheld on a frozen host showed its old ground as clear | it took the frames that had waited for news, and so never asked for the alerts that it had missed | after a pause it drops them, and joins again | `test_a_handheld_that_was_paused...` in `test_alerts.py` |
| a lone host that lost RUN but kept `--data` forgot its crevasses | they are found from `acks/`, and it has no log to record those from | it records what is on both ends' disks | `test_a_lone_host_that_loses_its_folder...` in `test_processes_hosts.py` |
| `check` said `counted_twice` of a replacement that nobody had declared | its traffic begins late, and its acknowledgements do not | readings acknowledged before a machine's first life on record are left out, and that is said | `test_an_undeclared_replacement...` in `test_durable.py` |

The scratch database of keys does not wait for room either. It reaches the temporary folder only beyond about 20,000 keys, and the host then stops with that cause, and loses nothing.
