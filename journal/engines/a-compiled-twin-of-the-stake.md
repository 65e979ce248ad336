# A compiled twin of the stake

Nine tenths of a sim is the stake's Python: 1,600 to 3,500 calls in a stake-round, of which no function has over 3%. Earlier trials, by an independent tester (a model), had gained nothing from tuning six of the most called functions (-1%, 0%), from Python with profile-guided optimisation (-1%) or from the collector's settings. Python 3.13 gave -6% and 3.14 +2%, and both change the frames. So the cost is the interpreter's, on code that is cold each time that a stake comes round.

**Chosen:** a long run rewrites the stake's source as a second package, compiles that with mypyc into the user's cache, and wakes the stakes of a step in lockstep. The source stays Python, and runs unbuilt.

## The designs

These are the CPU seconds of three runs each, in which 0.11.0 (4bf9ff26) and 373125a0 took turns on an idle AMD EPYC. The surveys have 600 stakes and 110 rounds, on seeds that nothing was tuned on. Each run had four workers on cores of its own, so a step woke about 19 stakes, as in the main job. All 30 runs gave the same rows as the others of their survey.

| | `frostmark-small`, seed 11 | the small main job, seed 12 | medians, over 0.11.0's |
| --- | --- | --- | --- |
| 0.11.0 | 187, 173, 197 | 299, 271, 312 | 1 |
| 0.11.0, in lockstep by generators | 169, 150, 174 | 269, 254, 281 | 0.90, 0.90 |
| 373125a0, plain | 184, 157, 178 | 292, 259, 294 | 0.95, 0.98 |
| compiled | 112, 97, 113 | 201, 171, 194 | 0.60, 0.65 |
| **compiled, in lockstep by greenlets** | 108, 95, 109 | 193, 168, 186 | **0.58, 0.62** |

**The aim was 0.5, and this misses it.** Lockstep added only 2% to 4% there, though in all six pairs. On a busy Xeon it added 10% at 20 wakes a step and 13% at 75, and the small main job took 164 CPU s against 313, which is 0.52. Those are single pairs. Making named tuples without their constructors gave 26 s against 31 in one such pair, which is hardly outside that machine's noise.

The loser is `benchmarks/tradeoffs/patches/lockstep-by-generators.patch`, which applies to 4bf9ff26. It needs no compiler, but gains far less, and its table names each call that it follows, so any edit of 43 methods can undo it. On the tester's AMD EPYC it gave 0.73 to 0.84, mypyc 0.62 to 0.77, and both 0.46 to 0.57. Following 111 methods was five points worse than 43.

Lockstep by greenlets without compiling gained nothing: 44.1 and 44.2 CPU s, in batches of 32 and 128, against 43.7. That run had the rewritten generator expressions, which the interpreter runs more slowly. So without a compiler the stake runs as it always did.

## Why a second package

Compiling in place, as the prototype did, lets a stale library hide the source. It is also too late, since the scenario has imported half of the stake before the size of the run is known. With `icestake_twin` beside `icestake.stake`, one process can hold both. That gives the trial of each build, the fallback, and tests that compare them. Five modules whose types cross to the engine are shared, and so are the kernels and their named tuples.

The rewriting also keeps every concession to mypyc out of the stake's source, and its C is not edited at all.

## What mypyc changes, and how each was found

| change | found by | what is done |
| --- | --- | --- |
| A generator expression is worked out to its end at once. | mypyc's own source | Unless a builtin takes it whole, it becomes a lazy chain of one-item lists. |
| `sum` of a generator becomes a plain loop, where Python 3.12 compensates its rounding. | likewise | It is given a list, so the builtin runs. |
| In `n >= held.get(slot, math.inf)` or `n + sum(floats)`, the right side is taken for an int. | the prototype, and an audit | A generic call on the right goes into a tuple of one, where the left gives it no context. |
| An int cannot be put in a float's variable. | the build fails | Ten lines were mended. |
| A NumPy integer or truth value, or a list for a pair, raises `TypeError`. | an audit, and a list of places | Seven lines were mended. Runs had reached four, and the list showed three. |
| NumPy's float silently becomes Python's. | an audit, and a search of the stakes' state | See below. |
| A compiled lambda cannot be saved. | reading | The stake keeps none. |
| `cached_property` becomes `property`. | the test of resuming | A checkpoint leaves those values out. |
| A class that can be pickled skips `__init__` when Python calls it, and a final tuple of floats reads as unset. | the first imports | Such a class gets a `__new__`, and tuples are not made final. Both are bugs of mypy 2.5. |

The audit was one build whose C reported each value of an unexpected type and went on. The list has every place where that C takes an int or a truth value from an expression that mypy knows as `Any`, or from a generic comparison or operator. It had about 150 lines, and was read by hand.

**The silent one was real.** `abs` of an element of an array, in `Anchors`, made a NumPy float. It spread through the error budget into the velocity fit, where it turned complex numbers into NumPy's, which divide by multiplying with a reciprocal. The twin would have divided as Python does. No compared row had differed yet, so only the search of the state showed it. It is now a test. The mended plain stake gives the same rows as before in the three cases that were seen to take that path.

A wrong guess was that NumPy's scalars would leak in hundreds of places, and that the build would have to be lenient. They were few, so the twin stays strict. If it fails on a path that nothing has tried, the plain stake goes on from the last checkpoint.

## What guards a build

- Its folder is named by a digest of the stake's source, the rewriter's, and the versions of Python and the libraries. It gets that name after it has given the plain stake's outputs in the kernels' rehearsal. A second digest covers its files.
- A test or a benchmark that patches the stake would be silently passed over. So the build notes every function and constant of the plain stake, and a process in which they differ stays plain.
- mypy is held to one minor version, since the forms above follow its bugs.
- A checkpoint saves a stake's parts as names and attributes, and the stakes before all else. So either package loads them, while the engine's own objects of the stake's classes stay plain. Saving costs what it did: 2.9 and 3.4 s for 600 stakes, against 2.6 and 3.3.

## The evidence for the same rows

`python -m benchmarks.same_twin` compares every table and log on the path that users run. The seven surveys of `same_record` matched, and so did 66 of the 70 scenarios of `tests/cases`. The four largest were not run to their end. Three of the cases also matched under Python 3.13, from an installed package. CI compares four surveys, resumes each build from the other's checkpoints through every kind of fault, and makes a twin fail on purpose.

None of that is a proof. A NumPy float that only passes through a local variable is still made Python's, and no test searches for those. The audit saw six such places, which do only real arithmetic.

## What stands in the way of more

`perf` on the small main job, compiled and in lockstep, for 15 s of its first third:

| part | share |
| --- | --- |
| Python's own objects: dicts, tuples, lists, allocation and what is still interpreted | 56% |
| the compiled code itself | 22% |
| kernels and `libm` | 8% |
| NumPy | 7% |
| greenlets | under 2% |

The profile is flat again. The largest function has 3.1%, with all that it calls outside the twin, and the next 1.8%. Calls back into the interpreter are 9%, a third of them `Pattern.fits`. About a tenth is the engine, which is not compiled. A stake's state is dicts and named tuples, which mypyc leaves as Python's objects, so the next halving needs fewer wakes, or flat arrays in place of those.

A build took 91 s on 32 cores. Most of that is mypyc on one core, and about 200 CPU s of C follow. That is why a first run gains less than the table says. Starting plain and changing over at a checkpoint would hide it, and was not tried. Nor were `-O2` and Cython.
