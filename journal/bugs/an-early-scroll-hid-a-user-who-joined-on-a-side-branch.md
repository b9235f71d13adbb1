# An early scroll hid a user who had joined on a side branch

**How it showed.** Somebody scrolled back after the state at our join had come, and before the state on a branch beside it. The messages of a user who had joined on that branch stayed hidden.

**The cause.** No state that we had then listed the user, so the estimate took their join for one that had lost. The end of the resync found the messages allowed, but an estimate may not overrule an earlier one.

**The fix.** It may for a sender whom the state at our join lacks, since only a state that has come since can have allowed them.

**Test.** `an_early_scroll_does_not_hide_a_user_who_joined_on_a_side_branch`.

**The cost.** Such a user's message is then shown even if a peer had disowned it.
