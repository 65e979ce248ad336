# A refusal outlived its collection

Entry: new

**Problem.** CI failed one test of 6,452: right after `collect`, `submit` exited with 3, "collect first". The same test had failed a round before,
and had been given more calls of `collect`. That time the stakes were full, and the answer was right. This time it was wrong.

## The cause

The failed run's log shows both ends full, a collection of 29,469 rows at 335,257 s, and no acknowledgement of the next submission.
A stake refuses a submission at once if its peer's last notice says that the peer is full. After a collection it distrusts those notices, until the peer itself answers "full".
Any such answer counted, even one to a measured reading, and even one that had left before the collection. That answer's frame also carried the old notice.
So for about a round after a collection, a stake could refuse on the word of a peer that was empty.

Three ledgers on the tests' network were filled by their own ranging and collected, at 15 moments on each of 4 seeds:

| rounds from the collection to the submission | told "collect first" |
| --- | --- |
| 0 | 0 of 60 |
| 1 | 2 of 60 |
| 2 or 3 | 0 of 120 |

At a speed-up of 1,200 that round lasts 50 ms. Two tries on real processes showed nothing, and each took minutes. Release 0.10.0 has the same code. No reading was lost, since the call was refused.

## Options

| option | verdict |
| --- | --- |
| never refuse on a notice, and always ask the peer | Tried. It deletes a rule, but five tests fail: a wiped stake must say *later* while its full peer may give the key back, and a refusal must come in the first call |
| believe an answer only if its reading is dated after the collection | a clock that steps back would turn "collect first" into a timeout |
| believe only answers to what was offered after the collection | a crew that walks from one end to the other leaves minutes in which a measured reading is refused |
| **believe only the refusal of a submission from after the collection** | chosen. An earlier submission whose refusal comes late is offered again |

The cost is one offer and its answer, where only one end was collected. Nothing changes for a stake that gets no submission.
`test_a_refusal_that_was_on_its_way_during_a_collection_refuses_nothing_afterwards` forces the answer to be in the air. All four of its cases fail without the change.

**What is left.** A stake that was not collected itself, or whose submission was refused since, goes by its peer's last notice until it hears the next.

[The tests' side](../project/tests-of-hosts-under-pauses.md) is why those stakes were full at all.
