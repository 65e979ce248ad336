# With drifting clocks, a plain silence broke `widening`

Entry: new

**Found by** an independent tester (a model): 12 breaches of containment, each by hundredths of a millimetre, at 50 ppm.

**Cause.** A region allows for the time that drift may have hidden since its evidence, at the estimate's speed and growth. Those fall in a long silence, and the allowance for all the time before fell with them.

**Fix.** It goes by the fastest since the evidence. **Test:** `test_the_allowance_for_drift_is_not_taken_back...` in `tests/stake/test_clock.py`.
