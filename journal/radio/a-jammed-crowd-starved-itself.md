# A jammed crowd starved itself

**None of these changes is in release 0.9.0.** They touch the budget, the ledger and the checks for gaps, and had been neither weighed on the scoreboard nor tried by a second person.

**Problem.** With `frostmark-field`'s radio, strain nets [stayed closed for hours](where-a-real-radio-loses-ground.md).
I had taken the air for the limit. But a net of 300 among 600 opened 0.31 of 80 rounds with collisions, 0.37 when its stakes were only told of them, and 0.77 with neither.

## Causes

- Frames carry further than ranging, so the backbone is the 29 lowest addresses in earshot. Those after the 16th took themselves for listeners.
- A hub has about 60 bytes a round after the rush. Its beliefs and tie points queued behind older records, and got 1 to 4 of those each.
- The air's cap threw the rush away, and the rest of the hour still repaid it.
- Offers crowded out the repeats of answers, so a reading cost about 100 bytes.
- A long range list never fitted beside the ledger's section, and a patch needed two fragments.
- Listeners spent their few links on each other.
- Two links that failed three times called all neighbours to check theirs. With half of all exchanges lost, that fed itself: 556 of a crowd's 654 checks in 45 rounds.

## Trials

720 stakes round one of the survey's nets, with six receivers. Each figure is one run of seed 1, and a redraw moves it by about 0.02. Most changes were not weighed alone.

| open share | 75 rounds | 90 rounds |
| --- | --- | --- |
| before | about 0.45 | 0.495 |
| calls need six failures, alone | 0.473 | |
| that, the backbone's count, the kept rush, repeats of answers, and beliefs and tie points first | 0.508 | |
| all but the last, with turns for long records, full and whole frames, and listeners that wait | about 0.53 | 0.591 |
| and beliefs and tie points first | 0.545 | |
| and a longer wait, an earlier first list, and links to placed peers only (about as built) | 0.576 | |

| as built, but for the rule on calls | before | after |
| --- | --- | --- |
| `colliding-crowd`, seed 1; seed 3 | 0.738 | 0.808; 0.832 |
| `frostmark-field-small`, seed 1 | 0.728 | 0.792 |

Those two also gained from the labelled retraction and the first map's new wait. Seed 3 had opened 0.82 [earlier](taking-turns.md), so that crowd's gain is not shown on every seed. The target of 0.85 is missed.

**No gain.** Turns set apart for listeners, with a load of 0.5 (0.550 against 0.590). An air share for a backbone of 29 (0.590 against 0.591). A load of 0.3 (0.507 against 0.550).
Nor did range lists cut to one frame, fewer far beacons, or a first list in round 5. Places for 14 peers gave 0.576 against about 0.55, which is too little for a second size of every list.

**What is left.** A hub can refill about 49 links, and is full before its listeners have six each.
