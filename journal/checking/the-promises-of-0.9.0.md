# The promises of 0.9.0, against clients' histories

An independent tester (a model) ran 50 stakes on eight hosts in three racks, for 430 rounds at speed-up 60 (a9543317, seed 90417).
It recorded 23,000 calls through kills, pauses, stalls, cuts, wipes, retirements, replacements, unreadable sectors of the logs and a reboot of all.
46% of the stakes slept at the first fault. The checker shares no code with icestake; the recorder calls its client library.

| promise | how it was checked | result |
|---|---|---|
| honest | every round's regions, carried forward, against the truth | held; coverage 100% |
| budget | every sliding hour of `traffic/` | held; 8,981 of 9,000 |
| durable, and counted once | `acks/` against `readings`, and keyed ones against the disks | held for 2,132 |
| widening | epochs and each life's first region; the rest by `check` | held, partly unchecked |
| recovery | `check` | unchecked here; held in `demo` |
| a row by `next_s`, within an hour | every pair of rows | **one row missing**, on a stalling host that was killed 5 s later; its last count of skipped rounds is from before the gap |
| `ask` is a recent row, or one carried forward | 18,149 answers against the record | held |
| `submit` exits 0 on three machines in two racks | the logs, as each call returned | held for 672 |
| a key names one reading | all races, and 40 old keys after the reboot of all | held |
| `collect`, `readings` and `status` omit nothing | each answer against earlier acknowledgements | held |
| `retire` and `replace` refuse when they should, oust the old host and free new keys | exit codes, and a new key after each | held |
| a host goes on over unreadable sectors of its logs | 236 failed reads | held |
| a receipted reading is in the office once; any order of `import` gives the same rows | twelve `stake` programs, both gateways wiped, 85 imports killed | held for 127 |
| 0.8.0's `--data` folders open whole | nine hosts, all killed, two wiped, then upgraded | none of 402 readings lost, or of 98 keys granted twice |
| 0.8.0's records and disks open whole | `readings` of both releases, `check`, `map` and `route` | held |
| a resumed sim has an unbroken one's rows, each by its `next_s` | 15 stakes for 5,000 rounds, with SIGTERM and then SIGKILL | held |
| the README's first command, and the wheel's `demo` | a fresh clone of 6c195ebf, on two cores | held |

A second history (5071ed56, seed 90463) broke no clause. Nothing was changed for the missing row, so that stays open.

Not checked here: the tutorial's steps 4 to 6, batteries, handhelds, crevasses, planning, and 0.8.0's handheld files and real stakes' folders.
