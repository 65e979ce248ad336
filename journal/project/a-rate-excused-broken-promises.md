# A rate excused broken promises, so each draw is now a test

Entry: tests-1

**Who found it.** An independent reader (a model), with a toy test.

**How it showed.** Forty-one seeded tests [went by a rate](a-table-of-cases-and-rates.md): they ran on several draws, and might miss in some. A green run of them said little.

- A broken promise was read only if an assertion had missed too, and never in a test that did not call `check` itself.
- A test stopped at its first sufficient draw. One passed on one good draw of four, so its safety was never asked of the others.
- Safety stood in assertions that a rate excused: coverage beside a gap and in a storm, a refill's deadline, a receiver that stays blamed.
- Thirty-two had a second ceiling, `known_misses`, which was never strict and had risen. Four might miss in every draw.

**The cause.** One count stood for all of a test's assertions and all its draws. It could not say which draw had missed what.

## Options

| option | verdict |
| --- | --- |
| keep the rates, and read the breaches of every draw | It mends the first point only. Four draws cannot tell 25% from 50%, so a ceiling either flips by luck or hides a regression |
| a strict `xfail` on each draw, with safety in `must` | The first missed assertion ends the test, and hides the safety behind it. A mark also excuses any other assertion, and a new `assert` is excusable by default |
| two tests for each draw, one of safety and one of progress | Sound, but each run is simulated twice, or must be passed between workers |
| **`assert` for safety, `progress` for the rest, and marks that name each miss** | Chosen. A miss is noted and the test goes on. The misses must equal the marked ones, so one more fails, and so does one fewer |

Every run that a draw simulates is checked as it ends, whether or not the test looks at it. A broken `recovery` is a miss like any other. Any other breach needs a mark in a table of its own, by clause, and no failure offers the line for a new one.
The other cases of a listed test run on draw 0 with the same check. Tests on the `Net` bench leave no record, so only their own assertions guard them. The two of a tight net now assert that each usable stake is covered.

## The first count: 83 marked draws of 217

All 217 draws ran on release 0.11.0's stake, with every assertion made to go on after a miss. They took 7,100 CPU seconds.

| what a draw showed | draws |
| --- | --- |
| a missed assertion, which is all that the rates counted | 69 |
| any miss of progress, with a `recovery` that the test never asked for | 77, of which 34 miss `recovery` |
| a breach of `honest`, or an unsafe handheld | 14 |
| any of these | **83** |

No assertion of safety failed, and no draw broke `budget`, `durable` or `widening`. I had expected no breach at all. All fourteen were green before:

| test | draws | breach |
| --- | --- | --- |
| a gap that ends all ranging | 4 of 4 | Half the stakes are carried 65 m, and coverage is under 90% for 12 to 24 rounds. About 5% of the handheld's stake-rounds are outside their regions |
| a gap that tears every link | 4 of 4 | A quarter are carried 100 m, and coverage is under 90% for 20 or 21 rounds |
| no map shows a gap as clear | 4 of 4 | A third slip about 4 m, and coverage is under 90% for 7 or 8 rounds. The worse handheld is unsafe in 1 to 2% |
| the old range list | 2 of 8 | Three stakes of 36 are moved, and in round 44 a sound one is 63 m off with a reach of 32 m. The test called `check`, but missed no assertion |

The first three never called `check`. No design keeps coverage in the round in which a quarter of the stakes are moved, but twenty rounds are too many. The last is new.
They are marked because they are older than the check that found them. The later attempts are those for [a carried block](../faults/a-carried-block-waits-for-proof.md) and for [the sound stake](../faults/a-strangers-list-folded-a-sound-patch.md).

The 33 other cases of those tests added four marks: two more gaps that tear every link, a `recovery` that was never asked for, and the busy hour after a silence, whose mark had not been strict.

Eighteen of the 32 ceilings were above the true count. The restart at a change of settings might miss in all of its eight draws, and missed in none.

## Does a draw repeat on another machine?

A strict mark needs that, and the kernels let the compiler reorder and fuse arithmetic. My first probe was a survey of 60 stakes with collisions and a restart.
It gave the same errors and reaches, bit for bit, for four of Numba's targets, on one worker and three, and with two hash seeds. I concluded that the wire's rounding absorbs a last bit, and that nothing need be pinned.

That was wrong. The count above had been made with all code held to AVX2. When the same 217 draws ran with this machine's own AVX-512, many had other rows, and three had another outcome. None of them was a breach: the six-hour partition's draw 3 and the storm's rim's draw 0 lost their misses, and draw 2 of the halves that slid missed `recovery`. Three draws of one such survey were then run in each of these ways:

| varied | rows |
| --- | --- |
| Numba's target: plain x86-64-v3, Skylake, Alder Lake, or this server without AVX-512 | the same in all four |
| Numba's target: this server | others, in two draws of three |
| NumPy, OpenBLAS or the C library, each with and without AVX-512 | the same |

So I pinned Numba alone, and ran the 217 again. All had their first outcomes, but of about 170 records that could be compared, three of the six-hour partition had other rows.
One of those was run in five ways, and OpenBLAS's choice of kernels was the cause. NumPy's own AVX-512 and the hash seed changed nothing.

`tests/conftest.py` now holds Numba and OpenBLAS to AVX2 wherever the processor has it. No portable target gave this server's own rows, so the pins drew some of the other seeded tests again, once.
Dropping the reordering from the kernels would make the product itself repeat on any machine, but changes every seeded figure, and keeps the sums from being vectorised. It was not tried.
On a processor without AVX2, or with another release of LLVM, a few marks may be wrong.

After the first fixes of a stake's past, and the work on its speed, the count was still 83, with the same draws and misses.

**The tests.** `tests/test_draws.py`: `test_a_mark_excuses_exactly_its_misses` and `test_no_mark_for_progress_excuses_a_breach_in_a_run_that_the_test_never_checks`.
