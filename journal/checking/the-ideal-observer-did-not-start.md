# The ideal observer did not start

Entry: new

**Found** when it was wanted for the misses of `recovery`. `python -m benchmarks.ideal` ended in an `ImportError`, at 0.7.0 too.

**Cause.** It imported a constant that 5a966fc had removed, and no test ran it.

**Fix.** It takes its radius from `publish/slack.py`. `tests/benchmarks/test_ideal.py` runs it.
