# A disk that 0.9.0 took back never imported whole

Entry: new

**Found by** an independent tester (a model), as desk-3: after this release was killed and 0.9.0 ran and stopped cleanly, `import` asked for a log that the disk did not need.

**Cause.** 0.9.0 does not know the count, and left it saying "open".

**Fix.** Triggers in the file remove the count at any write, and this release puts it back in the same commit. Comparing the count with the rows would miss a life that stored no reading.

**Test.** `test_a_disk_that_an_earlier_release_took_back_and_closed_is_whole`.
