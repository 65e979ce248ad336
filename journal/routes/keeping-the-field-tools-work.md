# Keeping the field tools' work

## Problem

Every command parsed all readings, replayed every search of the season, and read the estimates from their start for each past time that it needed.
On 1,500 stakes and 30 days, a third of `crevasses` went on 18 such passes. The record used here is made up (`python -m benchmarks.field_seasons record`):
20,000 stakes for 120 days, with 55 million hourly estimates, 12.6 million readings, 2,000 deaths and 20 crevasses. It has no alarms.

## What is kept

`RUN/kept/` holds values, each under a digest of what it was made from and of the program's source. Nothing is ever updated in place, so nothing can be half updated.

| value | made again when |
| --- | --- |
| parsed readings, by ten days, and by single days at the end | a row group of those days changes |
| each stake's newest row at each midnight, and all places at a time | a row group that begins by then changes |
| the stock of crevasses at each fixed search, and the list at each time asked | those change, or any reading that was known by then |

- **Readings are digested by content, not by file.** A reading counts as known once a later one of its link is, so a row that is acknowledged today can change last week.
- **Links are named by their ends.** A link's row shifts as shear adds others. Sightings also held links that were first read later, so the past did depend on the future a little.
  A search now sees only the links that had been read.
- **The clear ground is not kept.** It depends on alarms, inspections, terrain files, the office's clock and which hosts are present. One forgotten input would be a route over a hazard.
- **Links' fits are not kept.** All of them take a second.
- **Files are pickles that can build only arrays, shapes and our own tuples,** since run folders are passed around. Each has a checksum, so none is synced.
- **A map's frames fall on round times.** They used to be equal shares of the record, so tomorrow's were all new.

## The rest

| change | effect |
| --- | --- |
| a snapshot reads on from midnight | 0.08 s, in place of a pass over the record |
| steps are sought only in links that leapt, and rates in a span of each link without copying it | leaving out wild readings takes 0.4 s |
| a large search spreads its windows over the cores, one search at a time | one copy of the readings in place of eight, and an interrupted first pass keeps what it has |
| only stakes near a crevasse are followed through new holes | it had been 74 s of a first pass of 549 s |

## Result

Wall seconds on day 120, on five cores that other work shared. `benchmarks/field_speed.py` times the same commands for any release.

| command | target | with all its work kept | the largest process |
| --- | --- | --- | --- |
| `route`, of 10 km | 10 | 11 to 14, in four runs | 1.4 GB |
| `crevasses` | 20 | 4 | 1.3 GB |
| `export` | 20 | 10 | 1.5 GB |
| `map` | 60 | 39 | 1.8 GB |
| `status --since 24h` | | 14 | 1.6 GB |

The first command after new readings must search once more, so that `route` took 30 s. A search is 25 CPU seconds here, but took 18 for only 1,500 stakes on a rough piece of the Aletsch.
The first pass took 9 CPU minutes, and the first map 7 more, in at most 2.5 GB a process. Of a route's time, a third goes on the ground and a quarter on the shortest way.

## What the record also showed

With a tenth of its stakes dead, only 17 km² of this glacier was clear, of about 37. Each dead stake bars the ground that its last ranges allow, and that grows by 0.3 m a day. We left that rule alone.
