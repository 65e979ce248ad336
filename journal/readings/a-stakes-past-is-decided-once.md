# A stake's past is decided once, at boot

**The problem.** Seven places compared the time with `FIRST_BOOT_ROUNDS`, 75 s by default, and took an earlier boot for a first life: the ledger's stamp, the trust in stored links, the first estimate, the standings' times,
the hole of an empty disk, the sprint and a real stake's warning. The map's recant used five rounds, and a joining host's field log used 75 s again. The rule was true when a stake woke once a round. The sprint then began to acknowledge
readings from about 17 s, and nothing told those places. One flag, `just_planted`, also stood for two facts: "never ran here" and "has sent nothing for an hour". Three bugs came of it: core-11, core-12 and core-16.

**The decision.** `stake/past.py` gives each life one value, before anything is written: founding, planted, kept, empty or unknown. A stake is new only by the word of planting, or because its program was running when the survey began.
A disk that has run overrules both. Time can take newness away and never gives it: only a new stake in the common start goes without a stamp. The head start has its own flag, `was_silent`.

| option | what it does | why not, or what it cost |
| --- | --- | --- |
| Lower the constant to under 17 s | Mends these seeds. | A faster radio or a shorter round brings the bugs back, and core-16 stays. |
| Every boot is a restart | Needs no word at all. | Every frame of every survey carries a stamp of two bytes, and each cold start begins with a comparison of logs and withheld links. Not built. |
| No stamp for any stake that is told that it is new | One value fewer. | A replacement that is given `--planted` would not be refilled by neighbours that have restarted. It would also change the frames of every survey that is planted over time. Not built. |
| Only `--planted` makes a real stake new | The simplest rule. | The manual lets a crew switch stakes on before `start` without it. Those fleets would count as wiped. |
| **The word, or a start that the stake's own timer saw** | Chosen. | A stake that is switched on in the first 75 s without the word now counts as wiped, as the manual always said. |

**Seeing the start.** `engines/device/start.py` notes when the start is due by the boot timer, at each look at a clock that is still before it. The first look comes before the stake compiles, which can outlast the start.
A clock that is stepped past the start shows nothing. Before, a wiped card that had waited an hour on a wrong clock passed for new. If the neighbours later overrule the stake's time, the claim lapses, whereas the crew's word stands.

**What it changed.** All seven surveys of `benchmarks.same_record` have every wake as before. Only a restart, a move or a change of time in a survey's first five rounds draws a run again.
The survey of core-11 was also cut at nine times from 2 to 100 s, with empty and with old disks. All 18 runs kept every promise, misled nobody, and were wholly usable in round 60.

**On the scoreboard,** against 0.11.0 on seeds 1 and 2, only `clock-day` changed, where stakes take another time in their first rounds. Its open share went from 0.884 to 0.882, its bytes an hour from 6,238 to 6,351, and its reopening from 26 rounds to 27.
`clock-restarts-at-zero`, `copies-from-the-planting`, `links-younger-than-the-copies` and `one-bank-old-and-one-wiped` have every figure as before. The last three break `honest` on some seed, in both trees alike.

**A wrong guess.** The ledger's test bench first called every boot after a node's first a restart. Six tests then failed, because the bench boots its nodes again at time zero to give them a history. It now goes by whether the net has run.

**Left open.** The word is still a file on the card, so an image of a card that has it passes for new (keeper-9).
