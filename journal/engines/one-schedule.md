# One schedule for turns, a low gear and sleep

The design as it stood before any of it was built. [Turns](../radio/taking-turns.md), [the low gear](a-low-gear.md) and [sleeping radios](radios-that-sleep.md) say what became of it, and where it was wrong.

Three needs want to say when a stake sends and listens: fewer collisions, less CPU in a settled survey, and a season on 80 Wh, which allows 27 mW.

## What turns can gain

`python -m benchmarks.turn_taking` models the air alone. These are the shares of bursts that nothing overlaps, with the share of links that are as good as dead in brackets.

| when a stake sends | 21 in earshot, cold start | the same, settled | 90 in earshot |
| --- | --- | --- | --- |
| at its wake, as today | 0.45 (0.01) | 0.69 | 0.45 |
| anywhere in the round | 0.49 | 0.69 | 0.43 |
| turns among those in earshot, by clocks that are up to 2 s off | 0.52 | 0.71 | 0.45 |
| **the same, by a time agreed to 0.15 s, drawn anew each round** | 0.78 | 0.86 | 0.59 |
| the same, fixed | 0.82 (0.18) | 0.87 (0.13) | 0.61 (0.39) |
| fixed, and agreed over two hops | 0.92 (0.08) | 0.92 (0.08) | 0.53 (0.47) |

- Turns need an agreed time. A burst lasts 0.3 to 1.1 s, and today's clocks may differ by 4 s.
- Fixed turns kill the links of hidden senders for good, and acknowledgements need every link.
- A stake cannot yet choose when it wakes. Holding its frames for a turn adds half a round to every hop, which doubles the time of a flood.

I tried that with real stakes in the sim: the emulator held each wake's frames for such a turn, and knew for free who was in earshot. Exchanges still collided as they do today.
On 250 stakes with `frostmark-field`'s radio, the open share of 40 rounds **fell** from 0.47, 0.54 and 0.48 to 0.26, 0.31 and 0.19. In two tight crowds it fell from 0.12 and 0.16 to 0.02 and 0.07. No timer was retuned for the delay.

So a turn must be the wake itself. That needs engines that wake a stake when it asks, which the low gear needs too.

## The schedule

1. **Mesh time.** Each stake slews towards the mean of its neighbours' times. One frame tells a sender's time to 0.7 s (2 s of jitter, and ticks of 1.25 s), so 25 frames give 0.15 s. It also learns its own rate. The tick must be that of the sending.
2. **Pulses.** Gear g has a pulse in each round whose number is a multiple of 2ᵍ, for g from 0 to 3. The gears nest, so any two stakes meet at the slower one's pulses. Each frame gives its sender's gear, and every timeout counts from the pulse that this promises.
3. **Turns.** A pulse is one round long. Stakes in earshot take turns in it, in the order of a hash of address and pulse, as in NAMA (Bao and Garcia-Luna-Aceves, 2001). A backbone stake's turn is four times a listener's. A stake wakes once, at its turn.
4. **Ranging** has its own window at the start of a pulse, since being ready to answer costs 13 times what listening does. Radios are ready only then.
5. **A sniff** of 1 s opens every other round. A stake with a hazard, a jump or a handheld near sends its frame then. Its first bytes wake whoever hears it, and they shift to gear 0. They shift down one gear for every 10 calm pulses.

## Arithmetic

**Guards.** Two clocks at 20 ppm part by 19 ms in eight rounds, so the error of mesh time rules: three deviations of a difference are 0.65 s. After a day of silence they may differ by 3.5 s, and after a week by 24 s.
So each window opens 0.65 s + 40 ppm × the silence early, and closes as much later.

**Power,** in mW at the contract's prices, with rounds of a minute.

| | gear 0 | gear 2 | gear 3 |
| --- | --- | --- | --- |
| suspended | 15 | 15 | 15 |
| wakes of 1 s at 400: one a pulse, and in low gear a second for ranging in every other | 6.7 | 2.5 | 1.25 |
| listening through the pulse | 16 | 4.1 | 2.0 |
| sniffs of 2.3 s, guards included | | 0.2 | 0.2 |
| ready to answer for 3.3 s a pulse | 11.6 | 2.9 | 1.4 |
| sending: the whole budget; 80 bytes a pulse | 4 | 0.5 | 0.3 |
| 200 syncs a day | 0.05 | 0.05 | 0.05 |
| **sum** | **53** | **25** | **20.2** |

A fix every ten minutes adds 1.25. For a median of 22 mW, a stake may spend 5% of its time in gear 0. A receiver may spend 17% and stay under 27.

**Deadlines.** Gear 3 is the lowest that keeps them.

| | allowed, in rounds | in gear 3 |
| --- | --- | --- |
| a hazard reaches a handheld | 2, and 1 for every 2 hops | stakes near a handheld stay in gear 0 |
| a handheld gets its map | 5 | it is heard at a sniff, within 2. The call spreads a hop in 2 rounds, so tiles must be held near by |
| a reading is acknowledged | 30 | 8 for the first try; then both ends shift up, which leaves 20 tries |
| a move or a torn link is seen | 30 | two missed pulses take 16, which leaves 12 after the shift |
| a refill | 50 | a booted stake listens for a pulse, 8 at most. The ledger allows 10 for learning of a loss |

**Being found.** A stake with no mesh listens through one whole period of eight rounds, and sends a hello at any pulse that it hears. Doing so once an hour costs 2.1 mW, no more than its pulses would.
Each settled stake does the same once a day, for 0.09 mW, so two meshes that touch along 24 stakes meet within about an hour. The clocks' election then picks one time.

**Not settled.** A wake-up preamble in place of sniffs needs no agreed time, but a preamble of 2 s costs 500 bytes of the budget. It should be measured for hazards alone.
