# Resuming a sim

**Problem.** A season of 20,000 stakes takes many hours, and a sim that stopped had to begin again.

| option | why not, or why |
|---|---|
| Replay from the start, since the sim is deterministic | It costs all the work again |
| Restart the stakes from their disks | That is a power cut: the rows differ |
| A `state()` method on each part of a stake | A stake has some 80 parts that change often, and each forgotten field is a silent difference |
| **Pickle each worker whole** | It knows nothing of stakes. A checkpoint then holds only for the same code, which the same rows need anyway |

A worker's pickle has its stakes, disks, emulator, handhelds and the rows that wait for the next part. So a checkpoint flushes nothing, and the parts stay as large as they would be.
A manifest, written last, lists the workers' files with their sizes. A resumed run removes or shortens whatever came later, the disks that a stop wrote included.

**What a plain pickle got wrong.** Each showed as different rows, and was traced by stepping a worker beside its own copy and comparing every field.

| lost | where | remedy |
|---|---|---|
| Lambdas | a stake's table of readers | cloudpickle |
| A module's constant is no longer itself | `momentum is PLAIN` | constants are saved by name |
| A view becomes a copy | the peers' clouds, which view a `bytearray` | views are saved as their base, an offset and strides |
| Paths name the old folder | the writers | they are saved relative to the run |

The first and the last were foreseen. I also expected sets to differ, since a pickle does not keep their order. Five kept sets did come back in another order, and no stake's behaviour depends on it.
That is now a rule for stakes, which only `tests/engines/sim/test_resume.py` guards: it stops a run with every kind of restart 14 times.

**Not built.** Resuming on another number of workers. Each emulator holds the frames in flight to its own stakes, and those would have to be dealt out again.
