# A group that is moved with silent receivers

**Found by** an independent tester (a model). Thirteen stakes across a traverse were moved by 41 m, with two receivers that gave no fixes while the far ones did. All began again,
but their neighbours still held the two old tracks, which anchored the group where it had been. From 41 to 60 rounds after the move, 30 stake-rounds misled, three of them of sound stakes.

**Fix.** A stake that has news of a moved group gives no weight to a receiver that has fallen silent, until its next stamp.
Waiting until it is overdue took 60 rounds, and left 11 of the 30. So it is enough that a further receiver's stamp is newer by two fixes. Then none is left.

**Left.** A stake that restarts after the news has passed trusts the old track again, if the receiver is still silent.

**Test.** `test_receivers_that_were_moved_without_fixes...`.
