# False `opening` alarms in crowds

Entry: new

**Found by** a run of `frostmark` (seed 5342, in the sim). **Open, not traced, and with no test of its own.**

Four links raised `opening`, and none cleared. Each has an end in a cluster. Three were raised in rounds 34 to 42, on links that were shrinking or still; the fourth grows by 0.29 m a day, and was raised during the storm.
They bar ground on handhelds, which is the safe side. I did not check whether earlier builds raise them too.
