# The answer quotes the offer, and a reading is acknowledged as that goes out

Entry: D7, K108

**Problem.** Only the asker's neighbours hear an offer, so the other end [said each reading again](retell-at-once.md), as a spare. That was dear, so it waited ten rounds after a restart, and through a scarce radio's cold start.
The reading was acknowledged meanwhile, and a restart forgot that it was waiting. A second reader rejected both, since the acknowledgement could have waited too.

**Cause.** The retelling was a second record beside the answer, and named both ends in full: about 26 bytes, said twice, and worth a frame of its own. So every shortage needed a rule for putting it off.

## Options

| option | verdict |
| --- | --- |
| Keep the spares, and acknowledge once they are said | The reader's design, and not built. A scarce radio would acknowledge nothing for hours, or pay what had left a survey a quarter usable. |
| **The answer quotes the whole offer** | Built. It takes about 15 bytes in place of a code's 5. A hearer treats it as the offer followed by its answer, so bystanders needed no new rule. |
| `b` uses a reading at its commit, and acknowledges it later | Built first, and taken out. The contract allows it, but the manual says that no stake does so, and `used/` would have got a row for most readings. |

`b` now acknowledges and uses a measured reading when its answer is composed, in the same wake as that frame. Nothing is left to remember: until the asker has heard an answer, it offers the reading again. A crowd's answers quote nothing, as nothing was retold there.

An answer may wait two rounds for a frame to ride in, and the spares had hidden that by forcing a frame. So a jump of over 0.6 m is answered at once, as is a link's first reading unless bytes are scarce.

**Submissions** are acknowledged by their asker, and may be refused until it has synced the answer. So `b`'s neighbours must not keep one from that answer. They already heard `b`'s echo, and now keep it when `b` repeats the echo's code, which is 5 bytes and never waits.
To have that before the acknowledgement would take six frames in turn, where two already come near the 30 rounds under a flood. So for about six rounds a submission is only on its two ends and the asker's neighbours, and the manual says so.

**Further copies** still go as spares, twice, and may wait: those of an end with under six neighbours, and submissions. Submissions are marked on the disk until they have been said.
I first marked measured readings too. In the property test with sections of 40 bytes and a restart every five rounds, their queue then never drained, and 4 of 15 seeds failed. They have been quoted anyway, so that mark went.

## Figures

`python -m benchmarks.overhearing`, seeds 1 to 3. Of 90 stakes, three die in round 70, and twelve of their neighbours lose their disks in round 90. Each run acknowledges 1,100 to 1,600 readings.

| ground | lost, before | lost, after | open share, before | after | bytes a stake, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| `wipe` | 0, 0, 1 | 0, 0, 2 | 0.959 | 0.957 | 15,600 | 15,430 |
| `wipe-collisions` | 0, 0, 5 | 0, 0, 1 | 0.895 | 0.891 | 16,750 | 16,480 |
| `wipe-scarce` | 6, 9, 20 | 0, 3, 9 | 0.303 | 0.242 | 3,950 | 3,960 |

`b`'s estimator gets a reading one wake later. On four fresh layouts of 120 stakes, the cold start lost 2.36 rounds of usable ground, where it had lost 2.30.

**A scarce radio's cold start pays for it,** with 0.06 of its open share in those 150 rounds. That is less than the 0.08 of a single telling as a spare, on other code.

I listed the readings that seed 3 still loses. All are of one corner of the survey, where the faults took nearly every stake. In ten of the eleven, neither end had more than one neighbour left, and in three none had any. Some wipe beats any number of copies.

**A thin end could pass its readings on at once** on a scarce radio too. On `wipe-scarce` that loses 0, 0 and 1 readings in place of 0, 3 and 9. But the open share falls from 0.242 to 0.190, and the `small budget` case of `test_an_unusual_data_sheet_still_maps_the_survey` falls to 0.81, under its limit of 0.85.
So it was left out, until [the offer itself came to ask for that](the-offer-asks-to-be-passed-on.md).

On the radio of `frostmark-field`, with 200 stakes and one seed, the ledger's bytes a stake and round fell from 25.4 to 19.5 in the first 20 rounds, and from 20.8 to 18.8 in rounds 100 to 140, when second and third results fall due.
The open share was 0.897 and 0.902. I had expected the ledger's bytes to halve.

**Tests.** In `tests/stake/ledger/test_overhearing.py`: `test_a_reading_is_acknowledged_only_with_a_frame_that_takes_it_beyond_its_askers_neighbours`, and the three after it.
