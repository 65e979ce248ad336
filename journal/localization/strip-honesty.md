# Long ranges, a folded GPS stake and late stakes in a strip

All runs are of the 300-stake strip alone, for 190 rounds with the planting at 120, judged by the `ridge` benchmark's criteria.
This continues [the outposts](outposts.md).

## An antenna delay looks like a deeper bow

Refits had suggested that ranges 0.4% long lose an image. Real stakes confirmed it. With the measured UWB errors, seed 3026 covered 84% of its stakes, and 1 strip of 27
broke `honest`. In the middle both vectors were 10 m too long. The ends lie only 11° off the strip's line there, so that is some 50 m sideways, and the lobes reached 39 m.
Two landmarks cannot measure a scale, so the data sheet alone decides.

I refitted 101 strips' saved vectors. A strip is lost if a tenth of its stakes lose an image.

| scale error in the fit; in the lobes (of the data sheet's) | lobes over the central solve's; strips over 2.5 | error over the central σ | lost at +0.4%; at −0.4% |
| --- | --- | --- | --- |
| 1.3; 1, as before | 2.01; 6 | 1.18 | 6; 12 |
| 2; 1 | 2.06; 7 | 1.38 | 2; 4 |
| **2; 1.5** | 2.26; 11 | 1.38 | 1; 1 |
| 2; 2 | 2.53; 56 | 1.38 | 0; 1 |
| 1.3; 2 | 2.60; 65 | 1.18 | 0; 0 |
| 2; 1.5, and vectors taken as 10% sharper | 2.11; 5 | 1.38 | 1; 2 |

I chose one factor of 1.5 for both, in a strip with two landmarks only. The second row is cheaper, but on good radios it adds 17% of error and no room for it.
The last row pays with the allowance for hidden blocked paths, which is already too small.

## The first vector to a new GPS stake

Seed 3133 covered 87% three rounds after the planting. I first suspected the new anchor, but the shift was zero. The first vector to the new GPS stake was 90 m off,
and was mended a round or two later. I believe that a patch had folded it on its first few links. Two other vectors cannot outvote a third, so the stakes followed it.

Stakes near a new GPS stake now start no vector to it for ten rounds if it would be their third. The wait costs little, because the road's length alone decides the side for most stakes.
For the same reason my first condition, "while the stake has two images", held for only one round. Seed 3133 now stays fully covered.

## Late stakes

I traced 12 strips with late stakes. Nearly all such stakes are among the last 25, beside an outpost, with an image 40 to 160 m away. I had expected undecided modes. Most have chosen the true side,
and their one region, of 60 to 200 m, also holds the image. For several the image is nearer to the best estimate than the truth is: 19 m against 46 m on seed 2164. No honest ellipse excludes those.

| on 18 hard strips | strips with a late stake; such stakes | under 90% tight | why, or why not |
| --- | --- | --- | --- |
| before | 13; 43 | 8 | |
| **a GPS stake adds at most 25 m² to its fix, with the wider scale** | 12; 31 | 10 | One added 29 m to a vector that already held all its places. |
| also 99.7% of an outpost's places within 3.2 σ, not 2.5 | 12; 24 | 6 | It spends slack on a doubt that is real, and clears no strip. |
| less slack for a wide lone region | not run | | Seed 2000 is not covered even with all of it. |

## Result

| before, after | fresh seeds 3201 to 3254 | measured UWB errors, 3001 to 3027 (chosen on) | the same, fresh 3301 to 3318 |
| --- | --- | --- | --- |
| `honest` broken | 0, 0 | 1, 0 | 0, 0 |
| both images held, worst run | 99.7%, 99.7% | 84%, 100% | 92%, 100% |
| coverage after the planting, worst run | 92.7%, 96.0% | 86%, 92% | 94%, 100% |
| under 90% tight | 1, 1 | 2, 1 | 0, 0 |
| median semi-axis (m) | 45, 54 | 42, 50 | 42, 52 |
| over 2.5 times the central solve's | 7, **14** | 26, 26 | 18, 18 |
| strips with a late stake; such stakes | 9, **10**; 19, **21** | 1, 1; 4, 4 | 2, 2; 2, 2 |

The hard strips and the middle column were run before the wait was added. On the fresh seeds the true side wins in 9 rounds at the median stake, where it took 7.
So late stakes are no better on fresh seeds, and twice as many strips exceed the limit on width. I accept that for lobes that hold on measured radios.

Elsewhere nothing moved. The open share was 0.515 before and after on `sparse-6` 601 to 612, 0.760 on `traverses` 601 to 603 and 0.915 on campaign seeds 7001 to 7012, with the same lowest coverage.

## What still fails

- Late stakes beside an outpost, in about one strip in six.
- Seed 2000 still breaks `honest`, with 85% covered. Its kink moves stakes by about a tenth of their distance from the first GPS stake. A tight lobe there may reach only about 0.15 of it,
  so an allowance for such kinks in every strip would leave little of the tight lobes near the ends.
- I did not trace small seed 2104 again.

## Two older tests

Both now hold only with the new behaviour switched off, so they are weaker than they were for the stake as shipped. One had a strip as wide as a sheet; it is now 1.3 to 1.4 times as wide, and a new test bounds that.
The other had the vectors of a GPS stake on one link die out; that stake is now an [outpost](outposts.md), and a new test cuts it off altogether.
