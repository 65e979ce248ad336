# Realistic defaults

Plans and real stakes start from a drift of 20 ppm, and slow GPS errors. Plans also have `answer_bytes = 8`, and a real stake has half of `exchange_bytes`. At first a hand-written file had 0, since paying needs a radio that counts.
An independent tester (a model) pointed out that such a stake then passed its budget even with a radio that does. With one that does not, the asker pays for both ends as before, and loses 4% of its budget to the reserve.
On a plan of 150 stakes for two hours, seeds 1 and 2, with the GPS errors of `frostmark-field`:

| added alone | open share | rounds to map | reach |
| --- | --- | --- | --- |
| nothing | 0.946 | 8.5 | 2.4 m |
| answers | 0.941 | 8 | 2.4 m |
| collisions and drift | 0.911 | 12 | 2.4 m |
| all but collisions and drift | 0.938 | 8.5 | 2.9 m |
| all | 0.909 | 13.5 | 2.9 m |

**Collisions were a default too, and are withdrawn.** That plan hid their cost. The test of a dozen real stakes then failed, with reaches of 8 to 26 m. On its layout in the sim, all twelve became usable in 7 of 8 runs without
collisions and in 3 of 8 with them; 0.8.0 has 7 and 4. Merely telling the stakes of collisions does the same. The likely cause is that a stake which expects them never takes a missing link for evidence (`LocalFrame._complete`). That [is now mended](../radio/stakes-that-expect-collisions.md), and they are a default again.

The GPS errors of `frostmark-field` (0.7 m fresh, 0.7 wandering, 0.3 shared) were my first default. But in a survey of twelve that was also told of collisions, the corners then hover at a reach of 5 m: in 5 of 40 runs, all twelve were never usable together.
With 0.5, 0.5 and 0.3 that is 1 of 40, and with the kind defaults none. Five glacier stations' logs deviate by 0.7 to 4.0 m, and one correlates by 0.38 after an hour and 0.21 after three.
The default gives 0.77 m, 0.41 and 0.21, so it is a good station. Eight day-long runs with the larger errors, but told the default, kept 100% coverage.
The one run that stays closed has a stake between two receivers at a reach of 15 m. That came twice in 52 runs whose sheet has collisions.

`frostmark-field-small` keeps `honest`, `budget`, `durable` and `widening` on seeds 1 to 3, and misses `recovery` on one. Its open share is only 0.01 to 0.03.

On 100 stakes, every promise held under 5% of one-way links (open share 0.93 to 0.94), 15% of deaf stakes (0.95), and a radio that reaches 150 or 70 m where its sheet says 90 (0.97, 0.85 to 0.90).
With ranging to 90 m and frames to 120 m the share is 0.91 to 0.94. With frames to 150 m it is 0.05, since peers are still chosen by what is heard.
