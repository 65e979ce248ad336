# Hazards ended at the survey's box

Entry: new

**Found by** an independent tester (a model). After 45 days at 28 m a day the stakes had left the box, and a route crossed a rib of rock.

**Cause.** Clear ground follows the stakes, but the ground off the ice, the zones and the no-go areas were cut to the box of time 0.

**Fix.** The field tools' box grows to hold every place where a stake has been placed, with 500 m to spare.

**Test:** the first of `tests/field/test_survey.py`.
