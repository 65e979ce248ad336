# `retire` and `replace` ousted machines that still ran

Entry: hosts-10, K114

**Found by** independent testers (models). `retire` stopped a host that only the asked one could not hear. `replace` of a machine that was cut off ran its stakes twice, at 13,479 bytes of a budget of 9,000.

**Cause.** The roll call was one host's own. The operator's word was asked only where two machines could acknowledge together.

**Fix.** The roll call takes the gossip too, and lasts until nobody has had word of the named hosts for a lease. `replace` always needs `--switched-off`.

**Rejected.** A host that stopped its stakes when it heard nobody would close its ground in every cut. A refused port does not show that a host has stopped, since a firewall gives the same answer.

**Cost.** The roll call takes up to 4 s among four hosts and 12 s among 1,000, where it took 3. Scripts that call `replace` need the option.

**Tests.** `test_a_host_that_only_the_asked_one_cannot_hear_is_not_retired`, `test_one_silent_machine_is_replaced_only_on_the_operators_word_that_it_is_off`.
