# A full log's links kept looking like a new gap

**Problem.** If the logs of 48 stakes were full when a gap of 2 m opened, a handheld showed under a hectare for the rest of the run. The central map showed 5.8 ha, and the handheld had shown 7.

**Cause.** I listed each stake's discs 65 rounds after the gap. The bars of the cut links had radii of 22 to 43 m, as they should. But three stakes each doubted a disc of 182 m.
That is the warning of a stake that has just seen two links grow, and it is meant to last until the other links along the gap have been ranged. A link with a full log never takes its new length, so each result of it was news again.
Links that are `cut` were already left out. But a link that crosses the gap obliquely grows by about a metre, which is too little to be cut steadily.

| option | verdict |
| --- | --- |
| No warning from a full log | Not built. A new gap would then be clear until its links are cut. |
| Cut a link at less growth | Not built. [Full logs have cut sound links](a-lease-that-ranges.md) at the present limit. |
| **A growth is news for 20 rounds** | Built. By then a link that keeps failing is cut. It is news again if the link grows further, or has come back in between. |

**Result.** On the test's run, the handheld shows nothing for about 35 rounds after the gap, and 3.1 to 3.9 ha from then on. It never shows the gap. Links whose logs have room behave as before.

**Test.** `test_a_gap_is_barred_though_no_reading_of_it_can_be_stored[2]`, whose last assertion was an expected failure.
