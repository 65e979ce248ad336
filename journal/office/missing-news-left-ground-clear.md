# The office knew that it lacked news, and still showed the ground as clear

Entry: K112

K8 and K111 stay open where nothing at all arrives from a gap's banks.

**Found by** an independent tester (a model). With a gap's alarms and readings held up, the office routed over it until the lease of 2.5 hours ended.

**Cause.** A renewal that named news which had not come was only ignored, so the one before it kept the ground clear.

**Fix.** Such a renewal or report closes its stake's ground at once, until the news comes. That takes an hour and a trip at most.

**Cost.** None on air. Ground closes up to 1.5 hours sooner when any news, or the report that a renewal rests on, is lost.
Such a renewal fits no stake, so it can also close another with the same 18 bits of address, until that one's own renewal comes.

**Test.** `a_word_that_names_missing_news`.

## The first try at the stakes

A stake with news of a gap or a lost stake renewed at the next tick, within ten minutes. For K112, readings went every two hours.

| with a gap among 32 stakes | result |
| --- | --- |
| readings every two hours | K112's test passed. |
| an early renewal of the usual rank | It waited behind the news itself. Two came in the first hour, 25 and 53 minutes late, and the route stayed. |
| the rank of an `opening` alarm | 18 came within the hour, the first in 5 minutes, and K111's test passed. The slowest took 56. |
| ahead of those alarms too, and once until a receipt | The slowest took 28 minutes, and the route was refused. |
| repeating such news after 45 rounds, not 150 | The queues are full for an hour after a gap, so most repeats would be needless. |

Together with other changes to the stakes, the last renewals and the readings redrew `test_lease.py`'s run. Many stakes west of the gap then lost their places for 20 minutes, and the office also refused a sound route there.
On seeds 11, 12 and 13, the same numbers of stakes lost their places with the change and without (9, 0 and 0), and the routes were the same. So that loss is the estimator's, and should be fixed first.
A stake's report that it has its place again also waits behind the gap's readings.

If nothing at all comes from the banks, only the lease closes the ground. One of an hour needs a renewal every 20 minutes: 36,000 bytes an hour at a gateway of 2,000 stakes, which [takes 10,000 to 14,000](a-gateways-roofline.md). That is arithmetic, and was not run.

## What the stakes do now

A stake with urgent news renews at the next tick, ahead of every other parcel, and again half an hour later unless the news has its receipt. A stake that has its place again reports ahead of a gap's later readings. Readings go every two hours.
Renewals of one time shared a section whatever their ranks, and the last one's rank stood. They no longer do.

A gap among 32 stakes, on seeds 11 to 16, half of them without alarms. The figures are links that only the office left open.

| minutes after the gap | 20 | 30 | 40 | 60 | 180 |
| --- | --- | --- | --- | --- | --- |
| all news lost | 7 to 37 | 0 to 4 | 0 | 0 | |
| none lost | 0 to 5 | | 0 | 0 | 0 |

The route was refused after 20 minutes in eleven runs, and after 30 in the twelfth. An hour after the gap the office had 38 to 59 links clear, and the full record 58 to 65.
The earlier runs with wipes and a storm, which left nine links open, were not repeated. The power that more frequent shipments take was not measured.

**Tests.** `though_its_news_is_held_up`, `would_show_a_steady_crevasse`; and `nothing_arrives_from_its_banks`, which is expected to fail.
