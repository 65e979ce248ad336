# Gaps of a metre that no step showed were clear

Entry: new

It narrows K5: even shear no longer hides a gap, but rough flow can, in an outage too.

The line and the thresholds below were [changed later](the-best-line-was-not-the-gap.md), and that file has today's cost.

**Found by** the project's own benchmarks, and an independent reader (a model).

**Cause.** Ground closed on a step, or on a rate that a search was sure of. Over an outage a link was allowed three quarters of the shear round it, which hid 6 m. A field of crevasses under 2 cm a day was never closed, however wide it got.

**Fix.** `field/links/seams.py` looks at how far links have grown since their first readings, and not at how fast. Round each stake it fits a cubic flow and one straight gap to the 64 nearest links, trying every line at 18 angles.

- A jump of 0.6 m and seven errors bars the links across it. A short gap of 1 m is fitted as 0.6 to 0.95.
- Ice that has gained 0.85 m in each spacing is barred. Shear gains nothing.
- Where links are younger, or the fit is poor, the last half of the time is tried, and so on.

What a fixed search found stays barred until its links are seen to go back.

## Choosing the test

Three staged seasons of 600 stakes on each ice, from `benchmarks/staged_seasons.py`, with storms and speed-ups. "False" is the share of stakes on sound ice whose window fires. "Found" is for about 50 added crevasses of 150 m that reach 1.05 m on that day, by one look over the whole time.

| test of a jump | Aletsch, day 60: false, found | day 119 | valley, day 119 |
| --- | --- | --- | --- |
| 5.5 errors | 5.1%, 94% | 15.1%, 92% | 3.2%, 88% |
| **7 errors** | 1.9%, 87% | 6.9%, 69% | 0.8%, 75% |
| 8 errors | 0.8%, 79% | 3.6%, 54% | 0.2%, 63% |
| 5.5, and the ground has grown in all | 2.7%, 71% | 8.4%, 75% | 1.7%, 35% |

So late in a season, nothing here parts a gap of a metre from rough flow. With 5.5 errors and wider bars, 15 to 28% of the Aletsch was left on day 119. **A gap of about a metre in such ice can still be clear,** unless the searches by rates list it. In flow that varies by 2 cm a day over 100 m, one of three that took 100 days was.

## Cost

The share of the formerly clear ground that stays clear, in those seasons, with no crevasse and no inspection:

| ice | day 10 | 30 | 60 | 119 |
| --- | --- | --- | --- | --- |
| pieces of the Aletsch | 100% | 95 to 100% | 65 to 83% | 39 to 59% |
| a short valley at 1.9 m a day | 94 to 100% | 66 to 79% | 60 to 75% | 51 to 71% |

That was measured before lanes between bars were closed, which costs some more. Ice that is still, flows evenly or shears evenly loses nothing. The valley's loss is mostly ice that has stretched by 2%. A first command on 600 stakes and 119 days takes 3 to 4 s more.

## What failed

- **Sparing stretched ice whose stakes leave no wide lane for a gap.** It kept 86 to 93% of the valley on day 30, but fired in only a quarter to a half of the windows in true fields.
- **The gain at the window's middle,** from the cubic flow. It ranged from -0.4 to 1.3 m in a field of gaps 70 m apart. The even strain of the whole window is steadier.
- **Barring one link for each window** left holes of up to 70 m in a field. A window with half the gain now joins if a quarter of its peers have fired, and narrow islands and lanes among such bars are closed.

**Tests.** `tests/field/zones/test_seams.py`.
