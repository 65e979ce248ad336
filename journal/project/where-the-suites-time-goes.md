# Where the suite's time goes

## The problem

`.ci/run` took 34 minutes on 32 cores, and the aim is 20. Running every listed draw adds to that. A reader (a model) advised splitting the seven tests of over 850 s, simulating each scenario once, and caching records.

## What was measured

Nearly every test ran with a note of its CPU time, and of a digest of each scenario that it simulated. The machine was shared, so these are CPU seconds and no wall time.

| part | CPU seconds |
| --- | --- |
| 7,200 tests of about 7,300 | 34,000 |
| of those, the 217 listed draws | 6,000 to 7,000 |
| of those, runs whose scenario, draw and defences another test had simulated too | under 300 |
| the tests that run again on the lowest versions | 2,600 |

So about 19 minutes of 32 cores are plain work, before the install and the build of the compiled stake. The old figures of `longest.toml` were from a loaded machine, and 2.7 times the CPU time.

## Options

| option | gain by itself | verdict |
| --- | --- | --- |
| each draw as a test of its own | Four of the seven long tests were four to eight draws in a row. No draw takes over 130 s | done |
| split the other three | The clusters' two runs and the ridge's undefended one are tests of their own. The particles' three layouts run side by side, since one assertion sums them. The longest run of one core is now 230 s | done |
| simulate each scenario once, across workers | 1% at most, nearly all in two calm twins of the six-hour storm. I had expected a tenth | not built: a lock and a cache would cost more than that |
| cache records by the source's digest | nothing in CI, which starts from a fresh clone | not built |
| the linters and the lowest versions beside the tests | Their install of 75 s, and the idle cores of a second run's tail. They get a worker for every four cores | done |
| compile the kernels while the tests are collected | about 20 s. All workers already shared that cache | done |
| deal the longest by measured times, from 40 s on | It keeps the tail short. A file whose long test has a shared fixture stays together | done |
| run the tests on the compiled stake | It takes about 0.6 of the CPU, but many tests patch the stake, and the plain one is what devices run | not tried |

No assertion was dropped. What is left is the stake's own cost, so scheduling alone cannot bring the suite under 20 minutes. I expect 22 or 23.
