# A heading that was measured elsewhere

Entry: H11

**Found by** an independent tester (a model). Below a bend of 90 degrees, silent stakes were carried along the heading of the receivers above it. After 12 hours 4% were covered.

**Cause.** Growth covered any speed along the published heading, and that heading's doubt came from the receivers' tracks.

**Fix.** Only the stake's own positions narrow the headings that growth must cover. Until they show one, growth is the bound plus the published speed.
After 18 rounds without evidence, or 0.3 m of the fastest ice, such a stake's region stays put and grows at the bound, which is the least that holds any heading.

**Tests.** `test_lively_ice.py::test_silent_stakes_do_not_trust_a_heading_that_was_measured_above_a_bend` (70% before), and `test_velocity.py`.
The unit tests of a silence took their heading from the receivers. They now take it from the stake's own positions, and others check that a borrowed one is dropped.

**Cost.** In a storm two hours after planting, regions grow at 25 m a day where they grew at about 18, and the published velocity is zero. A stake that is down cannot change its last estimate, which grows at the bound plus its speed.
