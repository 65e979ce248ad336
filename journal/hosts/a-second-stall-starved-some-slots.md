# A second stall starved some slots

**Problem.** In [the first run on 1,000 hosts](a-thousand-hosts-on-twelve-machines.md), `check` found `honest` broken: 11 stakes had no estimate for 27 to 30 rounds after the last restart, which is more than their hosts said that they had skipped. The records were gone.

**How I knew.** Only a few stakes of a host were named, so the cause had to depend on a stake's slot. I drove the real pace and wake-ups through random stalls, wrote their rows, and gave them to `check`.

**Cause.** A host that has stalled skips to the present, which may be in the middle of a round. If it stalled again within a round, it skipped again before every slot had had its turn. The same stakes then lost both spans, as one gap, with no bound on how often. The round's end that lay between the two skips was not counted, so the gap was longer than the count allowed. A skip inside one round counted as none.

| how the stakes wake; 300 histories each | broken before | after |
|---|---|---|
| in their slots | 14 | 0 |
| in the low gear | 16 | 0 |
| at an instant of each round | 2 | 0 |

| option | verdict |
|---|---|
| count every round that a skip touches | not built: it excuses the starved stakes, and does not wake them |
| skip whole rounds only | not built: a thawed host would idle for half a round more |
| run a whole round after a skip to the present, as after a boot, and count any skip as a round at least | chosen |

That this was the cause on the cluster is an inference. It gives the same message for a few stakes of a host, and those hosts were stalling as their machines loaded.
