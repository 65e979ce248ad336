# A late reply confirmed another call

## The problem

An independent tester (a model) recorded 121,169 calls under 139 faults. One `submit` exited with 0 while no log held its key. Release 0.10.0 has the same fault.

A client binds a new socket for each call, and the kernel draws its address from 20 bits. It took any datagram from the host's own socket for its answer, and looked for the call's id only
in datagrams from elsewhere. So when a call had given up, and a later one drew the same address, the late reply to the first confirmed the second.
The tester forced that reuse, and got exit 0 for a reading between stakes 250 m apart, which `readings` then lacked.

## The fix

Every reply already names its call, so the client now takes none that does not. A longer address of the client's own would also have done, but would leave two ways to tell whose reply it is.

The wrong guess was that a fresh socket is a fresh conversation. Two tests' stand-ins for the host replied without the call's id, as no host does, and so had kept the exception alive.

Test: `test_a_late_reply_to_an_earlier_call_from_the_same_address_confirms_nothing`.
