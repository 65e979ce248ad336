# A crowd's checks used up its hubs' answers

Entry: new

**Problem.** Where answers to ranging have a cost, a crowd's hubs [fell silent for 12 rounds at a time](handhelds-starved-the-survey.md). The guess was that beacons needed a priority above answers.

**That guess was wrong.** I tried two such priorities on 100 stakes 8 m apart, with `python -m benchmarks.sharing crowd`, for 90 rounds on eight seeds.

| a hub's frame goes before its answers | mean open share |
| --- | --- |
| never | 0.941 |
| once a beacon has waited for two rounds | 0.914 |
| once the hub has been silent for five | 0.929 |

Over 200 rounds all variants lost a quarter of the stakes in most seeds, and so did the crowd with free answers. That was a false neck, which hid what I meant to measure. So I counted exchanges and alarms.

**Cause.** A hub pays for about 12 answers a wake, and an exchange beyond those fails like one across a gap. Three failures make a stake check all its links, and ask its neighbours to check theirs.
That is 1,000 exchanges among 88 listeners, and the hubs can answer 100 a round. So the checks fail too, and start the next ones. Giving the hubs' frames priority only takes more answers away.

| rounds 20 to 200, on four seeds | exchanges | of those, failed | false `cut` alarms | wakes without a place |
| --- | --- | --- | --- | --- |
| before | 22,000 to 39,000 | 38% to 57% | 36 to 307 | 0 to 226 |
| checks begin after six failures | 12,000 to 33,000 | 26% to 44% | 3 to 238 | 0 to 98 |
| that, and frames go before answers after five silent rounds | 75,000 to 89,000 | 69% to 75% | 764 to 1,092 | 134 to 812 |
| six failures, and a listener checks four links for any doubt | 4,800 to 6,300 | 21% to 22% | 0 to 6 | 0 |
| **three failures, and a listener checks four links for failures or a neighbour's request** | 6,100 to 8,300 | 21% to 23% | 0 to 2 | 0 |

The radio's own loss is about a fifth. The last row was chosen, since a listener whose own ranges say that it was moved still needs all its links for a verdict. Links that fail are retried as before.
I tried no other number than four, and did not time a real gap through such a crowd. `frames-before-answers.patch` is the loser.

**Test:** `test_a_calm_crowd_whose_answers_have_a_cost_does_not_take_its_hubs_for_cut`.
