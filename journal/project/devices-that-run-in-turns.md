# Real devices that run in turns

Entry: new

**Problem.** Seven tests run real `stake`, `air` and `handheld` commands, up to 21 at once. [A clock that waits](clocks-that-wait.md) kept a busy machine from failing them.
But wakes, keys, names and the order of processes were still chance, so each run was a new draw that nobody could repeat.
About 60 passes bound the rate of failure only to 5% a test, and any change to a stake voids even that. A stake's 2 s for a visitor also still ran on the wall clock.

| option | verdict |
| --- | --- |
| more runs | a run of all seven takes a quarter of an hour, and a rate of 1% needs 300 |
| seed the stakes, and keep the clock | the machine still decides which of two processes acts first |
| judge several draws, as `rates.toml` does | several times the cost, and a miss still cannot be traced |
| ask every process whether it is ready, after each turn | 21 switches of process for each event. Not built |
| **one process runs at a time, and hands over the descriptors that it waits for** | chosen: `tests/engines/device/shared_clock.py` |

The earlier entry rejected a clock that jumps, since it "must know of each datagram and line in flight". That was wrong: while only one process runs, nothing is in flight.
Linux has delivered a datagram on loopback when `send` returns, and `poll` flushes a pseudo-terminal. So the test polls copies of all the descriptors, and resumes the first process that is ready.
If none is, it jumps to the first deadline. Processes may load at once, since none of them touches another's files before its first wait.

| what else was chance | now |
| --- | --- |
| `random`, `os.urandom`, the office's key | seeded for each process, from the draw that `pytest --draw` selects |
| the date | fixed |
| the thread that prints, and the probe of a new release | waited for without a limit |
| a visitor | a member of the clock, so the stake's 2 s are virtual |
| the air's ports | still drawn afresh, or two tests at once would want the same. No outcome depends on them |

**Result.** The seven ran plainly, and then with another hash seed and 87 random pauses of 1 to 8 s, of the test or of its children. Every report, log and map was the same, byte for byte.
That held again after the last changes to the stake, with 29 pauses of 1 to 20 s.
The first seed was the only one tried for the suite. Three more draws of each test passed too, so 28 of 28 did. A change to a stake draws them again, like any seeded test.
The dozen takes 25 s with free cores, where it took 110 s. The two longest take 160 s on three shared cores, much as before.

**The cost.** Computing takes none of the survey's time, and an import no longer overlaps a stake's write. `test_mishaps.py`, `test_sqlite.py`, `test_readers.py` and `benchmarks/fleet` still run on the wall clock.

## The other tests that chance could decide

No race was found below. "Pauses" stop the test's own process, one child or all of them at random, by SIGSTOP.

| suspect | what was tried | outcome |
| --- | --- | --- |
| the old clock | the 225 tests of devices once, with 34 pauses of 1 to 20 s | passed |
| unseeded wakes and notices in the test's own process | 114 tests, 60 times each | passed; they are now seeded |
| random keys and names of files in the fleet's and the office's tests | 199 tests, 12 times each | passed |
| the random name that `plan` gives a survey | the tutorial's run under two names | the same estimates, traffic and acknowledgements |
| SIGTERM inside a kernel or a lock | 500 stakes, stopped at random instants | each exited with 0 |
| the sim's workers, stops and resumptions; a lone stake's mishaps; the office's readers | 94 runs, with about 470 pauses of up to 6 s | passed |
| a pool whose workers are killed, and eight threads that record hazards | 150 times each | passed |
| a stall that turns a tap into a long press | 1.5 s between touch and release | the click still comes |
| a browser that stalls | 119 runs, with its processes stopped for up to 2 s at half of all inputs | passed |
| a test that leans on, or spoils, a shared fixture | 2,307 cheap tests in reverse order | passed |
| surveys that start on a date which is still to come | 245 tests, with the date put 800 days ahead by libfaketime | passed, but for one whose `sleep` that library broke |
| the check's memory | 14 runs with pauses | 152,000 to 197,000 bytes, of the 250,000 allowed |

One more series of browser tests lost two browsers in the same second. The shell that had started it ended just then, and every process that was stopped got SIGHUP, as a stopped `sleep` then did too.
Keep the shell alive while you pause processes. It showed that a browser whose page has died holds its test until the guard against a hang.

Reading found two more suspects. A pause of 10 s in a test of the office's readers passed for a stalled import, and a name server hung for only 20 s. Both limits are now far longer.
`.ci/run` fixes `PYTHONHASHSEED`.

**What is left.** Guards against a hang, of 60 s or more, still run on the wall clock. A killed sim's workers get 30 s to write their disks.
