# A suspicion must not spread

Entry: new

**Found** in [eleven days of a season](../engines/eleven-days-of-a-season.md). In a storm over a crowd, one stake took itself for moved, and 49 more did within six rounds. Later waves made 172.

## What was traced

**The wave.** I made one stake of that crowd begin again and warn, on a cut-out of 148 stakes of 0.9.0 in the same storm. Within five rounds 43 others followed, each on a warning alone, with no broken link.
The usable share fell from 0.95 to 0.55, and took 180 rounds to come back. Two hops of warnings reach a whole crowd.

**Three sources of false votes,** all of which a storm over an old crowd invites, since the crowd then swaps its peers:

- A peer that lost its seat during a vote was no longer listened to, and so counted as silent.
- If it was also new or restarted, its place was read from the row of the stake that had its seat, and the link counted as broken.
- A link whose trend had been carried for a week could be most of a metre off. One result agreed with it, which ended the allowance for the ice, and the next broke it by 1.2 to 1.7 m. After ten days' pause, 148 stakes had 24 such breaks in eight rounds. Three at one stake are a verdict.

## What was not

No staged run gave a first false verdict by itself, nor a second wave. So which source began it on day 11 is not known, and the season has yet to be run again.

| staged on 0.9.0 | false verdicts |
| --- | --- |
| all 1,000 stakes, with that storm from round 200 to 600 | 0 |
| 122 stakes, eight storms over random halves of the crowd | 0 |
| 97 stakes with rounds of 10 minutes, 14 days and three storms | 0 |
| 97 stakes, two storms, a week's pause and four more | 0 |

## The fix

- `Warnings` holds a lone, first-hand warning from a stake with ten links or more. Its peers publish the survey's circle at once, and check their links. They begin again only on a second warning, on a broken link or two silent ones of their own, or if the author is not back in its place within 24 rounds.
  A real group has other stakes at its rim. A stake with few links may be alone there, and restarts few, so its warning acts at once as before.
- Peers that lose their seats leave the vote.
- A result must miss an old trend by up to 1.2 m more.

On 14 real moves of 6 to 20 of 56 stakes, misleading stake-rounds went from 1,613 to 1,523, and stakes named within 30 rounds from 153 to 165 of 173. The open share stayed at 0.68 to 0.69.

**Cost.** A link whose trend is days old shows a move only from 2.4 m.

**Left.** In a storm's first 40 rounds, stakes at its rim have silent peers, and so second a false warning. A real move still restarts two rings of sound stakes.

**Tests.** `tests/stake/integrity/test_move_warnings.py`.
