# Recorded packets and frames were taken again

Entry: W39

**Problem.** [A secret](packets-have-no-secret.md) kept out forgeries, but not copies. Under 0.8.0 a host took one packet five times of five. A recorded `HAVE` can release a reading that its keeper has since lost.

**Hosts.** A counter alone is forgotten in a restart, and one that is synced comes back with an old disk. So each packet also names the life of its *receiver*, and that life keeps a window of the numbers that it has taken from each life of each sender.
A packet for another life draws only a `PONG`, from which its sender learns the present one and sends its last packet again. Nothing is stored, and no clock is trusted.
Refusing a sender's older lives outright would have shut out a machine whose clock was set back.

**Real stakes.** Frames are broadcast, so they cannot name a receiver's life. A rising counter would have to outlive the sender's disk and clock, or its neighbours would ignore it for good.
Each boot therefore draws a series, and a receiver syncs the highest number of each series before a wake uses the frames. Reserving numbers ahead would save that sync, but leave a restarted stake deaf for as many frames.

**Limits.** A stake that never heard a frame, or has lost its file, has the state of one to which the frame is new, and takes it once. A packet can still be held back and delivered late, once. Ranging is the radio's own.

**Cost.** 20 bytes of each packet, and one round trip at a first contact. A host that cannot be heard by another after that one's restart no longer hears it either. With a secret, 6 more bytes of each frame's budget, and one small sync a wake.

**Tests.** `test_recorded_packets_are_not_taken_again_...` in `tests/engines/host/transport/test_network.py`, and `test_with_a_secret_a_recorded_frame_...` in `tests/engines/device/test_devices.py`.
