# `check` excused gaps at any time

Entry: new

This settles all of K125 but its last case, which I did not try to reproduce.

An independent reader (a model) listed three ways in which `check` passed a record with real gaps. Each exemption was wider than its cause.

| excuse | was | is |
| --- | --- | --- |
| a host skipped rounds | so many rounds of each stake, at any time of that life | only rounds in a span of the report's `skips_s` |
| a stake is asleep | until its `next_s`, unless a scenario's crash came | a declared crash or its host's next boot ends the sleep too |
| a machine's folder is not given | exit 0, "partly unchecked" | exit 2, unless that machine's loss is declared |

A declared time may be two rounds off, so only a sleep that began before that is ended by it. A host's boot has an exact time.
A report times its newest 1,000 skips, and joins older ones, where the count still bounds the excuse. A stored report without times is read as one span.

I first ended each span at the step on which the host lands. That named 2 of 40 sound runs of sleeping stakes: a wake that a skip passed over is made up during that step, and can fall just after its `next_s`. The span now includes that step.

The one gap that a host left when it was killed after a stall has [its own entry](../hosts/a-skip-was-reported-too-late.md).

**Tests:** the last three of `tests/record/test_gaps.py`, and `tests/engines/host/test_skips.py`. **Cost:** a script that checks one machine's folder alone now gets exit 2.
