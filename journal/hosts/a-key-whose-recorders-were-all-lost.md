# A key whose recorders were all lost is granted again

This is still open. It takes the loss of all of a key's homes that recorded it, three at the least, and of every machine that holds its reading. None of these was built:

| option | why not |
|---|---|
| refuse the keys of which three homes were lost | the living cannot tell an old key from a new one, so 21% of new keys would be refused for good after a third of the hosts is retired, and all of them among five hosts |
| refuse only if all five were lost | three suffice if two were down at the grant |
| grant only on all five homes | one dead machine would stop a share of all keys |

The first needs a command by which an operator accepts the loss. For now `readings` lists both readings if the first one's folder turns up, and names the key. If it does not, the machines were [lost together](machines-lost-together.md), and `readings` exits with 1.

**Tests.** `test_a_key_is_not_granted_again_after_all_who_recorded_it_lost_their_disks` is expected to fail. `test_a_key_that_names_two_readings_is_named_and_both_are_listed`.
