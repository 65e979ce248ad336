# Two machines ran one host's stakes

**Problem.** An independent tester (a model) froze one of eight hosts under client load, replaced it under another address, and thawed it (seed 41207). No reading or key was harmed. But 22 wakes had two estimates, five stakes passed their hourly budget, at up to 9,334 bytes, and `check` found budget and widening broken.

| cause | fix |
|---|---|
| A host that is told that it was ousted asks around for 2 s before it exits, and ran its stakes meanwhile: two rounds at speed-up 60. | It takes no step while it is fenced. |
| A host's first round is that of its launch. A spare that had waited for `replace` thus ran a round of the past, which the old machine may have run too. | Its first round is that in which it gets the place. |
| An old machine that is cut off cannot know, and runs on. `check` added its traffic to its replacement's. | None. Leaving out the old folder's rows for those times was tried, and taken back: a second reader planted 50,000 bytes and errors of 50 m there, and every promise held. |

Refusing the old folder would have been simpler than the third fix, but it alone has the host's earlier rounds.

**Tests.** `test_a_spare_runs_no_round_from_before_it_has_the_place_and_the_old_machine_none_once_it_is_told`, and `test_an_old_machine_is_judged_only_until_its_replacement_began`.
