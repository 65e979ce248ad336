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
| a row by `next_s`, within an hour | every pair of rows | **one row missing**, on a stalling host that reported too few skipped rounds |
| `ask` is a recent row, or one carried forward | 18,149 answers against the record | held |
| `submit` exits 0 on three machines in two racks | the logs, as each call returned | held for 672 |
| a key names one reading | all races, and 40 old keys after the reboot of all | held |
| `collect`, `readings` and `status` omit nothing | each answer against earlier acknowledgements | held |
| `retire` and `replace` refuse when they should, oust the old host and free new keys | exit codes, and a new key after each | held |
| a host goes on over unreadable sectors of its logs | 236 failed reads | held |
| a receipted reading is in the office once; any order of `import` gives the same rows | twelve `stake` programs, both gateways wiped, 85 imports killed | held for 127 |
| 0.8.0's `--data` folders open whole | nine hosts, all killed, two wiped, then upgraded | none of 406 readings lost, or of 61 keys granted twice |
| the README's first command, and the wheel's `demo` | a fresh clone of 6c195ebf, on two cores | held |

Not checked here: batteries, handhelds, crevasses, planning, and 0.8.0's handheld files and real stakes' folders.
