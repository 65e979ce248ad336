# The defence against mirrors, off and on

## Problem

A strip between two GPS stakes, and a spur behind a straight neck, fit their ranges equally well on either side of a line.
A stake that picks a side is wrong half the time, by hundreds of metres, and its confidence can spread.

## Options

*Off* keeps only the best mode. *On* keeps both until GPS evidence decides. *With liars* adds one stake in each part that
sends a confirmed belief 0.3 m wide, at its own mirror image, in every round. Stakes within 40 m of their image are left out.
A lobe counts as tight if its semi-axis is at most a quarter of the distance between the images.

`python -m benchmarks.defences ridge-small --seed 1` at f8c7eba:

| | off | on | with liars |
| --- | --- | --- | --- |
| `honest` | **broken** | holds | holds |
| both images held in the worst round: strip, spur | **0%, 21%** | 100%, 100% | 100%, 100% |
| stakes ever on the wrong side alone: strip of 52, spur of 53 | **52, 34** | 0, 0 | 0, 0 |
| two tight lobes: strip, spur | **0%, 0%** | 100%, **85%** | 100%, **85%** |
| median semi-axis: strip, spur | 8.8, 108 m | 7.0, 28 m | 7.0, 26 m |
| the same, over the central solve's 95% semi-axis | 2.4, 5.6 | 1.8, 1.5 | 1.8, 1.4 |
| median rounds for the true side to win: strip, spur | 5, 3 | 9, 3 | 4, 4 |
| stakes later than 30 rounds + 1.5 a hop | 0, 0 | 0, 0 | 0, 0 |
| worst coverage after the planting: strip, spur | **21%, 52%** | 90%, 100% | 97%, 100% |
| usable at the end: strip, spur | 100%, 100% | 100%, 100% | 100%, 100% |
| open share that the glacier loses to the liars | | | none |

## Fresh seeds and other necks

A spur of 60 on a glacier of 280, with a liar, on seeds from 900 that no choice had seen. *Rings* is the first design, at fd6b3f9,
and *poses* is today's: see [mirrors behind a neck](mirrors-behind-a-neck.md). The last four columns count runs.

| neck | runs | tight lobes | usable at the end | any stake late | any stake flipped | coverage dips under 90% | a promise broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7 stakes, rings | 30 | 13% | 2% | **30** | **3** | **1** | **1** |
| 7 stakes, poses | 30 | 78% | 96% | **1** | 0 | **1** | **1** |
| 3 stakes | 10 | 44% | 90% | **1** | 0 | 0 | **1** |
| 4 stakes | 10 | 59% | 89% | **1** | 0 | 0 | 0 |
| 10 stakes | 10 | 76% | 90% | **1** | 0 | 0 | 0 |
| 5 stakes, and a spur 28% wider apart | 10 | 63% | 70% | **1** | **1**, one stake | 0 | 0 |
| 7 stakes, and a spur of 300 | 5 | 60% | 56% | **1** | 0 | 0 | 0 |

Every late run with poses is seed 900, where the glacier's tip itself has one landmark, so no pose is made. The break behind seven
stakes is a bent tip; that behind three is there with rings too. On five seeds each, with no liar, the spur kept every promise on
ice of 14 m a day, with hardware 30% worse than its sheet, with 15% blocked links, in rounds of six hours, and through a crash of
the neck and a partition after the planting.

## What failed on the way

These showed while the spur was still placed by rings. Its margins went when poses came; the other three changes stay.

| failure | cause | change |
| --- | --- | --- |
| Seed 4, no liar: the spur took one side from round 8. It was the right one, by luck. | Patches on both sides of the neck buckled it alike, by about 1 m, and that passed for a decided mirror. | No alignment on points within 2.5 m of a line. Open share at 6 and 8 neighbours stayed 0.462 and 0.804; on traverses it went from 0.803 to 0.798. |
| The strip's coverage dipped to 73-89% after the planting. | Its mesh starts only when the side is decided. | A margin of 3 m that decays by 6% a round. |
| With a liar, the spur's coverage fell to 13-32% after the planting, on the right side. | It came out bent by 3.5 to 6 m, and had dropped its allowance for the hinge. | It keeps that, and 1.5 m more, until landmarks confirm it. A margin of 2% of the road to GPS, tried first, made more stakes late and left the spur as unusable. |
| With a liar, seeds 5, 7 and 8 still broke `honest`. | The spur folded as it grew past the liar. | A lone peer that claims one side, off the axis, is not heard. |

With all four, every promise held and no round fell under 90% in 12 runs of 12: eight with liars and four without, on eight
seeds. Only seeds 13 and 14 were fresh.

## A lie that nearly fits

A liar beside a stake near the axis tells it a place that misses their range by metres, not by hundreds. The liar's particles are
out of step with the mesh, which widens the variance that the miss is judged by, so the link keeps its weight. After the planting it
bends the spur by 2 to 3 m. On 49 fresh seeds that broke `honest` once (seed 1025: 53% covered, and no dip if the liar is merely mute).
On 24 seeds picked because the lie misses by under 25 m, five spurs dipped under 90% and two broke `honest`.

Giving no weight to a lone range that is over 6 m too short mends seed 1025, and leaves three dips and one break of those 24. They
miss by 3 to 6 m, like a blocked path, and none dips without its liar. Checking a peer's bearing against the patch catches them.

On seed 3076 the error grew steadily from the planting on, from 0.6 to 1.7 m, while the regions shrank. The liar never moves, so its one
link is a constant force on a mesh that floats. No test of that range can tell it from a short blocked path. But the liar's claim is tens of
metres from where the patch has it among the other peers. A stake in a piece that was two-sided now forgets the belief of a peer that is
in every pair whose distance misses the patch's by 12 m, if three others agree. Elsewhere it is not run: no mirror image is
near, and a sparse patch may be the one that is wrong.

| with liars, before and after | runs | `honest` broken | spur under 90% after the planting | its worst round |
| --- | --- | --- | --- | --- |
| the 24 seeds above | 24 | 1, 0 | 3, 0 | 80%, 93% |
| fresh seeds from 5000, where the lie misses by under 7 m | 19 | 0, 0 | 0, 0 | 90%, 100% |

Those runs showed a second way in. A stake at the spur's root that has no patch yet hears the neck, which allows both sides, and the liar,
who picks one. That put one or two stakes on the wrong side for a few rounds in 4 runs of the 43, and on seed 5448 one was usable there.
Lone claims were muted only once a peer's two modes showed the axis. A peer's pose shows it some rounds earlier, and is now used too; all
four are mended. Before any pose has arrived, in about the first ten rounds, a stake without a patch still had no defence.

**That gap was real.** On seeds 8001 to 8015 the liar in each part was the stake whose lie misses some range by nearest to 4 m, not the
benchmark's. No spur was bent after the planting. But on seeds 8002 and 8004 `honest` broke with a stake of the strip usable while it was
ambiguous; on 8002 that was in round 6, 170 m off. Neither breaks without the liar. Seed 8004 broke before these changes too, and 8002
breaks with both of them switched off. In three more runs the strip held both images at only 81 to 85% of its stakes in its worst round,
and in two a stake or two stood on the wrong side for a while. The next section mends that.

## A lie before any mirror shows

On both seeds the liar stood beside the strip's GPS stake. In round 2 they were the only two stakes with a belief, and their neighbours
multiplied those two rings. That gave two modes about a false axis, the line from the GPS stake to the lie, and neither was the truth.
Further stakes built on these, until the landmarks came in round 7. Lone claims were muted only where a patch, two images or a pose had
shown that there was a mirror, and the axis was taken from modes that the liar had already made. A liar beside the neck does the same to the spur.

Two rules now hold for any stake whose landmarks have not chosen a side. Neither needs to know the axis.

- The only peer that claims one place, and has no GPS, is not heard.
- If all the claims and GPS stakes but one claim lie in a line, that one would choose the side. While some peer has yet to claim one place,
  such a product may discredit the stake's modes but gives it none (`claims.py`).

Runs of 25 rounds, with one liar in each part. *Beside the axis* is one of the four stakes nearest to the strip's GPS stakes or the neck's ends.

| before, after | runs | `honest` broken | strip: runs under 90% with both images | the same, spur | stakes on the wrong side alone |
| --- | --- | --- | --- | --- | --- |
| seeds 8002 and 8004, liars as above | 2 | 2, 0 | 0, 0 | 0, 0 | 1, 0 |
| seeds 9001 to 9010, beside the axis | 30 | 9, 0 | 11, 0 | 7, 0 | 4, 0 |
| fresh seeds 9101 to 9108, both kinds of liar | 24 | 1, 0 | 6, 0 | 1, 0 | 5, 0 |

On the fresh seeds no stake lacks either image in any round. On 9003 and 9009 one stake of the strip does for two to four rounds, and for two with no liar.

| the second rule holds | open share: 4 plain, 6 sparse-8, 8 sparse-6, 80 rounds | |
| --- | --- | --- |
| never, and nor does the first | 0.597 | |
| for ten rounds | 0.596 | A liar need only outlast it where no pose comes. |
| always | 0.596 | A stake with two or three neighbours and no patch is never placed. |
| while some peer has yet to claim one place (kept) | see below | |

| fresh seeds from 401, 70 rounds: before, after | runs | open share | rounds to map |
| --- | --- | --- | --- |
| plain | 2 | 0.894, 0.894 | 11 and 9, the same |
| sparse-8 | 4 | 0.700, 0.700 | 51, 26, 37 and 63; then 50, 26, 37 and **over 70** |
| sparse-6 | 6 | 0.109, 0.109 | over 70 in both |
| traverses | 3 | 0.162, 0.162 | over 70 in both |

Single runs at six neighbours moved by up to 0.018 either way. What is left: a stake whose only peers are the liar and stakes on the axis, with no pose
in earshot, believes the liar once all of them have spoken. It looks just like a stake with three honest neighbours. Two liars side by side pass
both rules, and so does one that also claims to have GPS. None of these three was run.

## At 20,000 stakes

One run of `ridge` at f8c7eba, seed 4711, with liars. All five promises hold, with an open share of 0.939.

| | strip | spur |
| --- | --- | --- |
| both images held in the worst round | 90.3% | 100% |
| two tight lobes | 92% | **82%** |
| median semi-axis, and that over the central solve's | 41 m, 2.0 | 70 m, 1.65 |
| rounds for the true side to win: median, slowest | 7, 14 | 4, 8 |
| stakes later than 30 rounds + 1.5 a hop | 0 | 0 |
| worst coverage after the planting | 92% | 100% |
| usable at the end | 13% | 82% |

With rings, on seed 7, the spur broke `honest` until its margin grew with the road to GPS, and ended 0.3% usable.

## Choice

Honest before tight. The spur misses one criterion in three small runs of four: 90% of tight lobes. The median run has 87%, and
smaller lobes would lose the whole spur more often ([the figures](mirrors-behind-a-neck.md#solving-the-hinge)). The test marks that as a known miss, and holds the lobes to 2.5 times the central solve's exact ones.

The strip is not always clean. On ten seeds each, coverage dipped after the planting to 87% once in a strip of 62, and to 79% once
in a strip of 300. Poses play no part in that: the figures are the same without them.

## A doubt that outlived its cause

A change of the budget moved `ridge-small` seed 1 from lobes of 2.1 times the central solve's to 3.5, over the limit of 2.5. The strip's end GPS stake had
taken a clear link for blocked on its first, noisy reading, and every vector inherited the doubt. Later readings never reached its patch, because a range is
listed again only when it moves by 0.7 m.

| seeds 1 to 30 | seed 1 | seeds over 2.5 |
| --- | --- | --- |
| as it was | 3.68 | 5 |
| count less of a weak tie in the vectors | 3.21 | 5 |
| list every range again when it moves by 5 cm | 2.14 | 3 |
| by 10 cm, and only beside a loosely placed GPS stake (kept) | 2.25 | 4 |

The third would rebuild every patch after every reading. The one that I kept changed only seed 1 of the 30. I did not trace the other four.

## A strip's lobes

The full ridge's strip had lobes of 2.95 times the central solve's. Cutting a strip's share of an edge from 0.5 to 0.3 passed the small test, but one full strip in five still
missed. The strip hears no other stake, so its 300 stakes can be run alone. There were two causes, and the cut had made the second worse.

- The two lobes differed by up to a third, from chance correlations among 16 particles. One was too wide and the other too sure. They now share their mean variance.
- With two landmarks the only misfit is in the distance between them, and in a bowed strip that measures the bend. With too little variance across the vectors, the fit put it down
  to the scale, left 0.4 m of sag for each metre of it, and then widened the lobes for the misfit.

| 45 recorded full strips, fitted again | median, over the central solve's | runs over 2.5 | error, in central σ | worst run, in our σ |
| --- | --- | --- | --- | --- |
| as it was | 1.92 | 9 | 1.38 | 3.6 |
| equal lobes | 1.79 | 6 | 1.38 | 3.2 |
| and half an edge again | 2.04 | 7 | 1.15 | 2.7 |
| **and no widening below a chi-square of 4** | 2.01 | 3 | 1.15 | 2.9 |
| equal lobes and that threshold, at 0.3 of an edge | 1.76 | 2 | 1.38 | 4.4 |
| equal lobes, and trust the data sheet's scale | 1.79 | 6 | 1.09 | 3.1 |

The last is the most exact, but real radios have shared an offset of 0.23 m, which would move such a strip by some 35 m. I did not take it.

| real stakes on fresh seeds, 60 rounds: before, after | runs | median | runs over 2.5 | worst | error, in central σ | runs under 90% tight | either image lost |
| --- | --- | --- | --- | --- | --- | --- | --- |
| strip of 300 | 54 | 1.93, 2.01 | 6, 3 | 4.2, 3.3 | 1.19, 1.04 | 2, 0 | 0, 0 |
| strip of 62 | 140 | 1.97, 1.91 | 24, 10 | 3.8, 4.0 | 1.20, 1.08 | 0, 0 | 0, 0 |

Seed 1501 went from 2.66 to 2.01. Four traverses kept their open share, 0.244 before and 0.242 after.

The tables leave out 12 full strips of 111, which had no lobes at round 60, before or after. In two, the far GPS stake's vector was still on its way. In nine that stake has two links,
because the strip's last row is short, and in one it has three. No patch can tell its side of them, so it was no landmark, and the strip published discs. [Outposts](outposts.md) mend that.

## The rule as built

A patch holds 24 to 36 stakes, and drops NLOS links by data snooping. A baseline's covariance grows with each hop, faster among few links.
An NLOS path in a neck turns a spur out of its lobes in a few runs in 1,000 behind seven stakes, and in more behind three.

**Mirrors** are decided by one log-odds. No miss of m deviations costs a hand more than blaming one anchor does, 6 + ln(1 + m²),
and a hand is ruled out at 9. A GPS stake that has decided floods its term under its own key, so loops cannot count it
twice; a peer's confidence is never a term. Until then the region holds both images. No baseline crosses a collinear
neck. The piece behind one gets a *pose* from the ranges that cross it, for each hand.

A stake keeps its six nearest anchors; if those stand in a line, one place goes to the nearest off it. Each image also holds the places that its
hand would give if any one anchor were wrong, and a stake among peers in a narrow band allows for its own reflection in them.
