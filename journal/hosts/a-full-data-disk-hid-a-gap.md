# One host's full `--data` hid a gap

Entry: keeper-14

**Found by** an independent tester (a model). Every write under one host's `--data` failed, and a gap opened along its border. `route` crossed it for 70 to over 160 rounds, while `status` said "4 running".

**Cause.** That of [the full cards](../crevasses/full-cards-hid-a-gap.md), from one fault: all of a host's stakes share its disk. Only `host.log` named them.

**Fix.** The same. A host also counts its stakes' `disk` alarms in its report in `hosts/`, and `status` names it, with the remedy. In the tester's script the gap is now barred at the first look, 50 rounds after it opened.

**Not done.** The count is not in the hosts' gossip, so `status` names only a host whose folder it is given.

**Cost.** None while disks work.

**Tests.** `test_full_cards_on_one_bank_hide_no_gap_and_are_named` and `test_a_host_whose_stakes_disks_fail_is_named`.
