# A verdict that bytes could not pay for

This narrows R20.

**Problem.** A link that is heard and cannot be ranged is `cut` after 20 rounds and 12 to 32 failures. A stake that could not pay for so many in 30 rounds began its count again, so it never came to a verdict.

I first tried to force a late `cut` with a gap of 65 m among 48 stakes, on two seeds each: at 80% loss, with 2,600 bytes an hour, and on batteries with collisions and fewer links.
The central map barred the gap within 25 rounds in all six, since some stake on its banks always had the bytes. So the fault rests on reading, and on a test of one stake.

**Fix.** At the deadline, three failures are enough if the far end has been heard since the last, and no try could be made for four rounds. A stake with bytes to spare never meets that, so calm surveys raise no more alarms.

**A slow end.** A cut link is tried again only every 30 rounds, so alarms outlasted their cause, and one test failed by luck. Now, when one cut link answers, the stake tries its others at once.

| `cut` alarms in an outage of ranging over half of 48 stakes; three draws | before | with the deadline | and the retries |
| --- | --- | --- | --- |
| 30 rounds into it | 113 to 116 | 130 to 137 | the same |
| 10 rounds after its end | 37 to 47 | 21 to 93 | 1 to 12 |
| 20 rounds after | 32 to 34 | 15 to 18 | 0 to 2 |

**Left.** Nothing begins until a link across the gap is tried. On batteries each stake tries one link in 12 rounds, so a gap that two or three links cross can wait 30 rounds or more.
Closing every link that has not been ranged in 30 rounds would close all ground on batteries, and ranging that often would take wakes that they lack.

**Test:** `test_a_failing_link_that_is_heard_is_cut_by_the_deadline_though_bytes_pay_for_few_tries`.
