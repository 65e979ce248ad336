# A lasting route skipped rounds

`route --for` drew the ground at a few even times, and in each round in which a stake near the way stopped being usable or raised an alarm.
An independent tester (a model) set random lasting routes against `--at` throughout their spans, on 40 stakes. Two of 44 crossed closed ground:
3 m in an office's folder during a radio's fault, and 29 m beside a growing crevasse.

Ground closes for more causes than those two: a stepped link, a crevasse whose listed length varies, a lease that lapses, a far stake's wide region.
A longer list would be a second copy of the zones' rules, and would fall behind them. So every round on record within the span is now drawn, and so is the end of
each inspection. The grounds are intersected as they come, so only one is held.

That costs one ground a round, but only for a span that lies in the past. A morning's route starts at the record's end, and draws 24 at most, as before.

## No lasting route to a stake

With rounds of a minute, every route from or to a stake was refused once its span ran 10 minutes past the record. By then each stake counts as silent, and
[the ground under it](uncertain-zones.md#silent-stakes-that-are-still-usable) is not clear. The test had rounds of hours.
Filling those holes would have given a way that `--at` refuses. So the way now stops on the nearest walkable ground, and says how far short. It does so
only if clear ground is within 7 m of the stake, and no hazard lies between.
