# New stakes beside a gap took back its `cut` alarms

Entry: new

**Found by** an independent tester (a model). Stakes were planted on the rims of a gap of 18 m, and both maps opened it.

**Cause.** They heard the far bank and said so. Any such word ended a `cut`, as that of a merely dead link.

**Fix.** A stake notes on its disk when it met each later neighbour. Word from one that came after the silence began ends only `lost`, which then becomes `cut`.
Ignoring all hearsay would keep every dead link cut for hours after a storm, and a replanted stake's for good.

**Not covered:** a crowd, which swaps its peers and so cannot tell who is new; and a stake that has lost its disk since.

**Test.** `test_new_stakes_that_hear_the_far_bank_take_back_no_cut`, also through a restart of all.
