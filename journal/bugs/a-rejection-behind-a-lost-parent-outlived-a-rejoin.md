# A rejection behind a lost parent outlived a rejoin

**Found by** the audit, in `keyless` 110001.

**How it showed.** Two of nine servers had a wrong state for good, unflagged, and hid one user's messages.

**The cause.** Our user's join had lost elsewhere, so peers refused us a parent, and we went on without it. A third user's join lay behind it, so their leave was rejected.
We then joined again. A new participation left missing parents to backfill, which gives no verdicts. So the leave stayed rejected, and so did every member event that cited it.

**The fix.** Such parents are sought again once the new state is full, as if we had never left. If one changes a state, the witnesses are heard again on those that were told since.
They are kept aside under partial state, where a late parent's entries would be carried into the heads.

**Another option** was to let a rejected event stand if the state at the new join rests on it. That would take a resident's word against a verdict of our own.

**The test.** `a_parent_that_was_lost_before_a_rejoin_has_its_say_afterwards`.

**What is left.** The state is not flagged until that parent comes, as for any lost parent.
