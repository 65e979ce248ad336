# A stake held its dead air's port

Entry: new

**Found by** reading the rehearsal's test for races. It kills `icestake air` and starts it again on the same ports.

**Cause.** The air let the system choose its ports, so they came from the range that clients are lent. A stake whose radio refuses it opens a new socket twice a second.
One in 28,232 of those is lent the very port that it calls. It then hears only itself, is never refused again, and holds the port, so the air says that another air serves the folder.
A loop of such connections got there after 5,439 to 147,629 tries, in five runs of five. By that rate, a rehearsal of 300 stakes that stops for a minute fails to restart about seven times in ten, and the test about once in a hundred.

| option | verdict |
| --- | --- |
| `SO_REUSEADDR` | two airs could then serve one folder |
| a loopback address of the air's own | only Linux has more than one by default |
| **ports from 20,000 to 32,767, which neither Linux nor macOS lends by default** | chosen. It also keeps other programs' sockets away |
| **a device drops a socket that is connected to itself** | chosen too, for a radio whose port the user has named, and for older folders |

**Tests:** `test_a_stake_that_is_lent_its_dead_radios_port_lets_go_of_it` and the next, in `tests/engines/device/test_devices.py`.
