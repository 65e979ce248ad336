# A small survey that turns round its last receiver

Entry: H9

**Found** in a review of the model's constants (by a model). Twenty stakes turned at 2.7 m a day, within the bound, and four of five receivers died. Coverage fell to 60%.

**Cause.** An unseen turn was capped at the bound over 500 m. The bound limits a turn only over the span that the ice really has.

**Fix.** The arm is 0.6 of the span that the stake knows of, from its anchors' places and roads, and at most 500 m. At 0.8 the case held, but with regions only 5% larger than it needed.

**Test.** `test_unseen_motion.py::test_a_small_survey_may_turn_at_the_speed_bound_round_its_last_receiver`. My first test, on a grid of 16, failed on the old code in its cold start and not by the turn, so I dropped it.

**Cost.** Surveys under 830 m across close sooner when all but one receiver are dead.
