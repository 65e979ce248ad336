# Stakes that were set back after a winter shrank a crevasse's bar

Entry: new

**Found by** an independent tester (a model). All stakes were off for 70 days while the ice went 1.85 times as fast. A crew then set them back 155 m, to where they had stood, and a route crossed the gap.

**Cause**, from the code. If the returning stakes could have ridden with the ice, `Drift.after` bars only the span between their place and the guessed drift. It drops the span from no drift to twice the guess, which it barred while they were dead.

**Open.** Keeping that span in the branch for stakes that could have ridden mended neither the tester's survey, in the sim, nor the test. So that is not the whole cause, and the change was dropped.

**Test.** `test_a_crevasse_stays_barred_if_the_ice_sped_up_and_its_stakes_were_set_back` is expected to fail.
