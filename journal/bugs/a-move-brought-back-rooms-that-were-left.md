# A move without the ledger brought back rooms that were left

**Found by** a tester.

**How it showed.** Such rooms came again under `leave`, and forgotten ones could be read.

**The cause.** The new ledger is filled from the database, which keeps the entries of joins and not of leaves. So every past join looked lost.

**The fix.** A join is not lost if the copy has both its entry and a later membership.

**The test.** `a_move_without_the_ledger_brings_back_no_room_that_was_forgotten`.

**The cost.** None that shows.
