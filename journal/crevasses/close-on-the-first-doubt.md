# Ground stayed open until a verdict

Entry: R19, R21, R29

This also shortens R20, whose rest is [a known issue](../../docs/known-issues.md).

**Problem.** A gap that frames still cross is barred only once some link across it is ranged, fails, and is judged. Each of those waited for certainty. The plan was to close first, and let votes only name the cause. None of it had been measured.
Unless a line says otherwise, the surveys below have 40 stakes, and times are rounds until the central map has none of the gap clear, looked at every five.

## The first ranging

| six seeds each | one link in 12 rounds | one in 3 |
| --- | --- | --- |
| a gap of 65 m, on mains | 10 to 15 | 10 |
| the same on batteries with collisions | 10 to 20 | 10 |
| a gap of 2 m, on mains | 5 to 15 | 5 to 10 |
| the same on batteries with collisions | 5 to 25 | 5 to 10 |
| calm bytes an hour, on mains | 2,171 | 2,481 |
| CPU of those runs | 17.7 s | 20.5 s |

One in 6 cost 2,406 bytes. But a shorter watch takes wakes, and batteries already miss the season. So a stake keeps its wakes, and takes three links on each pulse, or one in four rounds while it is awake anyway.
That has the second column's rate of results on mains; I did not time the gaps again. A stake on a battery needs an appointment for each link, and gains little. Its worst here was 25 rounds.

**What it broke.** A link whose end has a full log is kept in use by any result that agrees with its old range. With more results, one often agreed by chance though the link had drifted, and 4 of 36 stakes left their regions.
The mean of the last few must now agree too. Held to the noise of one result, it still missed on one seed of three; the old code did so too. Held to its own noise, it held in the three runs that I made.

## The verdict

A link that is heard and has failed for 20 rounds is `cut`, after 12 failures at the default loss and 32 at any. Until now it needed other links that answered well.

| one stake that cannot be ranged, at 70% loss; four seeds | rounds to a `cut` |
| --- | --- |
| before | 19, and three times none in 50 |
| 12 failures at any loss | 11 to 19 |

With 12 at any loss, a sound survey at 85% loss raised 45 alarms, where its test allows 20. So the count follows the measured loss. The test of this rule has three seeds at 70% loss.
A silent link cannot have such a deadline: 3% of links are in an outage at any time.

An outage of all ranging now raises `cut` too, where bytes allow so many tries. A gap would be unseen meanwhile.

## The data sheet

I blamed the rule that only a stake which doubts ranging's reach severs links. But stakes soon learn to doubt it, and removing the rule changed nothing on eight runs: the block kept its place for 15 to 33 rounds either way.
A trace showed one link that was severed only in round 40, and had passed news of anchors until then. A link now passes none from its fourth failure on, and that run closed in round 26 and not 38.
The rule is gone all the same, for layouts in which every stake that is heard can be ranged. Under heavy loss that severed sound links, so it then takes as many more failures as the loss asks.

## Crowds

**A newcomer's word** that it hears a silent stake ended the search in a crowd, since a swapped peer looks new there. It no longer does. That may add false alarms: one calm crowd of four had one.

**A stake that is nobody's peer** is now watched by the stakes that it has ranged. It speaks once in 60 rounds, so they ask after 65 to 85, and only three at a time.

| 49 stakes within 75 m | before | after |
| --- | --- | --- |
| rounds until three dead ones are named; four runs | never | 30 to 82 |
| false `cut` alarms in those runs | 0 | 0 to 10 |
| bytes an hour, in one calm run | 2,736 | 3,339 |

The false alarms came only while real ones were being asked about. I did not trace them. Since those runs, only the backbone watches, which should lower both costs.

## All together

The scoreboard, on one fresh seed (71), before and after these changes, [the repeated news](../faults/news-was-too-scarce-under-heavy-loss.md) and [the handhelds' rules](../handhelds/only-watched-ground-is-clear.md).

| ground | open share | clear share | a handheld's | bytes an hour |
| --- | --- | --- | --- | --- |
| `demo` | 0.886, 0.890 | 0.845, 0.844 | 0.035, 0.057 | 8,218, 8,177 |
| `heavy-loss` | 0.856, 0.850 | 0.800, 0.785 | 0.038, **0** | 8,401, 8,410 |
| `colliding-crowd` | 0.804, 0.782 | 0.515, 0.453 | | 5,950, 6,130 |
| `stakes-moved` | 0.955, 0.954 | 0.848, 0.856 | | 4,374, 4,667 |
