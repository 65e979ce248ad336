# A map that rests

**The problem.** Every 36 rounds each stake sent two words and its cells, and half of them relayed tiles for 17 rounds. That was 62% of a settled survey's frames, and no relay could sleep. Yet a handheld must have 2 km of map within five rounds,
and [a question cannot go that far and back](map-by-radio.md) in under 35.

| design | with no handheld | a handheld that arrives | verdict |
| --- | --- | --- | --- |
| draw only on request | nothing | waits 47 rounds, as measured earlier | too slow |
| longer editions for all | a tenth | has its map | after a fault, a team would wait six hours |
| a long edition beside short ones | a thirteenth | has its map | needs three live editions, and a word that holds for nine silent hours |
| **carry the last edition forward** | a thirteenth | has its map | kept. No frame changes, and nor does the handheld |

Only the last was built now. The others' costs are arithmetic.

## How it stays safe

A word is renewed in silence. At each edition's start a stake applies the test for vouching, and recants if it fails. Its neighbours renew what they know of it likewise, so a `cut` or a restart still raises an alert.
When an edition expires, a relay moves its tiles into the next. It does not if an alert took that edition back, or if it has been deaf for 12 rounds and may have missed bars. A new hazard is flooded again in the next two editions, in case an outage stopped it.

My first plan had the rim of a district that draws anew send it the carried tiles. That would have brought back ground that an alert had voided, from relays just beyond the alert's reach. So tiles are carried only at the instant when an edition stops spreading,
and an alert now goes as far as any tile is held.

Carried bars and doubts only add up, and the ice moves under them. So all stakes draw a general edition every eight hours, or before the bound allows 3 m.

## A restart that nobody heard

An independent tester (a model) ran nine kinds of gap, restart and outage on a resting map, on mains and on batteries, with a handheld that came 45 to 180 rounds later. One of the 18 was unsafe, in 96 of 252 stake-rounds.
Twenty stakes had restarted within an outage of nine rounds, too short for a `cut`, and could not find their places again. Their first two recants were lost. They would repeat them only once they had seen a tile, and a resting map sends none.
Now a stake takes it that there is a map in any edition that can be carried, or once it hears a pulse. That costs a frame in four rounds while it is unusable, until the edition expires.

## Measured

Two surveys of 200 real stakes, seed 1. A wake counts if the mapper asked for it, or a frame fitted its patterns. Figures are for a stake and an hour.

| | frames | wakes |
| --- | --- | --- |
| slow ice, second hour, when all draw as they used to | 11.2 | 24.3 |
| its fourth to eighth hours | 0.4 | 2.2 |
| its seventh and eighth | 0.0 | 0.6 |
| fast ice, second hour | 12.6 | 26.7 |
| its fourth to sixth hours, with one general edition | 2.6 | 6.8 |
| slow ice with a handheld | 52 | 58 |

A general edition adds about 0.9 frames and 2 wakes to the slow ice's hours. The rest came from three stakes that recanted. A handheld that arrived after six hours of rest had 76% of the central map when first sampled, ten rounds on, and 84% once its own edition had come. On fast ice it had 86%.
`test_rest.py` has the five rounds, with stakes that sleep.

## Not reached

**A handheld that stays on keeps every stake within 2 km awake.** `check` allows news two rounds, and [only a frame in every round](listeners-pool-their-silence.md) shows an outage that soon. A wake in every round costs 6.7 mW and listening 16, beside 15 for the suspended computer: 38 mW against the 27 that a season allows.
So a district can afford a handheld for about a third of the time. A slower lease for a parked handheld would bring back the late news, so it was not built.
