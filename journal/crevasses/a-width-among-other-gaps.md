# A width among other gaps read half the truth

Entry: R42

**Problem.** A width was what the banks had parted by beyond the flow, and the fit takes unlisted gaps beside a line for stretching. [Earlier work](lines-that-rough-ice-draws.md#widths-that-read-low) had raised only the top of the interval.
`python -m benchmarks.widths` now stages gaps of 1.2 to 2.5 m. With a gap in every lane, 15 of 20 values were under two thirds of the truth, and the least was 0.21 of it.

**Fix.** The short links across a line hold little ice and no second gap. So where a line is faint, or its banks are uneven, the value is at least the median growth of the shorter half of its square links, less shear.
The bottom of the interval is still the fit's. A clear line between smooth banks is measured as before.

| least and median value, as shares of the truth | before | after | on fresh seeds |
| --- | --- | --- | --- |
| a gap in every lane | 0.21, 0.52 | 0.62, 0.90 | 0.88, 0.92 |
| a field | 0.35, 0.95 | 0.82, 0.95 | 0.81, 0.91 |
| a short gap in shear | 0.54, 1.02 | 0.82, 1.03 | **0.39**, 0.98 |
| a lone gap on ice that stretches | 0.95, 1.00 | 0.95, 0.99 | 0.99, **1.15** |

The middle column is from the first four to twelve seeds, before the cap below was raised. The last is from eight fresh seeds of each kind, whose 67 intervals all held.

| option | |
| --- | --- |
| The upper quartile of the short links | The least was 0.92 with a gap in every lane, but a short gap in shear read up to 1.2. It is the larger error for a lone gap on ice that stretches. |
| Keep the cap of three times the fit | One line stayed at 0.62. The cap is now five times. |
| Fit further lines beside the first | Not built. A line's angle is known to about 0.1 rad, which would put their stakes on the wrong banks. |

**Cost.** A lone, faint gap on ice that really stretches reads high, by up to 47% on those seeds. The ranges cannot tell it from a field, and it is the safer error.

**A short gap on a long line.** One short gap in shear, of the 67 lines, still read 0.39 of its width. Its faint line ran far past its tips, so most of the short links crossed sound ice.
The value now goes by the seven short links side by side that have grown most. That line reads 0.74, and the three next worst of 23 went from 0.70, 0.72 and 0.87 to 0.81, 0.76 and 0.97.
On six fresh seeds of each kind, all 47 lines read from 0.73 to 1.41 of the truth, and all their intervals held.

**Test.** `test_a_width_reads_neither_low_among_other_gaps_nor_high_on_ice_that_stretches`.
