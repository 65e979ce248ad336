# Planning a part of a glacier, for a season

A user who planned on the Aletsch had to clip its outline by script, after which the page called real ice "off the ice". A season needed hand-written TOML, and `plan` could only quote the worst battery that had ever been measured.

## The part

`--within` limits where stakes go, and nothing else. The outline, and the slopes near the stakes, are still those of the whole glacier.

I first meant to read the file as `--avoid` does. But that reader fills any line that nearly closes, which is right for a no-go area and wrong here: a round trip would have had its whole inside planted. So a line is always a corridor.

## The batteries

| option | for | against |
| --- | --- | --- |
| a table of measured milliwatts | instant | It is stale after any change to a stake, and power depends on the round, the ice's speed and the density together. |
| the mean power of one short trial | one run | The radio is on throughout a cold start, which a season pays only once. |
| **two trials, of 150 and 510 rounds; their difference is the settled power** | It follows the stake as it is, with the plan's own settings. | It takes a minute, and has no daily chores, storms or teams. |

The trial is of the 48 stakes on the fastest ice, and a margin of 15% is added. I chose that margin before the runs below, and did not change it.
These are watt hours in two calm days, for plans of 130 stakes that were then run whole:

| ice | median stake: forecast; drawn | busiest stake | busiest GPS stake | gateway |
| --- | --- | --- | --- | --- |
| 0.3 m a day | 1.55; 1.41 | 1.82; 1.70 | 2.11; 1.85 | 1.73; **1.85** |
| 2 m a day | 1.44; 1.34 | 1.64; 1.52 | 1.94; 1.79 | none |

The forecast was 7 to 14% high, but for the gateway. In the whole plan that stake also had a receiver, and in the sample it had none. So a gateway gets no line of its own, and counts with the GPS stakes.

A test holds the forecast between one and 1.33 times what a whole run draws. No forecast has been compared with a whole season, or with a gateway that serves hundreds of stakes.
