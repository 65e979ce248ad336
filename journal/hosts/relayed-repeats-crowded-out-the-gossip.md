# Relayed repeats crowded out a late host's gossip

**Problem.** On [forty machines](spares-on-forty-machines.md), one host ran the stakes that a quarter of all `ask` calls named, about 255 a second. It coped until the machine under it took half of its processor's time away.
In the last 170 s it then answered 1% of those calls, where its limit allows 20%. In that life it lost 406,045 of 982,170 packets. Its lease lapsed 50 times in the run, and in the end its 500 stakes had heard nothing for 80 rounds. Others named it dead, which is a few seconds short of ousting it.
Two machines that lost nearly as much time, and had few clients, skipped rounds but kept their leases. No promise broke.

**Cause.** A late host [takes only 50 requests a second](overload-passed-for-death.md), but it still read, checked and answered each one that it refused. A refused client repeats itself about 13 times in its 5 s, and its own host relayed every repeat. So 255 calls a second became over 3,000 packets.
They share one socket with the frames and the gossip, and its queue overflowed. The earlier test of a flood had used local clients, whose socket is another, with a queue of ten.

**Fix.** A host that is late, starting or without its lease shares its rate out among the hosts that have relayed to it in the last 2 s. Each reply names the pause that it wants between requests, and the relay holds back the rest. The pause stands until a reply ends it, so lost packets cannot lift it.

| option | why not |
|---|---|
| A relay stops for half a second after a refusal. | Once replies take a second, most of the flood is already on its way. Not built. |
| A second socket for clients' requests | It needs another port, and the host would still spend its time on refusals. Not built. |
| The pause ends as soon as the host is on time. | A host that has skipped to the present is on time for a moment, with all its clients waiting. See the second row below. So the rate now doubles each second, for six. |

Four real hosts ran 120 stakes at speed-up 60. One shared a core with eight or three busy loops, and got 255 `ask` a second through the others, for 45 s. Each row is one run on a very busy machine, so only the large differences mean anything.

| | busy loops | packets received; lost | lapses of the lease | answers, of 11,426 |
|---|---|---|---|---|
| before | 8 | 40,018; 59,255 | 6 | 34 |
| pauses that end at once | 8 | 21,604; 0 | 4 | 57 |
| before | 8 | 54,867; 109,014 | 8 | 0 |
| **pauses that ease** | 8 | 10,734; 0 | 1 | 348 |
| before | 3 | 64,066; 81,046 | 12 | 96 |
| **pauses that ease** | 3 | 8,258; 0 | 0 | 627 |

With eight loops, the others still named it dead once or so, with and without the change.

**What it costs.** After a moment's lateness, a host that gets 255 requests a second needs over 2 s more to take them all again. A busy relay gets no larger share than a quiet one. A pause is at most a second, so 1,000 relays can still send 1,000 requests of each kind a second.

Test: `test_relays_send_a_troubled_host_no_more_than_it_takes_and_all_again_once_it_is_well`.
