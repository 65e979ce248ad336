# What the particles did not know

## Problem

Aligned particles are exactly as honest as the errors put into them. The first whole stake kept `honest` on plain layouts,
and broke it on others (800 stakes, seed 1):

| layout | worst coverage at first | what was missing |
| --- | --- | --- |
| 6 neighbours | 72% | blocked paths that nothing checks |
| 8 neighbours | 82% | the same |
| traverses | 85% | vectors bend more in a strip |
| hardware 30% worse | 88% | any measure of the real noise |

The tell was the sparse mesh getting *worse* than its own landmarks (2.2 m against 1.2 m) while its reach shrank.

## What went in

- **Hidden blocked paths.** A link shows only a share of its error in its residual, about 1 − 2/d₁ − 2/d₂ for ends with d₁ and
  d₂ links. What can hide under the threshold is added to the link's variance in the particles. Links that a patch rejects
  by data snooping, which is sharper than the mesh's reweighting, are marked for both ends.
- **A misfit ratio.** My first version compared residuals with the data sheet and never fired, since fitting absorbs over a
  third of them. It now compares them with the particles' own residuals, and gossips the ratio.
- **Vector noise, measured against the truth.** The table is actual over claimed standard deviation, for roads of 500 to
  1,500 m, over six seeds each, with rotation noise already tripled:

  | layout | along the vector | across it |
  | --- | --- | --- |
  | sheet | 0.80 | 0.72–0.77 |
  | strip | 1.11–1.14 | 1.11–1.33 |
  | 6 neighbours | 1.18–1.27 | 1.31–1.39 |

  The prototypes found no one model for sheet and strip. The peer count tells them apart well enough: hop variance is scaled by
  (10.5 / peers)³, within 0.85 to 2.5.
- **Unchecked links.** With 6 neighbours, stakes with three links were 11 to 17 m off while claiming 4.9 m. A link with a
  redundancy under 0.3 now widens its stake.
- **A lying landmark.** One wrong vector to a corner GPS stake held coverage at 87–90% for 120 rounds on 900 stakes. Robust
  weights failed, because the nearest landmark has the most leverage. Leaving each out in turn restores 100% by round 12. While
  only two or three landmarks have arrived it cannot be seen, and that run still dips to 87% in round 8.

After the first two, three seeds of each layout (600 stakes) had a worst coverage of 95% or more.

## Slack

Wide beliefs have heavy tails: at the growing end of a traverse, errors of 50 to 70 m lay just outside reaches of 43 to 58 m. They
are unusable anyway, so a lone mode's radius grows by up to 80% with its width. Worst coverage on two such seeds went from 90% to
96–99%.

A 95% ellipse is 2.45 standard deviations, but in a small survey one receiver's error is everyone's. One fault campaign seed
had a first fix 3.5 standard deviations out, and coverage fell to 88% at a radius of 4. Slack is free until it closes ground,
so the radius is 4 to 4.5 by the survey's size, and gives way to 3.4 where that makes a stake usable.

This is why reach misses its target of twice the central bound on fast ice. A radius of 3.6 would meet it. For an exact
Gaussian that raises the chance of a shared error leaving the region from 0.03% to 0.15% for each independent draw, and a run
has dozens of those, each able to void its open share. I kept the slack.

## What was still wrong then

On one plain layout (1,000 stakes, seed 81), the 70 stakes around a GPS stake at a sharp tip settled up to 11 m off. With 6
neighbours, about one seed in ten broke `honest`, and honesty there cost usable ground: on seeds 1 to 5, the share of centrally
placed stakes that end usable fell from 93–96% to 77–95%. [False confidence, traced](false-confidence-traced.md) takes it from here.
