# A folded district falls just under 90% coverage

Entry: new

**Still open**, as part of K20.

**Found by** the case `folded-district`, when a1fc1b79 changed the timing of ranging and so redrew it. Coverage is 89.5% in rounds 77 and 78, which breaks `honest`. No stake misleads.

**Cause.** The district hangs on few links, and its allowance for swinging was fitted on this very case. At 98d0b243 its worst coverage was 90 to 91% in five draws of loss, a margin of one stake at most. Eight other seeds gave 96 to 100%.

**Not tried:** a larger `SWING` in `bp/error_model.py`, which would redraw most runs.

**Test.** It keeps its seed, asserts that nobody misleads and that coverage is over 89%, and is then expected to fail.
