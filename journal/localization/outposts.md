# A GPS stake that no patch holds

## Problem

`ridge` seed 1901 gave its strip no lobes, only discs of 1.2 km, and 40 stakes had no side in time after the planting. The strip hears no other
stake, so I ran it alone, with its late GPS stake and the benchmark's own criteria. That gave the same 40. Of seeds 1901 to 2000, 17 had no lobes at round 60.

Every stake had a vector to the first GPS stake and none to the last. That one had two links as a rule, where a third was just out of range or in an outage. Its
mirror image in its two peers lay 25 to 80 m away and out of everyone else's earshot, so the patches rightly left it out. Some had one link, and some hung on a
peer that no patch held either. I call such a stake an outpost.

## Options

| option | why, or why not |
| --- | --- |
| Let one missing link decide the side | Not built. Most outposts have none against either side, and one link in 30 is out by chance. |
| Keep it in the patch, midway, with a large variance | Not built. A patch's variances are round and end at 23 m². The doubt is hundreds of m² one way, and the strip needs the sharp direction for its length. |
| A vector that is a range only | Not built. The error of a heading cannot be carried without a direction, and every step from `roads` to `sighting` would need a second kind. |
| Four lobes | Not built. A belief has two modes. |
| **Its neighbours weigh all its places, and start an ordinary, loose vector** | No new record, and nothing changes beyond the first hop. |

A host lays a grid on the shortest ring and weighs it by every link, clear or blocked, and by missing links. A peer of the outpost that the patch lacks is placed the same
way first. A hosted vector's road counts as longer, so any firmer one replaces it.

## One Gaussian for two places

| centre and width | strips with 90% tight | over 2.5 times the central solve's | either image lost | runs with a part beyond 3.3 σ |
| --- | --- | --- | --- | --- |
| **the mean; 99.7% of the places within 2.5 σ** | 51 | 16 | 0 | 2 |
| the same within 2 σ | 43 | 24 | 0 | 1 |
| the middle of those places; within 2.5 σ | 53 | 10 | 1 | 5 |

These are 56 strips whose last GPS stake has few links, mostly from seeds 1 to 300, after 60 rounds. I first used the plain covariance. It makes a region for two even sides 4.5 times
their half gap, and puts a side with odds of 1 in 20 right on the region's edge. The middle is the tightest, but it is 2.2 σ from the truth nearly always. On seed 1988 it made the
strip 30 m too short, and the *other* end lost its coverage; I believe that the fit took it for a bend.

On a bench of 842 outposts at strips' ends and 775 in sparse sheets, with noisy and blocked links, 0.4% and 0.1% of the true places lay beyond 4.5 σ when 99.8% were held. At 99% it was 2.7% and 0.1%.

**A wrong guess.** I let any stake host any GPS stake that its patch lacked. On the neck's bench that sent loose vectors into the spur, from a GPS stake that the glacier held firmly. An outpost
must now list four links or fewer.

## Result

Full strips, 190 rounds with the planting at 120. No choice had seen these seeds.

| seeds 2101 to 2200 | before | after |
| --- | --- | --- |
| no lobes, or under half of them tight | 7 | 0 |
| under 90% tight; the worst run | 8; 0% | 3; 83% |
| runs with a stake late for its side; such stakes in all; the worst run | 8; 233; 41 | 7; 19; 6 |
| lobes over 2.5 times the central solve's; the worst run | 15; 52 | 11; 4.7 |
| any criterion missed | 15 | 13 |
| a promise broken, an image lost, or a stake on the wrong side | 0 | 0 |

Of the 17 strips that I chose on, all have lobes. Seven are under 90% tight, the worst at 74%, and ten have 1 to 14 late stakes. Seed 1901 has two, and meets the other criteria.
A liar in each changes little. Of a hundred strips of 62, the same five missed a criterion before and after.

| before, after | runs | open share | final error (m) | lowest coverage |
| --- | --- | --- | --- | --- |
| `sparse-6`, seeds 501 to 516 | 16 | 0.481, 0.481 | 1.08, 1.10 | 97.3%, 97.3% |
| `sparse-6`, 401 to 427, hosting any GPS stake | 27 | 0.445, 0.444 | 1.23, 1.21 | 96.5%, 96.5% |
| campaign 7001 to 7012 and six other surveys, the same | 18 | 0.898, 0.897 | 0.57, 0.56 | 98.8%, 98.8% |

I had hoped for a gain in sparse surveys. There is none: they have other landmarks, and [`tie`](sparse-surveys.md#a-gps-stake-checks-its-own-tie) already lets one link correct the mesh.
Placing an outpost takes 1 to 4 ms, once for each patch of the few stakes around it.

## What still fails

- **The end of such a strip really is in doubt** by tens of metres. Stakes there that stand 20 to 50 m off the axis have one region, on the true side, that also holds their image.
  The central solve starts at the truth, so it never has this doubt.
- **A strip whose length misses by about 30 m or more**, at least 1 in 25, has lobes of 2.5 to 4 times the central solve's. The fit blames the radios' scale, and the misfit widens the lobes.
  Fitted again offline, 193 strips had 18 over the limit, outposts included. Trusting the data sheet's scale left 18, and excusing a chi-square of 8 as well left 11. With every range 1% long,
  those lost an image in 146 and 161 runs against 119, so I changed nothing.
- **An offset that the data sheet does not admit** bends a strip that has only two landmarks. With every range 0.4% long, as an offset of 0.23 m makes them, 19 of those 193 lost an image at a tenth of their stakes. [A wider allowance](strip-honesty.md) followed.
- **Hidden blocked paths** broke `honest` in 1 full strip of 200, and in 1 small strip of 100, before and after. On full seed 2000 several of 1 to 2 m bend one end by 80 mrad: 83% are covered, and the central solve is 3.8 σ out too.
  On small seed 2104 two on one stake agree with each other and move its neighbours by 6 m: 82% are covered at the end.
