# A handheld forgot a crevasse whose banks were wiped in turn

Entry: G4

**Known** from [the first fix](crevasses-across-restarts.md). The ends of an open link told each other only once in an edition, so two wipes 16 rounds apart
lost every alarm, and 202 m of a 3 m gap were shown as clear.

**First attempt.** A stake repeats its open links when it hears the far end recant. One such word was sent in the whole run: the far end's refill takes every
byte. When the word waited for its bytes instead, a hole still opened.

**Fix.** That, and the readings. The refill brings back the links across, with their step. Only the links that held are gone, with the disks of both their ends.
A link that has no readings from before this life now stands in for one that held, if the step is older than the life.

**Test.** `test_a_gap_stays_barred_if_one_side_loses_its_disks_soon_after_the_other`.

**No fix is possible** if all stakes near the gap lose their disks at once. They then have the inputs of stakes that were planted beside an old, still crevasse.
`test_a_gap_stays_barred_if_both_sides_lose_their_disks_at_once` is expected to fail.

**Cost.** Three words of 26 to 74 bytes for each restart across a crack.
