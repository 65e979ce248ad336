# A first map waits for word, in a survey of any size

Entry: W4, W8, W49

**The problem.** In a survey over about 2 km, nobody waited for word of a dispute. With two thirds of the receivers sharing an offset, scattered among the rest, stakes misled in rounds 5 to 15.

## How I looked

Baselines do not depend on fixes. So I recorded every GPS stake's baselines in four sound cold starts, and replayed hundreds of offsets on them without simulating again. The largest had 8,000 stakes and 24 receivers, which is `frostmark`'s density.
There a flood crosses 205 m a round, a stake is usable in round 10.8 on average, and it has five baselines in round 11.1.

## Three more holes, which were worse

| hole | cause | now |
| --- | --- | --- |
| At that density, offsets of 10 to 13 m were **never** disputed: 7 of 8 replays | A baseline of 1 km is good to 1.5 m along itself and 10 m across. The test took the mean of the two variances. | It fits the offset with the whole covariances. All 9 replays at 10 to 16 m are disputed, and 1 of 3 at 7 m. No sound receiver of 80 makes such a claim in any round. |
| Two sound receivers far apart were each outvoted by their five fellows, for good | Neither saw the other | A receiver that is left out from its first fix floods its error. Two that are alike are a dispute. |
| A restart forgot the claims, and reopened before they came again | They were in memory alone | They are on the disk. |

## The wait

The round by which the last stake beside a wrong receiver has word, at the median and the 95th percentile of 80 replays. Offsets are 11 to 100 m.

| what stops a stake from opening | half of the receivers wrong | two thirds | four fifths |
| --- | --- | --- | --- |
| two claims of two groups, as before | 19, 25 | 23, 32 | 30, 44 |
| two claims, counting receivers that are left out | 19, 23 | 21, 29 | 28, 42 |
| one such claim | 17, 21 | 19, 25 | 23, 34 |
| **one claim of any misfit** | 15, 19 | 17, 23 | 20, 30 |

So a GPS stake now floods a mere misfit. That widens nothing, and only holds a first map for up to 18 rounds more. It saves about 8 rounds of everyone's wait. One sound receiver in 44 on full cover claimed a misfit, for one round.

I tried eleven rules for the wait: fixed rounds, multiples of the time that baselines took, and the road to the furthest anchor. All lie near one curve. With two thirds wrong, a delay of 9 rounds leaves 8 to 13% of the surveys misled somewhere, 11 rounds 4 to 6%, and 12 rounds 3%.
Those are draws that happen to make a district of a dozen wrong receivers or more. With half wrong it is 0 to 2%.
I kept the road, since it follows the density of receivers, with a floor of 18 rounds from the first beacons. Without that floor 2 of 8 strips of 3.6 km missed, where five or seven receivers in a row were wrong.

Small surveys now follow the same rule, and have lost their own.

With two thirds wrong by 10 to 100 m, on fresh seeds, nobody misled in 10 strips, 6 sheets of 1,500 stakes, 12 surveys of 200, and 12 whose disks were all wiped.
One of three surveys of 5,000 did, at the tip of its tongue. A misfit there was withdrawn when the sound receiver left itself out, three rounds before that one's own claim came. A misfit now counts receivers that are left out too, which alone did not mend it.
[a-halt-outruns-its-claim.md](a-halt-outruns-its-claim.md) did, and corrects the rates above for slight offsets.

## The limit

Take any design, and a sound survey A in which some stake is usable in round T. Let B have the same stakes 16 m further west, with those receivers reading 16 m east, and further sound receivers whose word comes after T.
They may be planted later, lack a fix, or lie behind a dead link or enough hops. Up to T every input of that stake is the same in A and B, so it misleads in B.
That holds for every T. So **a design that ever opens a sound survey misleads in some district until word comes**. `test_until_sound_receivers_are_heard...` runs both histories, and compares the estimates.

What a design can choose is how far a district must reach before that happens, when all stakes start together and no link is dead. Each further 200 m costs every sound survey a round, or 0.002 of `frostmark`'s open share.
I chose about 2 km, or twice the furthest anchor. Word from end to end of 20,000 stakes would take some 60 rounds more, or 0.12, and would protect no survey that is planted over days.

The same two histories forbid keeping a survey open when 2 of 60 receivers share an offset. Its inputs are those of 58 that are off the other way, for good.

## W49's receiver

Seed 3003 of the subtle errors covered 81% under other draws of loss and jitter. The allowance among four of [the-mesh-as-a-witness.md](the-mesh-as-a-witness.md) came after that. None of 24 such redraws now falls under 90%.

**Tests.** `test_tied_receivers.py` and `test_disputes.py`, in `tests/stake/gnss`.

**Later.** Only a first map on unproven anchors still waits. See [marks](marks.md).
