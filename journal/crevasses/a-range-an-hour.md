# Twelve results a day were too few for a short, slow crevasse

Entry: R32

**Problem.** A third of crevasses 150 m long that open by 2 cm a day were not listed after ten days. The evidence was short, and not the search.

**Fix.** `RANGE_AGAIN_S` is an hour, and not two. Staged surveys of 256 stakes went through the office's search as daily means, on seeds 0 to 39.

| listed by day 10, of 40 | 12 results a day | 24 |
| --- | --- | --- |
| nine turns in ten give a result, as in the staged seasons | 31 | 40 |
| eight in ten | 31 | 37 |

I ran the second row first, by the test's default. Stakes repeat a failed exchange, so the first is nearer the truth. No stakes ran in this trial.

**Cost.** None that I could measure: 2,207 bytes an hour before and 2,171 after, on six calm surveys of 40 stakes. The new results mostly take the place of those that only watched a link, and went into no mean.

**What stays at two hours.** Rounds must be that long before both ends range a link. The central map also waits that long for a reading, since older records have no more.

**The test** gave four results a day, which no stake takes, and at which even a filter that knows the line sees 4.8 deviations. It now takes its rate from the stake's constant, and fails on two of its ten seeds with the old one.
