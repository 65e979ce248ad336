# A floating mesh, and how hard to push it

## Problem

Neighbour messages remove a smooth error slowly, and the ice moves up to a centimetre a round. The prototypes showed that
momentum and interpolated GPS residuals cure both (prototype figures: 8.3 m after 200 rounds of plain relaxation, 0.78 m with
both). They ran in lockstep, with the residuals' bytes uncounted. The real stakes wake in turn, lose frames and run short of
bytes.

## Design

The mesh does not move with the ice. It holds shape only, and the world position is the mesh's plus an interpolated residual.

I considered feeding the ice's velocity into the mesh instead. Then every GPS fix moves every cloud, each move must be sent,
and a stake cannot tell whether a neighbour's stored cloud already includes the move. That is an unbalanced force on every
link. I did not build it. With a floating mesh, still or uniformly moving ice sends nothing.

## Three failures

**1. The prototype's momentum blew up at once.** With gain 0.9 and momentum 0.75, the median error on 2,000 stakes went from
1.1 m to 16 m, with a reach of 63 m. Coverage stayed at 100%: the particles reported the blow-up faithfully. A linear model
of the mesh with the same wake order and loss was stable at those sizes of momentum, so the fault was elsewhere.

My first guess was a loop through the GPS stakes' anchors, and I took the momentum off those. It changed nothing (18 m).
The cause was the pull towards the landmarks' image, which I applied *before* the step. It reset the stake's own position
but left the over-relaxed coupling to its neighbours, for a gain of 1.6 on smooth errors. Applied after the step, on 3,000 stakes:

| momentum | rounds to map | error, reach at round 120 (m) | open share |
| --- | --- | --- | --- |
| 0 (pull first) | 33 | 0.86, 3.18 | 0.845 |
| 0.5 (pull first) | never | 18.3, 48.1 | 0.009 |
| 0.3 | 16 | 0.84, 2.74 | 0.891 |
| 0.5 | 15 | 0.76, 2.49 | 0.896 |
| 0.65 | 15 | 0.72, 2.28 | 0.893 |

**2. Momentum 0.6 ran away on a radio that loses nothing.** On 64 stakes without loss, the particles' common error reached 21 m
by round 390 and the stakes never fell quiet (105 bytes a round against 27). The regions were still right, because the
residual cancels a common error, so only a test of the bytes found it. I blamed the pull again; switching that off made it
ten times worse (191 m).

Stakes that wake in turn already carry each other along. A smooth motion is damped by (1 − momentum) / gain − 1 + *d*, where
*d* is the mean age of the neighbours' messages in steps: 0.5 with no loss, about 0.75 with the default. Loss was all that had
kept 0.6 stable. Each stake now measures the share of its peers that stepped since it did, and sets the momentum that leaves
a fixed damping. The same 64 stakes stay at 1.4 m and 24 to 31 bytes.

| rule (24 surveys of 300 stakes; half at 1 m/day, half at 14) | error at round 120, slow / fast (m) | stable without loss |
| --- | --- | --- |
| fixed 0.7 | 0.669 / 0.587 | no |
| damping 0.2 | 0.673 / 0.612 | yes |
| damping 0.1 | 0.667 / 0.608 | by the formula |

I kept 0.12. In the linear model, momentum taken from the neighbours' moves converged faster still (0.40 of the error left
after 10 rounds, against 0.51), but it diverged at 0.9, and I did not carry it into the stake.

**3. A loosely tied GPS stake spoiled its surroundings.** A receiver planted on a spur raised the median reach of a 400-stake
glacier from 2.8 m to 4.5 m, because a variogram knows distance and not how firmly two places are tied. The weights now come
half from the variogram and half from the particles' own covariance, and the reach is 2.5 m. Weights from the particles alone
would be fitted to 32 numbers and would flatter them.

The momentum rule has since been [replaced](../faults/pace-and-recovery.md).

## A steady pull

Pulling every mode 2% a round towards the landmarks made the error steadier (the 90th percentile of its later rise fell from
0.016–0.020 m to about zero) but cost 0.01 to 0.025 of open share. It is used only where the ice outruns the mesh.

## Further rules as built

A link's variance includes the NLOS paths that are too short to be noticed.

A link that only one end
hears would drive the mesh round, so stakes lean on two-way links where they can.

A GPS stake on few links first checks them
against the place that the other anchors predict. A mode is pulled to its image while that is sharper.
