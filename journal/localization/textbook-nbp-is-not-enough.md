# Textbook NBP is not enough

## The problem

The method has to be nonparametric loopy belief propagation. The first question was whether the published form (Ihler,
Fisher, Moses and Willsky, 2005) only needs its messages squeezed into the byte budget, or fails before bytes come into it.
This glacier has one GPS stake in 333.

So `benchmarks/peers/nbp.py` is the textbook with every advantage: 200 particles, no byte limit, each receiver's own
message divided out, blocked and wild readings removed using the truth, and still ice. Frames are lost as the radio loses
them. The region is the densest 95% of the stake's kernel estimate.

## What it does

`python -m benchmarks.peers central nbp --stakes 4000 --seed 101`, with 12 GPS stakes:

| round | median error | median reach | coverage | misleading |
| --- | --- | --- | --- | --- |
| 10 | 380 m | 108 m | 4.1% | 0.0% |
| 30 | 374 m | 1.78 m | 0.4% | 87.5% |
| 60 | 373 m | 1.47 m | 0.4% | 95.7% |
| 120 | 373 m | 1.39 m | 0.3% | 96.2% |
| central bound | 0.52 m | 1.15 m | 95.0% | 0.0% |

Seed 102 ends at 389 m, 1.43 m and 0.4%. The 0.3% that are covered is the share of stakes with GPS.

The error is fixed by round 10 and never moves. Only the confidence changes, and it ends close to the central bound's
reach, so nothing in a stake's own belief shows that it is 370 m off. That is false confidence in 96% of the stakes, where
0.1% is allowed.

## Is it the implementation?

The same code on the same 4,000 stakes, with more receivers (`--gps N --rounds 60`), at round 60:

| GPS stakes | median error | central bound's | median reach | coverage | misleading |
| --- | --- | --- | --- | --- | --- |
| 400 (10%) | 0.41 m | 0.36 m | 1.02 m | 97.8% | 0.0% |
| 120 (3%) | 0.97 m | 0.38 m | 1.00 m | 48.9% | 1.8% |
| 40 (1%) | 136 m | 0.42 m | 1.34 m | 1.2% | 94.5% |
| 12 (0.3%) | 373 m | 0.52 m | 1.47 m | 0.4% | 95.7% |

With a receiver in every tenth stake it is honest and within 15% of the bound. It is dishonest at 3% and lost at 1%.

One guess was that Silverman's rule blurs rings into discs, and that narrower kernels would keep their shape. A quarter of
the width (`nbp-narrow`) changed nothing: 369 m, 1.45 m and 0.3% at round 120.

## Why

This is a reading of the figures, not a further measurement. Around a lone GPS stake the true beliefs are rings, and they
are almost perfectly correlated: the whole neighbourhood can turn as one. BP multiplies its neighbours' messages as if they
were independent, so each product is narrower than the truth, and comes round again to narrow the next. The rings collapse
before evidence from a second and a third receiver, many hops away, can arrive. By then no particle is left near the truth
for that evidence to select.

A good start does not cure it either. Within one mode NBP behaves as Gaussian BP, which on 20,000 stakes claims 0.60 m
whatever its error. Started 10 m off it is still 5.7 to 11.3 m off after 200 rounds, and started 1 m off it covers 12% to
33%. A central solver cannot start cold any better: GTSAM from random places ends 252 m off, claiming 1.12 m.

## The decision

Three things are missing, and none of them is bytes:

1. A start that uses each GPS stake's evidence once, without loops: landmarks carried in local frames.
2. A spread that loops cannot shrink: [aligned particles](aligned-particles-against-reweighting-and-intersection.md).
3. A way for GPS corrections to cross hundreds of stakes faster than they diffuse.

Particle messages between neighbours stay the method. They sharpen, track and size the region, but they are not trusted to
choose a mode by their own confidence.
