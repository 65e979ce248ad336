# Reading tables as spreadsheets save them

## Problem

Field tables come with semicolons, decimal commas, titles and blank rows. A misread coordinate gives a confident, wrong
map, so a silent guess is worse than a refusal.

## Options

| option | verdict |
| --- | --- |
| Guess the dialect from the data (`csv.Sniffer`) | Not built: with decimal commas between semicolons, both characters are plausible separators. |
| Arrow's CSV reader | Not built: it wants the separator and the title's length beforehand, and gives no line number for a cell. |
| Find the line that names the required columns, then use `csv` | Kept. The header is known text, so it settles the title and the separator at once. |

Encodings are not guessed. Ids must survive exactly, so anything but UTF-8 is refused with the way to save it.

## What testing found

Three sample tables were rewritten in 142 ways that people and spreadsheets save or damage files. 86 read as expected
and 46 were refused with a cause; most others changed a value on purpose. One was misread in silence: a stray last line
became a stake with no position. A file cut off in mid-row would have lost its `gps` flag the same way, so a row that
ends before a required column is now refused.

Two more silent cases came from rereading the rules. An empty `z` among altitudes of 1,200 m became 0, which would cut
all of that stake's links. And ignoring unknown columns would drop one named `vx` for `vx_m_per_day`. Both are refused.

A later trial of 268 rewritten stakes, readings, errors, scenario, hosts and outline files found three more. An accent
stored as two characters did not match the same id in another table. A polygon with one damaged number was dropped
whole. And a spreadsheet's day count, 45476.4, was refused only because the run was shorter than 45,476 s.

## Files that parse and are still wrong

Degrees, millimetres and Unix times all ran, and every promise held over an empty map. Each check looks for a
contradiction, since a merely odd survey must still run.

| slip | sign | simpler rule, and why not |
| --- | --- | --- |
| degrees | the spacing would suit the radio if it were degrees | small coordinates: a real 6 m test mesh has them |
| mistyped position | three stakes or fewer, 100 km from all others; or out of range of all that it ranges | no neighbour in radio range: isolated stakes are sound |
| ranges in other units | their median against the stakes' distances | any wild range: a real log holds -161,641 m |
| Unix times | refused until `start` is given | starting at the first reading: it shifts faults, plantings and the stakes' drift in silence |
| undeclared fill | an extreme such as -9999 that stands apart or repeats | a limit on speed: -9999 m/yr is 27 m/day, which real ice reaches |

Not caught: a position mistyped by a few kilometres with no log to contradict it, and a raster in m/day that does not
say so. `plan` prints the fastest stake's speed for the second. A run's own copy is never checked, so old records open.

The test of a raster across 180 degrees found an older fault. At 78 S a cell in degrees is five times as tall as it is
wide, and stakes between its rows counted as lying in gaps.

## The refusals as built

- `x` and `y` in degrees or kilometres, or a `z` outside -500 to 9,000;
- up to three stakes 100 km from all others, one 1,000 km from the middle, or one far out of range of all that it ranges;
- ranges whose median is 1.5 times off the stakes' distances, or does not suit `radio.range_m`;
- a log with no reading during the run, or one dated before `start`.

Ranges are ground metres; positions and regions are in `crs`. One factor, from the projection and the median altitude,
joins them, so polar grids such as EPSG:3413 work. A CRS over 5% off scale (Web Mercator), or whose scale varies by over
0.1% across the survey or with direction (most equal-area grids), is refused with the UTM zone to use. Simulated ranging
ignores a factor within 0.1% of 1.
