# A handheld never barred a crack below the least rate

**Known** as a part of K11. The rate tests ignore under 2 cm a day, or 5% of the ice's speed, however wide the crack becomes.

**Fix.** Each link's trend keeps the mean of its first 20 results. The growth since then goes through the same fit, which must find a jump of 0.6 m. Such links are barred on handhelds, and raise no alarm.

Six pieces of the Aletsch, of 300 stakes and two crevasses that reach 1 m on day 45. The links' true growth, with 7 cm of noise, went through the fit alone; no stakes ran.

| by which a jump must beat a band, in variances | sound stakes under bars | crevasses' length barred |
| --- | --- | --- |
| no such test | 2.5% | 56% |
| 0 (kept) | 0.7% | 40% |
| 4 | 0.5% | 39% |
| 20 | 0.2% | 29% |

**Still open.** So over half of such a crack can be clear at 1 m, and a faster one is still barred only at about 0.5 m. One stake's links cannot do much better: after four days, a link's rate is good to 2.5 cm a day.
The central map pools the links of all stakes along the line.

**Tried since, and not built.** The same trial on eight other pieces, with cracks of 300 m:

| also bar | crevasses' length barred | sound stakes under bars |
| --- | --- | --- |
| nothing | 64% | 0 |
| what the rule for a known crack finds, one hop from a bar | 69% | 0.2% |
| links that grew by 0.6 m and four times as much as most, one hop from a bar | 71% | 0.7% |
| such links anywhere, if both ends agree | 68% | 1.0% |
| such links anywhere | 82% | 11% |

**Test.** `test_a_crack_that_is_too_slow_for_an_alarm_is_barred_once_it_is_wide`.
