# An epoch catches up

Entry: D22

It is fixed for estimates that follow the proof of time. The rest is argued below, and has had no second reader.

**Problem.** A stake that lost its disk while its clock was reset counted its epoch from zero, for good. A reader that keeps the highest epoch would never again have taken one of its estimates.

**Design.** A stake that takes a later time from its neighbours notes on its disk that its epoch may be behind. Once that time is proven, it takes the epoch that a sound clock would have had at a boot then.
It does not follow an unproven time, because a wrong one would carry the epoch ahead, and the next lost disk would bring it back. A stake that was just planted has had no earlier life, and skips this.

In the test, eight stakes of 30 lose clock and disk, with an empty or an old one. Every estimate of theirs that has a place again now has an epoch above all earlier ones. Before, the first such estimate had not.

## What is left

The reader's design was to publish nothing until the proof. The contract forbids that, since a running stake has a row in every round, and one with an empty disk starts from the survey's box.
That first row has the inputs of the survey's first boot, so it has that boot's epoch, whatever the design. Only an epoch that never rises would not fall. The contract accordingly counts this pair of faults among those that no stake can detect. No checker was changed, so `check` still names the fall.

Those rows mislead nobody. A reader that passes over them keeps the older estimate, which stays valid as it is carried forward, and lies inside the box. A real stake's status gives `is_time_proven` beside its epoch.

If the lost life's clock was ahead, the epoch catches up only with the true time. That life had to believe its clock at boot, since a disk that was restored from a backup looks like one that was off for long.

**Test.** `the_epoch_of_every_placed_estimate`. It replaces an expected failure that asked for the first row too.
