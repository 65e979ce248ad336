# After a power cut, the others drowned the last hosts to return

Entry: scale-6

**Found** by an independent tester (a model), among 1,000 hosts on 63 machines. The slowest rack ran no stake for five minutes after a power cut of all, and fourteen of its hosts were then ousted. Each took 105 datagrams a second and dropped 485, where 39 is normal. All hosts voted only after 309 s.

**Cause.** After a reboot of all, every host needs the winners of every other. `Recall.work` asked up to 16 unheard hosts every half second, for as long as they stayed unheard. So 999 hosts ended up asking the same few twice a second each.
An answer cost about a millisecond, since it worked out the homes of up to 400 keys. The questions shared a socket with the gossip that the late hosts needed for their leases, and were served in the order of arrival.

**Fix.**

- The pause between questions to one host doubles, up to a second for each 50 hosts that may be asking it. So it gets 50 repeats a second in the end, at any size. Up to 25 hosts nothing changes, and a host's few partners keep their half second.
- A host that gossip calls silent gets the longest pause at once, without doubling. So it is asked as soon as it is heard again.
- Questions [wait behind gossip](status-deafened-a-busy-host.md), and a repeat takes no second place.
- A page of winners first tests each key against the five copysets that the asker is in.

The other call that repeats by itself, for a returned host's logs, now leaves a silent host alone for a quarter of its silence, up to 2 s.

**What failed.** The first try asked no host that gossip calls silent, as the tester had proposed. `test_stalling_hosts_learn_the_keys_after_a_reboot_of_all_without_asking_everyone_over_and_over` showed the flaw: when all hosts stall, gossip is slower than the lease, everyone looks silent, and nobody learns anything.

[On the same number of machines](a-thousand-hosts-on-sixty-three-machines.md), all hosts then voted after 67 s, and none was ousted.

**Cost.** A host that is heard by gossip, and yet drops six questions in a row, waits up to 20 s for the next among 1,000.

Tests: `test_a_thousand_hosts_that_wait_for_one_ask_it_fifty_times_a_second_between_them`, where it was 2,000, and the others of `tests/engines/host/transport/test_load.py`.
