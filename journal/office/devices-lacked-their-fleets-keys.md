# Some devices' files lacked keys of their fleet

Entry: new

**Found by** an independent tester (a model), by reading. A handheld got a UDP radio without `private_link`, and an added receiver got the default port.

**Cause.** `provision` did not copy the first key. `stake --write` dropped `gps` and `uplink` from its sample.

**Fix.** The first is copied. An added receiver or gateway takes those keys from another of its kind.

**Test:** `test_the_handhelds_link_is_as_private_as_the_stakes` and `test_an_added_receiver_gets_the_fleets_port` in `tests/fleet/test_provision.py`.
