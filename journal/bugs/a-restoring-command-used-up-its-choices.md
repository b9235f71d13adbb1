# A restoring command did too much, too early

**Found by** a tester.

**How it showed.** `--undo-removals` did nothing after a first `wade restored`, and a later restore removed the same again. With a ledger that was copied in after the command, a user who had left was joined, and a delayed event went out early.

**The cause.** The command erased, and used up the one occasion on which exits and delays were redone.

**The fix.** All that is left to the first start, in [one order](../one-order-for-a-restore.md). An undoing is an entry.

**The test.** `removals_can_be_undone_until_the_first_start_and_then_stay_undone` and `a_ledger_that_comes_after_the_command_still_shows_a_leave`.

**The cost.** None that shows.
