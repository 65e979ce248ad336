# Clocks that wait

Entry: new

**Problem.** CI refused four runs of six, each for one or two tests on real processes. Each was then mended by itself, and the next run found another.

## How they were found

Load alone finds little. With a load of 50 to 115 on 32 cores, the tests of hosts passed and two tests of devices failed, in 23 minutes.
A preloaded library found more in less time. It delays each program's start by up to 10 or 15 s, and now and then stalls a process for up to 3.5 s in `poll`, `select` or `fsync`.
A stall every 20 s is too many for processes that wait for each other: twenty of them then stand still nearly all the time. One in 60 s will do.

| test | how | cause | at fault |
| --- | --- | --- | --- |
| a gap among real stakes | load | the office's map was closed in the one round that is judged, since stakes had stalled | the test |
| a change of settings and release | load | twelve stakes loaded twice, and the scenario ran out | the test |
| a power cut that spoils 32 KiB | stalls | the log had just started over, and was shorter than that | the test |
| readings whose other end is long lost | stalls | the hosts skipped the 7.5 s before the crash | the test |
| a one-off field log | a slow start | a launch after the start counts as a restart | the test |
| machines lost in turn, and one lost after a cleaning | a slow start | [a life was dated by its loading](../hosts/a-slow-load-looked-like-a-late-launch.md) | **the host** |
| the air's restart | reading | [a stake held its port](../engines/a-stake-held-its-dead-airs-port.md) | **the air** |
| the clients' causes | reading | a host had 2 s | the test |
| a run "for ever" | reading | it ended after 500 s | the test |

## Devices

A stake at 60 times real speed takes a stall of two seconds for two rounds of silence, and its neighbours rightly close the ground.

| option | verdict |
| --- | --- |
| a lower speed-up | the tests take two or three minutes already, and a longer stall still fails them |
| judge only safety, and wait for progress | a closed map is safe, so "clear before the gap" could not be asked |
| a clock that jumps once every process is idle | it must know of each datagram and line in flight |
| **a clock that keeps the wall's pace, but waits for the slowest** | chosen, and later replaced by [one on which they run in turns](devices-that-run-in-turns.md) |

Each process notes in a shared file when it last looked at the clock, and the clock never passes the oldest note by more than 0.1 s. The commands are the real ones, with `time` and `select` replaced.
Loading now takes none of the survey's time, so the dozen's first hour begins at 900 s, where loading used to put it.
Each device has a session of its own, because Linux shares the cores out by session. In the session of the tests, beside hosts that each had their own, twelve stakes took over 90 s to load.

Their outcome is still a draw, since wakes fall at random. In the sim, the dozen's worst error in 30 draws was 0.62 of its region. The gap was barred, and clear a minute before, in 60 draws of 60.

## Hosts

The hosts of `lockstep.py` waited for each other, but still judged three things by the wall clock: an estimate's age, another host's silence, and a stake's delay.
One that lagged by 3 s refused every `ask` until it had caught up, which a short core never allows. All three now follow the steps.

A client's timeout runs out only once its host has named the cause (`timeout_once_told`). It is still one call.

Work stealing hands the tests behind a slow fixture to idle workers, and each repeats it. Eight of fourteen ran the handheld's 48 stakes at once. They now share one run.

## What is left

- A stake gives a visitor 2 s. One that stalls for longer is rightly told to try again, which failed the dozen once under stalls.
- `test_a_finished_run_...` must submit its reading between 10 and 25 s after the start, and the unneeded spare's run lasts 10 s. Both passed under stalls.
- `provision` and `air` end with a `sync` of the whole machine, which can hold up other tests' disks.
