# The first hosts of a partition were ousted

Entry: scale-4

**Found by** an independent tester (a model). Among 1,000 hosts, two were ousted while 128 were cut off. It repeated with 18 hosts in a file of 700 lines.

**Cause.** A takeover was due after 10 s, but a host counted as missing only after a lease, which passes 10 s at 256 hosts. So the first hosts to cross it looked like the only ones.

**Fix.** A host is missing after at most two thirds of the silence that ousts, and the verdict waits for all that fell silent together. See [the rule](a-verdict-that-has-stood-still.md).

**Cost.** A lost rack waited 0.2 to 0.8 s longer among 1,000 simulated hosts.

**Tests.** `test_no_host_is_ousted_as_a_partition_begins_and_no_spare_is_promised` and `test_a_lost_rack_is_replaced_in_one_change`.
