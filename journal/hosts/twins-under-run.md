# `run` kept each reading in one file

Entry: D34

**Problem.** A drive can spoil more than the block that it was writing when the power failed. Under `icestake run`, both ends of a link are on that drive, and each had one file. So 32 KiB of damage took readings that were already synced.
A lone `host` [had twins](names-after-a-failed-sync.md). `run` was left without, to spare a run that cannot resume a third sync for each commit and up to 8 GB for 20,000 stakes.

**Why that was wrong.** A run that cannot resume still owes its clients what `submit` has confirmed, and `readings` reads its disks after a power cut.

**Fix.** Every stake whose readings no other machine copies has a twin, whichever command runs it. `run` counts 400 KiB more for each stake before it starts. The rule had tested the length of the hosts file, and `run` has none.

**Cost in memory.** Late in a run of 16, a stake's process took 6.59 MiB without a twin, and 6.95 and 7.01 with one, which failed the test of the 7 MiB that `run` asks for. The twin's code had not been rehearsed before the fork, so its pages were scattered, and each child copied them.
With that rehearsed, and without `pathlib` in each commit, it took 6.84 MiB. Once the stake itself had grown, it took 6.72 MiB without and 7.07 with. So `run` now asks for 0.35 MiB more for a stake with a twin. These are single runs under Python 3.11; later versions were not measured.

**The test** was an expected failure on a bare `SqliteDisk`, which no fix of the engine could have made pass. `test_a_synced_reading_outlives_a_power_cut_that_spoils_32_kib` in `tests/engines/test_processes.py` now submits to a real `run`, and spoils the same 32 KiB at both ends. Its control removes the twin, and then loses readings.

The sim is not affected: its disks are in memory, and it confirms nothing to a client.
