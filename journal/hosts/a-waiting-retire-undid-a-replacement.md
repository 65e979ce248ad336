# A waiting `retire` undid a replacement

Entry: new

**Found by** an independent tester (a model), by reading.

**Cause.** A client repeats its request until it is done. If the host had been replaced meanwhile, and the new machine was silent, the next repeat retired it again. A waiting `replace` could likewise undo a retirement.

**Fix.** A call changes the roster once. If its change is then overtaken, it is refused, and says so.

**Test.** `test_a_retire_that_is_still_waiting_does_not_undo_a_later_replacement`.
