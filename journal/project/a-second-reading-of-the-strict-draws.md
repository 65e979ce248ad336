# A second reading of the strict draws, and of every other changed test

**Who read it.** A second reader (a model), who wrote none of it.

**What was read.** Each change since release 0.11.0 to a test or a checker that was there already, up to 663d660a.

**The verdict.** No limit, seed or promise was eased. [The draws](a-rate-excused-broken-promises.md) are stricter than the rates were. Four things fell short at that commit, and are listed at the end.

## The draws

The 41 listed tests are the same, and so are their 217 draws and the way in which each is seeded. One test has a new name. No non-strict mark is left.
Each `must` became an `assert`. Each limit is as it was, and the split tests of the defences keep all their assertions.

A few assertions that could never be excused are now progress, such as the reopening of halves that slid. None has a mark, so each still fails its test.
No assertion of safety is filed as progress. The nearest is that readings reach the office within three hours, since a steady crevasse is listed from them. A rate excused that before.

Toy tests ran under a `check` that always reported a lost reading.

| the toy | outcome |
| --- | --- |
| simulates a run, in its body or in a fixture | fails |
| misses what its mark names, and simulates a run | fails |
| misses what its mark names, and then fails an `assert` | fails |
| has a mark, and misses nothing | fails |
| misses what its mark names, and no more | is an expected failure |
| simulates a run, and then fails under an `xfail`, or skips | **hides the breach** |
| simulates a run in a forked process, or calls `run_sim` through its module | **passes** |
| misses progress in a forked process, or under an `xfail` | **hides the miss** |

No listed test does any of the last three.

## The visitor's test

[Its limits](a-visitor-that-tried-again.md) are back: one visit, 40% of each host's ground, clear ground within 45 m, 500 stake-rounds, and 5% of the picture. It passed in its one run, on two busy cores.

## Other tests

The rest follow from decided fixes, or only from new names and arguments.

| change | why it stands |
| --- | --- |
| A host that joins at 60 s holds back a field log's first row. | A boot in the first 75 s no longer counts as a first life. A join at 0 s has the old expectation. |
| A row of lines bars no inside only if they are separate tracks. | One track is now one way across its breaks, which closes more ground. |
| The end of a route comes from `briefing`, and every end is tried. | `status` no longer names a place that a base may not reach. |
| An export refuses a GeoPackage with a user's own table. | It used to destroy that table. |

The main job now fails on `recovery`, a handheld's budget and a thin record. The last lines of `.ci/run` exit with 1 whichever of three toy stages fails.
`docs/limits.md` and `docs/promises.md` are unchanged.

## The check

A run of 500 stakes and 202 rounds is large enough for `check` to work side by side. Release 0.11.0 and the new command gave the same JSON or error, and the same exit code, in each of these cases.

| the record | exit code |
| --- | --- |
| whole | 0 |
| readings taken off disks, and traffic tripled | 1 |
| traffic removed, and three overlapping losses of disks declared | 1 |
| no disks | 1 |
| a damaged file of disks, a damaged part of `acks/`, or a missing one | 2 |

Killing any of the command's three children gave exit code 2. With smaller spans and shards, called from Python, a killed reader of either was an error too. The same 34 lost readings were found in one shard and in six.
Records of several hosts, and records with handhelds, were not tried.

## Kept work

On a staged season of 300 stakes and 23 days, `map` wrote the same bytes and `route` said the same, with `kept/` and without it.
That was compared after a hazard dated 15 days back, after its withdrawal and a write-off, after old and new readings were lengthened by 6 m, and after every kept file was damaged.
An office's folder was not tried, nor a season so large that its noise goes in steps of 2%.

## What fell short

1. Sixteen draws are marked for a breach of `honest` or an unsafe handheld. Those breaches are older than the check, but nobody had tried to mend them. Their marks name only a clause, so a far worse breach of it would pass too.
2. The visitor's check of safety kept an earlier easing, in 8c3ce7ec: a semi-axis under 10 m, where it had been 5 m at most within six rounds. The old check holds for all 25 and 16 stakes on its two maps, whose largest semi-axis is 2.98 m. The visit that must find no ground also listens for only two rounds.
3. The draws have the blind spots in the toys' table. Tests also hold the arithmetic to AVX2, and users' runs do not. Three draws had another outcome without that, and which they were is not recorded.
4. If a process that draws the central map is killed, `check` exits with 0 and says that the field tools refuse the record. Every promise has been judged, and only the measures that take the map are lost.
