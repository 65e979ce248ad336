# A silence that fed itself

Entry: new

**Problem.** With rounds of 7.3 s, a calm survey closed in the lean part of its first hour ([a regression](../project/what-format-8-redrew.md)).

**Cause.** Peers were silent for up to 1,100 s, where the budget pays for a full frame every 170 s. A silent peer has all links ranged, at most every 10 rounds. With such rounds that is about 130 bytes of every 110 earned.
So a stake that missed one peer never saved up for its next frame, and its own peers then did the same. Two rules then misread the silence. A peer was a lost link though it had just answered a ranging,
and 12 silent rounds, or 88 s, counted in a vote on a move.

| change, each added to the last | open at the end, seeds 1 to 6 |
| --- | --- |
| before | 0.81, 0.94, 1, 1, 1, 0.69 |
| a link is lost only if its rangings fail too | 0.63, 0.88, 1, 1, 1, 1 |
| all links are ranged at most once in a heartbeat that the budget affords; a vote counts 12 silent rounds only if rangings fail too | 1, 0.88, 1, 1, 1, 1 |

Seed 2 has two stakes with a reach of 5 to 6 m throughout. With default rounds and budget, such a heartbeat is 10 rounds, so the last row changes nothing there.

At 900 bytes an hour, on seeds 1 to 8, the open share went from 0.295 to 0.303, and that of the last round from 0.74 to 0.80.
But seed 1 fell from 15 open stakes to 13, with two at 5.0 and 5.2 m, and `test_an_unusual_data_sheet_still_maps_the_survey[small budget]` asks for 14 on that seed.

**Tests.** `test_an_unusual_data_sheet_still_maps_the_survey[short odd round]` and `test_a_peer_that_sends_nothing_but_answers_ranging_is_no_lost_link`.
