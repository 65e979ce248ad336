# One dead stake and a restart closed a survey for good

Entry: new

**Found by** an independent tester (a model).

**Cause.** `lost` was on the disk, and the lost stake's place was not. Each witness's new life barred a whole radio range round itself.

**Fix.** A stake stores where its peers stand from it, so that the place moves with the ice. It stores all of them, since a stake may die in the restart itself.

**Result.** Six surveys of 48 stakes had 0.4 to 0.6 ha clear three hours after the restart, and now have 4.2 to 5.6.

**Cost.** A write when the peers change, or one strays by 3 m. A stake that died under an earlier release has no stored place, and keeps its wide bar.

**Test.** `test_a_restart_of_all_does_not_spread_a_dead_stakes_bar`.
